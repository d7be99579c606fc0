"""Judges a recorded history against the five promises, without any of the product's detection or mesh code."""
