"""Incorrect histories that the checker once passed. See journal/bugs/checker-excuses.md."""

import asyncio
from unittest.mock import AsyncMock, call

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.operations import trial
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.durability import SAVE_TIMEOUT_S
from quakemesh.simulation.checker.history import Outage, Partition, Sounding
from quakemesh.simulation.checker.measurements import measure_latencies
from support.real_time import assert_promises
from tests.checker.histories import (
    build_alert,
    build_alerted_history,
    build_silent_history,
    deliver_alert,
    list_violations,
)

SECOND_COMMITTEE = ("n6", "n7", "n8")


@pytest.mark.parametrize(("time", "expected"), [(102.5, set()), (120.0, {"one_siren: late_siren"})])
def test_pause_postpones_the_siren_deadline(time, expected):
    history = replace(build_alerted_history(), outages=[Outage("n5", "pause", 101.5, 101.6)])
    history.soundings = [Sounding("n5", time, "a")]
    assert list_violations(history) == expected


@pytest.mark.parametrize(
    ("receiver_id", "time", "expected"),
    [
        ("n9", 129.95, set()),
        ("n9", 130.75, {"one_siren: stale_siren"}),
        ("n5", 102.0, {"one_siren: stale_siren"}),
    ],
)
def test_only_a_version_that_the_node_has_received_extends_the_siren_expiry(receiver_id, time, expected):
    history = replace(build_alerted_history(), outages=[Outage("n9", "pause", 99.0, 129.0)])
    deliver_alert(history, build_alert(history), 129.9, "n9")
    deliver_alert(history, build_alert(history, version=2, nodes=range(8, 12)), time, receiver_id)
    history.soundings = [Sounding("n5", 100.9, "a"), Sounding("n9", 130.7, "a")]
    assert list_violations(history) == expected


@pytest.mark.parametrize(
    ("pause_end_time", "faulty_id", "expected"),
    [(102.1, "n0", {"durable: unsaved_pick"}), (279.0, "n0", set()), (102.1, "n11", set())],
)
def test_kill_excuses_an_unsaved_pick_only_before_its_save_is_due(pause_end_time, faulty_id, expected):
    history = replace(build_alerted_history(), faulty_disk_node_ids={faulty_id})
    history.catalog_picks.pop()
    history.picks[-1].saved_time = None
    history.outages = [Outage("n11", "pause", 102.0, pause_end_time), Outage("n11", "kill", 280.0, 281.0)]
    assert list_violations(history) == expected


def test_trial_reads_the_pick_counts_a_save_timeout_before_its_first_check(monkeypatch):
    pilot = AsyncMock()
    pilot.check.return_value = (None, {}, True)
    monkeypatch.setattr(trial, "check_pilot", pilot.check)
    monkeypatch.setattr(trial.asyncio, "sleep", pilot.sleep)
    asyncio.run(trial.wait_for_verdicts(pilot))
    (delay_s,) = pilot.sleep.call_args.args
    assert pilot.mock_calls == [call.read_pick_logs(), call.sleep(delay_s), call.check(pilot)]
    assert delay_s > SAVE_TIMEOUT_S


def build_late_pick_report(alert_time):
    history = build_silent_history()
    (quake,) = history.quakes
    times = [time - 2 for time in quake.p_arrival_times]
    history.quakes = [replace(quake, origin_time=quake.origin_time - 2, p_arrival_times=times)]
    deliver_alert(history, build_alert(history), alert_time)
    result = check_history(history)
    quakes = [{"latencies_s": measure_latencies(result.truth, item)} for item in result.truth.quakes]
    return msgspec.to_builtins({"verdicts": {"timely": result.verdicts["timely"]}, "quakes": quakes})


def test_alert_on_late_picks_has_a_latency_limit_on_shared_cores():
    assert_promises(build_late_pick_report(104.7), has_shared_cores=True)
    with pytest.raises(AssertionError, match=r"4\.600 s"):
        assert_promises(build_late_pick_report(104.9), has_shared_cores=True)


