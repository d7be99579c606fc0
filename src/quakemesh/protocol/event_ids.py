"""Event IDs: 15 base-32 characters that sort in the order of their creation."""

import base64


def build_event_id(now: float, unique_bits: int) -> str:
    """Encode the Unix time `now` in milliseconds (44 bits), then the low 28 bits of `unique_bits`."""
    value = (round(now * 1000) % 2**44) << 28 | unique_bits % 2**28
    return base64.b32hexencode(value.to_bytes(9)).decode().rstrip("=").lower()


def get_event_time(event_id: str) -> float:
    """Return the Unix time at which `build_event_id` made `event_id`, or 0 if it did not."""
    if len(event_id) != 15 or max(event_id) > "v":
        return 0.0
    return (int(event_id, 32) >> 31) / 1000  # The last character has 3 bits of padding.
