"""The HTTP endpoints of the catalog."""
