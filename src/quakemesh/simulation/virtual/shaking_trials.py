"""Draws sequences of quakes in which an error of identity or magnitude can leave strong shaking unalarmed."""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

from quakemesh.protocol.orders import sign_cancellation
from quakemesh.simulation.city import CITY_PROJECTION, TOWN_DISTANCE_KM, Layout
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import FaultSpec, KillFault, LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput, compute_picker_outputs

_FIRST_P_S = 12.0
# That of the default sensors alone, and of an ADXL345.
_ADDED_NOISES_M_S2 = (0.0, 0.034)
_NODE_COUNTS = {"towns": (16, 30, 60), "citywide": (30, 50, 100), "district": (300, 600, 1200)}


class _Sequence(NamedTuple):
    quakes: list[QuakeSpec]
    tail_s: float = 30.0
    """The duration of the scenario after its last quake's first P arrival."""
    layout: Layout = "citywide"
    faults: tuple[FaultSpec, ...] = ()
    cancellation_s: float | None = None
    """When the operator cancels the first event, if there is one."""
    added_noise_m_s2: float = 0.0


class _ShakingCluster(VirtualCluster):
    def __init__(self, plan: Plan, sequence: _Sequence) -> None:
        super().__init__(plan)
        self._added_noise_m_s2 = sequence.added_noise_m_s2
        if sequence.cancellation_s is not None:
            self.network.schedule_call(sequence.cancellation_s, self._cancel_first_event)

    def compute_picker_outputs(self, node_index: int) -> list[PickerOutput]:
        return compute_picker_outputs(self.plan, node_index, added_noise_m_s2=self._added_noise_m_s2)

    def _cancel_first_event(self) -> None:
        host = self.hosts[self.roster.gateway_indexes[0]]
        if host.node and (certificates := host.node.list_trusted_certificates()):
            key, alert = self.plan.derive_key("network"), certificates[0].alert
            order = sign_cancellation(key, self.roster.key_chain, alert, START_TIME + self.network.now)
            self.history.cancelled_event_ids.append(alert.event_id)
            host.apply_input(lambda node, now: node.submit_order(order, now))


def _draw_quake(
    rng: random.Random,
    delay_s: float,
    magnitudes: tuple[float, float],
    distances_km: tuple[float, float] = (0.0, 15.0),
    east_km: float = 0.0,
) -> QuakeSpec:
    """The distance is from the point `east_km` east of the city's center."""
    distance_km, azimuth = rng.uniform(*distances_km), rng.uniform(0, math.tau)
    offsets_km = (east_km + distance_km * math.sin(azimuth), distance_km * math.cos(azimuth))
    latitude, longitude = map(float, CITY_PROJECTION.to_degrees(*offsets_km))
    magnitude = rng.uniform(*magnitudes)
    is_finite = magnitude >= 7 or rng.random() < 0.5
    return QuakeSpec(_FIRST_P_S + delay_s, magnitude, latitude, longitude, finite_rupture=is_finite)


def _draw_pair(rng: random.Random) -> _Sequence:
    return _Sequence([_draw_quake(rng, 0, (3.0, 5.5)), _draw_quake(rng, rng.uniform(1, 45), (5.0, 6.8))])


def _draw_swarm(rng: random.Random) -> _Sequence:
    magnitudes = rng.sample([(2.8, 4.2)] * 4 + [(5.0, 6.5)] * 2, 6)
    delays_s = [0.0, *sorted(rng.uniform(2, 90) for _ in magnitudes[1:])]
    return _Sequence([_draw_quake(rng, *item, (0, 5)) for item in zip(delays_s, magnitudes, strict=True)])


def _draw_two_towns(rng: random.Random) -> _Sequence:
    first_km, second_km = rng.sample([0.0, TOWN_DISTANCE_KM], 2)
    first = _draw_quake(rng, 0, (3.0, 4.5), (0, 3), first_km)
    return _Sequence(
        [first, _draw_quake(rng, rng.uniform(2, 25), (5.0, 6.3), (0, 5), second_km)], 30, "towns"
    )


def _draw_slow_rupture(rng: random.Random) -> _Sequence:
    """Return one finite rupture, or a distant shock and then growing subevents that approach the city."""
    if rng.random() < 0.5:
        return _Sequence([_draw_quake(rng, 0, (7.5, 8.3), (30, 120))], tail_s=100)
    pause_s, magnitude_max = rng.uniform(10, 35), rng.uniform(6.3, 6.9)
    quakes = [_draw_quake(rng, 0, (5.8, 6.3), (0, 10), 250)]
    for index in range(8):
        magnitude = min(magnitude_max, 5.5 + 0.3 * index)
        quakes.append(_draw_quake(rng, pause_s + 4 * index, (magnitude, magnitude), (0, 3), 178 - 24 * index))
    return _Sequence(quakes)


