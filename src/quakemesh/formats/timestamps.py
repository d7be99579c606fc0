"""ISO 8601 timestamps."""

from datetime import UTC, datetime, timedelta

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def format_time(unix_time: float) -> str:
    """Return `unix_time` (seconds) as ISO 8601 UTC, rounded to the millisecond."""
    instant = _UNIX_EPOCH + timedelta(milliseconds=round(unix_time * 1000))
    return instant.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def parse_time(text: str) -> float:
    """Return the Unix time in seconds of ISO 8601 `text`, which is UTC unless it has an offset."""
    try:
        instant = datetime.fromisoformat(text.strip().upper())
    except ValueError:
        raise ValueError(f"{text!r} is not an ISO 8601 time such as 2027-01-08T04:03:08.250Z") from None
    return instant.replace(tzinfo=instant.tzinfo or UTC).timestamp()
