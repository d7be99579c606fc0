"""Static files of the operator console and the resident page."""
