"""Draws a series of quakes from one seed, with the organizer's operations and faults between them."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.seismology.geometry import KM_PER_DEGREE
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.plan import GATEWAY_COUNT, Plan, RunSettings
from quakemesh.simulation.scenario import KillFault, LinkSpec, PartitionFault, PauseFault, QuakeSpec, Scenario
from quakemesh.simulation.virtual.operated_cluster import OperatedCluster
from quakemesh.simulation.virtual.random_faults import Trial
from quakemesh.simulation.virtual.sensors import PICKER_WARM_UP_S

_QUAKE_TIMES_S = (40.0, 85.0, 130.0)
_REPETITION_S = 135.0
_SWARM_REPETITION_COUNT = 17
_SWARM_SHARE = 0.05
_DAY_S = 86_400.0
_POLL_INTERVAL_S = 300.0
_MOVE_KM = 20.0
_LATE_START_S = 20.0
# A node cannot pick before its picker has warmed up, but the checker would expect it to.
_START_LEAD_S_MIN = PICKER_WARM_UP_S + 0.5
# Node count and district size limit. Enrollments split the only cell of 60 nodes, and the district of 130.
_NETWORKS = [(32, DISTRICT_SIZE_MAX), (32, DISTRICT_SIZE_MAX), (60, DISTRICT_SIZE_MAX), (130, 120)]


@dataclass
class _Organizer:
    """Each operation takes effect shortly before, or during, the quake that begins at `first_p_s`."""

    cluster: OperatedCluster
    rng: random.Random

    def enroll_nodes(self, first_p_s: float) -> None:
        cluster, start_s = self.cluster, self._draw_start_s(first_p_s)
        newcomers = range(cluster.member_count, cluster.plan.node_count)[: self.rng.choice([1, 5, 1000])]
        cluster.member_count += len(newcomers)
        if self.rng.random() < 0.5:
            self._publish_roster(start_s, is_polled=self.rng.random() < 0.5)
        else:
            # The newcomers have roles in the new layout, but start only after the quake.
            self._publish_roster(self._draw_publication_s(first_p_s))
            start_s = first_p_s + _LATE_START_S
        for member in newcomers:
            cluster.schedule_first_start(member, start_s)

    def move_node(self, first_p_s: float) -> None:
        """The node's picks are evidence at its old position, and it is unplugged after the quake."""
        cluster, member = self.cluster, self.rng.choice(self._list_nodes())
        start_s, station = first_p_s + self.rng.uniform(2, 20), cluster.members[member].station
        cluster.schedule_fault(Fault(KillFault(at_s=start_s), [[member]]))
        station = replace(station, latitude=station.latitude + _MOVE_KM / KM_PER_DEGREE)
        cluster.record_move(member, station, start_s)
        self._publish_roster(start_s)

    def revoke_node(self, first_p_s: float) -> None:
        start_s = self._draw_publication_s(first_p_s)
        self.cluster.record_revocation(self.rng.choice(self._list_nodes()), start_s)
        self._publish_roster(start_s)

    def reset_committee(self, first_p_s: float) -> None:
        self._publish_roster(self._draw_publication_s(first_p_s), reset_committee=True)

    def replace_lost_committee(self, first_p_s: float) -> None:
        start_s = self._draw_publication_s(first_p_s)
        for member in self.cluster.latest_roster.initial_epoch.members[:3]:
            self.cluster.record_revocation(member, start_s - self.rng.uniform(0, 5))
        self._publish_roster(start_s, reset_committee=True)

    def rotate_key(self, first_p_s: float) -> None:
        self.cluster.rotate_key()
        self._publish_roster(self._draw_publication_s(first_p_s))

    def restart_nodes(self, first_p_s: float) -> None:
        spec = KillFault(at_s=self._draw_start_s(first_p_s) - 1.0, duration_s=1.0)
        self.cluster.schedule_fault(Fault(spec, [self._list_nodes()]))

    def _list_nodes(self) -> list[int]:
        return list(self.cluster.latest_roster.sensor_indexes.tolist())

    def _draw_start_s(self, first_p_s: float) -> float:
        return first_p_s - self.rng.uniform(_START_LEAD_S_MIN, 15.0)

    def _draw_publication_s(self, first_p_s: float) -> float:
        return first_p_s + self.rng.uniform(*self.rng.choice([(-15.0, -2.0), (-2.0, 0.0), (0.0, 2.0)]))

    def _publish_roster(self, start_s: float, is_polled: bool = True, reset_committee: bool = False) -> None:
        """One member polls at `start_s`, and the others later. Unless `is_polled`, the catalog has failed."""
        cluster, rng = self.cluster, self.rng
        members = [*range(GATEWAY_COUNT), *self._list_nodes()] if is_polled else []
        roster = cluster.publish_roster(reset_committee)
        members = [member for member in members if not roster.is_revoked(member)]
        for member in members:
            cluster.schedule_download(member, roster, start_s + rng.uniform(0, _POLL_INTERVAL_S))
        if members:
            cluster.schedule_download(rng.choice([members[0], rng.choice(members)]), roster, start_s)


