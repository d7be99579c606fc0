"""A network whose picks all arrive seconds late. As in the mesh, only a station that has picked is live."""

import numpy as np
import pytest

from benchmarks.detection.late_stations import list_detection_times
from benchmarks.detection.waveform_picks import sort_picks
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import Observation
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from tests.seismology.networks import ORIGIN_TIME, draw_stations, observe_wave

STATIONS = draw_stations(40, side_km=20)
WAVE = observe_wave(STATIONS)


def delay_picks(observations, delays_s):
    """Return each trigger and two updates with growing shaking, received after its node's delay."""
    picks = []
    for item in observations:
        time = EVENT_TIME + item.arrival_time - ORIGIN_TIME
        for duration_s, peak in ((0.0, 0.02), (0.5, 0.06), (1.0, 0.1)):
            update = Observation(item.node_index, time, peak, 0.8, duration_s, peak * (duration_s > 0))
            picks.append(ReceivedPick(time + duration_s + delays_s[item.node_index], 0, update))
    return sort_picks(picks)


@pytest.mark.parametrize("seed", range(3))
def test_triggers_at_a_few_late_stations_are_refuted_by_the_silence_of_the_others(seed):
    nodes = np.random.default_rng(seed).permutation(30)[:5]
    picks = delay_picks([WAVE[index] for index in nodes], np.full(40, 7.0))
    assert list_detection_times(STATIONS, picks) == []


@pytest.mark.parametrize("seed", range(3))
def test_quake_is_detected_before_the_picks_of_slow_stations_arrive(seed):
    picks = delay_picks(WAVE, np.random.default_rng(seed).uniform(1.5, 8.0, 40))
    triggers = [pick for pick in picks if not pick.observation.duration_s]
    (detection_time,) = list_detection_times(STATIONS, picks)
    assert detection_time < triggers[3].received_time + 1.3
