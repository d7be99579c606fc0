"""The gateway process and its subscriber client."""
