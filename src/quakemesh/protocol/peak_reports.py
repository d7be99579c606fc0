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
from quakemesh.seismology.picking.amplitude import CODA_RATIO, UPDATE_DURATIONS_S
from quakemesh.seismology.types import Observation

PEAK_ROW = np.dtype(
    [("node_index", "<u4"), ("peak", "<f2"), ("start_s", "<f2"), ("end_s", "<f2"), ("state", "u1")]
)
"""`peak` is in m/s². It covers `start_s` to `end_s` after the report's `start_time`, without a gap."""
NODE_ROW_COUNT_MAX = 3
"""A node has one row for each interval of its updates. Beyond this count, the weakest is dropped."""
ROW_COUNT_MAX = NODE_ROW_COUNT_MAX * DISTRICT_SIZE_MAX

_SHAKING_M_S2_MIN, _DECAYED_M_S2_MAX = 0.1, 0.5
"""After weaker shaking, or a decay to below the maximum, the picker may stop its updates."""
_DECAY_RATIO = 0.7
_STALLED_RATIO = 0.002

_Time = Annotated[float, msgspec.Meta(ge=0, le=2**32)]


class PeakState(IntEnum):
    """For one `end_s`, a row's state only increases."""

    ONGOING = 0
    """The node was still shaking, and its next update is not due yet."""
    OVERDUE = 1
    ENDED = 2


def shows_coda(update: Observation) -> bool:
    """Return whether the strong shaking had ended by the time of `update`."""
    decayed_m_s2 = min(_DECAYED_M_S2_MAX, _DECAY_RATIO * update.peak_amplitude)
    return update.duration_s > UPDATE_DURATIONS_S[-1] and (
        update.recent_amplitude < max(_SHAKING_M_S2_MIN, decayed_m_s2, CODA_RATIO * update.peak_amplitude)
    )


def shows_stalled_sensor(update: Observation) -> bool:
    """Return whether `update` has less motion than any coda, as from a sensor that repeats a constant."""
    return update.duration_s > 0 and update.recent_amplitude < _STALLED_RATIO * update.peak_amplitude


class PeakReport(msgspec.Struct, frozen=True):
    """The catalog merges it with the sender's other reports of the event. `rows` were current at `time`."""

    event_id: EventId
    start_time: _Time
    time: _Time
    rows: Annotated[bytes, msgspec.Meta(max_length=ROW_COUNT_MAX * PEAK_ROW.itemsize)]

    def __post_init__(self) -> None:
        rows = self.unpack_rows()
        has_interval = np.isfinite(rows["start_s"]) & np.isfinite(rows["end_s"])
        if not ((rows["peak"] > 0) & (rows["peak"] <= PEAK_ACCELERATION_MAX) & has_interval).all():
            raise ValueError(f"rows: expected finite times, and peaks from 0 to {PEAK_ACCELERATION_MAX:g}")

    def unpack_rows(self) -> NDArray[Any]:
        return np.frombuffer(self.rows, PEAK_ROW)


PEAK_REPORTS = Endpoint("peak report", "/v1/peak-reports", PeakReport, bool)
"""It does not wait for the sender's log. The response is false if the catalog lacks the event."""
