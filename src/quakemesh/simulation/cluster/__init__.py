"""Runs a scenario on real processes, sockets and disks."""
