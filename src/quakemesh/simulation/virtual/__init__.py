"""Runs the real mesh state machines in virtual time. One seed reproduces a run exactly."""
