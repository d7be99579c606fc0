"""Stores certificates and epoch changes, links the IDs of one quake, and queries events."""

import itertools
import math
import re
import time
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from itertools import islice
from typing import Literal

import msgspec
import numpy as np
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog import schema
from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.events import Event, choose_surviving_id
from quakemesh.catalog.schema import certificates, event_ids, events
from quakemesh.protocol.alerts import Alert, Certificate, EpochChange
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import Solution

EVENT_PAGE_SIZE_MAX = 10_000

_BACKLOG_ID = re.compile(r"backlog([0-9a-f]{9})")
_BACKLOG_IDS_PER_S = 10
_ONSET_DELAY_S_MAX, _ONSET_ERROR_S_MAX = 120.0, 5.0

_EVENT_DECODER = msgspec.msgpack.Decoder(Event)

RangeColumn = Literal["origin_time", "latitude", "longitude", "depth_km", "magnitude", "updated_time"]

_PUBLISHED_DECIMAL_COUNTS = {
    "origin_time": 3,
    "latitude": 4,
    "longitude": 4,
    "depth_km": 1,
    "magnitude": 2,
    "updated_time": 3,
}


@dataclass(frozen=True)
class EventQuery:
    ranges: Mapping[RangeColumn, tuple[float | None, float | None]] = field(default_factory=dict)
    """Inclusive minimum and maximum by column, of the rounded value that is published. None is unbounded."""
    include_merged: bool = False
    include_cancelled: bool = True
    include_drills: bool = True
    include_provisional: bool = False
    predicate: Callable[[Event], bool] = lambda event: True
    """A further condition, applied before `offset` and `limit`."""
    order_by: RangeColumn = "origin_time"
    descending: bool = True
    offset: int = 0
    limit: int = EVENT_PAGE_SIZE_MAX


def select_events(connection: sa.Connection, query: EventQuery) -> list[Event]:
    statement = sa.select(events.c.state)
    for name, (minimum, maximum) in query.ranges.items():
        if minimum is not None:
            statement = statement.where(events.c[name] >= _convert_minimum(name, minimum))
        if maximum is not None:
            statement = statement.where(events.c[name] <= -_convert_minimum(name, -maximum))
    if not query.include_merged:
        statement = statement.where(sa.exists().where(event_ids.c.surviving_id == events.c.event_id))
    if not query.include_cancelled:
        statement = statement.where(events.c.status != "cancelled")
    if not query.include_drills:
        statement = statement.where(~events.c.drill)
    order = events.c[query.order_by].desc() if query.descending else events.c[query.order_by].asc()
    with connection.scalars(statement.order_by(order, events.c.event_id)) as states:
        matches = (
            event
            for event in map(_EVENT_DECODER.decode, states)
            if (query.include_provisional or not event.is_provisional) and query.predicate(event)
        )
        return list(islice(matches, query.offset, query.offset + query.limit))


def _convert_minimum(name: RangeColumn, minimum: float) -> float:
    """Return the lowest stored value that is published as `minimum` or more."""
    scale = 10.0 ** _PUBLISHED_DECIMAL_COUNTS[name]
    return float(np.ceil(round(minimum * scale, 2)) - 0.5) / scale


def find_event(connection: sa.Connection, event_id: str) -> Event | None:
    """Return the surviving event of the quake that `event_id` names.

    A backlog ID that a restore has lost names the quake with the nearest onset.
    """
    statement = sa.select(events.c.state).join(event_ids, event_ids.c.surviving_id == events.c.event_id)
    event = next(iter(_decode_events(connection, statement.where(event_ids.c.event_id == event_id))), None)
    if event is not None or not (match := _BACKLOG_ID.fullmatch(event_id)):
        return event
    onset_time = int(match[1], 16) / _BACKLOG_IDS_PER_S
    ranges: dict[RangeColumn, tuple[float, float]] = {
        "origin_time": (onset_time - _ONSET_DELAY_S_MAX, onset_time + _ONSET_ERROR_S_MAX)
    }
    candidates = select_events(connection, EventQuery(ranges, include_drills=False, include_provisional=True))
    errors_s = [abs(get_onset(item.solution).time - onset_time) for item in candidates]
    return (
        candidates[errors_s.index(min(errors_s))]
        if min(errors_s, default=math.inf) <= _ONSET_ERROR_S_MAX
        else None
    )


def allocate_backlog_id(connection: sa.Connection, solution: Solution) -> str:
    """Return the first unused ID from that of the onset time on, so that a second review gives the same."""
    numbers = itertools.count(round(get_onset(solution).time * _BACKLOG_IDS_PER_S))
    keys = (f"backlog{number % 16**9:09x}" for number in numbers)
    return next(
        key
        for key in keys
        if not connection.scalar(sa.select(sa.exists().where(event_ids.c.event_id == key)))
    )


