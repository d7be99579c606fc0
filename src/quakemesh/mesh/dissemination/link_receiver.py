"""Verifies and stores batches of links, and delivers the versions that follow from them."""

import dataclasses

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.archive_reader import ArchiveReader
from quakemesh.mesh.dissemination.deliverer import Deliverer
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.mesh.dissemination.retired_epochs import has_current_event_id
from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import LinkCertificate
from quakemesh.protocol.certificates import UnknownEpochError, have_links_authority, verify_links
from quakemesh.protocol.links import compute_batch_id
from quakemesh.seismology.types import PICK_AGE_S_MAX

_LEADER_AGE_S_MAX = 2.0


@dataclasses.dataclass
class LinkReceiver:
    _member: LocalMember
    _clock: Clock
    _events: EventTable
    _deliverer: Deliverer
    _repair: Repair
    _reader: ArchiveReader

    def handle_certificate(self, sender: int, links: LinkCertificate) -> None:
        chain, archive = self._member.chain, self._events.archive
        # A batch from the future would apply to live alerts. The reader asks for it again.
        age_s = self._clock.wall - links.batch.issued_time_ms / 1000
        if age_s < -PICK_AGE_S_MAX or compute_batch_id(links.batch) in archive.links:
            return
        try:
            verify_links(chain, links)
        except UnknownEpochError:
            self._repair.request_epochs(sender, links.epoch.number - (links.epoch not in chain))
            return
        if not have_links_authority(chain, links, chain.keys):
            archive.links.refuse_certificate(links)
            return
        event_ids = {event_id for group in links.batch.groups for event_id in group}
        if chain.is_retired(links.epoch) and has_current_event_id(
            event_ids, chain, self._events, self._clock.wall
        ):
            return
        archive.add_links(links)
        if sender != self._member.node_index and age_s < _LEADER_AGE_S_MAX:
            self._reader.yield_to_leader()
        for group in links.batch.groups:
            has_bases = [self.deliver_links(event_id) for event_id in group]
            self._reader.needs_bases |= self._member.cell is None and not any(has_bases)

    def deliver_links(self, event_id: str) -> bool:
        """Deliver the linked version of `event_id`, and return whether there is one.

        The batch confirms an emergency ID that this member has not acted on. Its version cannot be live.
        """
        links = self._events.archive.links
        entries = self._events.list_entries(event_id) if links.get_group(event_id) else []
        bases = [entry for entry in entries if entry.is_trusted or entry.has_authority]
        base = max(bases, key=lambda entry: (entry.is_trusted, entry.alert.version), default=None)
        if base is None or links.apply_links(base.certificate) is base.certificate:
            return False
        self._deliverer.emit_delivery(dataclasses.replace(base))
        return True
