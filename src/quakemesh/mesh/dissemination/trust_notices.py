"""Passes the associators' signed trust in an emergency event down the tiers, so that few members probe.

A member believes two associators of one district, which could as well propose a quake to the regular
committee. Aggregators only forward the signatures. Each receiver verifies them, and counts that of a
substitute only if its own probes of the better candidates have timed out.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from itertools import filterfalse, islice, takewhile
from typing import Any, NamedTuple

from cachetools import TTLCache
from msgspec.structs import replace

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.roles.candidates import SUSPECT_PROBE_INTERVAL_S
from quakemesh.protocol import wire
from quakemesh.protocol.alerts import Alert, has_regular_majority
from quakemesh.protocol.messages import Announcement, Role, TrustNotice, TrustSignature
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.protocol.trust_signatures import get_expiry_time_ms, sign_trust, verify_trust
from quakemesh.seismology.types import PICK_AGE_S_MAX

_REQUIRED_SIGNER_COUNT = 2
_SIGNER_COUNT_MAX = 64
_EVENT_COUNT_MAX = 4
# Associators beyond this rank show that a district has so few survivors that they may ask the committee.
_PROBED_CANDIDATE_COUNT_MAX = 48


class _Record(NamedTuple):
    signature: TrustSignature
    is_direct: bool
    """The signer has sent it in its role, and not in a repair."""


class TrustNotices(NodePart):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        # Keyed by signer first, so that one signer displaces no signatures of the others.
        self._records: TTLCache[int, TTLCache[str, _Record]] = self._create_table(_SIGNER_COUNT_MAX)
        self._sent: TTLCache[tuple[str, int, Role], None] = self._create_table(4 * _EVENT_COUNT_MAX)
        self._doubted_candidates: list[int] = []

    def add_notice(self, sender: int, notice: TrustNotice, is_repair: bool = False) -> None:
        """Raise VerificationError if a signature that would count is invalid."""
        member, topology = self._member, self._member.roster.topology
        if member.district is None:
            return
        for signature in notice.signatures:
            is_direct = signature.node_index == sender and not is_repair
            district = topology.get_district(signature.node_index)
            is_current = self._clock.wall <= signature.expiry_time_ms / 1000 + PICK_AGE_S_MAX
            if is_current and (district == member.district or (is_direct and district is not None)):
                self._add_signature(notice.event_id, signature, is_direct)

    def count_signers(self, alert: Alert) -> int:
        """Return the most replicas of one district that trust `alert`.

        A repair after a partition must not pass that side's trust to the upper roles of the majority's side.
        """
        member = self._member
        if member.node_index in member.chain.current.members:
            return 0
        district_signers = defaultdict(list)
        for signer, record in self._find_records(alert).items():
            district = member.roster.topology.get_district(signer)
            if district is not None and (
                record.is_direct if member.has_upper_role else district == member.district
            ):
                district_signers[district].append(signer)
        counts = (
            len(
                self._routes.get_district_route(district).select_replicas(
                    signers, self._detector.is_suspected
                )
            )
            for district, signers in district_signers.items()
        )
        return max(counts, default=0)

    def is_vouched(self, alert: Alert) -> bool:
        return self.count_signers(alert) >= _REQUIRED_SIGNER_COUNT

    def is_signed_by_best_candidates(self, alert: Alert) -> bool:
        """Return whether two of this district's associators or first standbys trust `alert`."""
        if not (records := self._find_records(alert)):
            return False
        is_distant = self._routes.get_own_route(Role.ASSOCIATOR).is_distant_candidate
        return sum(not is_distant(signer) for signer in records) >= _REQUIRED_SIGNER_COUNT

    def is_district_sparse(self, sender: int, notice: TrustNotice) -> bool:
        """Return whether the associators of `notice` rank too low to probe all the better candidates.

        An ordinary node believes that only from its cell, so one stolen key makes few nodes probe.
        """
        member = self._member
        is_local = member.roster.topology.get_district(sender) == member.district
        if not (sender in member.cell_members or (is_local and Role.AGGREGATOR in member.active_roles)):
            return False
        best = self._routes.get_own_route(Role.ASSOCIATOR).ranking[:_PROBED_CANDIDATE_COUNT_MAX]
        peers = {*notice.associators, *(signature.node_index for signature in notice.signatures)}
        return not peers.issubset(best) and len(peers.intersection(best)) < _REQUIRED_SIGNER_COUNT

    def is_probable_associator(self, peer: int) -> bool:
        """Return whether `peer` is a replica of this district, if one miss counts as a failure."""
        return bool(self._select_probable_replicas([peer]))

    def check_associator(self, peer: int) -> None:
        """Probe the candidates that outrank `peer`, which acts as an associator of this district."""
        is_local = self._member.roster.topology.get_district(peer) == self._member.district
        if is_local and not self._routes.get_own_route(Role.ASSOCIATOR).is_replica(peer):
            self._probe_better_candidates([peer])

    def check_notice(self, sender: int, notice: TrustNotice) -> None:
        """Probe the candidates whose failure would make the signatures of `notice`, or those to come, count.

        They exclude those that `sender` still hears, so a district does not probe a working associator.
        """
        if self._member.roster.topology.get_district(sender) != self._member.district:
            return
        route = self._routes.get_own_route(Role.ASSOCIATOR)
        signers = [signature.node_index for signature in notice.signatures]
        if sender in signers:
            self.check_associator(sender)
        expected = signers if len(signers) >= _REQUIRED_SIGNER_COUNT else notice.associators
        if len(route.select_replicas(expected, self._detector.is_suspected)) < _REQUIRED_SIGNER_COUNT:
            self._probe_better_candidates(expected, notice.associators)

    def repeat_probes(self) -> None:
        """A pause or a dropout of this member discards its timeouts."""
        unsuspected = filterfalse(self._detector.is_suspected, self._doubted_candidates)
        self._probes.request_results(unsuspected, SUSPECT_PROBE_INTERVAL_S)

    def attach_notice(self, announcement: Announcement) -> Announcement:
        """Return `announcement` with the present notice of its event, if the datagram has room."""
        certificate = announcement.certificate
        if not certificate.epoch.emergency or (entry := self._events.find_entry(certificate)) is None:
            return announcement
        extended = replace(announcement, notice=self.build_notice(entry))
        return extended if wire.fits_datagram(extended) else announcement

    def build_notice(self, entry: TableEntry) -> TrustNotice | None:
        """Return this member's signature, those of two replicas, and the associators that it hears."""
        if self._member.district is None:
            return None
        records, own_index = self._find_records(entry.alert), self._member.node_index
        signers = sorted(self._select_probable_replicas(records), key=own_index.__ne__)
        signers = signers[:_REQUIRED_SIGNER_COUNT]
        if own_index in records and own_index not in signers:
            signers.append(own_index)
        route = self._routes.get_own_route(Role.ASSOCIATOR)
        associators = tuple(islice(filter(self._detector.is_answering, route.ranking), REPLICA_COUNT))
        if not (signers or entry.is_trusted) and associators == route.default_replicas:
            return None
        signatures = tuple(records[signer].signature for signer in signers)
        return TrustNotice(entry.alert.event_id, signatures, associators, entry.is_trusted)

    def sign_entry(self, entry: TableEntry) -> None:
        """Vouch for the trusted `entry` if this member is its associator. Call this before sending it."""
        member, alert = self._member, entry.alert
        if (
            Role.ASSOCIATOR not in member.active_roles | entry.requested_roles
            or member.district is None
            or has_regular_majority(entry.certificate, member.chain.current)
            or not self._mark_sent(entry, Role.ASSOCIATOR)
        ):
            return
        signature = sign_trust(member.key, member.node_index, alert)
        self._store_record(alert.event_id, _Record(signature, is_direct=True))
        topology, district = member.roster.topology, member.district
        districts = (0, *topology.list_child_districts(district), *topology.get_adjacent_districts(district))
        routes = list(map(self._routes.get_district_route, (district, *districts)))
        if Role.ASSOCIATOR in entry.distributed_roles or not self._has_both_signatures(alert):
            routes += map(self._routes.get_cell_route, topology.district_cells[district])
        recipients = (replica for route in routes for replica in route.get_replicas())
        self._send_notice(recipients, TrustNotice(alert.event_id, (signature,)))

    def forward_signatures(self) -> None:
        """Send this cell the signatures that have arrived after their certificate had left."""
        for entry in self._events:
            if (
                entry.is_emergency
                and Role.AGGREGATOR in entry.requested_roles
                and self._has_both_signatures(entry.alert)
                and self._mark_sent(entry, Role.AGGREGATOR)
                and Role.AGGREGATOR in entry.distributed_roles
                and (notice := self.build_notice(entry))
            ):
                members = self._member.cell_members
                position = self._routes.get_own_route(Role.AGGREGATOR).get_own_position()
                start = position * len(members) // REPLICA_COUNT
                self._send_notice(members[start:] + members[:start], notice)

    def _has_both_signatures(self, alert: Alert) -> bool:
        records = self._find_records(alert)
        return bool(records) and len(self._select_probable_replicas(records)) >= _REQUIRED_SIGNER_COUNT

    def _select_probable_replicas(self, candidates: Collection[int]) -> list[int]:
        """Forwarding after one miss lets the timeouts of all tiers run in parallel. It passes on no trust."""
        route = self._routes.get_own_route(Role.ASSOCIATOR)
        return route.select_replicas(candidates, lambda peer: not self._detector.is_answering(peer))

    def _probe_better_candidates(self, peers: Collection[int], heard: Collection[int] = ()) -> None:
        ranking = self._routes.get_own_route(Role.ASSOCIATOR).ranking[:_PROBED_CANDIDATE_COUNT_MAX]
        if (last := next((peer for peer in reversed(ranking) if peer in peers), None)) is not None:
            better = takewhile(last.__ne__, ranking)
            self._doubted_candidates = [peer for peer in better if peer not in peers and peer not in heard]
            self.repeat_probes()

    def _mark_sent(self, entry: TableEntry, role: Role) -> bool:
        """Return whether `entry` is live, and no version with its evidence has had notices in `role`."""
        key = entry.alert.event_id, get_expiry_time_ms(entry.alert), role
        if key in self._sent or not entry.can_start_warning(self._clock):
            return False
        self._sent[key] = None
        return True

    def _send_notice(self, peers: Iterable[int], notice: TrustNotice) -> None:
        for peer in sorted(dict.fromkeys(peers), key=self._detector.is_overdue):
            if peer != self._member.node_index:
                self._channel.send(peer, notice)

    def _add_signature(self, event_id: str, signature: TrustSignature, is_direct: bool) -> None:
        records = self._records.get(signature.node_index)
        known = None if records is None else records.get(event_id)
        if known is None or known.signature.expiry_time_ms < signature.expiry_time_ms:
            verify_trust(self._member.roster, event_id, signature)
            self._store_record(event_id, _Record(signature, is_direct))
        elif is_direct and known.signature == signature:
            self._store_record(event_id, _Record(signature, is_direct))

    def _store_record(self, event_id: str, record: _Record) -> None:
        signer = record.signature.node_index
        records = self._records.get(signer) or self._create_table(_EVENT_COUNT_MAX)
        records[event_id], self._records[signer] = record, records

    def _find_records(self, alert: Alert) -> dict[int, _Record]:
        """A signature covers no version with later evidence, so its replay cannot renew an alert."""
        expiry_time_ms = get_expiry_time_ms(alert)
        return {
            signer: record
            for signer, records in self._records.items()
            if (record := records.get(alert.event_id)) and record.signature.expiry_time_ms >= expiry_time_ms
        }

    def _create_table(self, size: int) -> TTLCache[Any, Any]:
        return TTLCache(size, PICK_AGE_S_MAX, lambda: self._clock.monotonic)
