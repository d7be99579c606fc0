"""Cases in which a burst or a second quake overlaps a quake, and the picker sees the sum of the waveforms.

Concatenated picks cannot replace them: a pick in a coda inherits amplitude from that coda, and a pick just
ahead of a P wave inherits its growth.
"""

from collections import defaultdict
from typing import Literal

import numpy as np
from msgspec.structs import replace

from benchmarks.decision.cases import (
    BACKLOG_RANGE_S,
    NOISE_FAMILIES,
    Case,
    apply_backlog,
    generate_cases,
    generate_realistic_cases,
    omit_phase_hints,
)
from benchmarks.decision.noise import generate_noise
from benchmarks.decision.waveforms import draw_packet
from benchmarks.detection import fragments
from benchmarks.detection.common import list_districts
from benchmarks.detection.waveform_picks import WARM_UP_SAMPLE_COUNT
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.records import compute_event_weights, list_events
from benchmarks.quakes.template_cache import load_template
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import PhaseHint, StationTable
from quakemesh.simulation.accelerogram_quake import AccelerogramQuake
from quakemesh.simulation.accelerograms.cases import build_case, locate_recorded_event
from quakemesh.simulation.accelerograms.picking import BLOCK_SAMPLE_COUNT, convert_outputs, sort_picks
from quakemesh.simulation.city import generate_city, generate_city_in_area
from quakemesh.simulation.noise import BURST_NODE_COUNT, SMALL_NETWORK_NODE_COUNT, draw_burst
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.pick_generator.noise import draw_log_uniform
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.simulation.scenario import QuakeSpec
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

_WIDE_BURST_NETWORK_SHARE = 0.35
_WIDE_BURST_NODE_COUNT_MAX = 700
_SMALL_NODE_COUNT_RANGE = (6, 100)
_LATER_PHASE_NODE_COUNT_RANGE = (10, 2000)
_FINITE_RUPTURE_SHARE = 0.25
_CODA_DELAY_RANGE_S = (2.5, 26.0)
_WIDE_BURST_NODE_COUNT_RANGE = (SMALL_NETWORK_NODE_COUNT, 420)
_EARLY_BURST_NODE_COUNT_RANGE = (12, 61)
_EARLY_BURST_DELAY_RANGE_S = (3.0, 9.0)
_AHEAD_DELAY_RANGE_S = (-2.5, 0.5)
_CODA_BURST_COUNT = 8
_AHEAD_BURST_COUNT = 4
_DURATION_S = 5.0
_SIGNED_PICKS_CASE_SHARE = 0.15
_BACKLOG_CASE_SHARE = 0.2
# What the mesh does with amplitude updates after a warning: journal/details/distribution.md.
_BATCHING_SHARE_MAX = 0.5
_BATCHING_S_MAX = 1.2
_DENSE_CELL_CASE_SHARE = 0.25
_DENSE_CELL_SKIPPED_DURATIONS_S = (0.25, 0.5, 2.0)


CaseSet = Literal[
    "general",
    "realistic",
    "overlaps",
    "coda-noise",
    "early-bursts",
    "wide-bursts",
    "bursts-ahead",
    "real-pairs",
    "later-phases",
    "batched-overlaps",
    "batched-coda-noise",
    "batched-early-bursts",
    "batched-wide-bursts",
    "batched-real-pairs",
]


def generate_case_set(case_set, split, seed):
    """Only the real records and simulated ruptures of a case depend on `split`."""
    match case_set:
        case "general":
            return generate_cases(split, seed)
        case "realistic":
            return generate_realistic_cases(split, seed)
        case "overlaps":
            return generate_overlap_cases(seed)
        case "coda-noise":
            return generate_coda_noise_cases(seed)
        case "early-bursts":
            return generate_early_burst_cases(seed)
        case "wide-bursts":
            return generate_wide_burst_cases(seed)
        case "bursts-ahead":
            return generate_burst_ahead_cases(seed)
        case "later-phases":
            return generate_later_phase_cases(split, seed)
        case "real-pairs":
            return generate_real_pair_cases(split, seed)
    return batch_updates(seed, generate_case_set(case_set.removeprefix("batched-"), split, seed))


