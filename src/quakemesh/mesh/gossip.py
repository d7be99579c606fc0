"""Receives, verifies, delivers and relays certificates, and repairs gaps by comparing inventories.

An alert travels down the routes on which picks travel up: from the committee to gateways and districts,
from a district to other districts and its cells, and from a cell to its members.
"""

from collections.abc import Callable, Iterable

from quakemesh.errors import VerificationError
from quakemesh.mesh.context import Context
from quakemesh.mesh.effects import Delivery
from quakemesh.mesh.event_table import TableEntry, is_superseded
from quakemesh.mesh.routing import Routes
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.certificates import UnknownEpochError, verify_certificate
from quakemesh.protocol.delivery import DeliveryFilter
from quakemesh.protocol.messages import (
    EPOCH_CHANGE_COUNT_MAX,
    Announcement,
    EpochUpdate,
    GossipMessage,
    Heartbeat,
    Inventory,
    Role,
)
from quakemesh.seismology.types import PICK_AGE_S_MAX

_DISTRICT_TREE_DEGREE = 8
_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.5


class Gossip:
    def __init__(
        self,
        context: Context,
        routes: Routes,
        on_events_changed: Callable[[], None],
        on_epoch_changed: Callable[[], None],
    ) -> None:
        self._context = context
        self._routes = routes
        self._on_events_changed = on_events_changed
        self._on_epoch_changed = on_epoch_changed
        self._delivery_filter = DeliveryFilter()

    def handle_message(self, sender: int, message: GossipMessage) -> None:
        match message:
            case Announcement():
                self._handle_announcement(sender, message)
            case Inventory():
                self._handle_inventory(sender, message)
            case EpochUpdate():
                if self.add_epoch_changes(message.changes):
                    self.send_inventory(sender)

    def compare_digest(self, sender: int, heartbeat: Heartbeat) -> None:
        context = self._context
        if (heartbeat.epoch_number, heartbeat.event_digest) != (
            context.chain.current.number,
            context.events.digest,
        ):
            self.send_inventory(sender)

    def send_inventory(self, peer: int, needs_reply: bool = True) -> None:
        context = self._context
        if peer != context.node_index:
            inventory = Inventory(context.chain.current.number, context.events.list_inventory(), needs_reply)
            context.peers.send_reliably(peer, Inventory, inventory)

    def add_epoch_changes(self, changes: Iterable[EpochChange]) -> bool:
        """Extend the chain, and return whether it grew."""
        has_grown = False
        for change in changes:
            if self._context.chain.add_change(change):
                has_grown = True
                self._context.effects.epoch_changes.append(change)
                self._on_epoch_changed()
        return has_grown

    def handle_suspects_changed(self) -> None:
        """Trust the stored emergency certificates if the regular majority has just proved unreachable."""
        untrusted = [entry for entry in self._context.events if not entry.is_trusted]
        if untrusted and self._context.is_majority_missing(_FAILURE_AGE_S_MAX):
            for entry in untrusted:
                self._deliver_entry(entry)
            self._on_events_changed()

    def _handle_announcement(self, sender: int, announcement: Announcement) -> None:
        context, certificate = self._context, announcement.certificate
        if is_superseded(certificate, context.events.versions):
            if (entry := context.events.find_entry(certificate)) is not None:
                entry.requested_roles.add(announcement.role)
                self._relay_entry(entry)
            return
        try:
            verify_certificate(context.chain, certificate, context.roster.stations, context.clock.wall)
        except UnknownEpochError:
            self.send_inventory(sender)
            return
        now = context.clock.wall
        if max(certificate.alert.issued_time, certificate.alert.expiry_time) > now + 2 * PICK_AGE_S_MAX:
            raise VerificationError(f"event {certificate.alert.event_id} is dated in the future")
        epoch = certificate.epoch
        if (
            not epoch.emergency
            and epoch.number < context.chain.current.number - 1
            and certificate.alert.is_live(now)
        ):
            raise VerificationError(f"retired epoch {epoch.number} cannot start a warning")
        if (entry := context.events.add_certificate(certificate, now)) is None:
            return
        entry.requested_roles.add(announcement.role)
        if context.clock.is_fresh(certificate.alert.issued_time):
            # However it arrived, those who depend on this node's roles may not have it yet.
            entry.requested_roles |= context.active_roles - {Role.COMMITTEE}
        if entry.is_trusted or context.is_majority_missing(_FAILURE_AGE_S_MAX):
            self._deliver_entry(entry)
        else:
            self._consult_committee(certificate)
        self._on_events_changed()

    def _consult_committee(self, certificate: Certificate) -> None:
        """Start the probe that decides whether an emergency `certificate` is trusted."""
        context = self._context
        if context.cell is None:
            # A gateway may reach both sides of a partition, so it passes the certificate on.
            self._announce(context.chain.current.members, Role.MEMBER, certificate)
        elif certificate.alert.is_live(context.clock.wall) or any(
            self._delivery_filter.get_warning_id(event_id) for event_id in certificate.alert.related_event_ids
        ):
            context.probe_committee(_PROBE_AGE_S_MAX)

    def _deliver_entry(self, entry: TableEntry) -> None:
        context, alert = self._context, entry.alert
        entry.is_trusted = True
        entry.is_first_delivery = self._delivery_filter.get_warning_id(alert.event_id) is None
        if (warning_id := self._delivery_filter.admit(alert, context.clock.wall)) is not None:
            context.effects.deliveries.append(Delivery(entry.certificate, warning_id))
            if entry.is_first_delivery and warning_id == alert.event_id and not alert.drill:
                context.has_warned.set()
        entry.warning_id = self._delivery_filter.get_warning_id(alert.event_id)
        if context.node_index in entry.certificate.epoch.members:
            context.effects.certificates_to_upload.append(entry.certificate)
            entry.requested_roles.add(Role.COMMITTEE)
        self._relay_entry(entry)

    def _relay_entry(self, entry: TableEntry) -> None:
        cell, district = self._context.cell, self._context.district
        if not entry.is_trusted or cell is None or district is None:
            return
        roles = entry.requested_roles - entry.relayed_roles
        entry.relayed_roles |= roles
        if Role.COMMITTEE in roles:
            self._relay_from_committee(entry.certificate, district)
        if Role.ASSOCIATOR in roles:
            self._relay_from_district(entry.certificate, district)
        if Role.AGGREGATOR in roles:
            members = self._context.roster.topology.cell_members[cell].tolist()
            # Each member gets an update from three aggregators, which makes acknowledgements redundant.
            self._announce(members, Role.MEMBER, entry.certificate, needs_ack=entry.is_first_delivery)

    def _relay_from_committee(self, certificate: Certificate, own_district: int) -> None:
        roster = self._context.roster
        self._announce(roster.gateway_indexes, Role.MEMBER, certificate)
        self._announce(certificate.epoch.members, Role.COMMITTEE, certificate)
        # The districts of the evidence are shaken first; district 0 is the root of the tree.
        shaken = [roster.topology.get_district(pick.node_index) for pick in certificate.alert.evidence]
        districts = [district for district in shaken if district is not None]
        self._announce_to_districts([*districts, 0, own_district], certificate)

    def _relay_from_district(self, certificate: Certificate, district: int) -> None:
        topology = self._context.roster.topology
        # The tree bounds the hop count; the adjacent districts route around a failed branch.
        first_child = district * _DISTRICT_TREE_DEGREE + 1
        children = range(len(topology.district_cells))[first_child : first_child + _DISTRICT_TREE_DEGREE]
        self._announce_to_districts([*children, *topology.get_adjacent_districts(district)], certificate)
        announcement = Announcement(Role.AGGREGATOR, certificate)
        for cell in topology.district_cells[district]:
            self._routes.get_cell_route(cell).publish(certificate.alert.event_id, announcement)

    def _announce_to_districts(self, districts: Iterable[int], certificate: Certificate) -> None:
        announcement = Announcement(Role.ASSOCIATOR, certificate)
        for district in dict.fromkeys(districts):
            self._routes.get_district_route(district).publish(certificate.alert.event_id, announcement)

    def _announce(
        self, peers: Iterable[int], role: Role, certificate: Certificate, needs_ack: bool = True
    ) -> None:
        announcement = Announcement(role, certificate)
        key = (role, certificate.alert.event_id, certificate.epoch.emergency)
        for peer in peers:
            if needs_ack:
                self._context.peers.send_reliably(peer, key, announcement)
            else:
                self._context.peers.send(peer, announcement)

    def _handle_inventory(self, sender: int, inventory: Inventory) -> None:
        context = self._context
        if changes := context.chain.get_changes_after(inventory.epoch_number)[:EPOCH_CHANGE_COUNT_MAX]:
            # The sender answers with a new inventory, and can then verify the certificates.
            context.peers.send_reliably(sender, EpochUpdate, EpochUpdate(tuple(changes)))
            return
        versions = {(entry.event_id, entry.is_emergency): entry.version for entry in inventory.entries}
        for entry in context.events:
            if not is_superseded(entry.certificate, versions):
                self._announce([sender], Role.MEMBER, entry.certificate)
        if inventory.needs_reply:
            self.send_inventory(sender, needs_reply=False)
