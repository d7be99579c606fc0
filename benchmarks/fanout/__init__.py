"""Times one alert to many real connections. Run `python -m benchmarks fanout --help` in the repository."""
