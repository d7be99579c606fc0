"""Draws a network, a quake and a combination of faults around it from one seed."""

import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Literal

from msgspec.structs import replace

from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import (
    HOME_LINKS,
    ClockFault,
    FaultSpec,
    KillFault,
    LinkSpec,
    OfflineFault,
    PartitionFault,
    PauseFault,
    QuakeSpec,
    Role,
    Scenario,
    load_scenario,
)
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.cpu import Hardware
from quakemesh.simulation.virtual.link_failures import draw_failed_cell_links, draw_failed_links
from quakemesh.simulation.virtual.network import Anomalies, Impairment, LinkFailure

LINK_FAILURE_SEED_MIN = 1_000_000_000
"""From this seed on, one of the faults is a failure of single links."""
CELL_LINK_FAILURE_SEED_MIN = 2_000_000_000
"""From this seed on, those are links between nodes and their aggregators."""
HARSH_SEED_MIN = 3_000_000_000
"""From this seed on, there are three or four faults, more wrong clocks and earlier aftershocks instead."""
RECONNECTION_SEED_MIN = 4_000_000_000
"""From this seed on, no quorum is connected as the P wave arrives, and there is at most one further fault."""
HOME_LINK_SEED_MIN = 5_000_000_000
"""From this seed on, there are up to two faults, on home links."""
DISASTER_SEED_MIN = 6_000_000_000
"""From this seed on, the scenario is `disaster`, with good links if the seed is odd."""

# Layout, node count, district size limit, and how often that network is drawn.
_NETWORKS: list[tuple[Literal["citywide", "district"], int, int, int]] = [
    ("citywide", 30, DISTRICT_SIZE_MAX, 4),
    ("citywide", 80, DISTRICT_SIZE_MAX, 8),
    ("citywide", 200, DISTRICT_SIZE_MAX, 3),
    ("citywide", 400, 200, 2),
    ("district", 400, DISTRICT_SIZE_MAX, 3),
]
_HOLDER_COUNTS: dict[Role, int] = {"aggregator": 3, "associator": 3, "committee": 5}
_SENT_MESSAGES = {
    "aggregator": ["Announcement"],
    "associator": ["Proposal", "Announcement"],
    "committee": ["Accept", "Accepted", "Announcement"],
}
_FIRST_FAULT_S = 6.0
_DISASTER_NODE_COUNTS = (40, 80, 200)


@dataclass
class Trial:
    """The faults of one seed. `names` lists their kinds."""

    rng: random.Random
    node_count: int
    first_p_s: float
    names: list[str] = field(default_factory=list)
    quakes: list[QuakeSpec] = field(default_factory=list)
    faults: list[FaultSpec] = field(default_factory=list)
    impaired_role: Role | None = None
    revocation_s: float | None = None
    is_harsh: bool = False

    def draw_start_s(self) -> float:
        """Return a time well before the quake, just before it, or while its alert is being decided."""
        earliest_s, latest_s = self.rng.choice([(-70.0, -2.0), (-2.0, 0.0), (0.0, 0.7), (0.0, 2.0)])
        return max(_FIRST_FAULT_S, self.first_p_s + self.rng.uniform(earliest_s, latest_s))

    def draw_role(self) -> Role:
        return self.rng.choice([*_HOLDER_COUNTS, "committee"])


def _draw_role_outage(trial: Trial) -> dict[str, Any]:
    rng, role = trial.rng, trial.draw_role()
    return {
        "at_s": trial.draw_start_s(),
        "duration_s": rng.choice([0.1, 1.0, 5.0, 45.0, None]),
        "role": role,
        "count": rng.randint(1, _HOLDER_COUNTS[role]),
        "after_sending": (rng.choice(_SENT_MESSAGES[role]),) if rng.random() < 0.3 else (),
    }


def _add_crash(trial: Trial) -> None:
    trial.faults.append(KillFault(disk=trial.rng.choice(["intact", "wiped"]), **_draw_role_outage(trial)))


def _add_pause(trial: Trial) -> None:
    trial.faults.append(PauseFault(**_draw_role_outage(trial)))


def _add_partition(trial: Trial, order: Literal["random", "nearest", "west"]) -> None:
    rng, start_s = trial.rng, trial.draw_start_s()
    end_s = max(start_s, trial.first_p_s) + rng.choice([rng.uniform(0.1, 2.0), 8.0, 45.0])
    share, gateway_count = rng.choice([0.03, 0.1, 0.3, 0.5, 0.7]), rng.randint(0, 2)
    trial.faults.append(
        PartitionFault(
            at_s=start_s, duration_s=end_s - start_s, order=order, share=share, gateway_count=gateway_count
        )
    )


def _add_reconnection(trial: Trial) -> None:
    rng, start_s = trial.rng, max(_FIRST_FAULT_S, trial.first_p_s - trial.rng.choice([0.1, 3.0, 60.0]))
    interval: dict[str, Any] = {"at_s": start_s, "duration_s": trial.first_p_s + rng.uniform(2, 24) - start_s}
    faults: dict[str, FaultSpec] = {
        "return from offline": OfflineFault(**interval),
        "return from fragments": PartitionFault(group_size=3, **interval),
        "return from a pause": PauseFault(**interval),
    }
    trial.names.append(name := rng.choice(list(faults)))
    trial.faults.append(faults[name])


