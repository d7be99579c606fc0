"""An excuse covers only the case in which its promise cannot apply. The histories next to that case fail."""

import math
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.history import DiskLoss, EventLookup, Exemption, Outage, Partition, Sounding
from quakemesh.simulation.checker.verdict import require_coverage
from tests.checker.histories import (
    EAST,
    KM_PER_DEGREE,
    build_alert,
    build_alerted_history,
    build_partitioned_history,
    build_silent_history,
    deliver_alert,
    list_violations,
)


def warn_nodes(history, excluded_ids=(), first_id="n5"):
    for station in history.stations:
        if station.node_id not in excluded_ids:
            deliver_alert(
                history, build_alert(history), 100.8 + 0.1 * (station.node_id != first_id), station.node_id
            )


class TestRevokedReceiver:
    @staticmethod
    def revoke_node(history, node_id):
        history.revocation_times[node_id] = 90.0
        history.outages.append(Outage(node_id, "offline", 90.0, math.inf))
        return history

    def test_its_versions_are_checked(self):
        history = self.revoke_node(build_alerted_history(), "n11")
        deliver_alert(history, build_alert(history, "b", nodes=range(2)), 140.0, "n11", "b")
        assert list_violations(history) == {
            "quorum: no_quorum",
            "timely: stale_alert",
            "no_false_alert: false_alert",
        }

    def test_its_receipt_is_not_the_departure_of_an_alert(self):
        history = self.revoke_node(build_silent_history(), "n11")
        deliver_alert(history, build_alert(history), 101.0, "n11")
        assert list_violations(history) == {"timely: no_alert", "no_missed_quake: missed_quake"}
        deliver_alert(history, build_alert(history), 102.0)
        assert list_violations(history) == {"timely: late_alert"}

    def test_its_own_id_does_not_postpone_the_merge_of_others(self):
        history = self.revoke_node(build_partitioned_history(merge_time=181.0), "n10")
        deliver_alert(history, build_alert(history, "c", committee=("n10",)), 125.0, "n10", "c")
        assert "one_event: late_merge" in list_violations(history)

    def test_only_its_own_ids_need_no_link(self):
        history = self.revoke_node(build_partitioned_history(), "n11")
        assert list_violations(history) == {"timely: no_alert"}  # No member on its side was warned.
        deliver_alert(history, history.receipts[-1].alert, 101.6, "n10", "b")
        assert list_violations(history) == {"one_event: unmerged_id"}


@pytest.mark.parametrize(("upload_time", "expected"), [(101.0, set()), (104.0, {"durable: missing_pick"})])
def test_lost_disk_excuses_no_uploaded_pick(upload_time, expected):
    history = build_alerted_history()
    history.catalog_picks.pop()
    history.disk_losses.append(DiskLoss("n11", 0.0, 110.0, upload_time))
    assert list_violations(history) == expected


@pytest.mark.parametrize(
    ("origin_times", "is_correct"), [([98.5], True), ([108.0], False), ([98.0, 98.5], False)]
)
def test_event_of_the_catalog_alone_must_match_a_quake_without_an_alert(origin_times, is_correct):
    history = build_silent_history([0, 5, 10])
    history.catalog_lookups = {
        str(time): EventLookup(str(time), origin_time=datetime.fromtimestamp(time, UTC))
        for time in origin_times
    }
    history.catalog_statuses = dict.fromkeys(history.catalog_lookups, "active")
    assert list_violations(history) == (set() if is_correct else {"one_event: surplus_catalog_event"})


def test_only_a_lost_disk_excuses_an_older_version_after_a_restart():
    history = build_alerted_history()
    deliver_alert(history, build_alert(history, version=2), 102.0)
    history.outages.append(Outage("n5", "kill", 105.0, 106.0))
    deliver_alert(history, build_alert(history), 107.0)
    assert list_violations(history) == {"one_event: version_regression"}
    history.disk_losses.append(DiskLoss("n5", -math.inf, 106.0))
    assert list_violations(history) == set()


@pytest.mark.parametrize(("merge_time", "expected"), [(180.9, set()), (181.1, {"one_event: late_merge"})])
def test_brief_fault_suspends_the_time_for_a_merge_and_does_not_restart_it(merge_time, expected):
    history = build_partitioned_history(merge_time)
    history.partitions.append(Partition([EAST], 178.0, 179.0))
    assert list_violations(history) == expected


def test_brief_losses_of_the_majority_are_not_added_up():
    history = replace(build_partitioned_history(merge_time=125.0), partitions=[])
    history.outages = [
        Outage(node_id, "pause", time, time + 0.15) for node_id in ("n0", "n1") for time in (100.9, 101.2)
    ]
    assert list_violations(history) == {"one_event: duplicate_id"}


def build_second_id_history(outage_kind, second_time, **fields):
    """The committee's majority is away from 105 to 106 s, and the IDs are merged in time."""
    history = build_alerted_history()
    history.outages = [Outage(node_id, outage_kind, 105.0, 106.0) for node_id in ("n0", "n1")]
    deliver_alert(history, build_alert(history, "b", **fields), second_time)
    deliver_alert(history, build_alert(history, "a", 2, linked_event_ids=("b",)), 125.0)
    deliver_alert(history, build_alert(history, "b", 2, "merged", merged_into="a"), 125.0)
    return history


