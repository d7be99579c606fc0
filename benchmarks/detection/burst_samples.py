"""Groups of bursts through the picker, in a form that can be mutated one part at a time."""

import dataclasses
import math
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.decision.noise import Source
from benchmarks.decision.waveforms import pick_source
from benchmarks.detection.coincidences import DAY_S, DAYS_PER_YEAR, OVERLAP_S, classify_group, group_bursts
from benchmarks.detection.common import (
    EVALUATION_INTERVAL_S,
    find_decision_time,
    list_districts,
    measure_alarmed_share,
)
from benchmarks.detection.waveform_picks import WARM_UP_SAMPLE_COUNT
from quakemesh.seismology.association import quake_search
from quakemesh.seismology.classification import decision_rule, gates
from quakemesh.seismology.classification.decision_rule import Judgment, Verdict
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerograms.picking import BLOCK_SAMPLE_COUNT, convert_outputs, sort_picks
from quakemesh.simulation.noise import build_burst_packets, draw_bursts
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

LAYOUT_COUNT = 48
LAYOUT_DURATION_S = DAY_S / 12
"""The sources of a city are placed `LAYOUT_COUNT` times, and each layout runs for this long."""

_SHAKING_S = 3.2
_MUTATION_SHARES = {"nodes": 0.7, "firing": 0.12, "background": 0.12, "all": 0.06}
_MUTATED_NODE_SHARE_RANGE = (0.05, 0.35)
_CACHE_SIZE = 20_000


class Sample(NamedTuple):
    """`node_seeds` has the seed of the waveform of each node that the group `group_index` shakes."""

    group_index: int
    node_seeds: dict[int, int]
    background_seed: int
    margin: float = -math.inf


