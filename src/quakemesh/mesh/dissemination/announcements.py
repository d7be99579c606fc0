"""Sends a stored certificate to peers."""

from collections.abc import Iterable

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.roster import Roster


def build_announcement(roster: Roster, clock: Clock, role: Role, entry: TableEntry) -> Announcement:
    is_expired = entry.is_expired or clock.wall > entry.alert.expiry_time
    is_untrusted = not (entry.is_trusted or entry.relayed_roles)
    return Announcement(
        role, entry.certificate, is_expired or entry.predates_clock_step, is_untrusted=is_untrusted
    )


def announce_entry(
    channel: Channel,
    roster: Roster,
    clock: Clock,
    peers: Iterable[int],
    role: Role,
    entry: TableEntry,
    needs_ack: bool = True,
) -> None:
    announcement = build_announcement(roster, clock, role, entry)
    if needs_ack:
        channel.broadcast(peers, (role, entry.alert.event_id, entry.is_emergency), announcement)
    else:
        for peer in peers:
            channel.send(peer, announcement)
