"""Peer-to-peer earthquake early warning."""
