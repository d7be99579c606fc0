"""Synthetic picks without waveforms, for exposures of weeks and for thousands of quakes."""