@pytest.mark.parametrize(("kind", "expected"), [("pause", {"one_event: duplicate_id"}), ("kill", set())])
def test_one_regular_committee_issues_a_second_id_only_after_it_lost_its_state(kind, expected):
    assert list_violations(build_second_id_history(kind, 107.0)) == expected


@pytest.mark.parametrize("kind", ["pause", "kill"])
@pytest.mark.parametrize(("time", "expected"), [(109.7, set()), (109.9, {"one_event: duplicate_id"})])
def test_loss_of_the_majority_excuses_no_id_after_the_time_to_catch_up(kind, time, expected):
    history = build_second_id_history(kind, time, committee=("n6", "n7", "n8"), is_emergency=True)
    assert list_violations(history) == expected


class TestReturningNode:
    def test_it_is_warned_although_the_first_receiver_was_killed(self):
        history = build_silent_history()
        warn_nodes(history, excluded_ids=["n11"])
        history.outages = [Outage("n11", "offline", 99.0, 110.0), Outage("n5", "kill", 105.0, 200.0)]
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}

    def test_it_is_warned_in_quarantine(self):
        history = build_silent_history()
        warn_nodes(history, excluded_ids=["n11"])
        history.outages, history.exemptions = (
            [Outage("n11", "offline", 99.0, 110.0)],
            [Exemption("n11", 0.0, 200.0)],
        )
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}

    @pytest.mark.parametrize(
        ("end_time", "expected"), [(125.9, {"no_missed_quake: unwarned_node"}), (126.1, set())]
    )
    def test_it_is_excused_only_if_too_little_time_is_left(self, end_time, expected):
        history = build_silent_history()
        warn_nodes(history, excluded_ids=["n11"])
        history.outages = [Outage("n11", "offline", 99.0, end_time)]
        assert list_violations(history, ignored_kinds=()) == expected

    def test_its_warning_from_before_a_move_counts(self):
        history = build_silent_history()
        warn_nodes(history, excluded_ids=["n11"])
        history.outages = [Outage("n11", "kill", -math.inf, 110.0), Outage("n10", "kill", 110.0, math.inf)]
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}
        history.former_station_ids = {"n11": ["n10"]}
        assert list_violations(history, ignored_kinds=()) == set()

    def test_subscriber_of_a_returning_gateway_is_warned(self):
        history = replace(build_alerted_history(), subscriber_gateways={"s": ["g"]})
        history.outages = [Outage("g", "kill", 99.0, 105.0)]
        assert list_violations(history) == {"no_missed_quake: unwarned_subscriber"}


@pytest.mark.parametrize(
    ("outages", "cancellation_time", "is_excused"),
    [
        ([], 101.0, True),
        ([], 103.0, False),
        ([Outage("n11", "offline", 99.0, 105.0)], 106.0, True),
        ([Outage("n11", "offline", 99.0, 105.0)], 120.0, False),
    ],
)
def test_cancellation_excuses_only_a_warning_that_was_not_yet_due(outages, cancellation_time, is_excused):
    history = replace(build_silent_history(), outages=outages, cancelled_event_ids=["a"])
    warn_nodes(history, excluded_ids=["n11"])
    deliver_alert(history, build_alert(history, "a", 2, "cancelled"), cancellation_time)
    assert list_violations(history, ignored_kinds=()) == (
        set() if is_excused else {"no_missed_quake: unwarned_node"}
    )


def test_cancellation_excuses_no_late_warning():
    history = replace(build_alerted_history(), cancelled_event_ids=["a"])
    deliver_alert(history, build_alert(history, "a", 2, "cancelled"), 102.0)
    deliver_alert(history, build_alert(history), 125.0, "n11")
    assert list_violations(history) == {"no_missed_quake: late_warning"}


def test_cancellation_excuses_no_node_beyond_a_partition():
    history = replace(
        build_silent_history(), cancelled_event_ids=["a"], partitions=[Partition([EAST], 100.9, 200.0)]
    )
    warn_nodes(history, excluded_ids=["n11"])
    deliver_alert(history, build_alert(history, "a", 2, "cancelled"), 102.0)
    assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}


