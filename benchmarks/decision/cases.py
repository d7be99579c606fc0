"""The inputs of one detector for one noise source or quake. Each seed gives one network and several cases.

A case has one of three formats. A `file` has only triggers, `envelope` adds the amplitude updates of the
pick-level generator, and `picker` is the output of the node's picker for real or synthetic waveforms.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.decision.networks import (
    draw_city,
    draw_live_nodes,
    draw_pilot,
    install_cheap_chips,
    publish_stations,
)
from benchmarks.decision.noise import Source, generate_noise
from benchmarks.decision.waveforms import pick_source
from benchmarks.detection import fragments
from benchmarks.detection.common import list_districts, list_picks
from benchmarks.detection.waveform_picks import sort_picks
from benchmarks.quakes.cases import generate_quake_case
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import PhaseHint, StationTable
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, move_quake
from quakemesh.simulation.pick_generator.noise import draw_log_uniform, generate_background
from quakemesh.simulation.pick_generator.quakes import Crust, draw_crust, generate_quake_picks
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake

FORMAT_SHARES = {"file": 0.3, "envelope": 0.3, "picker": 0.4}
NOISE_FAMILIES = (
    *("burst", "burst", "burst", "2-bursts", "2-bursts", "3-bursts", "many-bursts", "train", "coincidence"),
    *("thunder", "thunder", "sonic-boom", "power-dip", "power-return", "power-return", "sirens", "sirens"),
)
BACKLOG_RANGE_S = (0.8, 8.0)
_RECORDED_FAMILY_SHARES = {"real": 0.5, "inside": 0.25, "deep": 0.1, "outside": 0.15}
_FRAGMENT_SEED_INTERVAL = 5
_PILOT_SHARE = 0.15
_CHEAP_CHIP_NETWORK_SHARE = 0.65
_CHIP_SCALED_NOISE_SHARE = 0.25
_HINT_GROUP_COUNT = 101
# Two overlapping ruptures need a run of the picker for nearly every node.
_SEQUENCE_NODE_COUNT_MAX = 200


class Case(NamedTuple):
    """`nodes` are those that the detector covers. `p_times` has a time per node, and is None for noise.

    If `follows_quake`, the picks before `start_time` include those of an earlier quake. Those of the next
    `backlog_s` arrive together, as after a failover.
    """

    family: str
    format: str
    stations: StationTable
    nodes: np.ndarray
    is_live: np.ndarray
    picks: list[ReceivedPick]
    start_time: float
    p_times: np.ndarray | None = None
    follows_quake: bool = False
    backlog_s: float = 0.0


def generate_cases(split, seed):
    """Yield the cases of `seed`. Only the real records and the simulated ruptures depend on `split`."""
    if seed % _FRAGMENT_SEED_INTERVAL == 0:
        yield from _generate_fragment_cases(seed // _FRAGMENT_SEED_INTERVAL)
        return
    generator = _CaseGenerator(split, seed)
    yield from map(generator.generate_noise_case, NOISE_FAMILIES)
    yield from map(generator.generate_quake_case, ("quake", "varied", "varied", "weak", "with-noise"))
    yield generator.generate_coda_case()
    if generator.format == "picker":
        yield from map(generator.generate_quake_case, ["real"] * 2)


def generate_realistic_cases(split, seed):
    """Yield cases whose ruptures have the sharp onsets of real records. Most networks have cheap chips."""
    generator = _RealisticCaseGenerator(split, seed)
    yield from map(generator.generate_noise_case, NOISE_FAMILIES)
    yield from map(
        generator.generate_quake_case,
        ("quake", "weak", "with-noise", "impulsive", "impulsive", "real", "real"),
    )


def _generate_fragment_cases(seed):
    """Yield cases from the waveform generator of `simulate`, in whole networks and in their fragments."""
    trial, rng = fragments.generate_trial(seed), np.random.default_rng([seed, *b"fragments"])
    stations = StationTable.from_stations(trial.city.stations)
    for is_live in fragments.draw_fragments(trial, seed):
        districts = list_districts(stations, is_live, trial.district_size_max)
        for family, all_picks, *truth in _combine_trial_picks(rng, trial, is_live):
            if picks := sort_picks(pick for pick in all_picks if is_live[pick.observation.node_index]):
                first_nodes = [pick.observation.node_index for pick in picks[:100]]
                nodes = districts[np.argmax([np.isin(first_nodes, item).sum() for item in districts])]
                yield Case(family, "picker", stations, nodes, is_live, omit_phase_hints(rng, picks), *truth)


def _combine_trial_picks(rng, trial, is_live):
    """Yield the quake, the bursts, and then bursts just ahead of the quake or in its coda."""
    p_times = compute_p_arrival_times(trial.city, trial.quake)
    yield "simulated", trial.quake_picks, p_times.min() - 6, p_times
    yield from (("simulated-burst", picks, EVENT_TIME) for picks in trial.noise_picks)
    first_p_time = p_times[is_live].min(initial=p_times.max())
    ahead_time, coda_time = first_p_time + rng.uniform([-2.5, 5], [0.5, 24])
    yield "simulated-mixed", _add_bursts(rng, trial, ahead_time), ahead_time - 1, p_times
    if rng.random() < 0.4:
        yield "coda", _add_bursts(rng, trial, coda_time), coda_time, None, True


def _add_bursts(rng, trial, burst_time):
    shift_s = burst_time - EVENT_TIME
    return trial.quake_picks + [
        ReceivedPick(time + shift_s, sequence, replace(item, arrival_time=item.arrival_time + shift_s))
        for index in rng.permutation(fragments.BURST_COUNT)[: rng.integers(1, 3)]
        for time, sequence, item in trial.noise_picks[index]
    ]


def omit_phase_hints(rng, picks):
    """An older release sends no hints, and a signed pick can arrive before the report that has its hint."""
    is_omitted = rng.random(_HINT_GROUP_COUNT) < rng.choice([0.0, rng.random(), rng.random(), 1.0])
    return [
        pick._replace(observation=replace(pick.observation, phase_hint=PhaseHint.UNKNOWN))
        if is_omitted[pick.observation.node_index % _HINT_GROUP_COUNT]
        else pick
        for pick in picks
    ]


def apply_backlog(picks, start_time, backlog_s):
    """Return `picks` in order of receipt, if those of `backlog_s` after `start_time` arrive at its end."""
    return sort_picks(
        pick._replace(received_time=start_time + backlog_s)
        if 0 < pick.received_time - start_time < backlog_s
        else pick
        for pick in picks
    )


class _CaseGenerator:
    def __init__(self, split, seed):
        self._split, self._rng = split, np.random.default_rng([seed, *b"decision"])
        self._city = (draw_pilot if self._rng.random() < _PILOT_SHARE else draw_city)(self._rng)
        self.format = self._rng.choice(list(FORMAT_SHARES), p=list(FORMAT_SHARES.values())).item()

    def generate_noise_case(self, family):
        return self._build_case(family, self._generate_noise_picks(family, EVENT_TIME + 1), EVENT_TIME)

    def generate_quake_case(self, family):
        rng = self._rng
        if self.format == "picker" and family == "varied":
            family = rng.choice(
                list(_RECORDED_FAMILY_SHARES), p=list(_RECORDED_FAMILY_SHARES.values())
            ).item()
        if family in (*_RECORDED_FAMILY_SHARES, "impulsive"):
            case = generate_quake_case(family, self._split, rng.integers(2**32), self._city, duration_s=15)
            family = family if case.quakes[0].quake.magnitude >= 4 else "weak"
            picks, p_times = case.picks, case.quakes[0].p_times
        else:
            picks, p_times = self._generate_quake_picks(family, EVENT_TIME)
        start_time = min(p_times.min(), 2 * EVENT_TIME) - 0.5
        if family == "with-noise":
            noise_time = start_time + rng.uniform(rng.choice([-1.0, -5.0]), 1.0)
            picks += self._generate_noise_picks(rng.choice(NOISE_FAMILIES), noise_time)
        return self._build_case(family, picks, start_time, p_times)

    def generate_coda_case(self):
        """Return bursts or a second quake after a first one."""
        rng = self._rng
        has_second_quake = rng.random() < 0.6
        if (
            has_second_quake
            and self.format == "picker"
            and len(self._city.stations) <= _SEQUENCE_NODE_COUNT_MAX
        ):
            case = generate_quake_case(
                "sequence", self._split, rng.integers(2**32), self._city, duration_s=28
            )
            picks, p_times = case.picks, case.quakes[1].p_times
            return self._build_case("second-quake", picks, p_times.min() - 0.1, p_times, True)
        picks, p_times = self._generate_quake_picks("quake", EVENT_TIME)
        delay_s = draw_log_uniform(rng, 2.5, 22.0)
        if not has_second_quake:
            start_time = min(p_times.min(), 2 * EVENT_TIME) + delay_s
            picks += self._generate_noise_picks(rng.choice(["burst", "2-bursts"]), start_time)
            return self._build_case("coda", picks, start_time, None, True)
        second_picks, p_times = self._generate_quake_picks(
            rng.choice(["quake", "quake", "weak"]), EVENT_TIME + delay_s
        )
        return self._build_case(
            "second-quake", picks + second_picks, min(p_times.min(), 2 * EVENT_TIME) - 0.1, p_times, True
        )

    def _generate_noise_picks(self, family, start_time):
        return self._convert_sources(generate_noise(family, self._rng, self._city, start_time))

    def _generate_quake_picks(self, family, origin_time):
        """Return the picks and the first arrival at each node. `varied` and `weak` have wider ranges."""
        rng, city = self._rng, self._city
        quake, crust, working_share = draw_quake(city, int(rng.integers(2**32)), origin_time), Crust(), 1.0
        if family in ("varied", "weak"):
            distance_km = rng.choice([0, 0, draw_log_uniform(rng, 3, 120 if family == "varied" else 30)])
            offset_km = distance_km * np.exp(1j * rng.uniform(0, math.tau))
            position_km = rng.uniform(-0.5, 0.5, 2) * city.side_km + (offset_km.real, offset_km.imag)
            magnitude = rng.uniform(1.8, 4) if family == "weak" else rng.uniform(4 + distance_km / 80, 7)
            depth_km = rng.choice([quake.depth_km, draw_log_uniform(rng, 1.5, 50)])
            quake = replace(
                move_quake(quake, city.projection, *position_km), magnitude=magnitude, depth_km=depth_km
            )
            crust = draw_crust(rng) if rng.random() < 0.5 else crust
            working_share = min(rng.uniform(0.3, 2.0), 1.0)
        truth = generate_quake_picks(rng, city, quake, crust, working_share)
        p_times = np.full(len(city.stations), np.inf)
        for batch in (truth.p_picks, truth.later_picks):
            np.minimum.at(p_times, batch.node_indexes, batch.arrival_times)
        if family == "varied" and rng.random() < 0.1:
            # The nodes nearest to the epicenter are dead, but count as live.
            p_times[p_times.argsort()[: int(rng.uniform(0, 0.25) * len(p_times))]] = np.inf
        picks = self._convert_sources([Source(truth.p_picks, (4, 16)), Source(truth.later_picks, (2, 8))])
        return [pick for pick in picks if p_times[pick.observation.node_index] < np.inf], p_times

    def _convert_sources(self, sources):
        if self.format == "picker":
            return [
                pick for source in sources for pick in pick_source(self._rng, self._city, source, self._split)
            ]
        return [
            pick
            for source in sources
            for pick in list_picks(source.picks, self.format == "envelope", self._rng)
        ]

    def _build_case(self, family, picks, start_time, p_times=None, follows_quake=False):
        rng, city = self._rng, self._city
        background = generate_background(rng, city, start_time - 8, start_time + 15)
        picks = picks + self._convert_sources([Source(background, (8, 28))])
        is_live = draw_live_nodes(rng, city)
        picks = [pick for pick in picks if is_live[pick.observation.node_index]]
        backlog_s = draw_log_uniform(rng, *BACKLOG_RANGE_S) if rng.random() < 0.08 else 0.0
        picks = self._delay_picks(self._corrupt_gain(omit_phase_hints(rng, picks)))
        picks = apply_backlog(picks, start_time, backlog_s)
        stations, nodes = publish_stations(rng, city), np.arange(len(is_live))
        return Case(
            family,
            self.format,
            stations,
            nodes,
            is_live,
            picks,
            start_time,
            p_times,
            follows_quake,
            backlog_s,
        )

    def _corrupt_gain(self, picks):
        """In every tenth case, one node has a wrong gain."""
        node, gain = self._rng.integers(10 * len(self._city.stations)), draw_log_uniform(self._rng, 0.01, 100)
        for pick in picks:
            if (item := pick.observation).node_index == node:
                item = replace(
                    item,
                    peak_amplitude=gain * item.peak_amplitude,
                    recent_amplitude=gain * item.recent_amplitude,
                )
                pick = pick._replace(observation=item)
            yield pick

    def _delay_picks(self, picks):
        """Many files have no receipt times, and a mesh can be faster or slower than usual."""
        if self.format == "file" and self._rng.random() < 0.4:
            return [ReceivedPick(item.arrival_time, sequence, item) for _, sequence, item in picks]
        delay_s = self._rng.uniform(-0.08, 0.2) if self._rng.random() < 0.25 else 0.0
        return [ReceivedPick(time + delay_s, sequence, item) for time, sequence, item in picks]


class _RealisticCaseGenerator(_CaseGenerator):
    """The picker decides which noise triggers a cheap chip.

    The noise generator scales each source until it triggers its sensors, so most sources are drawn for the
    quieter sensors that the chips replace.
    """

    def __init__(self, split, seed):
        super().__init__(split, seed)
        self.format, self._quiet_city = "picker", self._city
        if self._rng.random() < _CHEAP_CHIP_NETWORK_SHARE:
            self._city = install_cheap_chips(self._rng, self._city)

    def _generate_noise_picks(self, family, start_time):
        city = self._city if self._rng.random() < _CHIP_SCALED_NOISE_SHARE else self._quiet_city
        return self._convert_sources(generate_noise(family, self._rng, city, start_time))