def _add_clock_step(trial: Trial) -> None:
    rng = trial.rng
    offset_s = rng.choice([-86400.0, -31.0, -2.0, 2.0, 29.0, 3600.0])
    share = rng.choice([0.1, 0.25, 0.4]) if trial.is_harsh else 0.1
    target: dict[str, Any] = rng.choice([{"share": share}, {"role": trial.draw_role(), "count": 1}])
    trial.faults.append(ClockFault(at_s=rng.choice([0.0, trial.draw_start_s()]), offset_s=offset_s, **target))


def _add_quake_damage(trial: Trial) -> None:
    trial.faults.append(
        OfflineFault(at_s=trial.first_p_s + trial.rng.uniform(1, 3), order="nearest", share=1 / 3)
    )
    trial.quakes.append(QuakeSpec(trial.first_p_s + trial.rng.uniform(10 if trial.is_harsh else 35, 45)))


def _add_impairment(trial: Trial) -> None:
    trial.impaired_role = trial.draw_role()


def _add_roster_skew(trial: Trial) -> None:
    trial.revocation_s = trial.draw_start_s()


_FAULT_KINDS: dict[str, Callable[[Trial], None]] = {
    "crash": _add_crash,
    "pause": _add_pause,
    "geographic partition": lambda trial: _add_partition(trial, trial.rng.choice(["nearest", "west"])),
    "provider partition": lambda trial: _add_partition(trial, "random"),
    "one-way or flapping links": _add_impairment,
    "clock step": _add_clock_step,
    "roster skew": _add_roster_skew,
    "damage and aftershock": _add_quake_damage,
}


def _build_disaster_cluster(seed: int, hardware: Hardware | None) -> tuple[VirtualCluster, Trial]:
    rng, scenario, name = random.Random(f"disaster {seed}"), load_scenario("disaster"), "disaster"
    if seed % 2:
        scenario, name = replace(scenario, links=LinkSpec()), "disaster on good links"
    node_count, site_delay_s = rng.choice(_DISASTER_NODE_COUNTS), rng.choice([0.0, 0.2])
    plan = Plan(RunSettings(scenario, node_count, "citywide", seed, site_delay_s, subscriber_count=0))
    trial = Trial(rng, node_count, scenario.quakes[0].first_p_s, [name], list(scenario.quakes))
    return VirtualCluster(plan, hardware=hardware), trial


def build_random_cluster(seed: int, hardware: Hardware | None = None) -> tuple[VirtualCluster, Trial]:
    """Return a cluster with up to four kinds of fault, on links that lose, duplicate and reorder."""
    if seed >= DISASTER_SEED_MIN:
        return _build_disaster_cluster(seed, hardware)
    rng = random.Random(f"faults {seed}")
    weights = [network[3] for network in _NETWORKS]
    layout, node_count, district_size_max, _ = rng.choices(_NETWORKS, weights)[0]
    has_home_links = seed >= HOME_LINK_SEED_MIN
    has_reconnection = seed >= RECONNECTION_SEED_MIN and not has_home_links
    is_harsh = HARSH_SEED_MIN <= seed < RECONNECTION_SEED_MIN
    trial = Trial(rng, node_count, first_p_s=rng.choice([12.0, 20.0, 80.0]), is_harsh=is_harsh)
    trial.quakes.append(QuakeSpec(trial.first_p_s))
    has_link_failure = LINK_FAILURE_SEED_MIN <= seed < HARSH_SEED_MIN
    kind_count = rng.randint(1, 2) + 2 * trial.is_harsh - has_link_failure - has_reconnection
    if has_home_links:
        kind_count = rng.choice([0, 1, 1, 1, 2, 2])
    trial.names = rng.sample(list(_FAULT_KINDS), kind_count, counts=[4, 4, 3, 3, 3, 2, 2, 1])
    for name in trial.names:
        _FAULT_KINDS[name](trial)
    if has_reconnection:
        _add_reconnection(trial)
    duration_s = trial.first_p_s + 55.0
    links = HOME_LINKS if has_home_links else LinkSpec(loss=rng.choice([0.01, 0.01, 0.05]))
    trial.names += ["home links"] * has_home_links
    scenario = Scenario(
        duration_s,
        links,
        tuple(trial.quakes),
        faults=tuple(trial.faults),
        district_size_max=district_size_max,
    )
    plan = Plan(RunSettings(scenario, node_count, layout, seed, rng.choice([0.0, 0.2]), subscriber_count=0))
    holders = [member for member, role in enumerate(plan.roles) if role == trial.impaired_role]
    impairments = tuple(
        Impairment(
            member,
            rng.choice(["no_outbound", "no_inbound", "flapping", "lossy_pairs"]),
            trial.draw_start_s(),
            trial.first_p_s + rng.uniform(2, 20),
            period_s=rng.choice([0.2, 0.7, 3.0]),
        )
        for member in rng.sample(holders, min(len(holders), rng.randint(1, 3)))
    )
    link_failure = None
    if has_link_failure:
        draw_links = draw_failed_links if seed < CELL_LINK_FAILURE_SEED_MIN else draw_failed_cell_links
        name, pairs = draw_links(rng, plan)
        link_failure = LinkFailure(frozenset(pairs), trial.draw_start_s())
        trial.names.append(name)
    anomalies = Anomalies(
        rng.choice([0.0, 0.05]), rng.choice([0.0, 0.02]), rng.choice([0.3, 5.0]), impairments, link_failure
    )
    cluster = VirtualCluster(plan, anomalies, hardware=hardware)
    if trial.revocation_s is not None:
        revoked = set(rng.sample(range(node_count), node_count // 30))
        cluster.schedule_revocation(revoked, trial.revocation_s, trial.first_p_s + rng.uniform(2, 30))
    return cluster, trial
