"""The associators that the detector is compared with."""

import numpy as np
import obspy
import pandas as pd
import pyocto
from obspy.signal.trigger import coincidence_trigger

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.quorum import select_quorum

DEAD_TIME_S = 30.0
QUORUM_WINDOW_S = 2.5
COINCIDENCE_RATE_HZ = 20


class PyOcto:
    """`options` override the associator's defaults. Every pick is offered as P, as nodes label no phase."""

    def __init__(self, stations, tolerance_s, pick_count_min, margin_km=10.0, **options):
        self.projection = LocalProjection.from_positions(stations.latitude, stations.longitude)
        east, north, up = self.projection.locate_nodes(stations, np.arange(len(stations.latitude)))
        self.stations = pd.DataFrame(
            {"id": np.arange(len(east)).astype(str), "x": east, "y": north, "z": -up}
        )
        self.associator = pyocto.OctoAssociator(
            xlim=(east.min() - margin_km, east.max() + margin_km),
            ylim=(north.min() - margin_km, north.max() + margin_km),
            zlim=(0, 25),
            velocity_model=pyocto.VelocityModel0D(6.0, 3.5, tolerance_s),
            time_before=30,
            n_picks=pick_count_min,
            n_p_picks=pick_count_min,
            n_s_picks=0,
            n_p_and_s_picks=0,
            n_threads=1,
            **options,
        )

    def find_events(self, observations):
        if not observations:
            return []
        rows = [(str(item.node_index), item.arrival_time, "P") for item in observations]
        events, _ = self.associator.associate(
            pd.DataFrame(rows, columns=["station", "time", "phase"]), self.stations
        )
        return [(event.time, *self.projection.to_degrees(event.x, event.y)) for event in events.itertuples()]


def find_quorum_times(stations, observations):
    """Return when the quorum rule alone would alert, with a dead time after each alert."""
    times, window = [], []
    for observation in sorted(observations, key=lambda item: item.arrival_time):
        now = observation.arrival_time
        if not times or now - times[-1] > DEAD_TIME_S:
            window = [item for item in window if now - item.arrival_time < QUORUM_WINDOW_S] + [observation]
            if select_quorum(stations, window):
                times.append(now)
    return times


def build_trigger_stream(observations, start_time, last_time, on_duration_s):
    """Return one characteristic function per picking node, which is 1 for `on_duration_s` after each pick."""
    start_time, end_time = start_time - 1, last_time + on_duration_s + 1
    traces = {}
    for item in observations:
        if item.node_index not in traces:
            header = {
                "station": str(item.node_index),
                "sampling_rate": COINCIDENCE_RATE_HZ,
                "starttime": start_time,
            }
            traces[item.node_index] = obspy.Trace(
                np.zeros(round((end_time - start_time) * COINCIDENCE_RATE_HZ)), header
            )
        first = round((item.arrival_time - start_time) * COINCIDENCE_RATE_HZ)
        traces[item.node_index].data[first : first + round(on_duration_s * COINCIDENCE_RATE_HZ)] = 1
    return obspy.Stream(list(traces.values()))


def find_coincidence_times(stream, node_count_min):
    """Return when ObsPy's coincidence trigger would alert, with a dead time after each alert."""
    times = []
    for trigger in coincidence_trigger(None, 0.5, 0.5, stream, node_count_min):
        if not times or trigger["time"].timestamp - times[-1] > DEAD_TIME_S:
            times.append(trigger["time"].timestamp)
    return times
