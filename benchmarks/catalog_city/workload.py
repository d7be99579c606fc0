"""What the nodes save, and when."""

import itertools
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from quakemesh.node.measurement_collector import SAVE_DELAY_S
from quakemesh.protocol.observations import OBSERVATION_BYTES
from quakemesh.protocol.upload import DETECTOR_INPUT_COUNT_MAX, LivenessSnapshot, pack_detector_input
from quakemesh.protocol.upload_measurements import MeasuredPick, pack_rows
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S
from quakemesh.simulation.pick_generator.batch import list_updated_picks, merge_batches
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import Quake, compute_s_arrival_times, draw_quake
from quakemesh.simulation.synthetic_world import compute_horizontal_peaks
from support.catalog.network import SOLUTION

WARNING_DELAY_S = 1.0
QUAKE_INTERVAL_S = 40.0

_MAGNITUDES = (6.0, 6.5, 6.5, 7.0, 7.0, 6.0)
_VERSION_COUNT, _VERSION_INTERVAL_S = 20, 0.5
_BACKLOG_PICK_COUNT, _BACKLOG_AGE_S = 15, (60.0, 6 * 3600.0)


class Shaking(NamedTuple):
    """`peaks` and `s_times` are by node index."""

    event_id: str
    quake: Quake
    warning_time: float
    peaks: np.ndarray
    s_times: np.ndarray
    observations: list
    """Of each pick, with its updates."""


def generate_shakings(city, quake_count, seed, is_uploading):
    """Times are in seconds from the first origin."""
    rng, shakings = np.random.default_rng(seed), []
    for index, magnitude in zip(range(quake_count), itertools.cycle(_MAGNITUDES)):
        quake = replace(draw_quake(city, seed, index * QUAKE_INTERVAL_S), magnitude=magnitude)
        picks = generate_quake_picks(rng, city, quake, Crust())
        batch = merge_batches([picks.p_picks, picks.later_picks])
        updates = defaultdict(list)
        for item in list_updated_picks(rng, batch.select_rows(is_uploading[batch.node_indexes])):
            updates[item.sequence].append(item.observation)
        observations = [(items[0], _pack_updates(items)) for items in updates.values()]
        peaks, s_times = compute_horizontal_peaks(city, quake, seed), compute_s_arrival_times(city, quake)
        warning_time = picks.first_p_time + WARNING_DELAY_S
        shakings.append(Shaking(f"quake{index}", quake, warning_time, peaks, s_times, observations))
    return shakings


def _pack_updates(observations):
    last = observations[-1]
    decay = [
        replace(last, duration_s=duration_s, recent_amplitude=last.peak_amplitude / duration_s)
        for duration_s in DECAY_UPDATE_DURATIONS_S
    ]
    return pack_rows((item.duration_s, item) for item in (*observations, *decay))


def build_backlog(network, node_index, end_time, rng):
    ages_s = rng.uniform(*_BACKLOG_AGE_S, _BACKLOG_PICK_COUNT).tolist()
    return [network.build_pick(node_index, end_time - age_s, peak_amplitude=0.05) for age_s in ages_s]


def list_entries(network, shaking, start_time, associators):
    """Return the time, node index and content of each log entry, and the first certificate."""
    entries, warning_time = [], start_time + shaking.warning_time
    for onset, rows in shaking.observations:
        node_index, arrival_time = onset.node_index, start_time + onset.arrival_time
        pick = network.build_pick(node_index, arrival_time, peak_amplitude=onset.peak_amplitude)
        entries.append((arrival_time, node_index, pick))
        entries.append((arrival_time + SAVE_DELAY_S, node_index, MeasuredPick(pick, rows)))
    fields = {name: getattr(shaking.quake, name) for name in Quake.__struct_fields__}
    solution = replace(SOLUTION, **fields | {"origin_time": start_time + shaking.quake.origin_time})
    certificates = [
        network.build_certificate(shaking.event_id, revision, solution=solution)
        for revision in range(1, _VERSION_COUNT + 1)
    ]
    entries += [
        (warning_time + index * _VERSION_INTERVAL_S, member, certificate)
        for index, certificate in enumerate(certificates)
        for member in network.roster.initial_epoch.members
    ]
    time_ms = round(1000 * warning_time)
    inputs = DETECTOR_INPUT_COUNT_MAX * pack_detector_input(time_ms, bytes(OBSERVATION_BYTES))
    entries += [(warning_time, member, LivenessSnapshot(time_ms, (), inputs)) for member in associators]
    return entries, certificates[0]
