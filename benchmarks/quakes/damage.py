"""A quake of M6 to M7.5 whose S wave destroys nodes, and one of M4.5 to M5.5 15 to 55 s after it.

Each of the two is a finite rupture in half of the cases, and otherwise a point source.

| Family | Nodes that fail, from 0.5 s before to 6 s after their S wave |
|---|---|
| `damage` | 30 to 70%: at random in half of the cases, and those that the wave reaches first in the others |
| `no-damage` | None. Each seed has the same quakes as in `damage`. |
"""

from collections import namedtuple

import numpy as np

from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.replay.engine import LivenessChange
from quakemesh.simulation.accelerogram_quake import AccelerogramQuake
from quakemesh.simulation.accelerograms.cases import QuakeCase, build_quake
from quakemesh.simulation.scenario import QuakeSpec

DAMAGE_FAMILIES = ("damage", "no-damage")

# Heartbeats show a failure within 40 s. The poll that the aftershock's picks cause shows it sooner.
_NOTICE_DELAY_RANGE_S = (1.0, 40.0)
_POLL_DELAY_S = 0.6

DamagedCase = namedtuple("DamagedCase", (*QuakeCase._fields, "liveness"))


def generate_damage_case(family, seed, city):
    rng = np.random.default_rng([seed, *b"damage"])

    def draw_source(magnitude, delay_s):
        position_km = rng.uniform(-city.side_km / 2, city.side_km / 2, 2)
        quake = build_quake(city, position_km, rng.uniform(4.0, 16.0), magnitude, delay_s)
        return (
            AccelerogramQuake(city, QuakeSpec(quake.origin_time), quake, seed)
            if rng.random() < 0.5
            else quake
        )

    quakes = [
        draw_source(rng.uniform(6.0, 7.5), 0.0),
        draw_source(rng.uniform(4.5, 5.5), rng.uniform(15.0, 55.0)),
    ]
    case = build_waveform_case(family, seed, city, quakes)
    return case if family == "no-damage" else apply_damage(rng, case)


def apply_damage(rng, case):
    """Return `case` without what the nodes that its first quake destroys would have sent afterwards."""
    s_times = case.quakes[0].s_times
    order = rng.permutation(len(s_times)) if rng.random() < 0.5 else s_times.argsort()
    nodes = order[: round(rng.uniform(0.3, 0.7) * len(order))]
    failure_times = np.full(len(s_times), np.inf)
    failure_times[nodes] = s_times[nodes] + rng.uniform(-0.5, 6.0, len(nodes))
    notice_times = failure_times + rng.uniform(*_NOTICE_DELAY_RANGE_S)
    poll_time = case.quakes[-1].p_times[np.isinf(failure_times)].min() + _POLL_DELAY_S
    notice_times = np.minimum(notice_times, np.maximum(failure_times + _POLL_DELAY_S, poll_time))
    picks = [pick for pick in case.picks if pick.received_time < failure_times[pick.observation.node_index]]
    liveness = [LivenessChange(notice_times.item(node), node, False) for node in nodes.tolist()]
    return DamagedCase(*case._replace(picks=picks), liveness)