def _draw_damage(rng: random.Random) -> _Sequence:
    """The main shock cuts the power of the nearest nodes as its S wave passes."""
    quakes = [_draw_quake(rng, 0, (6.2, 6.9)), _draw_quake(rng, rng.uniform(32, 70), (4.9, 6.0))]
    fault = KillFault(at_s=_FIRST_P_S + rng.uniform(1.5, 5), order="nearest", share=rng.uniform(0.3, 0.7))
    return _Sequence(quakes, faults=(fault,))


def _draw_soft_ground(rng: random.Random) -> _Sequence:
    """A small quake at the city's density shakes only its softest sites strongly."""
    return _Sequence([_draw_quake(rng, 0, (2.5, 4.5), (0, 15))], 14, "district")


def _add_distant_quake(rng: random.Random, quakes: list[QuakeSpec], delay_s: float) -> _Sequence:
    """Its shaking grows so slowly that the detector may refuse it, above all with noisy sensors."""
    quake = _draw_quake(rng, delay_s, (7.3, 8.3), (50, 160))
    return _Sequence([*quakes, quake], 70, "towns", added_noise_m_s2=rng.choice(_ADDED_NOISES_M_S2))


def _draw_distant_quake(rng: random.Random) -> _Sequence:
    return _add_distant_quake(rng, [], 0)


def _draw_earlier_alarm(rng: random.Random) -> _Sequence:
    """The alert of the earlier quake may be live or expired."""
    return _add_distant_quake(rng, [_draw_quake(rng, 0, (4.8, 6.0), (0, 5))], rng.uniform(15, 90))


def _draw_cancellation(rng: random.Random) -> _Sequence:
    delay_s = rng.uniform(4, 40)
    sequence = _add_distant_quake(
        rng, [_draw_quake(rng, 0, (4.0, 4.6), (0, 5))], delay_s + rng.uniform(0, 10)
    )
    return sequence._replace(cancellation_s=_FIRST_P_S + delay_s)


def _draw_restart(rng: random.Random) -> _Sequence:
    """All nodes lose their power for a moment between an alarm and the next quake."""
    delay_s = rng.uniform(10, 60)
    sequence = _add_distant_quake(
        rng, [_draw_quake(rng, 0, (4.8, 6.0), (0, 5))], delay_s + rng.uniform(10, 30)
    )
    return sequence._replace(faults=(KillFault(at_s=_FIRST_P_S + delay_s, duration_s=2, share=1.0),))


def _draw_long_swarm(rng: random.Random) -> _Sequence:
    interval_s = rng.uniform(4, 8)
    quakes = [_draw_quake(rng, interval_s * index, (3.6, 4.4), (0, 5)) for index in range(12)]
    main_shock = _draw_quake(rng, 11 * interval_s + rng.uniform(5, 15), (5.5, 6.5), (0, 5))
    return _Sequence([*quakes, main_shock], 15, "towns", added_noise_m_s2=rng.choice(_ADDED_NOISES_M_S2))


FAMILIES: dict[str, Callable[[random.Random], _Sequence]] = {
    "pair": _draw_pair,
    "swarm": _draw_swarm,
    "two-towns": _draw_two_towns,
    "slow-rupture": _draw_slow_rupture,
    "damage": _draw_damage,
    "soft-ground": _draw_soft_ground,
    "distant": _draw_distant_quake,
    "earlier-alarm": _draw_earlier_alarm,
    "cancellation": _draw_cancellation,
    "restart": _draw_restart,
    "long-swarm": _draw_long_swarm,
}


def build_shaking_cluster(family: str, seed: int, node_count: int | None = None) -> VirtualCluster:
    """Without `node_count`, the network has 16 to 100 nodes, or up to 1,200 in a district."""
    rng = random.Random(f"shaking {family} {seed}")
    sequence = FAMILIES[family](rng)
    drawn_count = rng.choice(_NODE_COUNTS[sequence.layout])
    duration_s = sequence.quakes[-1].first_p_s + sequence.tail_s
    scenario = Scenario(duration_s, LinkSpec(loss=0.01), tuple(sequence.quakes), faults=sequence.faults)
    site_delay_s = rng.choice([0.0, 0.2])
    settings = RunSettings(scenario, node_count or drawn_count, sequence.layout, seed, site_delay_s, 0)
    return _ShakingCluster(Plan(settings), sequence)
