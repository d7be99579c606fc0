"""Passes trusted certificates to this member's runtime and to the distributor."""

from collections.abc import Callable

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.distributor import Distributor
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.effects import Delivery
from quakemesh.mesh.liveness.local_health import TIMEOUT_S_MIN
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.shadow_mode import is_released
from quakemesh.warning.policy import select_stream_reports
from quakemesh.warning.state import AlertVersion
from quakemesh.warning.tables import AppliedTable, WarningTable

_SIGNER_DELIVERY_DELAY_S_MAX = 0.12


class Deliverer(NodePart):
    def __init__(
        self, context: NodeContext, distributor: Distributor, on_events_changed: Callable[[], None]
    ) -> None:
        super().__init__(context)
        self._distributor = distributor
        self._on_events_changed = on_events_changed
        self._warnings, self._delivered = WarningTable(), AppliedTable()
        self._delivery_timer = self._scheduler.create_timer(self._emit_pending_deliveries)
        self._catch_up_timer = self._scheduler.create_timer(self._finish_catch_up)
        self.on_trusted: Callable[[TableEntry], None] = lambda entry: None
        self._channel.on_announced = self._handle_acknowledgement

    def has_delivered(self, event_id: str) -> bool:
        return event_id in self._delivered.get_state([event_id]).reports

    def restore_version(self, certificate: Certificate) -> None:
        """Drop the versions below that of `certificate`, which an earlier process has received."""
        if (
            state := self._warnings.add_version(AlertVersion(certificate), self._clock.monotonic)
        ) is not None:
            self._effects.pending.warnings.append(state)

    def release_shadow_alerts(self) -> None:
        """Call it after a change of the roster."""
        for entry in self._events:
            if (
                entry.is_trusted
                and entry.has_authority
                and not entry.is_delivery_pending
                and is_released(self._member.roster, entry.alert)
            ):
                self._report_version(AlertVersion(entry.certificate, entry.deadline, is_released=True))

    def deliver_again(self, entry: TableEntry) -> None:
        entry.distributed_roles.clear()
        self.deliver_entry(entry)
        self._on_events_changed()

    def distribute_untrusted_entry(self, entry: TableEntry) -> None:
        entry.is_first_delivery = not self.has_delivered(entry.alert.event_id)
        self._distributor.distribute_entry(entry)

    def deliver_entry(self, entry: TableEntry) -> None:
        alert = entry.alert
        entry.is_trusted = True
        entry.is_first_delivery = not self.has_delivered(alert.event_id)
        is_signer = self._member.node_index in entry.certificate.epoch.members
        if is_signer or (entry.certificate.is_order and Role.COMMITTEE in self._member.active_roles):
            entry.requested_roles.add(Role.COMMITTEE)
        if entry.awaits_catch_up:
            entry.is_delivery_pending = True
            self._catch_up_timer.start(TIMEOUT_S_MIN)
        elif is_signer and entry.is_first_delivery and entry.can_start_warning(self._clock):
            # If the committee crashed now, only a siren or a log would have seen this ID.
            entry.is_delivery_pending = True
            self._delivery_timer.start(_SIGNER_DELIVERY_DELAY_S_MAX)
        else:
            self.emit_delivery(entry)
        if entry.is_emergency:
            self.on_trusted(entry)
        self._distributor.distribute_entry(entry)

    def emit_delivery(self, entry: TableEntry) -> None:
        alert = entry.alert
        entry.is_delivery_pending = entry.awaits_catch_up = False
        deadline = entry.deadline
        if deadline < self._clock.monotonic + CLOCK_TOLERANCE_S and not self.has_delivered(alert.event_id):
            # The picks may be older than these clocks say.
            deadline -= CLOCK_TOLERANCE_S
        certificate = self._events.archive.links.apply_links(entry.certificate)
        version = AlertVersion(certificate, deadline, is_released(self._member.roster, alert))
        entry.warning_id = self._report_version(version)
        # The cited nodes keep a copy too, so that the alert outlives the loss of its whole committee.
        # An order has no signer in the mesh, and may follow the loss of the committee.
        is_distributed_order = entry.certificate.is_order and self._member.has_upper_role
        if is_distributed_order or self._member.node_index in (
            *(member for epoch in certificate.epochs for member in epoch.members),
            *(pick.node_index for pick in alert.evidence),
        ):
            self._effects.pending.certificates_to_upload.append(certificate)

    def _report_version(self, version: AlertVersion) -> str | None:
        """Return the `warning_id` under which this or an earlier version of its event was delivered."""
        alert, now = version.alert, self._clock.monotonic
        if (state := self._warnings.add_version(version, now)) is not None:
            self._effects.pending.warnings.append(state)
            applied = self._delivered.get_state(state.event_ids)
            for action in select_stream_reports(self._delivered.plan_actions(state, None, now), applied):
                reported = action.version
                if (reported.alert.event_id, reported.alert.version) == (alert.event_id, alert.version):
                    self._delivered.record_action(action)
                    delivery = Delivery(version.certificate, action.warning_id, version.deadline)
                    self._effects.pending.deliveries.append(delivery)
                    if not applied.reports and not alert.drill:
                        self._phase.record_warning(alert)
        applied = self._delivered.get_state([alert.event_id])
        return applied.warning_id if alert.event_id in applied.reports else None

    def _handle_acknowledgement(self, peer: int, announcement: Announcement) -> None:
        """A signer delivers a new ID once a node outside the regular committee holds it."""
        if not announcement.certificate.epoch.emergency:
            self._distributor.cell_distributor.shared_delivery.handle_acknowledgement(
                peer, announcement.certificate.alert
            )
        entry = self._events.find_entry(announcement.certificate)
        if entry is not None and entry.is_delivery_pending and peer not in self._member.chain.current.members:
            self._delivery_timer.start()

    def _emit_pending_deliveries(self) -> None:
        for entry in self._events:
            if entry.is_delivery_pending and not entry.awaits_catch_up:
                self.emit_delivery(entry)
        self._on_events_changed()

    def _finish_catch_up(self) -> None:
        for entry in sorted(self._events, key=lambda entry: -entry.alert.version):
            if entry.awaits_catch_up:
                self.emit_delivery(entry)
        self._on_events_changed()
