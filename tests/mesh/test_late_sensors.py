"""A sensor that picks seconds late is no witness against a quake, but it still counts as working."""

import math

import pytest
from msgspec.structs import replace

from quakemesh.mesh.roles.aggregator import Aggregator
from quakemesh.mesh.roles.cell_view import CellView
from quakemesh.seismology.types import Trigger
from support.mesh.harness import QUAKE, ScriptedCluster
from tests.mesh.test_silent_test import run_silent_test

BURST_M_S2 = 0.25
"""Six times the median peak of a generated bus."""


def test_network_of_late_sensors_passes_the_silent_test():
    cluster = ScriptedCluster(quakes=())
    cluster.run_until(3)
    for node in cluster.nodes:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    assert run_silent_test(cluster).get_proof() is not None


def limit_amplitudes(output, amplitude_max):
    names = {"peak_amplitude", "recent_amplitude"}.intersection(output.value.__struct_fields__)
    amplitudes = {name: min(getattr(output.value, name), amplitude_max) for name in names}
    return output._replace(value=replace(output.value, **amplitudes))


def build_cluster(amplitude_max=BURST_M_S2, layout="district", is_late=True, magnitude=6.0):
    """Return a cluster in which 6 neighbors pick, and the hosts of the other 14 nodes."""
    cluster = ScriptedCluster(quakes=[replace(QUAKE, magnitude=magnitude)], layout=layout, node_count=20)
    for node in (shaken_nodes := cluster.select_neighbors(6)):
        outputs = [limit_amplitudes(output, amplitude_max) for output in cluster.get_picker_outputs(node)]
        cluster.schedule_picker_outputs(node, outputs)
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


def test_strong_burst_at_late_sensors_does_not_alert():
    cluster, _ = build_cluster(math.inf)
    for node in cluster.nodes:
        cluster.hosts[node].apply_input(lambda node, now: node.set_sensing(False, now, is_late=True))
    cluster.run_until(20)
    assert not cluster.get_event_ids()


def test_strong_burst_within_one_block_does_not_alert(monkeypatch):
    monkeypatch.setattr("quakemesh.seismology.classification.gates._FOOTPRINT_RADII_KM", (1.0, 2.0))
    cluster, _ = build_cluster(math.inf)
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


@pytest.mark.parametrize(
    "amplitude_max",
    [
        math.inf,
        pytest.param(
            BURST_M_S2,
            marks=pytest.mark.xfail(
                reason="moderate shaking looks like a local source", strict=True, raises=AssertionError
            ),
        ),
    ],
)
@pytest.mark.parametrize("magnitude", [5.0, 6.0])
def test_adjacent_homes_alert_in_time_when_late_feeds_stop(magnitude, amplitude_max):
    cluster, _ = build_cluster(amplitude_max, magnitude=magnitude)
    cluster.run_until(QUAKE.first_p_s + 1.5)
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
    cluster, _ = build_cluster(math.inf)
    cluster.run_until(20)
    assert not cluster.get_event_ids()


def test_late_sensors_are_no_witnesses_after_their_own_picks():
    cluster, late_hosts = build_cluster(math.inf)
    for index, host in enumerate(late_hosts):
        cluster.run_until(pick_time_s := 2 + index * 5 % 14 * 0.3)
        host.report_picker_output(Trigger(pick_time_s - index, 0.01, 0.3))
    cluster.run_until(QUAKE.first_p_s)
    assert not cluster.get_event_ids()
    cluster.run_until(QUAKE.first_p_s + 2.5)
    assert len(cluster.get_event_ids()) == 1
