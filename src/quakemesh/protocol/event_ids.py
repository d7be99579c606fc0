"""Event IDs: 15 base-32 characters that sort in the order of their creation."""

import base64


def build_event_id(now: float, unique_bits: int) -> str:
    """Encode the Unix time `now` in milliseconds (44 bits), then the low 28 bits of `unique_bits`."""
    value = (round(now * 1000) % 2**44) << 28 | unique_bits % 2**28
    return base64.b32hexencode(value.to_bytes(9)).decode().rstrip("=").lower()
