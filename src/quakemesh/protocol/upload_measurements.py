"""What a node has measured of one pick besides its signed fields: polarization, frequency and updates.

The packed form has one row for the trigger and one for each amplitude update. A row is its delay and the
measured fields of an observation record, so it has the precision with which the live detector saw them.
"""

import struct
from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec.structs import replace

from quakemesh.protocol.observations import (
    OBSERVATION_BYTES,
    PICK_KEY_BYTES,
    pack_observation,
    unpack_observation,
)
from quakemesh.protocol.picks import Pick, SafeInteger, TimeMs
from quakemesh.seismology.types import PICK_AGE_S_MAX, Observation

ROW_COUNT_MAX = 48

_ROW = struct.Struct(f">H{OBSERVATION_BYTES - PICK_KEY_BYTES}s")  # delay_ms, measured fields
ROW_BYTES = _ROW.size

PackedRows = Annotated[bytes, msgspec.Meta(min_length=ROW_BYTES, max_length=ROW_COUNT_MAX * ROW_BYTES)]


class MeasuredPick(msgspec.Struct, frozen=True):
    """An entry of the pick log. It follows that of `pick`, once the updates have ended."""

    pick: Pick
    rows: PackedRows


class Measurements(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The uploaded form of a `MeasuredPick`. The upload's signature shows whose pick it describes."""

    sequence: SafeInteger
    arrival_time_ms: TimeMs
    rows: PackedRows

    def __post_init__(self) -> None:
        if len(self.rows) % ROW_BYTES:
            raise ValueError(f"the length of rows is not a multiple of {ROW_BYTES}")


def build_measurements(measured: MeasuredPick) -> Measurements:
    return Measurements(measured.pick.sequence, measured.pick.arrival_time_ms, measured.rows)


def pack_rows(observations: Iterable[tuple[float, Observation]]) -> bytes:
    """Pack the observations of one pick, each with the seconds from the arrival to its measurement."""
    return b"".join(
        _ROW.pack(round(1000 * min(delay_s, PICK_AGE_S_MAX)), pack_observation(item)[PICK_KEY_BYTES:])
        for delay_s, item in observations
    )


def unpack_rows(pick: Pick, rows: bytes) -> list[tuple[float, Observation]]:
    """Return each observation of `pick` with the time of its measurement."""
    key, node_index, arrival_time = bytes(PICK_KEY_BYTES), pick.node_index, pick.arrival_time
    return [
        (
            arrival_time + delay_ms / 1000,
            replace(unpack_observation(key + fields, 0), node_index=node_index, arrival_time=arrival_time),
        )
        for delay_ms, fields in _ROW.iter_unpack(rows)
    ]
