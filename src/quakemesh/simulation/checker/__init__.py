"""Judges a recorded history against the five promises, without the product's detection or mesh code."""