class TestSiren:
    @pytest.mark.parametrize(("end_time", "expected"), [(110.0, {"one_siren: silent_siren"}), (131.0, set())])
    def test_kill_excuses_silence_only_if_the_node_stays_down(self, end_time, expected):
        history = build_alerted_history()
        deliver_alert(history, build_alert(history), 100.9, "n9")
        history.soundings, history.outages = (
            [Sounding("n5", 100.9, "a")],
            [Outage("n9", "kill", 101.0, end_time)],
        )
        assert list_violations(history) == expected

    def test_receipt_after_the_restart_must_sound(self):
        history = replace(build_alerted_history(), soundings=[], outages=[Outage("n5", "kill", 101.0, 128.0)])
        deliver_alert(history, build_alert(history), 129.0)
        assert list_violations(history) == {"one_siren: silent_siren"}

    @pytest.mark.parametrize(("time", "expected"), [(129.4, {"one_siren: silent_siren"}), (129.6, set())])
    def test_only_a_version_that_expires_at_once_need_not_sound(self, time, expected):
        history = replace(build_alerted_history(), outages=[Outage("n9", "pause", 99.0, 129.0)])
        history.soundings = [Sounding("n5", 100.9, "a")]
        deliver_alert(history, build_alert(history), time, "n9")
        assert list_violations(history) == expected

    @pytest.mark.parametrize(("time", "kind"), [(102.0, "slow_siren"), (105.0, "late_siren")])
    def test_siren_has_a_deadline(self, time, kind):
        history = replace(build_alerted_history(), soundings=[Sounding("n5", time, "a")])
        assert list_violations(history) == {f"one_siren: {kind}"}

    def test_pause_excuses_a_late_siren_but_no_stale_one(self):
        history = replace(build_alerted_history(), outages=[Outage("n5", "pause", 100.9, 120.0)])
        assert list_violations(replace(history, soundings=[Sounding("n5", 120.1, "a")])) == set()
        history.soundings = [Sounding("n5", 131.0, "a")]
        assert list_violations(history) == {"one_siren: late_siren", "one_siren: stale_siren"}

    @pytest.mark.parametrize(("time", "expected"), [(129.99, set()), (130.01, {"one_siren: stale_siren"})])
    def test_siren_has_no_tolerance_at_the_expiry(self, time, expected):
        history = replace(build_alerted_history(), outages=[Outage("n9", "pause", 99.0, 129.0)])
        deliver_alert(history, build_alert(history), 129.7, "n9")
        history.soundings = [Sounding("n5", 100.9, "a"), Sounding("n9", time, "a")]
        assert list_violations(history) == expected


class TestExpectedAlert:
    @pytest.mark.parametrize(("time", "expected"), [(101.7, set()), (101.9, {"timely: late_alert"})])
    def test_quorum_of_only_late_picks_is_timed(self, time, expected):
        history = build_silent_history()
        (quake,) = history.quakes
        times = [time - 2 for time in quake.p_arrival_times]
        history.quakes = [replace(quake, origin_time=quake.origin_time - 2, p_arrival_times=times)]
        deliver_alert(history, build_alert(history), time)
        assert list_violations(history) == expected

    @pytest.mark.parametrize("change", [{"magnitude": 3.0}, {"longitude": -1.0}])
    def test_quorum_of_a_small_or_distant_quake_is_timed(self, change):
        history = build_silent_history()
        history.quakes = [replace(history.quakes[0], **change)]
        assert list_violations(history) == {"timely: no_alert", "no_missed_quake: missed_quake"}
        deliver_alert(history, build_alert(history), 102.0)
        assert list_violations(history) == {"timely: late_alert"}

    @pytest.mark.parametrize(
        ("magnitude", "expected"), [(4.5, set()), (5.0, {"no_missed_quake: missed_quake"})]
    )
    def test_compact_group_must_alert_on_strong_shaking(self, magnitude, expected):
        history = build_silent_history([0, 0.1, 0.2, 0.3])
        history.quakes = [replace(history.quakes[0], magnitude=magnitude)]
        assert list_violations(history) == expected

    @pytest.mark.parametrize(("saved_time", "expected"), [(100.12, {"timely: late_alert"}), (None, set())])
    def test_saved_pick_of_a_restarted_node_qualifies(self, saved_time, expected):
        history = replace(build_silent_history(), outages=[Outage("n1", "kill", 100.15, 100.25)])
        history.picks[1].saved_time = saved_time
        deliver_alert(history, build_alert(history), 101.85)
        assert list_violations(history) == expected


@pytest.mark.parametrize(("delay_s", "expected"), [(0.9, set()), (2.2, {"quorum: no_quorum"})])
def test_quorum_must_have_a_common_source(delay_s, expected):
    """At the corners of a square of 8 km, each pair may differ by 2.3 s, but not alternately."""
    history = build_silent_history([0, 8, 8, 0])
    history.stations[2:] = [replace(item, latitude=8 / KM_PER_DEGREE) for item in history.stations[2:]]
    times = [100.0, 100.0 + delay_s] * 2
    history.quakes = [replace(history.quakes[0], p_arrival_times=times)]
    for observed, time in zip(history.picks, times, strict=True):
        observed.pick, observed.true_arrival_time = replace(observed.pick, arrival_time=time), time
    history.catalog_picks = None
    deliver_alert(history, build_alert(history), 102.3, "n3")
    assert list_violations(history) == expected


def test_verdict_that_checked_nothing_fails_where_it_is_required():
    warn_nodes(history := build_silent_history())
    verdicts = check_history(history).verdicts
    require_coverage(verdicts, ["durable", "one_siren"])
    assert [name for name, verdict in verdicts.items() if not verdict.passed] == ["one_siren"]
