"""A sensor that picks seconds late is no observer against a quake, but it still counts as working."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from quakemesh.mesh.roles.aggregator import Aggregator
from quakemesh.mesh.roles.cell_view import CellView
from quakemesh.seismology.types import Trigger
from quakemesh.simulation.city import generate_city_in_area
from support.mesh.harness import QUAKE, ScriptedCluster
from tests.mesh.test_silent_test import run_silent_test


def test_network_of_late_sensors_passes_the_silent_test():
    cluster = ScriptedCluster(quakes=())
    cluster.run_until(3)
    for node in cluster.nodes:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    assert run_silent_test(cluster).get_proof() is not None


def build_cluster(layout="district", is_late=True):
    """Return a cluster in which 6 neighbors pick, and the hosts of the other 14 nodes."""
    cluster = ScriptedCluster(quakes=[replace(QUAKE, magnitude=6.0)], layout=layout, node_count=20)
    cluster.start_sensors(shaken_nodes := cluster.select_neighbors(6))
    cluster.run_until(1)
    late_hosts = [cluster.hosts[node] for node in cluster.nodes if node not in shaken_nodes]
    for host in late_hosts:
        host.apply_input(lambda node, now: node.set_sensing(False, now, is_late))
    return cluster, late_hosts


@pytest.mark.parametrize(
    ("layout", "is_late", "event_count"),
    [("district", False, 1), ("district", True, 0), ("citywide", True, 1)],
    ids=["all working sites", "a few adjacent sites", "beyond one footprint"],
)
def test_late_sensors_count_against_a_local_source_only(layout, is_late, event_count):
    cluster, _ = build_cluster(layout=layout, is_late=is_late)
    cluster.run_until(20)
    assert len(cluster.get_event_ids()) == event_count


def test_picks_count_if_every_sensor_is_late_or_faulty():
    cluster = ScriptedCluster(node_count=20)
    cluster.start_sensors()
    cluster.disable_sensors(cluster.nodes)
    for node in cluster.nodes:
        pick_time_s = cluster.get_picker_outputs(node)[0].emitted_s
        cluster.schedule_call(
            pick_time_s, cluster.hosts[node].apply_input, lambda node, now: node.set_sensing(False, now, True)
        )
    cluster.assert_promises()
    assert len(cluster.get_event_ids()) == 1


def test_strong_burst_at_late_sensors_does_not_alert():
    cluster, _ = build_cluster()
    for node in cluster.nodes:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    cluster.run_until(20)
    assert not cluster.get_event_ids()


@pytest.mark.parametrize("delay_s", [4, 10, 20])
def test_quake_alerts_once_late_sensors_are_found_dead(delay_s):
    cluster, late_hosts = build_cluster()
    cluster.run_until(QUAKE.first_p_s + delay_s)
    assert not cluster.get_event_ids()
    for host in late_hosts:
        host.apply_input(lambda node, now: node.set_sensing(False, now))
    cluster.run_until(QUAKE.first_p_s + delay_s + 1.5)
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.xfail(
    reason="a dead feed looks like a late one for up to 10 s", strict=True, raises=AssertionError
)
def test_adjacent_homes_alert_in_time_when_late_feeds_stop():
    cluster, _ = build_cluster()
    cluster.run_until(QUAKE.first_p_s + 3)
    assert cluster.get_event_ids()


@pytest.mark.parametrize(
    ("receiver_type", "method_name", "unknown_fields"),
    [(Aggregator, "handle_heartbeat", {"is_late": False}), (CellView, "add_summary", {"late_nodes": ()})],
)
def test_late_sensors_count_against_a_local_source_during_an_upgrade(
    monkeypatch, receiver_type, method_name, unknown_fields
):
    def handle_known_fields(receiver, sender, message):
        handle_message(receiver, sender, replace(message, **unknown_fields))

    handle_message = getattr(receiver_type, method_name)
    monkeypatch.setattr(receiver_type, method_name, handle_known_fields)
    cluster, _ = build_cluster()
    cluster.run_until(20)
    assert not cluster.get_event_ids()


def build_chattering_cluster(are_all_late=False):
    """Six nodes will pick a quake at 28 s. The others are late, and have each picked noise."""
    with patch(
        "quakemesh.simulation.synthetic_world.generate_city", return_value=generate_city_in_area(30, 60.0, 77)
    ):
        cluster = ScriptedCluster(
            quakes=[replace(QUAKE, first_p_s=28.0)], duration_s=35.0, node_count=30, seed=77
        )
        cluster.start_sensors(cluster.nodes[:6])
    cluster.run_until(1)
    for node in cluster.nodes[0 if are_all_late else 6 :]:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    for index, node in enumerate(cluster.nodes[6:]):
        cluster.run_until(pick_time_s := 2 + 0.8 * index)
        cluster.hosts[node].report_picker_output(Trigger(pick_time_s, 0.01, 0.3))
    return cluster


def test_late_sensors_are_no_observers_after_their_own_picks():
    cluster = build_chattering_cluster()
    cluster.run_until(28)
    assert not cluster.get_event_ids()
    cluster.run_until(30.5)
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.xfail(reason="only their silence could refute a coda", strict=True, raises=AssertionError)
def test_late_sensors_are_no_observers_against_late_picks():
    cluster = build_chattering_cluster(are_all_late=True)
    cluster.run_until(30.5)
    assert cluster.get_event_ids()
