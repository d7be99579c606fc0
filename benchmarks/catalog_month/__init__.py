"""The catalog with a month of picks: `python -m benchmarks catalog_month --help`."""
