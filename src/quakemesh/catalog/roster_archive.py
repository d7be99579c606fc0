"""Every roster version that the catalog has seen, so that the past is judged by the roster of its time.

The newest version is stored whole, and each earlier one as its difference from the next.
"""

import contextlib
import dataclasses
import math
from collections.abc import Iterable

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.former_members import detach_former_members
from quakemesh.catalog.schema import roster_deltas, rosters
from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.roster import Member, Roster
from quakemesh.protocol.roster_header import decode_header
from quakemesh.seismology.types import IndexArray, Station, StationTable


class _RosterDelta(msgspec.Struct, array_like=True):
    """The sections of a roster file. `members` maps a node index to its record and its IDs."""

    header: bytes
    member_count: int
    members: dict[int, tuple[bytes, bytes]]
    signature: bytes


class _AmendedRoster(Roster):
    """A stored roster with other `stations`, by node index, and other sensors, quarantines and settings.

    Its `data` is unchanged.
    """

    def __init__(self, roster: Roster, stations: dict[int, Station], revoked_indexes: list[int]) -> None:
        super().__init__(roster.data, roster.network_key)
        self._revoked_indexes = revoked_indexes
        self._stations = [
            stations.get(index) or roster.get_member(index).station for index in range(len(roster))
        ]
        table = StationTable.from_stations(self._stations)
        # A site is numbered after its first member.
        first_indexes = np.unique(table.site_index, return_index=True)[1]
        self.stations = dataclasses.replace(table, site_index=first_indexes[table.site_index])

    @property
    def sensor_indexes(self) -> IndexArray:
        node_indexes = super().sensor_indexes
        return node_indexes[~np.isin(node_indexes, self._revoked_indexes)]

    def undo_detection_changes(self, successor: Roster, time: float) -> None:
        """Take the quarantines and settings that `successor` lists for `time`."""
        site_ids, values = successor.quarantined_site_ids, msgspec.structs.asdict(successor.detector_settings)
        for change_time, changed_ids, settings in reversed(successor.timeline.detection_changes):
            if change_time > time:
                site_ids ^= set(changed_ids)
                values |= settings
        header = msgspec.structs.replace(self._header, detector_settings=values)
        self.detector_settings = header.build_detector_settings()
        self.quarantined_site_ids = site_ids
        self.quarantined_indexes = np.flatnonzero([station.site_id in site_ids for station in self._stations])

    def is_quarantined(self, node_index: int) -> bool:
        return node_index in self.quarantined_indexes

    def get_member(self, node_index: int) -> Member:
        return msgspec.structs.replace(super().get_member(node_index), station=self._stations[node_index])


_DELTA_DECODER = msgspec.msgpack.Decoder(_RosterDelta)
_COLUMNS = roster_deltas.c


def archive_roster(connection: sa.Connection, roster: Roster, now: float) -> None:
    """Store `roster` if it is the newest. One without a publication time applies from `now`."""
    previous_version = _select_newest_version(connection)
    if previous_version >= roster.version:
        return
    whole = _split_roster(roster)
    if data := connection.scalar(sa.select(_COLUMNS.delta).filter_by(version=previous_version)):
        detach_former_members(
            connection, _rebuild_roster(connection, previous_version, roster.network_key), roster
        )
        previous = _DELTA_DECODER.decode(data)
        previous.members = dict(previous.members.items() - whole.members.items())
        statement = roster_deltas.update().filter_by(version=previous_version)
        connection.execute(statement.values(delta=msgspec.msgpack.encode(previous)))
    start_time = min(roster.publication_time or now, now)
    connection.execute(
        roster_deltas.insert().values((roster.version, start_time, msgspec.msgpack.encode(whole)))
    )


def require_same_network(connection: sa.Connection, roster: Roster) -> None:
    """The node indexes in another network's database would name the wrong members."""
    if (stored_key := _select_network_key(connection)) not in (None, roster.network_key.hex()):
        raise InputError(
            f"the data belong to network {stored_key}, and the roster to {roster.network_key.hex()}; "
            "a new network needs an empty database"
        )


def select_newest_roster(connection: sa.Connection, roster: Roster) -> Roster:
    """Return the newest stored successor of `roster`, or else `roster`."""
    if (version := _select_newest_version(connection)) > roster.version:
        with contextlib.suppress(VerificationError):
            roster.verify_successor(successor := _rebuild_roster(connection, version, roster.network_key))
            return successor
    return roster


def select_roster_version(connection: sa.Connection, time: float) -> int | None:
    """Return the version that applied at `time`. The first stored one also covers all earlier times."""
    statement = sa.select(sa.func.max(_COLUMNS.version)).where(_COLUMNS.start_time <= time)
    version: int | None = connection.scalar(statement)
    return version or connection.scalar(sa.select(sa.func.min(_COLUMNS.version)))


def select_past_roster(connection: sa.Connection, time: float, current_roster: Roster) -> Roster:
    roster = select_stored_roster(connection, select_roster_version(connection, time), current_roster)
    return apply_unseen_moves(connection, roster, time)


def select_stored_roster(connection: sa.Connection, version: int | None, current_roster: Roster) -> Roster:
    if version is None or version == current_roster.version:
        return current_roster
    return _rebuild_roster(connection, version, current_roster.network_key)


