"""The map of measured shaking, for residents and for rescuers. See docs/after-an-alert.md."""
