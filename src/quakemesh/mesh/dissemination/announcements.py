"""Sends a stored certificate to peers. The channel adds its age to each transmission."""

from collections.abc import Iterable

from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.protocol.messages import Announcement, Role


def build_announcement(role: Role, entry: TableEntry) -> Announcement:
    is_untrusted = not (entry.is_trusted or entry.distributed_roles)
    return Announcement(role, entry.certificate, age_ms=None, is_untrusted=is_untrusted)


def announce_entry(
    channel: Channel, peers: Iterable[int], role: Role, entry: TableEntry, needs_ack: bool = True
) -> None:
    announcement = build_announcement(role, entry)
    if needs_ack:
        channel.broadcast(peers, (role, entry.alert.event_id, entry.is_emergency), announcement)
    else:
        for peer in peers:
            channel.send(peer, announcement)
