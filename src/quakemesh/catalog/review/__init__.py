"""Runs the detector over stored picks, to associate them with events and find quakes that had no alert."""
