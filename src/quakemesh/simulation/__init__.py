"""Synthetic cities, process clusters, the virtual-time network and the history checker."""