OPERATIONS: dict[str, Callable[[_Organizer, float], None]] = {
    "enrollment": _Organizer.enroll_nodes,
    "move": _Organizer.move_node,
    "revocation": _Organizer.revoke_node,
    "committee reset": _Organizer.reset_committee,
    "lost committee": _Organizer.replace_lost_committee,
    "key rotation": _Organizer.rotate_key,
    "restart of all nodes": _Organizer.restart_nodes,
}


def build_operated_cluster(seed: int, names: Sequence[str] | None = None) -> tuple[OperatedCluster, Trial]:
    """`names` has up to three of `OPERATIONS`, and "partition" or "partition of days". None draws them."""
    rng = random.Random(f"operations {seed}")
    names = _draw_names(rng) if names is None else list(names)
    node_count, district_size_max = rng.choice(_NETWORKS)
    offsets_s = [0.0]
    if "partition of days" in names:
        node_count, district_size_max = _NETWORKS[0]
        offsets_s += [2 * _DAY_S + index * _REPETITION_S for index in range(_SWARM_REPETITION_COUNT)]
    quakes = tuple(QuakeSpec(time_s, magnitude=rng.uniform(5.0, 5.5)) for time_s in _QUAKE_TIMES_S)
    duration_s = offsets_s[-1] + _QUAKE_TIMES_S[-1] + 35.0
    scenario = Scenario(duration_s, LinkSpec(), quakes, district_size_max=district_size_max)
    plan = Plan(RunSettings(scenario, node_count, "citywide", seed, subscriber_count=0))
    member_count = round(node_count * rng.choice([0.6, 0.8])) if "enrollment" in names else node_count
    cluster = OperatedCluster(plan, member_count, offsets_s)
    organizer = _Organizer(cluster, rng)
    for name, first_p_s in zip(filter(OPERATIONS.__contains__, names), _QUAKE_TIMES_S, strict=False):
        OPERATIONS[name](organizer, first_p_s)
    if "partition" in names:
        _split_network(cluster, rng, rng.choice(_QUAKE_TIMES_S[1:]) + rng.uniform(-20, 20))
    if "partition of days" in names:
        _split_network(cluster, rng, duration_s)
        # Every process sleeps through the quiet days, whose heartbeats would take an hour to simulate.
        pause = PauseFault(at_s=2 * _REPETITION_S, duration_s=2 * (_DAY_S - _REPETITION_S))
        cluster.schedule_fault(Fault(pause, [list(range(node_count))]))
    return cluster, Trial(rng, node_count, _QUAKE_TIMES_S[0], names)


def _draw_names(rng: random.Random) -> list[str]:
    partitions = rng.choices(
        [[], ["partition"], ["partition of days"]], [0.7, 0.3 - _SWARM_SHARE, _SWARM_SHARE]
    )
    return rng.choices([*OPERATIONS, "enrollment"], k=len(_QUAKE_TIMES_S)) + partitions[0]


def _split_network(cluster: OperatedCluster, rng: random.Random, end_s: float) -> None:
    """Cut off one gateway and a random half of the nodes."""
    nodes, start_s = range(GATEWAY_COUNT, cluster.plan.node_count), rng.uniform(6.0, 20.0)
    spec = PartitionFault(at_s=start_s, duration_s=end_s - start_s)
    cluster.schedule_fault(Fault(spec, [[0, *rng.sample(nodes, len(nodes) // 2)]]))
