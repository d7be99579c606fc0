"""The peer-to-peer state machines. No I/O: inputs carry the time, and outputs are effects."""