def batch_updates(seed, cases):
    """Yield those `cases` that follow a quake, with the late and sparse updates of a warned mesh."""
    rng = np.random.default_rng([seed, *b"batching"])
    for case in cases:
        if not case.follows_quake:
            continue
        delay_share = rng.choice([_BATCHING_SHARE_MAX, rng.uniform(0, _BATCHING_SHARE_MAX)])
        skipped_durations_s = _DENSE_CELL_SKIPPED_DURATIONS_S if rng.random() < _DENSE_CELL_CASE_SHARE else ()
        picks = [pick for pick in case.picks if pick.observation.arrival_time < case.start_time]
        picks += (
            pick._replace(received_time=pick.received_time + min(delay_share * duration_s, _BATCHING_S_MAX))
            for pick in case.picks
            if pick.observation.arrival_time >= case.start_time
            and (duration_s := pick.observation.duration_s) not in skipped_durations_s
        )
        yield case._replace(picks=sort_picks(picks))


def generate_overlap_cases(seed):
    """Yield bursts and a second quake in the coda of one quake, and bursts just ahead of it."""
    rng = np.random.default_rng([seed, *b"overlaps"])
    node_count, layout, district_size_max = _draw_network(rng)
    trial = _Trial(
        seed, rng, generate_city(node_count, layout, seed, rng.choice([0.0, 0.2])), district_size_max
    )
    first_p_times = trial.p_times
    for _ in range(_CODA_BURST_COUNT):
        start_time = first_p_times.min() + draw_log_uniform(rng, *_CODA_DELAY_RANGE_S)
        overlap = trial.add_bursts(start_time)
        yield from trial.build_cases(2, "summed-coda", overlap, start_time, None, True)
    for _ in range(_AHEAD_BURST_COUNT):
        start_time = np.quantile(first_p_times, rng.random() ** 4) + rng.uniform(*_AHEAD_DELAY_RANGE_S)
        overlap = trial.add_bursts(start_time)
        start_time = min(start_time, first_p_times.min()) - 1
        yield from trial.build_cases(3, "summed-mixed", overlap, start_time, first_p_times)
    yield from _generate_second_quake_cases(rng, trial)


def generate_coda_noise_cases(seed):
    """Yield other noise and a second quake in a coda. A quake sets off sirens and cuts the power."""
    rng = np.random.default_rng([seed, *b"coda noise"])
    trial = _Trial(seed, rng, draw_network(seed, *_SMALL_NODE_COUNT_RANGE), DISTRICT_SIZE_MAX)
    for family in rng.choice(NOISE_FAMILIES, _CODA_BURST_COUNT):
        start_time = trial.p_times.min() + draw_log_uniform(rng, *_CODA_DELAY_RANGE_S)
        yield from trial.build_cases(
            1, "summed-noise", trial.add_noise(family, start_time), start_time, None, True
        )
    yield from _generate_second_quake_cases(rng, trial)


def generate_early_burst_cases(seed):
    """Yield pairs of bursts in the first seconds of a coda, in a network of which they cover much."""
    rng = np.random.default_rng([seed, *b"early bursts"])
    node_count, area_km2 = rng.integers(*_EARLY_BURST_NODE_COUNT_RANGE), draw_log_uniform(rng, 5.0, 100.0)
    trial = _Trial(seed, rng, generate_city_in_area(node_count, area_km2, seed, 0.1), DISTRICT_SIZE_MAX)
    for start_time in trial.p_times.min() + rng.uniform(*_EARLY_BURST_DELAY_RANGE_S, _CODA_BURST_COUNT):
        yield from trial.build_cases(
            2, "summed-noise", trial.add_noise("2-bursts", start_time), start_time, None, True
        )


def generate_wide_burst_cases(seed):
    """Yield bursts that span kilometers and a second quake, in the first seconds of a coda."""
    rng = np.random.default_rng([seed, *b"wide bursts"])
    city = generate_city(
        int(rng.integers(*_WIDE_BURST_NODE_COUNT_RANGE)), "citywide", seed, rng.choice([0.0, 0.2])
    )
    trial = _Trial(seed, rng, city, rng.choice([200, DISTRICT_SIZE_MAX]), _EARLY_BURST_DELAY_RANGE_S[1])
    for delay_s in rng.uniform(*_EARLY_BURST_DELAY_RANGE_S, _CODA_BURST_COUNT):
        start_time = trial.p_times.min() + delay_s
        yield from trial.build_cases(3, "summed-coda", trial.add_bursts(start_time), start_time, None, True)
    yield from _generate_second_quake_cases(rng, trial, _EARLY_BURST_DELAY_RANGE_S)


