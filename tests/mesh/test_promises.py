"""The five promises, claim by claim. The disk's and the catalog's part of promise 1 is in tests/catalog."""

from collections import defaultdict
from itertools import combinations

import pytest

from quakemesh.protocol.picks import verify_pick
from quakemesh.seismology.types import PICK_AGE_S_MAX, Trigger
from quakemesh.simulation.checker.uniqueness import measure_merge_delays
from quakemesh.simulation.scenario import (
    ClockFault,
    KillFault,
    LinkSpec,
    OfflineFault,
    PartitionFault,
    PauseFault,
    QuakeSpec,
)
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.network import Anomalies
from support.mesh.harness import FIRST_P_S, QUAKE, ScriptedCluster


def list_picking_nodes(cluster):
    return sorted({cluster.roster.find_index_by_id(item.pick.node_id) for item in cluster.history.picks})


def list_sites(cluster):
    """Return the nodes of each site, largest site first."""
    sites = defaultdict(list)
    for node, station in enumerate(cluster.history.stations):
        sites[station.site_id].append(node)
    return sorted(sites.values(), key=len, reverse=True)


class TestDurable:
    @pytest.mark.parametrize(("age_s", "expected_report_count"), [(0.1, 3), (29, 3), (31, 0), (6 * 3600, 0)])
    def test_every_trigger_gives_a_pick_to_log_but_only_a_fresh_one_is_sent(
        self, age_s, expected_report_count
    ):
        cluster = ScriptedCluster(quakes=())
        cluster.run_until(3)
        node = cluster.ordinary_nodes[0]
        trigger = Trigger(cluster.wall_time - age_s, 0.25, 0.5)
        pick, effects = cluster.get_node(node).report_trigger(trigger, 77, cluster.read_clock())
        verify_pick(cluster.roster.get_public_key(node), pick)
        assert (pick.node_index, pick.sequence, pick.arrival_time) == (node, 77, trigger.arrival_time)
        assert [item.message_type for item in effects.datagrams] == ["PickReport"] * expected_report_count


class TestQuorum:
    def test_four_nodes_without_any_role_are_enough(self):
        cluster = ScriptedCluster(duration_s=16)
        side = cluster.select_neighbors(4)
        cluster.add_fault(PartitionFault(at_s=6), side)
        cluster.start_sensors(side)
        cluster.assert_promises()
        assert cluster.get_warning_counts(side) == {1}

    def test_fragment_alerts_although_no_district_covers_its_quorum(self):
        cluster = ScriptedCluster(duration_s=18, node_count=100, district_size_max=10)
        topology = cluster.roster.topology
        coverages = [
            set(topology.get_covered_nodes(district)) for district in range(len(topology.district_cells))
        ]
        side = next(
            nodes
            for nodes in combinations(cluster.select_neighbors(24), 4)
            if not any(coverage.issuperset(nodes) for coverage in coverages)
        )
        cluster.add_fault(PartitionFault(at_s=6), side)
        cluster.start_sensors(side)
        cluster.assert_promises()
        assert cluster.get_warning_counts(side) == {1}

    def test_three_picking_nodes_in_a_connected_network_are_not_enough(self):
        cluster = ScriptedCluster()
        cluster.start_sensors(cluster.select_neighbors(3))
        cluster.run_until(20)
        assert len(list_picking_nodes(cluster)) == 3
        assert cluster.history.receipts == []


