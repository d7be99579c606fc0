"""Recorded picks through the detection and event code of the mesh, in virtual time."""