def generate_burst_ahead_cases(seed):
    """Yield bursts that span kilometers, just ahead of the first P wave."""
    rng = np.random.default_rng([seed, *b"bursts ahead"])
    node_count = round(draw_log_uniform(rng, SMALL_NETWORK_NODE_COUNT, _WIDE_BURST_NODE_COUNT_MAX))
    city = generate_city(node_count, "citywide", seed, rng.choice([0.0, 0.2]))
    trial = _Trial(seed, rng, city, DISTRICT_SIZE_MAX, delay_s_max=0.0)
    for delay_s in rng.uniform(*_AHEAD_DELAY_RANGE_S, _AHEAD_BURST_COUNT):
        start_time = trial.p_times.min() + delay_s
        overlap = trial.add_bursts(start_time)
        yield from trial.build_cases(5, "summed-mixed", overlap, start_time - 1, trial.p_times)


def generate_real_pair_cases(split, seed):
    """Yield the real records of a quake in the coda of another, in a network and a fragment."""
    rng, events = np.random.default_rng([seed, *b"real pairs"]), list_events(split)
    city, delay_s = draw_network(seed, *_SMALL_NODE_COUNT_RANGE), draw_log_uniform(rng, *_CODA_DELAY_RANGE_S)
    first, second = rng.choice(events, 2, p=compute_event_weights(events))
    quakes = [locate_recorded_event(rng, city, event) for event in (first, second)]
    first_p_times = [compute_p_arrival_times(city, quake).min() for quake in quakes]
    quakes[1] = replace(quakes[1], origin_time=EVENT_TIME + delay_s - np.diff(first_p_times).item())
    case = build_case(rng, city, [(first, quakes[0]), (second, quakes[1])], delay_s + 8, load_template)
    nodes, p_times = np.arange(len(city.stations)), case.quakes[1].p_times
    for is_live in (nodes >= 0, rng.random(len(nodes)) < 0.6):
        picks = [pick for pick in case.picks if is_live[pick.observation.node_index]]
        truth = p_times.min() - 0.1, p_times, True
        yield Case("summed-second-quake", "picker", case.stations, nodes, is_live, picks, *truth)


def generate_later_phase_cases(split, seed):
    """Yield the S wave, coda and further rupture of one quake, which the tracker must absorb if confirmed."""
    rng = np.random.default_rng([seed, *b"later phases"])
    city = draw_network(seed, *_LATER_PHASE_NODE_COUNT_RANGE)
    case = generate_quake_case(rng.choice(["real", "real", "inside"]), split, seed, city, duration_s=20)
    nodes, start_time = np.arange(len(city.stations)), case.quakes[0].first_p_time + rng.uniform(2, 5)
    yield Case("later-phase", "picker", case.stations, nodes, nodes >= 0, case.picks, start_time, None, True)


def _generate_second_quake_cases(rng, trial, delay_range_s=_CODA_DELAY_RANGE_S):
    second, p_times = _draw_source(rng, trial.city, EVENT_TIME + draw_log_uniform(rng, *delay_range_s))
    overlap = trial.add_quake(second, p_times)
    yield from trial.build_cases(7, "summed-second-quake", overlap, p_times.min() - 0.1, p_times, True)


