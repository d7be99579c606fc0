"""Sends a stored certificate to peers."""

from collections.abc import Iterable

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.protocol.delivery import compute_roster_version_min
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.roster import Roster


def build_announcement(roster: Roster, clock: Clock, role: Role, entry: TableEntry) -> Announcement:
    is_expired = entry.is_expired or clock.wall > entry.alert.expiry_time
    version_min = compute_roster_version_min(roster, entry.alert, clock.wall)
    cause = version_min if version_min or entry.is_trusted or entry.relayed_roles else None
    return Announcement(
        role, entry.certificate, is_expired or entry.predates_clock_step, withholding_cause=cause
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