class TestTimely:
    @pytest.mark.parametrize(
        "options",
        [{}, {"node_count": 150, "district_size_max": 60}],
        ids=["one district", "several districts"],
    )
    def test_alert_reaches_every_member_within_1500_ms_of_the_qualifying_pick(self, options):
        cluster = ScriptedCluster(duration_s=15, **options)
        cluster.start_sensors()
        (qualification,) = cluster.assert_promises().truth.quakes[0].qualifications
        last_time = max(cluster.list_receipts(member)[0].received_time for member in cluster.members)
        assert last_time - qualification.time <= 1.5

    @pytest.mark.parametrize(
        ("age_s", "clock_offset_s", "expected_warning_count"),
        [(29, 0, 1), (29, -20, 1), (31, 0, 0), (31, 20, 0)],
    )
    def test_picks_alert_at_an_age_of_29_s_but_not_31_s(self, age_s, expected_warning_count, clock_offset_s):
        cluster = ScriptedCluster(duration_s=50)
        nodes = cluster.select_neighbors(4)
        cluster.add_fault(ClockFault(at_s=0, offset_s=clock_offset_s), nodes)
        cluster.disable_sensors(set(cluster.nodes) - set(nodes))
        cluster.start_sensors(nodes, release_s=min(map(cluster.get_pick_time_s, nodes)) + age_s)
        cluster.run_until(49)
        assert list_picking_nodes(cluster) == sorted(nodes)
        assert cluster.get_warning_counts() == {expected_warning_count}

    def test_three_fresh_picks_and_one_stale_pick_do_not_alert(self):
        cluster = ScriptedCluster(duration_s=50)
        first, *others = sorted(cluster.select_neighbors(7), key=cluster.get_pick_time_s)
        fresh_nodes = others[-3:]
        cluster.disable_sensors(set(cluster.nodes) - {first, *fresh_nodes})
        # The first pick is accepted while it is fresh, and expires just before the others arrive.
        release_s = cluster.get_pick_time_s(first) + 30.05
        assert release_s - cluster.get_pick_time_s(fresh_nodes[0]) < 29.7
        cluster.start_sensors([first], release_s=release_s - 1)
        cluster.start_sensors(fresh_nodes, release_s=release_s)
        cluster.run_until(49)
        assert cluster.history.receipts == []

    @pytest.mark.parametrize("fault_type", [OfflineFault, PauseFault])
    def test_returning_receiver_is_warned_only_while_the_alert_is_live(self, fault_type):
        cluster = ScriptedCluster(duration_s=65)
        early, late = zip(cluster.gateways, cluster.ordinary_nodes, strict=False)
        cluster.add_fault(fault_type(at_s=10, duration_s=10), early)
        cluster.add_fault(fault_type(at_s=10, duration_s=34), late)
        cluster.add_fault(ClockFault(at_s=11, offset_s=-20), late)
        cluster.start_sensors()
        cluster.assert_promises()
        assert cluster.get_warning_counts(early) == {1}
        assert cluster.get_warning_counts(late) == {0}

    @pytest.mark.parametrize("age_s", [29, 31])
    @pytest.mark.parametrize(
        "step", [ClockFault(at_s=25, offset_s=-20), ClockFault(at_s=4, duration_s=21, offset_s=20)]
    )
    def test_picks_do_not_become_fresh_when_every_clock_steps_back(self, step, age_s):
        fragments = PartitionFault(at_s=3, duration_s=FIRST_P_S + age_s - 3, order="nearest", group_size=3)
        cluster = ScriptedCluster(duration_s=62, faults=[fragments, step])
        cluster.start_sensors()
        cluster.assert_promises()
        assert len(list_picking_nodes(cluster)) > 30

    @pytest.mark.parametrize("offset_s", [-86_400, 31])
    def test_wrong_clock_of_the_leader_and_a_gateway_does_not_delay_the_alert(self, offset_s):
        cluster = ScriptedCluster(duration_s=16)
        cluster.add_fault(ClockFault(at_s=0, offset_s=offset_s), [cluster.committee[0], cluster.gateways[0]])
        cluster.start_sensors()
        cluster.assert_promises()
        assert cluster.get_warning_counts() == {1}

    def test_cell_that_boots_with_the_time_of_its_power_cut_is_not_warned_late(self):
        cluster = ScriptedCluster(duration_s=90, node_count=60)
        members = cluster.roster.topology.cell_members[0].tolist()
        cell = [node for node in members if cluster.plan.roles[node] in ("ordinary", "aggregator")]
        cluster.add_fault(KillFault(at_s=FIRST_P_S, duration_s=45), cell)
        cluster.add_fault(ClockFault(at_s=FIRST_P_S, offset_s=-45), cell)
        cluster.start_sensors()
        # Until then the alert seems live on the slow clocks.
        cluster.run_until(FIRST_P_S + 45 + PICK_AGE_S_MAX)
        assert all(cluster.get_node(node).counters["received.Announcement"] for node in cell)
        assert cluster.get_warning_counts(cell) == {0}


