"""How long a SeedLink record can take. The sensor monitor imports this without the miniSEED library."""

PACKET_TIMEOUT_S = 60.0
"""A record is sent when it is full, which takes up to 7 s at 100 Hz and 36 s at 20 Hz."""
TRANSPORT_JITTER_S = 3.0

_RECORD_SAMPLE_COUNT_MAX = 721


def compute_record_timeout_s(sample_rate_hz: float) -> float:
    """Return the longest time between two records of a working channel."""
    return min(PACKET_TIMEOUT_S, _RECORD_SAMPLE_COUNT_MAX / max(1.0, sample_rate_hz) + TRANSPORT_JITTER_S)
