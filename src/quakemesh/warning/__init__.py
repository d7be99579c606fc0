"""What is known about each warning, and what a receiver must do about it. No I/O and no clock."""
