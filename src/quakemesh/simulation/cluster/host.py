"""What the supervisor of one host prepares, and its children inherit."""

import os
import secrets
from dataclasses import dataclass
from pathlib import Path

from quakemesh.protocol.roster import read_roster
from quakemesh.simulation.cluster.addresses import DEFAULT_BASE_PORT, Addresses, format_url, list_host_members
from quakemesh.simulation.cluster.nat import list_public_addresses
from quakemesh.simulation.cluster.priorities import assign_niceness
from quakemesh.simulation.cluster.records import RecordPipe
from quakemesh.simulation.cluster.shared_state import SharedState
from quakemesh.simulation.plan import Plan
from quakemesh.simulation.roles import list_replica_groups

DEFAULT_SETTLE_S = 65

# Waking a process whose caches are cold costs about this much. If a wake-up for every block would take more
# than this share of the cores, blocks are delivered in batches.
_WAKE_UP_CPU_S = 450e-6
_WAKE_UP_CPU_SHARE_MAX = 0.2
_SHORT_BLOCK_S = 0.02
_LONG_BLOCK_S = 0.05
_SHORT_BLOCK_NODES_PER_CORE_MAX = 150


@dataclass(frozen=True)
class HostOptions:
    """With no `hosts`, the run stays on loopback and starts as soon as its processes are ready."""

    output_directory: Path
    data_directory: Path | None = None
    hosts: tuple[str, ...] = ()
    host_index: int = 0
    base_port: int = DEFAULT_BASE_PORT
    start_time: float | None = None
    nodes_per_process: int = 1
    block_s: float | None = None
    settle_s: float = DEFAULT_SETTLE_S
    is_interactive: bool = False

    @property
    def host_count(self) -> int:
        return max(1, len(self.hosts))


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


class Host:
    def __init__(self, plan: Plan, options: HostOptions, addresses: Addresses, data_directory: Path) -> None:
        self.plan = plan
        self.options = options
        self.addresses = addresses
        self.data_directory = data_directory
        self.members = list_host_members(plan, options.host_index, options.host_count)
        members_per_core = len(self.members) / count_cores()
        is_crowded = members_per_core > _SHORT_BLOCK_NODES_PER_CORE_MAX
        self.block_s = options.block_s or (_LONG_BLOCK_S if is_crowded else _SHORT_BLOCK_S)
        self.batches_blocks = members_per_core * _WAKE_UP_CPU_S / self.block_s > _WAKE_UP_CPU_SHARE_MAX
        self.first_p_times_s = sorted(min(quake.p_arrival_times) for quake in plan.world.true_quakes)
        self.operator_token = secrets.token_urlsafe()
        self.pipe = RecordPipe()
        self.state = SharedState(len(plan.member_ids))
        self.state.clock_offsets_s[: plan.node_count] = plan.world.clock_offsets_s
        self.fired_triggers: set[tuple[int, int]] = set()
        self.roster_file = data_directory / "roster.bin"
        mesh_addresses = list_public_addresses(addresses.mesh) if plan.router_kinds else addresses.mesh
        self.roster_file.write_bytes(plan.encode_roster(mesh_addresses))
        self.roster = read_roster(self.roster_file, plan.network_key.hex())
        # Fill the topology's caches once, instead of once in every child.
        list_replica_groups(self.roster)
        self.roster.topology.get_covering_districts(0)
        self.niceness = assign_niceness(plan.roles, self.roster.topology, members_per_core)
        self.niceness_max = max(self.niceness)

    def get_member_directory(self, member: int) -> Path:
        return self.data_directory / f"member-{member}"

    def list_gateway_urls(self, member: int) -> list[str]:
        return [format_url(self.addresses.gateways[gateway]) for gateway in self.plan.list_gateways(member)]

    def get_listen_host(self, advertised_host: str) -> str:
        return "0.0.0.0" if self.options.hosts and not advertised_host.startswith("127.") else advertised_host