def select_certificates(connection: sa.Connection, event: Event) -> list[Certificate]:
    """Return the certificates of `event` in version order, and then those of each linked ID."""
    statement = (
        sa.select(certificates.c.certificate)
        .where(certificates.c.event_id.in_((event.event_id, *event.linked_event_ids)))
        .order_by(certificates.c.event_id != event.event_id, *certificates.primary_key)
    )
    return [msgspec.msgpack.decode(data, type=Certificate) for data in connection.scalars(statement)]


def has_version(connection: sa.Connection, alert: Alert) -> bool:
    statement = sa.select(certificates.c.version).filter_by(event_id=alert.event_id, version=alert.version)
    return connection.scalar(statement) is not None


def insert_certificate(
    connection: sa.Connection, certificate: Certificate, now: float, is_shadow_mode: bool = False
) -> None:
    """Store the verified certificate of a new version, and update its event."""
    alert, data = certificate.alert, msgspec.msgpack.encode(certificate)
    connection.execute(
        certificates.insert().values(event_id=alert.event_id, version=alert.version, certificate=data)
    )
    event = Event(
        alert,
        "emergency" if certificate.epoch.emergency else "committee",
        alert.issued_time,
        now,
        alert.event_id,
        is_shadow_mode=is_shadow_mode,
    )
    for previous in _select_by_ids(connection, [alert.event_id]):
        latest = max(previous, event, key=lambda candidate: candidate.alert.version)
        first = min(previous, event, key=lambda candidate: candidate.first_issued_time)
        event = replace(
            previous,
            alert=latest.alert,
            source=latest.source,
            first_issued_time=first.first_issued_time,
            is_shadow_mode=first.is_shadow_mode,
        )
    upsert_event(connection, event)
    link_events(
        connection, {alert.event_id, alert.merged_into or alert.event_id, *alert.linked_event_ids}, now
    )


def upsert_event(connection: sa.Connection, event: Event) -> None:
    """Store `event`. A new ID can be found only after `link_events` is called with it."""
    # Taken under the write lock, so that a client that polls for later updates misses none.
    event = replace(event, updated_time=max(event.updated_time, time.time()))
    row = {
        name: getattr(event.solution, name)
        for name in ("origin_time", "latitude", "longitude", "depth_km", "magnitude")
    }
    row.update(event_id=event.event_id, status=event.alert.status, drill=event.alert.drill)
    row.update(state=msgspec.msgpack.encode(event), updated_time=event.updated_time)
    insert_rows(connection, events, list(row), [list(row.values())], replace=True)


def link_events(connection: sa.Connection, ids: Collection[str], now: float) -> set[str]:
    """Record that `ids`, and every ID already linked to one of them, name one quake. Return all those IDs."""
    surviving_ids = sa.select(event_ids.c.surviving_id).where(event_ids.c.event_id.in_(ids))
    statement = sa.select(event_ids.c.event_id).where(event_ids.c.surviving_id.in_(surviving_ids))
    all_ids = {*ids, *connection.scalars(statement)}
    linked_events = _select_by_ids(connection, all_ids)
    surviving_id = choose_surviving_id(linked_events)
    rows = [(event_id, surviving_id) for event_id in all_ids]
    insert_rows(connection, event_ids, ("event_id", "surviving_id"), rows, replace=True)
    for event in linked_events:
        other_ids = tuple(sorted(all_ids - {event.event_id}))
        upsert_event(
            connection,
            replace(event, surviving_id=surviving_id, linked_event_ids=other_ids, updated_time=now),
        )
    return all_ids


def select_epoch_changes(
    connection: sa.Connection, after_number: int, last_number: int = 2**53
) -> list[EpochChange]:
    table = schema.epoch_changes
    statement = (
        sa.select(table.c.change)
        .where(table.c.number.between(after_number + 1, last_number))
        .order_by(*table.primary_key)
    )
    return [msgspec.msgpack.decode(data, type=EpochChange) for data in connection.scalars(statement)]


def select_epoch_numbers(connection: sa.Connection) -> list[int]:
    """A number occurs once for each branch of a forked chain."""
    return list(connection.scalars(sa.select(schema.epoch_changes.c.number)))


def insert_epoch_change(connection: sa.Connection, change: EpochChange) -> None:
    row = (change.successor.number, msgspec.msgpack.encode(change))
    insert_rows(connection, schema.epoch_changes, ("number", "change"), [row])


def _select_by_ids(connection: sa.Connection, ids: Collection[str]) -> list[Event]:
    return _decode_events(connection, sa.select(events.c.state).where(events.c.event_id.in_(ids)))


def _decode_events(connection: sa.Connection, statement: sa.Select[bytes]) -> list[Event]:
    return [_EVENT_DECODER.decode(state) for state in connection.scalars(statement)]
