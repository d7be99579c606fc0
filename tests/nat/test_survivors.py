"""The survivors of a disaster, whose neighbors, aggregators and relays have failed."""

import random

import pytest

from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.checker.ground_truth import CATCH_UP_WINDOW_S
from quakemesh.simulation.scenario import KillFault, LinkSpec, OfflineFault, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import compute_picker_outputs
from support.nat.virtual_homes import VirtualHomes


def build_town(seed):
    """Return more homes than a small network has, and one behind a symmetric router near the epicenter."""
    kinds = random.Random(seed).sample(["forwarded", "symmetric"], 210, counts=[30, 180])
    links = LinkSpec(round_trip_ms=100, dropouts_per_hour=0)
    homes = VirtualHomes(kinds, duration_s=60, quakes=[QuakeSpec(8, magnitude=5.5)], seed=seed, links=links)
    return homes, next(node for node in homes.select_neighbors(30) if kinds[node] == "symmetric")


@pytest.mark.parametrize("seed", [1, 2])
def test_home_that_returns_after_the_failure_of_its_aggregators_and_relays_is_warned(seed):
    """A drill has only one version, so no later one reaches the home through the standbys."""
    homes, home = build_town(seed)
    topology = homes.roster.topology
    aggregators = topology.rank_aggregators(topology.get_cell(home))[:REPLICA_COUNT]
    homes.schedule_picker_outputs(home, compute_picker_outputs(homes.plan, home))
    homes.add_fault(OfflineFault(at_s=5, duration_s=7), [home])
    homes.schedule_call(6, homes.start_drill, "drill")
    homes.add_fault(KillFault(at_s=7.5), {*aggregators, *RelayAssignment(homes.roster).select_relays(home)})
    homes.run_until(12 + CATCH_UP_WINDOW_S)
    assert homes.get_warning_counts([home]) == {1}


def test_cell_without_a_relay_or_a_reachable_member_talks_through_spare_relays():
    homes, home = build_town(seed=1)
    roster = homes.roster
    cell = set(roster.topology.cell_members[roster.topology.get_cell(home)].tolist())
    failed_members = {*RelayAssignment(roster).select_relays(home), *filter(roster.is_reachable.item, cell)}
    homes.add_fault(KillFault(at_s=3), failed_members)
    homes.run_until(35)
    ranking = roster.topology.rank_aggregators(roster.topology.get_cell(home))
    *_, sender, receiver = (node for node in ranking if node not in failed_members)
    homes.hosts[sender].apply_input(
        lambda node, now: node._channel.send_probe(receiver) or node.run_timers(now)
    )
    homes.run_for(1)
    assert homes.get_node(sender)._detector.has_answered_since(receiver, 35)


def test_copies_for_failed_members_do_not_delay_the_next_certificate():
    homes = VirtualHomes(["forwarded"] * 48, links=LinkSpec(loss=0, dropouts_per_hour=0))
    homes.limit_uplinks(1000, homes.list_holders("aggregator"))
    receiver, *failed_nodes = homes.ordinary_nodes
    homes.add_fault(KillFault(at_s=3), failed_nodes)
    for time_s, event_id in ((4, "earlier"), (9, "first"), (9.05, "second")):
        homes.schedule_call(time_s, homes.start_drill, event_id)
    homes.run_until(11)
    times = {item.alert.event_id: item.received_time - START_TIME for item in homes.list_receipts(receiver)}
    # The hops take about 0.05 s, and the copies for the failed members would add 0.1 s.
    assert times["second"] - 9.05 < 0.1
