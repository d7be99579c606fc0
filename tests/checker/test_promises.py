"""For each promise, a correct history passes and each way of breaking it is caught."""

import pytest
from msgspec.structs import replace

from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.history import DiskLoss, EventLookup, Exemption, Outage, Partition, Sounding
from quakemesh.simulation.checker.measurements import measure_latencies
from tests.checker.histories import (
    EAST,
    build_alert,
    build_alerted_history,
    build_partitioned_history,
    build_silent_history,
    deliver_alert,
    list_violations,
)


def test_correct_histories_pass():
    assert list_violations(build_alerted_history()) == set()
    assert list_violations(build_partitioned_history(merge_time=179.0)) == set()


class TestDurable:
    def test_missing_pick(self):
        history = build_alerted_history()
        history.catalog_picks.pop()
        assert list_violations(history) == {"durable: missing_pick"}
        assert not check_history(history).has_converged

    def test_unacknowledged_pick_may_be_missing_only_after_a_kill(self):
        history = build_alerted_history()
        history.catalog_picks.pop()
        history.picks[-1].saved_time = None
        assert list_violations(history) == {"durable: unsaved_pick"}
        history.outages.append(Outage("n11", "kill", 105.0, 106.0))
        assert list_violations(history) == set()

    @pytest.mark.parametrize(("loss_time", "expected"), [(110.0, set()), (90.0, {"durable: missing_pick"})])
    def test_disk_loss_excuses_only_earlier_picks(self, loss_time, expected):
        history = build_alerted_history()
        history.catalog_picks.pop()
        history.disk_losses.append(DiskLoss("n11", 0.0, loss_time))
        assert list_violations(history) == expected

    def test_duplicate_pick(self):
        history = build_alerted_history()
        history.catalog_picks.append(history.catalog_picks[0])
        assert list_violations(history) == {"durable: duplicate_pick"}

    @pytest.mark.parametrize("change", [{"arrival_time": 100.002}, {"peak_amplitude": 0.2}])
    def test_altered_pick(self, change):
        history = build_alerted_history()
        history.catalog_picks[0] = replace(history.catalog_picks[0], **change)
        assert list_violations(history) == {"durable: altered_pick"}

    def test_reused_sequence(self):
        history = build_alerted_history()
        last = history.picks[-1]
        history.picks.append(
            replace(last, pick=replace(last.pick, arrival_time=200.0), true_arrival_time=200.0)
        )
        assert "durable: reused_sequence" in list_violations(history)


class TestQuorum:
    @pytest.mark.parametrize("nodes", [(0, 1, 2), (0, 1, 2, 2), (0, 1, 2, 2, 3)])
    def test_three_nodes(self, nodes):
        history = build_silent_history()
        deliver_alert(history, build_alert(history, nodes=nodes), 100.8)
        assert list_violations(history) == {"quorum: no_quorum"}

    @pytest.mark.parametrize(("site_ids", "expected"), [("aabcde", set()), ("aabbde", {"quorum: no_quorum"})])
    def test_site_count(self, site_ids, expected):
        history = build_silent_history(range(6), site_ids)
        deliver_alert(history, build_alert(history), 100.8)
        assert list_violations(history) == expected

    @pytest.mark.parametrize(("last_km", "expected"), [(14.9, set()), (15.1, {"quorum: no_quorum"})])
    def test_distance(self, last_km, expected):
        history = build_silent_history([0, 1, 2, last_km, 4, 5])
        deliver_alert(history, build_alert(history), 101.7)
        assert list_violations(history) == expected

    def test_arrivals_of_no_single_wave(self):
        history = build_silent_history()
        early_pick = replace(history.picks[3].pick, sequence=2, arrival_time=97.0)
        history.picks.append(replace(history.picks[3], pick=early_pick, true_arrival_time=97.0))
        history.catalog_picks.append(early_pick)
        deliver_alert(history, build_alert(history, nodes=(0, 1, 2, 12)), 100.8)
        assert list_violations(history) == {"quorum: no_quorum"}

    def test_invented_evidence(self):
        history = build_silent_history()
        alert = build_alert(history)
        evidence = (*alert.evidence[:3], replace(alert.evidence[3], sequence=9))
        deliver_alert(history, replace(alert, evidence=evidence), 100.8)
        assert list_violations(history) == {"quorum: invented_evidence"}