def apply_unseen_moves(connection: sa.Connection, roster: Roster, time: float) -> Roster:
    """Add the changes until `time` of the versions after `roster` that the catalog missed.

    A catalog that started empty has no version as old as `time`, so it undoes the later changes.
    """
    statement = sa.select(_COLUMNS.version, _COLUMNS.start_time).order_by(_COLUMNS.version).limit(1)
    first = connection.execute(statement).first()
    if first and first.version == roster.version and time < min(first.start_time, roster.publication_time):
        return _undo_changes(roster, roster, time, time, math.inf)
    version = connection.scalar(
        sa.select(sa.func.min(_COLUMNS.version)).where(_COLUMNS.version > roster.version)
    )
    if version is None or version == roster.version + 1:
        return roster
    successor = _rebuild_roster(connection, version, roster.network_key)
    return _undo_changes(roster, successor, time, roster.publication_time, time)


def _undo_changes(
    roster: Roster, successor: Roster, time: float, start_time: float, end_time: float
) -> Roster:
    """For all that changed between `start_time` and `end_time`, take what `successor` lists for `time`."""
    moves = successor.timeline.former_stations
    replaced_stations = {index: station for index, move_time, station in reversed(moves) if move_time > time}
    stations = {
        index: replaced_stations.get(index) or successor.get_member(index).station
        for index, move_time, _ in moves
        if index < len(roster) and start_time < move_time <= end_time
    }
    has_unseen_change = any(
        start_time < change[0] <= end_time for change in successor.timeline.detection_changes
    )
    revoked_indexes = [
        index
        for index, revocation_time in successor.timeline.revocation_times
        if start_time < revocation_time <= time
    ]
    if not (stations or has_unseen_change or revoked_indexes):
        return roster
    amended = _AmendedRoster(roster, stations, revoked_indexes)
    if has_unseen_change:
        amended.undo_detection_changes(successor, time)
    return amended


def merge_stations(past_roster: Roster, current_roster: Roster) -> StationTable:
    """Return the stations of `past_roster`, and then those of the members that it lacks.

    Such a member can have earlier picks: from a file, or from a version that a restored catalog never saw.
    """
    past, current, past_count = past_roster.stations, current_roster.stations, len(past_roster)
    columns = {
        name: np.concatenate([column, vars(current)[name][past_count:]])
        for name, column in vars(past).items()
    }
    # A site is numbered after its first member, which may have been at another site in `past_roster`.
    later_sites = columns["site_index"][past_count:]
    for row in np.flatnonzero(later_sites < past_count).tolist():
        first_index = int(later_sites[row])
        site_ids = {item.get_member(first_index).station.site_id for item in (past_roster, current_roster)}
        later_sites[row] = (
            past.site_index[first_index] if len(site_ids) == 1 else len(current_roster) + first_index
        )
    return StationTable(**columns)


def select_quarantined_nodes(past_roster: Roster, current_roster: Roster, node_indexes: set[int]) -> set[int]:
    """Return those of `node_indexes` whose site in `past_roster` is quarantined in `current_roster`."""
    if not (site_ids := current_roster.quarantined_site_ids):
        return set()
    return {
        index
        for index in node_indexes
        if (past_roster if index < len(past_roster) else current_roster).get_member(index).station.site_id
        in site_ids
    }


def list_later_nodes(past_roster: Roster, current_roster: Roster, node_indexes: Iterable[int]) -> list[int]:
    """Return those that only `current_roster` has, unless `past_roster` quarantines their site."""
    return sorted(
        index
        for index in set(node_indexes)
        if len(past_roster) <= index < len(current_roster)
        and current_roster.get_member(index).station.site_id not in past_roster.quarantined_site_ids
    )


def _select_newest_version(connection: sa.Connection) -> int:
    return connection.scalar(sa.select(sa.func.max(_COLUMNS.version))) or 0


def _select_network_key(connection: sa.Connection) -> str | None:
    if delta := connection.scalar(sa.select(_COLUMNS.delta).order_by(_COLUMNS.version).limit(1)):
        content: bytes | None = _DELTA_DECODER.decode(delta).header
    else:
        content = connection.scalar(sa.select(rosters.c.data).limit(1))
    return decode_header(memoryview(content))[0].key_chain.first_key.hex() if content else None


def _split_roster(roster: Roster) -> _RosterDelta:
    data, count = bytes(roster.data), len(roster)
    records, ids = (
        np.frombuffer(section, f"V{len(section) // count}").tolist()
        for section in (
            data[roster.records_offset : roster.ids_offset],
            data[roster.ids_offset : -len(roster.signature)],
        )
    )
    members = dict(enumerate(zip(records, ids, strict=True)))
    return _RosterDelta(data[: roster.records_offset], count, members, roster.signature)


def _rebuild_roster(connection: sa.Connection, version: int, network_key: bytes) -> Roster:
    statement = sa.select(_COLUMNS.delta).where(_COLUMNS.version >= version).order_by(_COLUMNS.version.desc())
    members: dict[int, tuple[bytes, bytes]] = {}
    for delta in map(_DELTA_DECODER.decode, connection.scalars(statement.execution_options(yield_per=16))):
        members |= delta.members
    records, ids = zip(*(members[index] for index in range(delta.member_count)), strict=True)
    return Roster(b"".join((delta.header, *records, *ids, delta.signature)), network_key)
