from hypothesis import given, strategies
from msgspec import msgpack
from msgspec.structs import replace

from quakemesh.protocol.alerts import LINKED_EVENT_COUNT_MAX, Alert
from quakemesh.protocol.issues import add_earlier_issues, list_earlier_issues
from quakemesh.protocol.versions import compute_next_version
from support.protocol.signing import NOW, build_solution

LINKS = ("z" * 16,) * LINKED_EVENT_COUNT_MAX


def issue_versions(steps, link_count=0):
    """Each of `steps` is a version's issuer, and the seconds since the preceding version."""
    alerts, alert = [], Alert("a", 0, "active", round(1000 * NOW), build_solution(), (), LINKS[:link_count])
    for issuer_id, interval_s in steps:
        version = compute_next_version(alert.version, "active", issuer_id)
        alert = replace(alert, version=version, issued_time_ms=alert.issued_time_ms + 1000 * interval_s)
        alerts.append(alert := add_earlier_issues(alert, alerts[-1] if alerts else None))
    return alerts


STEPS = strategies.tuples(
    strategies.sampled_from([7, 7, 7, 9]), strategies.sampled_from([0, 1, 127, 128, -5])
)


@given(strategies.lists(STEPS, min_size=1, max_size=10))
def test_alert_names_its_predecessors_across_issuers_and_clock_steps(steps):
    *earlier, alert = issue_versions(steps)
    decoded = msgpack.decode(msgpack.encode(alert), type=Alert)
    assert list_earlier_issues(decoded) == [item.get_issue() for item in reversed(earlier)]


def test_list_takes_only_the_bytes_of_absent_links_and_keeps_the_first_and_the_newest():
    for link_count, expected_count in ((0, 136), (3, 85), (LINKED_EVENT_COUNT_MAX, 0)):
        first, *middle, alert = issue_versions(150 * [(7, 1)], link_count)
        expected = [*middle[::-1][:expected_count], first]
        assert list_earlier_issues(alert) == [item.get_issue() for item in expected]
        largest = replace(alert, linked_event_ids=LINKS, middle_issues=())
        assert len(msgpack.encode(alert)) <= len(msgpack.encode(largest)) + 2  # A longer array header.
