"""Peer-to-peer earthquake early warning."""

__version__ = "0.4.0"
