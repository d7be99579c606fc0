"""A pick counts only at the site and position at which it was made."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.harness import ScriptedCluster


def publish_roster(cluster, members, version, timeline=None):
    key, epoch = cluster.plan.derive_key("network"), cluster.roster.initial_epoch
    roster = Roster(build_roster(key, members, version, epoch, timeline=timeline), cluster.plan.network_key)
    for host in cluster.hosts:
        host.replace_roster(roster)


@pytest.mark.parametrize(("delay_s", "event_count"), [(-5, 1), (0.5, 0)])
def test_move_to_a_third_site_completes_a_quorum_only_of_later_picks(delay_s, event_count):
    cluster = ScriptedCluster()
    first, second, third, moved = sensors = cluster.select_neighbors(4)
    move_s = cluster.get_pick_time_s(moved) + delay_s
    members = list(map(cluster.roster.get_member, cluster.members))
    members[second] = replace(
        members[second], station=replace(members[second].station, site_id=members[first].station.site_id)
    )
    former_station = replace(members[moved].station, site_id=members[third].station.site_id)
    former_members = members.copy()
    former_members[moved] = replace(members[moved], station=former_station)
    timeline = RosterTimeline(former_stations=((moved, START_TIME + move_s, former_station),))
    cluster.schedule_call(1, publish_roster, cluster, former_members, 2)
    cluster.schedule_call(move_s, publish_roster, cluster, members, 3, timeline)
    cluster.disable_sensors(set(cluster.nodes) - set(sensors))
    cluster.start_sensors(sensors)
    cluster.run_until(cluster.get_pick_time_s(moved) + 3)
    assert len(cluster.get_event_ids()) == event_count
