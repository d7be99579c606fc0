"""Large samples of cases. All networks of one seed share a source, and so the picker's runs on its traces."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.alarms import cases
from benchmarks.quakes.records import compute_event_weights, list_events
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.types import LEVEL_MAX, Observation, PhaseHint
from quakemesh.simulation.accelerograms.cases import build_case, locate_recorded_event
from quakemesh.simulation.accelerograms.picking import pick_template, sort_picks
from quakemesh.simulation.accelerograms.traces import PRE_EVENT_S, TraceSource, count_samples
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import draw_quake

# The late and needless alarms of these families vary the most.
_SEEDS_PER_ROUND = {"real": 3, "moderate": 2}
_PILOT_PLACEMENT_COUNT = 3
# Generated quakes run the picker once for each node, so they are in fewer rounds and smaller networks.
_GENERATED_NODE_COUNT_MAX = 1500
_GENERATED_ROUND_STEP = 2
# Its multiples cover a range evenly, so a few seeds span all magnitudes or events.
_GOLDEN_RATIO = (5**0.5 - 1) / 2


class CaseKey(NamedTuple):
    family: str
    split: str
    node_count: int
    seed: int
    placement: int = 0


class _TruncatedSource(NamedTuple):
    """The start of `source`, on which the picker takes a third of the time."""

    name: str
    source: TraceSource

    def build_trace(self, *key):
        return self.source.build_trace(*key)[:, : count_samples(PRE_EVENT_S + cases.DURATION_S + 1)]


def list_case_keys(split, node_count, rounds, families):
    """Every round has each of `families`."""
    is_pilot, keys = node_count == cases.PILOT_NODE_COUNT, []
    for index in rounds:
        for family in families:
            is_skipped = node_count > _GENERATED_NODE_COUNT_MAX or index % _GENERATED_ROUND_STEP
            if is_pilot or not (is_skipped and family.startswith("generated")):
                count = _SEEDS_PER_ROUND.get(family, 1)
                keys += (
                    CaseKey(family, split, node_count, seed, placement)
                    for seed in range(index * count, (index + 1) * count)
                    for placement in range(_PILOT_PLACEMENT_COUNT if is_pilot else 1)
                )
    return keys


def build_sample_case(key, duration_s=cases.DURATION_S, city=None):
    """Return a `QuakeCase`, and the nodes at which its residents live."""
    name = f"{key.family} {key.split}".encode()
    rng = np.random.default_rng([key.seed, key.node_count, *name, key.placement])
    city = city or cases.draw_city(rng, key.node_count)
    return _build_quake_case(rng, key, name, city, duration_s), cases.draw_residents(rng, city)


def impair_nodes(case, late_share, dead_share):
    """Return `case` with some nodes' reports 1 to 2 s late, and without others' from their S wave on."""
    rng, s_times = np.random.default_rng(0), case.quakes[0].s_times
    delays_s = (rng.uniform(1.0, 2.0, len(s_times)) * (rng.random(len(s_times)) < late_share)).tolist()
    end_times = np.where(rng.random(len(s_times)) < dead_share, s_times, np.inf).tolist()
    picks = (
        pick._replace(received_time=pick.received_time + delays_s[pick.observation.node_index])
        for pick in case.picks
        if pick.received_time < end_times[pick.observation.node_index]
    )
    return case._replace(picks=sort_picks(picks))


def forge_picks(picks, first_p_time, seed):
    """Return `picks` with the first nodes replaced by stolen keys, which claim a large quake."""
    rng = np.random.default_rng(seed)
    nodes = dict.fromkeys(
        pick.observation.node_index for pick in picks if pick.observation.arrival_time > first_p_time - 0.5
    )
    forged_nodes = list(nodes)[:FORGED_NODE_COUNT_MAX]
    peak, level, first_share = np.exp(
        rng.uniform(*np.log([(0.03, 0.1, 0.01), (2.0, LEVEL_MAX, 1.0)]))
    ).tolist()
    duration_s, frequency_hz = rng.choice(UPDATE_DURATIONS_S).item(), rng.uniform(2.0, 7.0)
    fields = peak, 0.9, duration_s, peak, frequency_hz, first_share * peak, PhaseHint.P, level
    forged = (
        ReceivedPick(first_p_time, 0, Observation(node, first_p_time, *fields)) for node in forged_nodes
    )
    return sort_picks([*forged, *(pick for pick in picks if pick.observation.node_index not in forged_nodes)])


def _build_quake_case(rng, key, name, city, duration_s):
    quantile = (np.random.default_rng([*name]).random() + key.seed * _GOLDEN_RATIO) % 1
    if key.family == "real":
        events = list_events(key.split)
        event = events[compute_event_weights(events).cumsum().searchsorted(quantile)]
        sources = [(event, locate_recorded_event(rng, city, event))]
        return build_case(rng, city, sources, duration_s, _load_template)
    magnitude = float(np.interp(quantile, (0, 1), cases.FAMILIES[key.family]))
    if key.family.startswith("generated"):
        seed = int(rng.integers(2**31))
        quake = replace(draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
        return cases.build_generated_case(city, quake, seed, duration_s)
    seed = int(np.random.default_rng([key.seed, *name]).integers(2**31))
    rupture = cases.draw_source(key.family, seed, magnitude)
    return cases.build_rupture_case(rng, key.family, city, rupture, _load_template, duration_s)


@lru_cache(maxsize=20_000)
def _load_template(events, keys, draw):
    return pick_template(tuple(_TruncatedSource(event.name, event) for event in events), keys, draw)
