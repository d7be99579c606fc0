"""The catalog under the load of `examples/city.toml`: a reconnect storm, and large quakes 40 s apart."""
