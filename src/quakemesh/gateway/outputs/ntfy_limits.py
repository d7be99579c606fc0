"""The settings with which an ntfy server loses alarms or delivers expired ones, and their descriptions."""

import aiohttp

LIMITED_TOPIC_COUNT_MAX = 9
"""With more, the server's default limit does not last for five alarms in a row."""
PROBE_SUBSCRIPTION_COUNT = 40
"""Above the default `visitor-subscription-limit` of 30."""

_CACHE_DURATION_S_MAX = 300
_CAPACITY_PROBLEMS = {
    42903: "it refuses phones that share an address; raise visitor-subscription-limit",
    42904: "it refuses further topics; raise global-topic-limit",
    40009: "it refuses further topics; raise global-topic-limit",  # A poll's, before ntfy 2.23.
    42911: "it refuses new topics; set visitor-topic-creation-limit-burst: 0",
}
"""By the error code of a response."""


class CapacityError(aiohttp.ClientError):
    """A limit other than that on requests, which no exemption lifts. The text is public."""


def check_capacity(content: bytes) -> None:
    """Raise CapacityError if `content`, the body of a failed response, names such a limit."""
    for code, problem in _CAPACITY_PROBLEMS.items():
        if b'"code":%d' % code in content:
            raise CapacityError(problem)


def describe_cache_problem(duration_s: float) -> str | None:
    if duration_s <= _CACHE_DURATION_S_MAX:
        return None
    return f"a phone can sound an expired alarm for {duration_s / 60:.0f} minutes; set cache-duration: 1m"


def describe_request_problem(topic_count: int) -> str | None:
    """For a server that does not exempt the gateway."""
    if topic_count <= LIMITED_TOPIC_COUNT_MAX:
        return None
    return (
        f"its limit on requests can lose alarms on {topic_count} topics; use at most "
        f"{LIMITED_TOPIC_COUNT_MAX}, or add the gateway to visitor-request-limit-exempt-hosts, "
        "which needs behind-proxy if there is a proxy"
    )
