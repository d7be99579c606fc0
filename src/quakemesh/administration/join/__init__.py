"""Applications of new hosts: the public page, their storage and review, and the boot file."""
