"""Sends alerts to other systems. Each output has its own task and queue, so none can delay another."""
