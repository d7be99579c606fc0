"""The choice of evidence when a burst begins during a wave."""

import pytest

from quakemesh.seismology.quorum import select_evidence
from quakemesh.seismology.types import Observation
from tests.seismology.test_quorum import build_stations


@pytest.mark.xfail(reason="the latest picks supply the quorum, even if they are a burst's", strict=True)
def test_evidence_has_three_true_picks_although_a_burst_has_the_latest():
    wave_positions = [(0, 0), (6, 0), (0, 6), (6, 6)]
    stations = build_stations(wave_positions + [(east + 1, north + 1) for east, north in wave_positions])
    wave = [Observation(node, 0.0, 0.1, 0.7) for node in range(4)]
    burst = [Observation(node, 0.2, 0.1, 0.4) for node in range(4, 8)]
    assert len(set(wave).intersection(select_evidence(stations, wave + burst, 0.4))) >= 3