class Network:
    """A city with the nodes `is_live`, whose detectors replay groups of bursts."""

    interval_s = EVALUATION_INTERVAL_S

    def __init__(self, city, is_live=None):
        self.city, self.stations, self.is_live = city, StationTable.from_stations(city.stations), is_live
        self.districts = list_districts(self.stations, is_live)
        self._pick_node = lru_cache(_CACHE_SIZE)(self._pick_node)
        self._pick_background = lru_cache(_CACHE_SIZE // 100)(self._pick_background)

    def list_strata(self, rng):
        """Return each `Stratum` by name."""
        groups = defaultdict(list)
        for seed in rng.integers(2**32, size=LAYOUT_COUNT).tolist():
            for group in group_bursts(draw_bursts(self.city, LAYOUT_DURATION_S, seed), self.districts):
                groups[classify_group(self.city, group)].append(group)
        return {name: Stratum(rng, self, items) for name, items in sorted(groups.items())}

    def generate_picks(self, group, node_seeds, background_seed):
        shift_s = EVENT_TIME - group[0].start_time
        group = [replace(burst, start_time=burst.start_time + shift_s) for burst in group]
        # The generator of a shaken node adds that node's own household noise.
        picks = [
            pick
            for pick in self._pick_background(background_seed)
            if pick.observation.node_index not in node_seeds
        ]
        for node, seed in node_seeds.items():
            picks += self._pick_node(node, seed, *(burst for burst in group if node in burst.node_indexes))
        return sort_picks(picks)

    def _pick_background(self, seed):
        rng = np.random.default_rng(seed)
        batch = generate_background(rng, self.city, EVENT_TIME - 2 * OVERLAP_S, EVENT_TIME + 2 * OVERLAP_S)
        return list(pick_source(rng, self.city, Source(batch, (8, 28)), "train"))

    def _pick_node(self, node, seed, *bursts):
        # `build_burst_packets` seeds itself with the start time, which must not redraw the amplitudes.
        packets = [
            dataclasses.replace(packet, start_time=packet.start_time + burst.start_time)
            for index, burst in enumerate(bursts)
            for packet in build_burst_packets(self.city, node, replace(burst, start_time=0), seed + index)
        ]
        first_sample = int(bursts[0].start_time * SAMPLE_RATE_HZ) - WARM_UP_SAMPLE_COUNT
        sample_count = int((bursts[-1].start_time + _SHAKING_S) * SAMPLE_RATE_HZ) - first_sample
        block = WaveformGenerator(self.city, node, [], [], seed, packets).generate_block(
            first_sample, sample_count
        )
        outputs = (
            (block.start_time + (count + (node - count) % BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
            for count, output in Picker().iterate_outputs(block)
        )
        return list(convert_outputs(node, outputs, self.city.clock_offset_s.item(node)))

    def measure_margin(self, picks, shaken_nodes):
        """Return the highest margin of a candidate that passes every gate. No candidate is confirmed."""
        margin = -math.inf

        def record_margin(context):
            nonlocal margin
            if verdict := decision_rule.find_failed_gate(context):
                return Judgment(verdict)
            candidate_margin, noise_class = self.measure_candidate(context)
            if candidate_margin > margin and gates.has_quorum(context):
                margin = candidate_margin
            return Judgment(noise_class if candidate_margin < 0 else Verdict.NO_QUORUM)

        districts = [nodes for nodes in self.districts if np.isin(shaken_nodes, nodes).any()]
        with patch.object(quake_search, "judge_candidate", record_margin):
            find_decision_time(self.stations, districts, picks, self.is_live, interval_s=self.interval_s)
        return margin

    def measure_candidate(self, context):
        """Return the log odds of `context` minus their threshold, and the most probable class of noise."""
        log_odds, noise_class = decision_rule.compute_log_odds(context)
        site_count, age_s = context.sites.live_site_count, context.threshold_age_s
        return log_odds - decision_rule.compute_threshold(site_count, age_s, True), noise_class


class Stratum:
    """The groups of one size and adjacency in a network, and the random walk of a sample among them."""

    def __init__(self, rng, network, groups):
        self._rng, self._network, self._groups, self._firings = rng, network, groups, defaultdict(list)
        self.yearly_count = len(groups) * DAYS_PER_YEAR * DAY_S / (LAYOUT_COUNT * LAYOUT_DURATION_S)
        for index in range(len(groups)):
            self._firings[self._get_sources(index)].append(index)

    def draw_sample(self):
        group_index = self._rng.integers(len(self._groups))
        node_seeds = {node: self._draw_seed() for node in self.list_nodes(group_index)}
        return self._evaluate_sample(Sample(group_index, node_seeds, self._draw_seed()))

    def mutate_sample(self, sample, level):
        """Take one Metropolis step. Each proposal redraws a part, so it is accepted if it reaches `level`."""
        rng = self._rng
        match rng.choice(list(_MUTATION_SHARES), p=list(_MUTATION_SHARES.values())):
            case "nodes":
                nodes = list(sample.node_seeds)
                count = math.ceil(rng.uniform(*_MUTATED_NODE_SHARE_RANGE) * len(nodes))
                node_seeds = {node: self._draw_seed() for node in rng.permutation(nodes)[:count].tolist()}
                proposal = self._evaluate_sample(sample._replace(node_seeds=sample.node_seeds | node_seeds))
            case "firing":
                group_index = rng.choice(self._firings[self._get_sources(sample.group_index)])
                proposal = self._evaluate_sample(sample._replace(group_index=group_index))
            case "background":
                proposal = self._evaluate_sample(sample._replace(background_seed=self._draw_seed()))
            case _:
                proposal = self.draw_sample()
        return proposal if proposal.margin >= level else sample

    def is_alarm(self, sample):
        """Return whether the alerts of `sample` sound at any node."""
        network = self._network
        return measure_alarmed_share(network.stations, self.generate_picks(sample), network.is_live) > 0

    def generate_picks(self, sample):
        group = self._groups[sample.group_index]
        return self._network.generate_picks(group, sample.node_seeds, sample.background_seed)

    def list_nodes(self, group_index):
        return sorted(set().union(*self._get_sources(group_index)))

    def _draw_seed(self):
        return int(self._rng.integers(2**48))

    def _get_sources(self, group_index):
        return frozenset(burst.node_indexes for burst in self._groups[group_index])

    def _evaluate_sample(self, sample):
        margin = self._network.measure_margin(self.generate_picks(sample), list(sample.node_seeds))
        return sample._replace(margin=margin)
