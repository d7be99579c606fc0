"""Noise that silent nodes have refuted stays refused when those nodes stop sensing afterwards."""

import random
from unittest import mock

import numpy as np
import pytest

from quakemesh.seismology.picking.picker import WARM_UP_S, Picker
from quakemesh.simulation import synthetic_world
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.scenario import KillFault
from quakemesh.simulation.virtual.sensors import PickerOutput
from quakemesh.simulation.wave_packet import WavePacket
from support.mesh.harness import ScriptedCluster
from support.seismology.signals import Signal

NOISE_S = 12.0


def build_noisy_cluster(seed, node_count=14):
    """Return a town in which the five nodes nearest to its center shake for 3 s, and its other nodes."""
    city = generate_city_in_area(node_count, 80.0, seed)
    with mock.patch.object(synthetic_world, "generate_city", return_value=city):
        cluster = ScriptedCluster(40, quakes=(), node_count=node_count, seed=seed)
    cluster.reboot_share, rng = 0, random.Random(seed)
    nodes = np.hypot(city.east_km, city.north_km).argsort().tolist()
    for node in nodes[:5]:
        signal, start_s = Signal(NOISE_S + 5), NOISE_S + rng.uniform(0, 0.4)
        noise = WavePacket(start_s, 0.15, 0.25, 10, 0.5, 0.3, 1.2, 0.6, carrier_seed=node)
        signal.samples += noise.compute_acceleration(signal.times)
        (block,) = signal.build_blocks(len(signal.times))
        outputs = Picker().iterate_outputs(block)
        cluster.schedule_picker_outputs(
            node, [PickerOutput(count / block.sample_rate_hz, value) for count, value in outputs]
        )
    return cluster, nodes[5:]


def restart_nodes(cluster, nodes, kill_s, rng):
    """As a real node, each is no observer until its picker has warmed up."""
    for node in nodes:
        outage_s = rng.uniform(1.0, 3.0)
        cluster.add_fault(KillFault(at_s=kill_s, duration_s=outage_s), [node])
        for delay_s, is_sensing in ((1e-6, False), (WARM_UP_S, True)):
            cluster.schedule_call(
                kill_s + outage_s + delay_s,
                cluster.hosts[node].apply_input,
                lambda node, now, is_sensing=is_sensing: node.set_sensing(is_sensing, now),
            )


@pytest.mark.parametrize("seed", range(3))
def test_restart_of_all_nodes_does_not_turn_refused_noise_into_an_alert(seed):
    cluster, _ = build_noisy_cluster(seed)
    restart_nodes(cluster, cluster.nodes, NOISE_S + 7, random.Random(seed))
    cluster.run_until(NOISE_S + 18)
    assert len(cluster.history.picks) == 5
    assert not cluster.get_event_ids()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing shows that an outage began only after the noise"
)
def test_failure_of_the_silent_nodes_does_not_turn_refused_noise_into_an_alert():
    cluster, silent_nodes = build_noisy_cluster(0)
    cluster.add_fault(KillFault(at_s=NOISE_S + 3, duration_s=20), silent_nodes)
    cluster.run_until(NOISE_S + 20)
    assert not cluster.get_event_ids()