class TestTimely:
    @pytest.mark.parametrize(("time", "expected"), [(101.79, set()), (101.81, {"timely: late_alert"})])
    def test_alert_leaves_at_first_receipt_outside_committee(self, time, expected):
        history = build_silent_history()
        deliver_alert(history, build_alert(history), 100.5, "n0")
        deliver_alert(history, build_alert(history), time)
        assert list_violations(history) == expected

    @pytest.mark.parametrize(("age_s", "expected"), [(29, set()), (30.2, {"timely: stale_alert"})])
    def test_pick_age(self, age_s, expected):
        history = build_alerted_history()
        history.outages.append(Outage("n9", "offline", 100.0, 128.0))
        deliver_alert(history, build_alert(history), 100.0 + age_s, "n9")
        assert list_violations(history) == expected

    def test_one_stale_pick_hidden_by_a_wrong_clock(self):
        history = build_alerted_history()
        history.picks[3].true_arrival_time -= 31
        assert list_violations(history) == {"timely: stale_alert"}

    def test_further_evidence_does_not_replace_a_stale_pick(self):
        history = build_silent_history()
        deliver_alert(history, build_alert(history, nodes=range(6)), 100.8)
        history.picks[3].true_arrival_time -= 31
        assert list_violations(history) == {"timely: stale_alert"}

    def test_late_update_of_a_warning_is_allowed(self):
        history = build_alerted_history()
        deliver_alert(history, build_alert(history, version=2), 150.0)
        assert list_violations(history) == set()

    def test_every_side_with_quorum_must_alert(self):
        history = build_alerted_history()
        history.partitions.append(Partition([EAST], 50.0, 120.0))
        assert list_violations(history) == {"timely: no_alert"}

    @pytest.mark.parametrize(("heal_time", "expected"), [(101.2, set()), (101.6, {"timely: late_alert"})])
    def test_alert_that_leaves_after_healing_leaves_for_both_sides(self, heal_time, expected):
        history = build_silent_history()
        history.partitions.append(Partition([EAST], 50.0, heal_time))
        deliver_alert(history, build_alert(history), 101.5)
        deliver_alert(history, build_alert(history), 102.5, "n11")
        assert list_violations(history) == expected

    @pytest.mark.parametrize(("time", "expected"), [(102.5, set()), (102.7, {"timely: late_alert"})])
    def test_alert_of_a_side_that_is_all_committee_leaves_to_a_rejoined_node(self, time, expected):
        history = build_silent_history(range(7, 12))
        committee = ("n1", "n2", "n3", "n4")
        history.partitions.append(Partition([list(committee)], 50.0, 101.2))
        alert = build_alert(history, nodes=range(1, 5), committee=committee)
        deliver_alert(history, alert, 101.3, "n1")
        assert list_violations(history) == {"timely: no_alert"}
        deliver_alert(history, alert, time, "n0")
        assert list_violations(history) == expected

    def test_side_that_is_cut_off_before_the_alert_reaches_it_must_alert_too(self):
        history = build_alerted_history()
        history.partitions.append(Partition([EAST], 101.0, 120.0))
        assert list_violations(history) == {"timely: no_alert"}
        deliver_alert(history, build_alert(history), 121.0, "n11")
        assert list_violations(history) == {"timely: late_alert"}


