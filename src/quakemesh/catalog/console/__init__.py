"""The server side of the operator console, whose page is in `quakemesh/web/console`."""
