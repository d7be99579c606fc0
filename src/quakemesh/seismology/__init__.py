"""Triggering, association, location and ground motion. No I/O."""