class TestOneEvent:
    @pytest.mark.parametrize(
        ("killed_ids", "expected"), [(["n0"], {"one_event: duplicate_id"}), (["n0", "n1"], set())]
    )
    def test_second_id_needs_the_loss_of_a_majority(self, killed_ids, expected):
        history = build_partitioned_history(merge_time=125.0)
        history.partitions.clear()
        history.outages = [Outage(node_id, "kill", 100.9, 120.0) for node_id in killed_ids]
        assert list_violations(history) == expected

    @pytest.mark.parametrize("intervals", [[(100.0, 100.5), (100.7, 101.4)], [(100.9, 101.0)] * 2])
    def test_successive_or_brief_outages_excuse_no_second_id(self, intervals):
        history = build_partitioned_history(merge_time=125.0)
        history.partitions.clear()
        history.outages = [Outage(f"n{index}", "kill", *interval) for index, interval in enumerate(intervals)]
        assert list_violations(history) == {"one_event: duplicate_id"}

    @pytest.mark.parametrize("version", [0, 1])
    def test_version_that_does_not_increase(self, version):
        history = build_alerted_history()
        deliver_alert(history, build_alert(history, version=version), 102.0)
        assert list_violations(history) == {"one_event: version_regression"}

    def test_restarted_receiver_may_receive_a_version_again(self):
        history = build_alerted_history()
        history.outages.append(Outage("n5", "kill", 105.0, 106.0))
        deliver_alert(history, build_alert(history), 107.0)
        assert list_violations(history) == set()

    def test_version_with_two_contents(self):
        history = build_alerted_history()
        deliver_alert(history, replace(build_alert(history), magnitude=6.0), 101.0, "n6")
        assert list_violations(history) == {"one_event: conflicting_version"}

    def test_second_warning(self):
        history = build_partitioned_history(merge_time=125.0)
        deliver_alert(history, build_alert(history), 126.0, "n11", "a")
        assert list_violations(history) == {"one_event: warned_twice"}

    def test_missing_merge(self):
        assert list_violations(build_partitioned_history()) == {"one_event: unmerged_id"}

    def test_late_merge(self):
        assert list_violations(build_partitioned_history(merge_time=181.0)) == {"one_event: late_merge"}

    @pytest.mark.parametrize(
        ("merge_time", "outages", "expected"),
        [
            (179.0, [], set()),
            (181.0, [], {"one_event: late_merge"}),
            (181.0, [Outage("catalog", "kill", 110.0, 130.0)], set()),
            (191.0, [Outage("catalog", "kill", 110.0, 130.0)], {"one_event: late_merge"}),
        ],
    )
    def test_catalog_merge_deadline(self, merge_time, outages, expected):
        history = build_partitioned_history(merge_time=125.0)
        history = replace(history, catalog_merge_times={"b": merge_time}, outages=outages)
        assert list_violations(history) == expected

    def test_later_outage_of_one_issuer_does_not_postpone_the_merge(self):
        history = build_partitioned_history(merge_time=181.0)
        history.outages.append(Outage("n0", "offline", 150.0, 170.0))
        assert list_violations(history) == {"one_event: late_merge"}

    def test_partition_of_other_nodes_does_not_postpone_the_merge(self):
        history = build_partitioned_history(merge_time=181.0)
        history.partitions.append(Partition([["n4"]], 150.0, 170.0))
        assert list_violations(history) == {"one_event: late_merge"}

    def test_kill_after_the_deadline_excuses_no_missing_merge(self):
        history = replace(build_partitioned_history(), outages=[Outage("n11", "kill", 250.0, 251.0)])
        assert list_violations(history) == {"one_event: unmerged_id"}

    def test_catalog_adds_no_event_for_a_quake_with_an_alert(self):
        history = build_alerted_history()
        history.catalog_statuses = {"a": "active", "backlog": "active"}
        assert list_violations(history) == {"one_event: surplus_catalog_event"}

    def test_merge_cycle(self):
        history = build_partitioned_history(merge_time=125.0)
        deliver_alert(history, build_alert(history, "a", 3, "merged", merged_into="b"), 126.0)
        assert "one_event: merge_cycle" in list_violations(history)

    def test_update_that_undoes_a_cancellation(self):
        history = build_alerted_history()
        history.cancelled_event_ids = ["a"]
        deliver_alert(history, build_alert(history, "a", 2, "cancelled"), 105.0)
        assert list_violations(history) == set()
        deliver_alert(history, build_alert(history, "a", 3), 106.0)
        assert list_violations(history) == {"one_event: uncancelled_id"}

    def test_true_quake_cancelled_without_an_order(self):
        history = build_alerted_history()
        deliver_alert(history, build_alert(history, "a", 2, "cancelled"), 105.0)
        assert list_violations(history) == {"one_event: wrong_cancellation"}

    def test_catalog_must_merge_too(self):
        history = build_partitioned_history(merge_time=125.0)
        history.catalog_statuses = {"a": "active", "b": "active"}
        assert list_violations(history) == {"one_event: catalog_mismatch"}

    @pytest.mark.parametrize(
        ("lookups", "is_correct"),
        [
            (dict.fromkeys("ab", EventLookup("a", ("b",))), True),
            (dict.fromkeys("a", EventLookup("a", ("b",))), False),
            (dict.fromkeys("ab", EventLookup("a")), False),
            (dict.fromkeys("ab", EventLookup("b", ("a",))), False),
            ({"a": EventLookup("a", ("b",)), "b": EventLookup("b", ("a",))}, False),
        ],
    )
    def test_either_id_must_find_the_surviving_event(self, lookups, is_correct):
        history = replace(build_partitioned_history(merge_time=125.0), catalog_lookups=lookups)
        assert list_violations(history) == (set() if is_correct else {"one_event: wrong_lookup"})


