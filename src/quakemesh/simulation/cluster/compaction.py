"""Shrinks the records of a large run to about 8 bytes a pick, so that all hosts' records can be collected.

The frequent record types become compressed integer columns, with times rounded to `_TICKS_PER_S`.
"""

import lzma
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, partial

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.types import IndexArray
from quakemesh.simulation.checker.history import AlertRecord, PickRecord
from quakemesh.simulation.checker.strong_shaking import compute_alarm_mask
from quakemesh.simulation.cluster.records import (
    ALL_MEMBERS,
    CatalogRead,
    Columns,
    Compacted,
    Delivered,
    Emitted,
    Ready,
    Record,
    Reported,
    Saved,
)
from quakemesh.simulation.plan import Plan

_TICKS_PER_S = 4000

_Row = Sequence[int]


def omit_routine_updates(plan: Plan, records: Iterable[Record]) -> Iterator[Record]:
    """Omit each delivery to a node that only raises the version of its active warning.

    One that can alarm or break a promise is kept, with the one before it. So is one of each alert.
    """
    alerts: set[AlertRecord] = set()
    get_alarm_mask = cache(partial(compute_alarm_mask, stations=plan.world.stations))
    latest: defaultdict[int, dict[str, tuple[Delivered, bool]]] = defaultdict(dict)
    for record in records:
        if isinstance(record, Ready):
            latest.pop(record.member, None)
        if not isinstance(record, Delivered):
            yield record
            continue
        previous, was_omitted = latest[record.member].get(record.alert.event_id, (record, False))
        is_routine = (
            record.member < plan.node_count
            and record.alert in alerts
            and record.alert.version > previous.alert.version
            and record.warning_id == previous.warning_id
            and record.alert.status == previous.alert.status == "active"
            and get_alarm_mask(record.alert)[record.member] <= get_alarm_mask(previous.alert)[record.member]
        )
        latest[record.member][record.alert.event_id] = (record, is_routine)
        if not is_routine:
            alerts.add(record.alert)
            yield from [previous, record] if was_omitted else [record]


def compact_records(plan: Plan, records: Iterable[Record]) -> list[Record]:
    node_indexes = {node_id: index for index, node_id in enumerate(plan.member_ids)}
    warnings: dict[tuple[AlertRecord, str], int] = {}
    tables: defaultdict[str, list[_Row]] = defaultdict(list)
    pick_rows: dict[tuple[int, int], list[int]] = {}
    others: list[Record] = []
    for record in records:
        member, ticks = record.member, _count_ticks(record.time)
        match record:
            case Emitted():
                row = [
                    *_encode_pick(member, record.pick, record.time),
                    round(record.clock_offset_s * 1e6),
                    -1,
                ]
                pick_rows[member, record.pick.sequence] = row
                tables["picks"].append(row)
            case Saved():
                row = pick_rows[member, record.sequence]
                row[-1] = max(0, _count_ticks(record.time - _decode_pick(plan, row)[1]))
            case Delivered():
                index = warnings.setdefault((record.alert, record.warning_id), len(warnings))
                tables["deliveries"].append((member, ticks, index))
            case Reported():
                tables["reports"].append((member, ticks, _count_ticks(record.lag_s), *record.observation))
            case CatalogRead():
                tables["catalog"] = [
                    _encode_pick(node_indexes[pick.node_id], pick, received_time)
                    for pick, received_time in zip(record.picks, record.received_times, strict=True)
                ]
                others.append(
                    CatalogRead(member, record.time, [], [], record.event_statuses, record.event_lookups)
                )
            case _:
                others.append(record)
    columns = {name: pack_rows(rows) for name, rows in tables.items() if rows}
    return [Compacted(ALL_MEMBERS, 0.0, columns, list(warnings)), *others]


def expand_records(plan: Plan, records: list[Record]) -> list[Record]:
    """Undo `compact_records`, if it was applied. Rows keep their order only within each member."""
    if not records or not isinstance(compacted := records[0], Compacted):
        return records
    tables = defaultdict(list, {name: _unpack_rows(table) for name, table in compacted.tables.items()})
    expanded = records[1:]
    for read in expanded:
        if isinstance(read, CatalogRead):
            for row in tables["catalog"]:
                pick, received_time = _decode_pick(plan, row)
                read.picks.append(pick)
                read.received_times.append(received_time)
    for row in tables["picks"]:
        pick, emitted_time = _decode_pick(plan, row)
        expanded.append(Emitted(row[0], emitted_time, pick, row[-2] / 1e6))
        if row[-1] >= 0:
            expanded.append(Saved(row[0], emitted_time + row[-1] / _TICKS_PER_S, pick.sequence))
    expanded += [
        Delivered(member, ticks / _TICKS_PER_S, *compacted.warnings[index])
        for member, ticks, index in tables["deliveries"]
    ]
    expanded += [
        Reported(row[0], row[1] / _TICKS_PER_S, row[2] / _TICKS_PER_S, bytes(row[3:]))
        for row in tables["reports"]
    ]
    return expanded


def _count_ticks(seconds: float) -> int:
    return round(seconds * _TICKS_PER_S)


def _encode_pick(node_index: int, pick: PickRecord, observed_time: float) -> _Row:
    """The units are those of the signed pick, so only `observed_time` is rounded."""
    values = (round(pick.arrival_time * 1000), round(pick.peak_amplitude * 1e6), round(pick.quality * 100))
    return node_index, pick.sequence, *values, _count_ticks(observed_time - pick.arrival_time)


def _decode_pick(plan: Plan, row: _Row) -> tuple[PickRecord, float]:
    pick = PickRecord(plan.member_ids[row[0]], row[1], row[2] / 1000, row[3] / 1e6, row[4] / 100)
    return pick, pick.arrival_time + row[5] / _TICKS_PER_S


def pack_rows(rows: ArrayLike) -> Columns:
    """Sort `rows` by column 0, and compress each byte position of each column's zigzag-coded differences."""
    table = np.array(rows, dtype="<i8")
    differences = np.diff(table[table[:, 0].argsort(kind="stable")], axis=0, prepend=0)
    zigzag = (differences << 1) ^ (differences >> 63)
    return Columns(table.shape[1], lzma.compress(zigzag.view(np.uint8).T.tobytes(), preset=1))


def unpack_columns(columns: Columns) -> IndexArray:
    data = np.frombuffer(lzma.decompress(columns.data), np.uint8).reshape(8 * columns.column_count, -1)
    zigzag = data.T.copy().view("<i8")
    table: IndexArray = ((zigzag >> 1) ^ -(zigzag & 1)).cumsum(axis=0)
    return table.T


def _unpack_rows(columns: Columns) -> Iterable[_Row]:
    return zip(*unpack_columns(columns).tolist(), strict=True)
