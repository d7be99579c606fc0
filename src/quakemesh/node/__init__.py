"""The node process: sensor input, pick log, UDP transport and forwarder."""