def deliver_second_id(history):
    """An emergency committee issues ID "b" at 107 s, 6 s after ID "a". They are linked at 125 s."""
    deliver_alert(history, build_alert(history), 100.9, "n9")
    deliver_alert(
        history, build_alert(history, "b", committee=SECOND_COMMITTEE, is_emergency=True), 107.0, "n9"
    )
    for receiver_id in ("n5", "n9"):
        deliver_alert(history, build_alert(history, "a", 2, linked_event_ids=("b",)), 125.0, receiver_id)
        deliver_alert(history, build_alert(history, "b", 2, "merged", merged_into="a"), 125.0, receiver_id)


@pytest.mark.parametrize("node_id", ["n4", "n5"])
def test_partition_of_an_ordinary_node_excuses_no_second_id(node_id):
    history = replace(build_alerted_history(), partitions=[Partition([[node_id]], 105.0, 105.3)])
    deliver_second_id(history)
    assert list_violations(history) == {"one_event: duplicate_id"}


@pytest.mark.parametrize("paused_count", [1, 2])
def test_committee_that_has_received_the_first_id_may_issue_no_second_id(paused_count):
    history = build_alerted_history()
    for node_id in SECOND_COMMITTEE:
        deliver_alert(history, build_alert(history), 100.9, node_id)
    history.outages = [Outage(f"n{index}", "pause", 105.0, 105.3) for index in range(paused_count)]
    deliver_second_id(history)
    assert list_violations(history) == {"one_event: duplicate_id"}


@pytest.mark.parametrize(
    "faults",
    [
        {},
        {"outages": [Outage("n3", "offline", 101.5, 101.6)]},
        {"outages": [Outage("n3", "offline", 99.0, 105.0)]},
        {"partitions": [Partition([["n2", "n3"]], 99.0, 105.0)]},
    ],
)
def test_quorum_that_is_connected_while_its_picks_are_live_must_alert(faults):
    history = replace(build_silent_history([0, 3, 6, 9]), **faults)
    assert "no_missed_quake: missed_quake" in list_violations(history)


@pytest.mark.parametrize(
    ("alert_time", "expected"), [(110.4, set()), (110.6, {"timely: late_alert"})], ids=["in time", "late"]
)
def test_alert_is_due_after_a_reconnection(alert_time, expected):
    history = replace(build_silent_history([0, 3, 6, 9]), outages=[Outage("n3", "offline", 99.0, 105.0)])
    deliver_alert(history, build_alert(history), alert_time, "n3")
    assert list_violations(history) == expected


@pytest.mark.parametrize(
    "outages",
    [
        [Outage("n3", "offline", 99.0, 125.0)],
        [Outage("n3", "offline", 99.0, 105.0), Outage("n0", "offline", 107.0, 200.0)],
        [Outage("n3", "kill", 101.0, 105.0)],
    ],
    ids=["picks expire", "another node leaves", "unsaved pick"],
)
def test_reconnection_without_a_lasting_quorum_of_live_picks_needs_no_alert(outages):
    assert list_violations(replace(build_silent_history([0, 3, 6, 9]), outages=outages)) == set()


@pytest.mark.parametrize(("killed_count", "expected"), [(1, {"one_event: duplicate_id"}), (2, set())])
def test_committee_whose_majority_has_forgotten_the_first_id_may_issue_a_second_id(killed_count, expected):
    history = replace(build_alerted_history(), partitions=[Partition([list(SECOND_COMMITTEE)], 105.0, 105.3)])
    for node_id in SECOND_COMMITTEE:
        deliver_alert(history, build_alert(history), 100.9, node_id)
    history.outages = [Outage(node_id, "kill", 102.0, 102.5) for node_id in SECOND_COMMITTEE[:killed_count]]
    deliver_second_id(history)
    assert list_violations(history) == expected
