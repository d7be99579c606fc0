"""This member's identity, and its current view of the network's membership."""

from collections import Counter
from collections.abc import Sequence

from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.messages import Heartbeat, Role
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import SMALL_NETWORK_SIZE
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

HEARTBEAT_INTERVAL_S = 20.0
"""With its jitter, this stays within the lifetime of a router's UDP mapping."""
IDLE_TIMEOUT_S = 2 * HEARTBEAT_INTERVAL_S

_SMALL_NETWORK_SIZE = SMALL_NETWORK_SIZE
_DENSE_CELL_KM_MAX = 2.5
_ROSTER_SPREAD_S = 600.0


def _is_cell_dense(roster: Roster, node: int) -> bool:
    if (cell := roster.topology.get_cell(node)) is None or len(roster) <= _SMALL_NETWORK_SIZE:
        return False
    latitude, longitude = roster.stations.latitude, roster.stations.longitude
    members = roster.topology.cell_members[cell]
    distances_km = compute_distance_km(latitude[node], longitude[node], latitude[members], longitude[members])
    return bool(distances_km.max() <= _DENSE_CELL_KM_MAX)


class LocalMember:
    """`roster` is replaced with each version, so read it on every use."""

    def __init__(self, roster: Roster, node_index: int, key: SigningKey, clock: Clock) -> None:
        self.node_index = node_index
        self.key = key
        self._adopt_roster(roster)
        self.chain = EpochChain(roster)
        self.counters: Counter[str] = Counter()
        self.active_roles: set[Role] = set()
        self.restored_alerts: Sequence[Alert] = ()
        """The versions on this member's disk at its start, which reach the event table only seconds later."""
        self.is_sensing = True
        self.is_late = False
        self.is_revoked_by_catalog = False
        self._has_revocation_notice = False
        self.alarm_intensity = DEFAULT_ALARM_INTENSITY
        self._clock = clock
        self._replaced_rosters: list[tuple[float, int]] = []

    @property
    def has_upper_role(self) -> bool:
        return not self.active_roles <= {Role.AGGREGATOR}

    @property
    def may_address_committee(self) -> bool:
        """Five homes cannot answer a city, so the other members ask the tier above them."""
        return self.is_network_small or self.has_upper_role or self.cell is None

    @property
    def has_recent_roster_change(self) -> bool:
        """If so, peers may still rank the candidates differently."""
        return any(time > self._clock.monotonic - _ROSTER_SPREAD_S for time, _ in self._replaced_rosters)

    @property
    def is_revoked(self) -> bool:
        return self.is_revoked_by_catalog or self._has_revocation_notice

    def record_revocation_notice(self) -> None:
        self._has_revocation_notice = True

    def replace_roster(self, roster: Roster) -> None:
        self._has_revocation_notice = False  # A restored server may have lost the revocation.
        cutoff = self._clock.monotonic - _ROSTER_SPREAD_S
        self._replaced_rosters = [(time, size) for time, size in self._replaced_rosters if time > cutoff]
        self._replaced_rosters.append((self._clock.monotonic, len(self.roster)))
        self._adopt_roster(roster)

    def is_new_member(self, node_index: int) -> bool:
        """Return whether some receivers may lack the key of `node_index`, and so reject its picks."""
        cutoff = self._clock.monotonic - _ROSTER_SPREAD_S
        return any(time > cutoff and node_index >= size for time, size in self._replaced_rosters)

    def is_pick_valid(self, pick: Pick) -> bool:
        try:
            verify_pick(self.roster.get_public_key(pick.node_index), pick)
        except VerificationError:
            self.counters["dropped.invalid"] += 1
            return False
        return not self.roster.precedes_move(pick.node_index, pick.arrival_time)

    def get_groups(self) -> tuple[int, int]:
        """Return `cell` and `district`, or raise VerificationError if this member is not a sensor node."""
        if self.cell is None or self.district is None:
            raise VerificationError(f"member {self.node_index} is not a sensor node, and can run no role")
        return self.cell, self.district

    def build_heartbeat(self, event_digest: int, role: Role, is_urgent: bool = False) -> Heartbeat:
        is_working = self.is_sensing or self.is_late
        return Heartbeat(
            role,
            self.chain.current.number,
            event_digest,
            is_working,
            is_urgent,
            self.is_late,
            self.alarm_intensity,
        )

    def _adopt_roster(self, roster: Roster) -> None:
        self.roster = roster
        self.cell = roster.topology.get_cell(self.node_index)
        self.district = roster.topology.get_district(self.node_index)
        self.cell_members: list[int] = (
            [] if self.cell is None else roster.topology.cell_members[self.cell].tolist()
        )
        self.is_cell_dense = _is_cell_dense(roster, self.node_index)
        self.is_network_small = len(roster) <= _SMALL_NETWORK_SIZE
        """If so, every pick matters and a storm overloads nobody."""
