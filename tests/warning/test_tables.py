import pytest
from hypothesis import given
from hypothesis import strategies as st

from quakemesh.protocol.alerts import Certificate
from quakemesh.warning.policy import select_stream_reports
from quakemesh.warning.state import AlertVersion
from quakemesh.warning.tables import AppliedTable, WarningTable
from support.protocol.signing import BALLOT, INITIAL_EPOCH, NOW, build_alert, build_solution, sign_evidence

ALERTS_OF_ONE_QUAKE = [
    *(build_alert(event_id, revision) for event_id in "abc" for revision in (1, 2)),
    build_alert("a", 3, linked_event_ids=("b", "c")),
    build_alert("b", status="merged", merged_into="a"),
    build_alert("c", status="merged", merged_into="b"),
]


class Stream:
    """A receiver whose uptime is the Unix time."""

    def __init__(self):
        self._warnings, self._applied = WarningTable(), AppliedTable()

    def admit_alert(self, alert, now):
        """Return the `warning_id` under which `alert` is reported, or None."""
        version = AlertVersion(Certificate(alert, INITIAL_EPOCH, BALLOT, ()), alert.expiry_time)
        if (state := self._warnings.add_version(version, now)) is None:
            return None
        actions = self._applied.plan_actions(state, None, now)
        for action in select_stream_reports(actions, self._applied.get_state(state.event_ids)):
            if action.version == version:
                self._applied.record_action(action)
                return action.warning_id


def admit_alerts(*alerts, now=NOW):
    stream = Stream()
    return [stream.admit_alert(alert, now) for alert in alerts]


@given(st.permutations(2 * ALERTS_OF_ONE_QUAKE))
def test_any_arrival_order_gives_one_warning_and_increasing_versions(alerts):
    warning_ids = admit_alerts(*alerts)
    assert len(set(warning_ids) - {None}) == 1
    delivered = [alert for alert, warning_id in zip(alerts, warning_ids, strict=True) if warning_id]
    for event_id in "abc":
        versions = [alert.version for alert in delivered if alert.event_id == event_id]
        assert versions == sorted(set(versions))
    assert any(alert.linked_event_ids for alert in delivered)


@pytest.mark.parametrize(("age_s", "expected_warning_id"), [(29.9, "a"), (30.1, None)])
def test_oldest_pick_decides_whether_a_warning_starts(age_s, expected_warning_id):
    evidence = sign_evidence((5, 6, 7)) + sign_evidence([8], NOW - age_s)
    assert admit_alerts(build_alert(evidence=evidence)) == [expected_warning_id]


def test_expired_versions_continue_a_warning():
    stream = Stream()
    assert stream.admit_alert(build_alert(), NOW) == "a"
    assert stream.admit_alert(build_alert(revision=2), NOW + 100) == "a"
    assert stream.admit_alert(build_alert(status="cancelled"), NOW + 3600) == "a"


def test_merges_of_a_thousand_old_warnings_are_delivered_and_displace_no_current_quake():
    stream = Stream()
    solutions = {f"{index}b": build_solution(NOW - 100 * index) for index in range(1000, 0, -1)}
    for event_id, solution in solutions.items():
        assert stream.admit_alert(build_alert(event_id, solution=solution), NOW) == event_id
    assert stream.admit_alert(build_alert("current"), NOW) == "current"
    for event_id, solution in solutions.items():
        survivor = build_alert(event_id + "a", solution=solution, linked_event_ids=(event_id,))
        assert stream.admit_alert(survivor, NOW + 100) == event_id
    assert stream.admit_alert(build_alert("duplicate"), NOW) == "current"


def test_update_never_follows_a_cancellation():
    first, cancellation, update = build_alert(), build_alert(status="cancelled"), build_alert(revision=50)
    assert admit_alerts(first, cancellation, update) == ["a", "a", None]
    assert admit_alerts(cancellation, first, update) == [None, None, None]


def test_cancellation_of_the_survivor_reaches_a_receiver_of_the_merged_id():
    merge, cancellation = build_alert("b", status="merged", merged_into="a"), build_alert(status="cancelled")
    assert admit_alerts(build_alert("b"), merge, cancellation) == ["b", "b", "b"]


def test_cancelled_event_does_not_absorb_a_new_quake():
    new_quake = build_alert("b", solution=build_solution(NOW))
    assert admit_alerts(build_alert(), build_alert(status="cancelled"), new_quake) == ["a", "a", "b"]


def test_second_id_of_a_cancelled_quake_starts_no_new_warning():
    assert admit_alerts(build_alert(), build_alert(status="cancelled"), build_alert("b")) == ["a", "a", "a"]


def test_merged_id_of_a_cancelled_event_does_not_absorb_a_new_quake():
    merge, new_quake = (
        build_alert("b", status="merged", merged_into="a"),
        build_alert("c", solution=build_solution(NOW)),
    )
    assert admit_alerts(build_alert(), merge, build_alert(status="cancelled"), new_quake)[-1] == "c"


def test_aftershock_starts_its_own_warning():
    aftershock = build_alert("b", evidence=sign_evidence(arrival_time=NOW + 25))
    assert admit_alerts(build_alert(), aftershock, now=NOW + 26) == ["a", "b"]


def test_quake_after_a_step_of_all_clocks_is_another_warning():
    assert admit_alerts(build_alert(), build_alert("b", clock_step_count=1)) == ["a", "b"]


def test_drill_and_simultaneous_quake_are_separate_warnings():
    drill = build_alert("d", evidence=(), drill=True)
    assert admit_alerts(drill, build_alert()) == ["d", "a"]
    assert admit_alerts(build_alert(), drill) == ["a", "d"]


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_well_located_quake_does_not_share_the_warning_of_an_earlier_rough_one(order):
    solutions = {"a": build_solution(NOW - 15, horizontal_uncertainty_km=35.0), "b": build_solution(NOW - 2)}
    alerts = [build_alert(event_id, solution=solutions[event_id]) for event_id in order]
    cancellation = build_alert("a", status="cancelled", solution=solutions["a"])
    assert admit_alerts(*alerts, cancellation) == [*order, "a"]
