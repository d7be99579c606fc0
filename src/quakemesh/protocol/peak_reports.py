"""What an associator tells the catalog about its district's shaking. See docs/after-an-alert.md."""

from enum import IntEnum
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.catalog_requests import Endpoint
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.protocol.waveforms import PEAK_ACCELERATION_MAX

PEAK_ROW = np.dtype([("node_index", "<u4"), ("peak", "<f2"), ("end_s", "<f2"), ("state", "u1")])
"""`peak` is in m/s². It covers the shaking until `end_s` after the report's `start_time`."""

_Time = Annotated[float, msgspec.Meta(ge=0, le=2**32)]


class PeakState(IntEnum):
    ONGOING = 0
    """The node was still shaking, and its next update is not due yet."""
    OVERDUE = 1
    ENDED = 2


class PeakReport(msgspec.Struct, frozen=True):
    """It replaces the sender's earlier report of the event. `rows` were current at `time`."""

    event_id: EventId
    start_time: _Time
    time: _Time
    rows: Annotated[bytes, msgspec.Meta(max_length=DISTRICT_SIZE_MAX * PEAK_ROW.itemsize)]

    def __post_init__(self) -> None:
        rows = self.unpack_rows()
        if not (
            (rows["peak"] > 0) & (rows["peak"] <= PEAK_ACCELERATION_MAX) & np.isfinite(rows["end_s"])
        ).all():
            raise ValueError(f"rows: expected finite times, and peaks from 0 to {PEAK_ACCELERATION_MAX:g}")

    def unpack_rows(self) -> NDArray[Any]:
        return np.frombuffer(self.rows, PEAK_ROW)


PEAK_REPORTS = Endpoint("peak report", "/v1/peak-reports", PeakReport, bool)
"""The response is false if the catalog does not have the event yet."""