class TestOneEvent:
    def test_one_id_and_increasing_versions_despite_loss_duplication_and_reordering(self):
        anomalies = Anomalies(duplicate_share=0.2, delayed_share=0.05, delay_s_max=2.0)
        cluster = ScriptedCluster(links=LinkSpec(loss=0.05, dropouts_per_hour=0), anomalies=anomalies)
        cluster.start_sensors()
        cluster.assert_promises()
        assert len(cluster.get_event_ids()) == 1
        for member in cluster.members:
            versions = [receipt.alert.version for receipt in cluster.list_receipts(member)]
            assert len(versions) > 1
            assert versions == sorted(set(versions))

    def test_aftershock_has_its_own_id(self):
        cluster = ScriptedCluster(duration_s=52, quakes=[QUAKE, QuakeSpec(FIRST_P_S + 35, magnitude=5.0)])
        cluster.start_sensors()
        assert [len(quake.event_ids) for quake in cluster.assert_promises().truth.quakes] == [1, 1]
        assert cluster.get_warning_counts() == {2}

    @pytest.mark.parametrize(
        ("side_count", "heal_s"), [(3, 18), (2, 50)], ids=["3 live IDs", "2 expired IDs"]
    )
    def test_ids_of_all_sides_are_merged_into_the_earliest_after_healing(self, side_count, heal_s):
        cluster = ScriptedCluster(duration_s=heal_s)
        sides = [cluster.members[start::side_count] for start in range(side_count)]
        cluster.add_fault(PartitionFault(at_s=8), *sides)
        cluster.start_sensors()
        truth = cluster.assert_promises().truth
        survivor_id, *merged_ids = sorted(cluster.get_event_ids())
        assert len(merged_ids) == side_count - 1
        assert max(measure_merge_delays(truth, truth.quakes[0]).values()) <= 60
        assert cluster.get_warning_counts() == {1}
        for member in cluster.members:
            latest = {receipt.alert.event_id: receipt.alert for receipt in cluster.list_receipts(member)}
            assert latest[survivor_id].status == "active"
            assert latest[survivor_id].linked_event_ids == tuple(merged_ids)
            assert {latest[event_id].merged_into for event_id in merged_ids} == {survivor_id}


class TestRefusal:
    @pytest.mark.parametrize("group", ["three nodes", "one school", "two sites"])
    def test_group_without_a_quorum_does_not_alert_and_keeps_picking(self, group):
        cluster = ScriptedCluster(node_count=100)
        school, other_site, *_ = list_sites(cluster)
        assert len(school) >= 4
        groups = {
            "three nodes": cluster.select_neighbors(3),
            "one school": school,
            "two sites": school + other_site,
        }
        cluster.add_fault(PartitionFault(at_s=6), [*groups[group], cluster.gateways[0]])
        cluster.start_sensors(groups[group])
        cluster.run_until(20)
        assert list_picking_nodes(cluster) == sorted(groups[group])
        assert cluster.history.receipts == []

    def test_group_without_a_quorum_is_warned_by_the_others_after_healing(self):
        cluster = ScriptedCluster(duration_s=40)
        side = [*cluster.select_neighbors(3), cluster.gateways[0]]
        cluster.add_fault(PartitionFault(at_s=6, duration_s=12), side)
        cluster.start_sensors()
        cluster.assert_promises()
        assert len(cluster.get_event_ids()) == 1
        assert min(cluster.list_receipts(member)[0].received_time for member in side) > START_TIME + 18
