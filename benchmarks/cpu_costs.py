"""Fits the virtual simulator's cost of each operation to the measured time of every input of a dense run.

What a virtual run omits is measured by itself, and added: sockets, signatures, the picker and the pick log.
"""

import gc
import math
import socket
import tempfile
import time
import timeit
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
import uvloop
from nacl.signing import SigningKey

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node.recorder import open_recorder
from quakemesh.node.sensors.monitor import SensorMonitor
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import Trigger
from quakemesh.simulation.virtual.charged_host import ChargedHost
from quakemesh.simulation.virtual.cpu import Hardware, Operations
from quakemesh.simulation.virtual.dense_faults import build_dense_cluster
from quakemesh.warning.policy import Position
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import AppliedTable

REPETITION_COUNT = 10_000
BLOCK_S = 0.04
# The nodes of a virtual run share one cache of verified signatures, and real nodes do not.
SIGNATURE_COUNTS = Operations(
    0, 0, 0, 0, 0, 0, proposal=1, vote=1, certificate=3, warning=5, sampled_second=0
)


def measure_call_us(function):
    return timeit.timeit(function, timer=time.thread_time, number=REPETITION_COUNT) / REPETITION_COUNT * 1e6


def measure_signature_us():
    key = SigningKey.generate()
    return measure_call_us(partial(key.verify_key.verify, key.sign(bytes(300))))


def measure_socket_call_us():
    """Return the mean cost of sending and of receiving a datagram on loopback, which a virtual run omits."""
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        payload, address = bytes(300), endpoint.getsockname()
        return measure_call_us(lambda: (endpoint.sendto(payload, address), endpoint.recvfrom(2048))) / 2


def measure_sensing_us(world, node_count=100):
    """Return the cost of a second of shaking, and of a pick, in the picker, monitor and waveform buffer."""
    rows, durations_us = [], []
    for node_index in range(node_count):
        picker, monitor, buffer = Picker(), SensorMonitor(None), WaveformBuffer()
        p_time = world.true_quakes[0].p_arrival_times[node_index]
        for block in world.generate_blocks(node_index, p_time - 10, BLOCK_S, lambda: ([], [])):
            if block.start_time > p_time + 10:
                break
            start_ns = time.thread_time_ns()
            monitor.add_block(block, Instant(block.start_time, block.start_time))
            outputs = picker.process_block(block)
            monitor.record_picker_state(block, picker.is_armed)
            buffer.add_block(block)
            if block.start_time > p_time:
                durations_us.append((time.thread_time_ns() - start_ns) / 1000)
                rows.append((BLOCK_S, sum(isinstance(output, Trigger) for output in outputs)))
    return np.linalg.lstsq(np.array(rows), durations_us)[0]


async def measure_pick_log_us(pick_count=500):
    """Return the CPU time of all threads for saving one pick."""
    trigger = Trigger(time.time(), 0.1, 1.0)
    saved = SavedPick(sign_pick(SigningKey.generate(), 0, 1, trigger), trigger, Instant(0, 0))
    with tempfile.TemporaryDirectory(dir=".") as directory:
        async with open_recorder(Path(directory), lambda _pick: None) as recorder:
            start_s = time.process_time()
            for _ in range(pick_count):
                recorder.entry_saved.clear()
                recorder.save_fresh_pick(saved, is_clock_synchronized=True)
                await recorder.entry_saved.wait()
            return (time.process_time() - start_s) / pick_count * 1e6


def measure_policy_us(plan, deliveries):
    """Return the cost of a node's decision whether one version sounds, which has its own position."""
    start_s, stations = time.thread_time(), plan.world.stations[:200]
    for station in stations:
        position, applied = Position(station.latitude, station.longitude), AppliedTable()
        for delivery in deliveries:
            state = WarningState(delivery.warning_id, (AlertVersion(delivery.certificate, math.inf),))
            for action in applied.plan_actions(state, position, 0.0):
                applied.record_action(action)
    return (time.thread_time() - start_s) / len(stations) / len(deliveries) * 1e6


def main(node_count: int = 2000, seed: int = 0):
    rows, durations_us, deliveries, count_operations = [], [], {}, ChargedHost._count_operations

    def time_operations(*arguments):
        start_ns = time.thread_time_ns()
        effects, operations = count_operations(*arguments)
        durations_us.append((time.thread_time_ns() - start_ns) / 1000)
        rows.append(operations)
        deliveries.update((item.certificate.alert.version, item) for item in effects.deliveries)
        return effects, operations

    # A collection over the whole network's objects would be charged to one input.
    gc.disable()
    with patch.object(ChargedHost, "_count_operations", time_operations):
        (cluster := build_dense_cluster(seed, node_count, Hardware())[0]).run_scenario()
    costs_us = np.append(np.linalg.lstsq(np.array(rows, float)[:, :-1], durations_us)[0], 0.0)
    costs_us[:2] += measure_socket_call_us()
    costs_us += np.multiply(SIGNATURE_COUNTS, measure_signature_us())
    costs = Operations._make(costs_us.tolist())
    second_us, trigger_us = measure_sensing_us(cluster.plan.world)
    log_us, policy_us = (
        uvloop.run(measure_pick_log_us()),
        measure_policy_us(cluster.plan, deliveries.values()),
    )
    costs = costs._replace(
        pick=costs.pick + trigger_us + log_us,
        certificate=costs.certificate + policy_us,
        sampled_second=second_us,
    )
    print(Operations._make(map(round, costs)), f"from {len(rows)} inputs")
    print(f"Of those, µs: trigger {trigger_us:.0f}, pick log {log_us:.0f}, policy {policy_us:.0f}")
    print(f"The machine's speed: {measure_signature_us():.0f} µs for a signature")
