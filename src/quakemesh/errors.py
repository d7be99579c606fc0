"""Exceptions shared by all components."""


class InputError(ValueError):
    """A file or option supplied by the user is invalid. The command prints the message and exits 2."""


class VerificationError(ValueError):
    """Data from another process is malformed, or its signature or authentication tag is invalid."""
