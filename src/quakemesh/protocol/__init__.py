"""Wire messages, signatures, the roster and the topology derived from it."""