class TestSiren:
    def test_warned_node_must_sound(self):
        history = replace(build_alerted_history(), soundings=[])
        assert list_violations(history) == {"one_siren: silent_siren"}
        history.soundings.append(Sounding("n5", 100.9, "a"))
        assert list_violations(history) == set()

    def test_restart_excuses_a_second_sounding_only_with_a_lost_disk(self):
        history = build_alerted_history()
        history.soundings = [Sounding("n5", time, "a") for time in (100.9, 107.0)]
        history.outages.append(Outage("n5", "kill", 105.0, 106.0))
        assert list_violations(history) == {"one_siren: repeated_siren"}
        history.disk_losses.append(DiskLoss("n5", 0.0, 106.0))
        assert list_violations(history) == set()


class TestRefusal:
    def test_alert_in_a_group_of_three(self):
        history = build_alerted_history()
        history.partitions.append(Partition([EAST[3:]], 50.0, 120.0))
        assert list_violations(history) == set()
        deliver_alert(history, build_alert(history), 101.5, "n11")
        assert list_violations(history) == {"refusal: alert_without_quorum"}

    def test_isolated_node_must_keep_logging(self):
        history = build_alerted_history()
        history.partitions.append(Partition([EAST[3:]], 50.0, 120.0))
        history.picks[-1].saved_time = None
        assert list_violations(history) == {"refusal: unsaved_pick", "durable: unsaved_pick"}