class _Trial:
    """One network and the picks of its first quake. A further source replaces those of its nodes."""

    def __init__(self, seed, rng, city, district_size_max, delay_s_max=_CODA_DELAY_RANGE_S[1]):
        self._seed, self.rng, self.city, self._district_size_max = seed, rng, city, district_size_max
        self._stations = StationTable.from_stations(self.city.stations)
        self._source, self.p_times = _draw_source(self.rng, self.city, EVENT_TIME)
        quake = getattr(self._source, "quake", self._source)
        self._fragments = fragments.draw_fragments(fragments.Trial(self.city, 0, quake, [], []), seed)
        end_time = self.p_times.min() + delay_s_max + _DURATION_S
        self._node_picks = self._pick_nodes(range(len(city.stations)), [self._source], [], end_time)

    def add_bursts(self, start_time):
        """Return an overlap: the nodes of the added source, and the picks of every node."""
        delays_s = [0.0, self.rng.uniform(0, self.rng.choice([0.3, 2.0]))][: self.rng.choice([1, 1, 2])]
        bursts = [draw_burst(self.city, start_time + delay_s, self._seed) for delay_s in delays_s]
        nodes = np.unique([node for burst in bursts for node in burst.node_indexes])
        end_time = max(start_time, self.p_times[nodes].max()) + _DURATION_S
        return nodes, self._node_picks | self._pick_nodes(nodes.tolist(), [self._source], bursts, end_time)

    def add_noise(self, family, start_time):
        packets, end_time = defaultdict(list), start_time + 2 * _DURATION_S
        for batch, frequency_range_hz, _ in generate_noise(family, self.rng, self.city, start_time):
            frequency_hz = draw_log_uniform(self.rng, *frequency_range_hz)
            for node, time, envelope in zip(
                batch.node_indexes, batch.arrival_times, batch.envelopes, strict=True
            ):
                packets[int(node)].append(draw_packet(self.rng, envelope, frequency_hz, time, envelope[1]))
        node_picks = self._pick_nodes(packets, [self._source], [], end_time, packets)
        return np.array(list(packets), dtype=int), self._node_picks | node_picks

    def add_quake(self, source, p_times):
        nodes = p_times.argsort()
        return nodes, self._pick_nodes(nodes.tolist(), [self._source, source], [], p_times.max() + 3)

    def build_cases(self, count, family, overlap, start_time, p_times, follows_quake=False):
        """Yield the case of the whole network, and those of `count - 1` of its fragments."""
        source_nodes, node_picks = overlap
        for index in (0, *self.rng.permutation(range(1, len(self._fragments)))[: count - 1]):
            is_live = self._fragments[index]
            first_nodes = source_nodes[is_live[source_nodes]][:BURST_NODE_COUNT]
            if not len(first_nodes):
                continue
            districts = list_districts(self._stations, is_live, self._district_size_max)
            nodes = districts[np.argmax([np.isin(first_nodes, item).sum() for item in districts])]
            picks = (pick for node in np.flatnonzero(is_live).tolist() for pick in node_picks[node])
            picks = omit_phase_hints(self.rng, _omit_reports(self.rng, picks, len(is_live), start_time))
            backlog_s = self.rng.uniform(*BACKLOG_RANGE_S) if self.rng.random() < _BACKLOG_CASE_SHARE else 0.0
            picks, truth = apply_backlog(picks, start_time, backlog_s), (start_time, p_times, follows_quake)
            yield Case(family, "picker", self._stations, nodes, is_live, picks, *truth, backlog_s)

    def _pick_nodes(self, nodes, sources, bursts, end_time, packets=None):
        ruptures = [source for source in sources if isinstance(source, AccelerogramQuake)]
        quakes, node_picks = [source for source in sources if source not in ruptures], {}
        for node in nodes:
            signals = [rupture.get_accelerogram(node) for rupture in ruptures] + (
                packets[node] if packets else []
            )
            generator = WaveformGenerator(self.city, node, quakes, bursts, self._seed, signals)
            start_time = self.p_times.min() + _AHEAD_DELAY_RANGE_S[0]
            first_sample = int(start_time * SAMPLE_RATE_HZ) - WARM_UP_SAMPLE_COUNT
            block = generator.generate_block(first_sample, int(end_time * SAMPLE_RATE_HZ) - first_sample)
            outputs = (
                (block.start_time + (count + (node - count) % BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
                for count, output in Picker().iterate_outputs(block)
            )
            node_picks[node] = list(convert_outputs(node, outputs, self.city.clock_offset_s.item(node)))
        return node_picks


def _draw_network(rng):
    """Prefer the networks in which the 30 nodes of a burst span kilometers, so that no gate refuses it."""
    if rng.random() >= _WIDE_BURST_NETWORK_SHARE:
        return fragments.NETWORKS[rng.integers(len(fragments.NETWORKS))]
    node_count = round(draw_log_uniform(rng, SMALL_NETWORK_NODE_COUNT, _WIDE_BURST_NODE_COUNT_MAX))
    return node_count, "citywide", rng.choice([200, DISTRICT_SIZE_MAX])


def _draw_source(rng, city, origin_time):
    """Return a point source or a finite rupture, and its P arrival at each node."""
    seed = int(rng.integers(2**31))
    quake = draw_quake(city, seed, origin_time)
    p_times = compute_p_arrival_times(city, quake)
    if rng.random() >= _FINITE_RUPTURE_SHARE:
        return quake, p_times
    rupture = AccelerogramQuake(city, QuakeSpec(p_times.min().item(), finite_rupture=True), quake, seed)
    return rupture, rupture.p_arrival_times


def _omit_reports(rng, picks, node_count, start_time):
    """After an aggregator has failed, an associator can have only the signed triggers of some nodes."""
    share = rng.uniform(0, 0.7) if rng.random() < _SIGNED_PICKS_CASE_SHARE else 0.0
    is_omitted = rng.random(node_count) < share
    for pick in picks:
        item = pick.observation
        if not is_omitted[item.node_index] or item.arrival_time < start_time:
            yield pick
        elif not item.duration_s:
            yield pick._replace(observation=replace(item, frequency_hz=0.0, phase_hint=PhaseHint.UNKNOWN))
