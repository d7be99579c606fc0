"""The earlier versions that an alert names, so that a gateway that missed them can reference them in CAP.

`Alert.middle_issues` has the newest first. An integer is the preceding revision of the same issuer, that
many seconds earlier, and takes one byte. Any other version is a whole `Issue`.
"""

from msgspec.msgpack import encode
from msgspec.structs import replace

from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX, Alert, Issue
from quakemesh.protocol.versions import compute_next_version

_REVISION_STEP = compute_next_version(0, "active")
_INTERVAL_S_MAX = 127
_LINK_BYTES = 17
"""The list takes the bytes of a datagram that are reserved for links, as far as the alert has none."""


def list_earlier_issues(alert: Alert) -> list[Issue]:
    """Return the versions that precede `alert`, the newest first."""
    issue, issues = alert.get_issue(), []
    for entry in alert.middle_issues:
        issue = (
            entry if isinstance(entry, Issue) else Issue(issue.version - _REVISION_STEP, issue.time_s - entry)
        )
        issues.append(issue)
    return [*issues, alert.first_issue] if alert.first_issue else issues


def add_earlier_issues(alert: Alert, previous: Alert | None) -> Alert:
    """Return `alert`, which has its final version and time, as the successor of `previous`."""
    if previous is None:
        return replace(alert, first_issue=None, middle_issues=())
    later, entries = alert.get_issue(), list[Issue | int]()
    free_bytes = _LINK_BYTES * (LINKED_EVENT_COUNT_MAX - len(alert.linked_event_ids))
    for issue in [previous.get_issue(), *list_earlier_issues(previous)][:-1]:
        interval_s = later.time_s - issue.time_s
        is_adjacent = later.version - issue.version == _REVISION_STEP and 0 <= interval_s <= _INTERVAL_S_MAX
        entry, later = interval_s if is_adjacent else issue, issue
        if (free_bytes := free_bytes - len(encode(entry))) < 0:
            break
        entries.append(entry)
    return replace(alert, first_issue=previous.get_first_issue(), middle_issues=tuple(entries))