class TestDetection:
    def test_quake_is_missed_even_if_no_node_picked(self):
        history = replace(build_silent_history(), picks=[], catalog_picks=[])
        assert list_violations(history) == {"no_missed_quake: missed_quake"}

    def test_unwarned_subscriber(self):
        history = build_alerted_history()
        history.subscriber_gateways = {"phone": ["gateway"]}
        assert list_violations(history) == {"no_missed_quake: unwarned_subscriber"}
        history.outages.append(Outage("gateway", "kill", 0.0, 200.0))
        assert list_violations(history) == set()

    @pytest.mark.parametrize(
        ("end_time", "expected"), [(129.0, {"no_missed_quake: unwarned_subscriber"}), (131.0, set())]
    )
    def test_paused_subscriber_is_excused_only_if_the_alert_has_expired(self, end_time, expected):
        history = build_alerted_history()
        history.subscriber_gateways = {"phone": ["gateway"]}
        history.outages.append(Outage("phone", "pause", 99.0, end_time))
        assert list_violations(history) == expected

    def test_unwarned_node(self):
        history = build_silent_history()
        for station in history.stations[:-1]:
            deliver_alert(history, build_alert(history), 100.8, station.node_id)
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}
        history.outages.append(Outage("n11", "offline", 100.0, 200.0))
        assert list_violations(history, ignored_kinds=()) == set()
        history.outages = [Outage("n11", "offline", 100.0, 119.0)]
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}

    @pytest.mark.parametrize(("receiver_id", "kind"), [("n9", "node"), ("g", "gateway"), ("s", "subscriber")])
    @pytest.mark.parametrize(
        ("time", "expected"),
        [
            (102.7, set()),
            (102.9, {"no_missed_quake: slow_warning"}),
            (105.9, {"no_missed_quake: late_warning"}),
        ],
    )
    def test_connected_receiver_has_a_deadline(self, receiver_id, kind, time, expected):
        history = build_alerted_history()
        history.subscriber_gateways = {"s": ["g"]} if kind == "subscriber" else {}
        deliver_alert(history, build_alert(history), time, receiver_id, kind=kind)
        assert list_violations(history) == expected

    def test_unwarned_gateway(self):
        history = replace(build_silent_history(), gateway_ids=["g"])
        for station in history.stations:
            deliver_alert(history, build_alert(history), 100.8, station.node_id)
        assert list_violations(history, ignored_kinds=()) == {"no_missed_quake: unwarned_node"}

    @pytest.mark.parametrize(
        ("time", "expected"),
        [
            (107.9, set()),
            (108.1, {"no_missed_quake: slow_warning"}),
            (111.1, {"no_missed_quake: late_warning"}),
        ],
    )
    def test_flapping_node_is_due_after_4_s_of_connection(self, time, expected):
        history = build_alerted_history()
        history.outages = [Outage("n9", "offline", start, start + 1.0) for start in range(100, 140, 2)]
        deliver_alert(history, build_alert(history), time, "n9")
        assert list_violations(history) == expected

    @pytest.mark.parametrize("is_emergency", [True, False])
    def test_node_that_can_only_receive_is_due_every_alert(self, is_emergency):
        history = replace(build_silent_history(), outages=[Outage("n9", "no_outbound", 90.0, 110.0)])
        for time, node_id in ((100.8, "n5"), (111.0, "n9")):
            deliver_alert(history, build_alert(history, is_emergency=is_emergency), time, node_id)
        assert list_violations(history) == {"no_missed_quake: late_warning"}

    @pytest.mark.parametrize(("delay_s", "is_false"), [(3.0, False), (5.0, True)])
    def test_alert_on_picks_in_the_coda_is_false(self, delay_s, is_false):
        history = build_alerted_history()
        (quake,) = history.quakes
        times = [time - delay_s for time in quake.p_arrival_times]
        history.quakes = [replace(quake, origin_time=quake.origin_time - delay_s, p_arrival_times=times)]
        assert ("no_false_alert: false_alert" in list_violations(history)) == is_false

    def test_false_alert(self):
        assert list_violations(replace(build_alerted_history(), quakes=[])) == {"no_false_alert: false_alert"}


class TestExemptions:
    def test_exempt_picks_do_not_qualify(self):
        history = build_silent_history()
        deliver_alert(history, build_alert(history), 102.0)
        assert list_violations(history) == {"timely: late_alert"}
        history.exemptions = [Exemption(f"n{index}", 90.0, 110.0) for index in range(3)]
        assert list_violations(history) == set()

    @pytest.mark.parametrize(
        ("end_time", "is_enrolling", "is_excused"),
        [(110.0, True, True), (110.0, False, False), (99.0, True, False)],
    )
    def test_only_an_enrolling_node_may_stay_unwarned(self, end_time, is_enrolling, is_excused):
        history = build_silent_history()
        for index in range(11):
            deliver_alert(history, build_alert(history), 100.8, f"n{index}")
        history.exemptions.append(Exemption("n11", 90.0, end_time, is_enrolling))
        expected = set() if is_excused else {"no_missed_quake: unwarned_node"}
        assert list_violations(history, ignored_kinds=()) == expected


@pytest.mark.parametrize(("outages", "expected_s"), [([], 2.0), ([Outage("g", "kill", 100.0, 102.0)], None)])
def test_promise_3_is_timed_at_connected_subscribers(outages, expected_s):
    history = build_alerted_history()
    history.subscriber_gateways, history.outages = {"s": ["g"]}, outages
    deliver_alert(history, build_alert(history), 102.3, "s", kind="subscriber")
    truth = check_history(history).truth
    assert measure_latencies(truth, truth.quakes[0])["qualifying_pick_to_subscriber"] == expected_s
