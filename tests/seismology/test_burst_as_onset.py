"""A bus that spans kilometers is confirmed, and a P wave follows it. Both are one event."""

import numpy as np
import pytest

from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import PhaseHint
from tests.seismology.networks import draw_stations, observe_wave, stream_observations
from tests.seismology.test_identity import observe_polarized_wave

STATIONS = draw_stations(400, side_km=37)
BURST_SOURCE_KM = (5.0, 0.0, 8.0)


def count_detections(first_node_count, delay_s, source_km):
    """A weak wave from `BURST_SOURCE_KM` reaches `first_node_count` nodes, `delay_s` before a strong one."""
    nodes = {item.node_index for item in observe_wave(STATIONS, BURST_SOURCE_KM)[:first_node_count]}
    first = observe_polarized_wave(STATIONS, 0.0, 0.1, PhaseHint.P, BURST_SOURCE_KM)
    observations = [item for item in first if item.node_index in nodes]
    observations += observe_polarized_wave(STATIONS, delay_s, 0.6, PhaseHint.P, source_km)
    return len(stream_observations(Detector(STATIONS, np.arange(400)), observations))


@pytest.mark.parametrize("delay_s", [1.5, 2.2])
@pytest.mark.parametrize("source_km", [(-5.0, 0.0, 8.0), (5.0, 3.0, 8.0)])
def test_p_wave_just_behind_a_confirmed_burst_gets_no_second_id(delay_s, source_km):
    assert count_detections(30, delay_s, source_km) == 1


@pytest.mark.parametrize(("first_node_count", "delay_s"), [(400, 2.2), (30, 6.0)])
def test_quake_behind_a_wider_or_earlier_wave_gets_its_own_id(first_node_count, delay_s):
    assert count_detections(first_node_count, delay_s, (-5.0, 0.0, 8.0)) == 2
