"""The choice of evidence when a burst coincides with a wave."""

import pytest

from quakemesh.seismology.quorum import satisfies_quorum, select_evidence
from quakemesh.seismology.types import Observation
from tests.seismology.test_quorum import build_stations

WAVE_POSITIONS = [(0, 0), (6, 0), (0, 6), (6, 6)]
BURST_POSITIONS = [(east + 1, north + 1) for east, north in WAVE_POSITIONS]


@pytest.mark.xfail(
    reason="without frequencies, the latest picks supply the quorum", raises=AssertionError, strict=True
)
def test_evidence_has_three_true_picks_although_a_burst_has_the_latest():
    stations = build_stations(WAVE_POSITIONS + BURST_POSITIONS)
    wave = [Observation(node, 0.0, 0.1, 0.7) for node in range(4)]
    burst = [Observation(node, 0.2, 0.1, 0.4) for node in range(4, 8)]
    assert len(set(wave).intersection(select_evidence(stations, wave + burst, 0.4))) >= 3


def test_quorum_avoids_a_later_burst_with_a_higher_frequency():
    stations = build_stations(WAVE_POSITIONS + BURST_POSITIONS)
    wave = [Observation(node, 0.0, 0.1, 0.7, frequency_hz=8.0) for node in range(4)]
    burst = [Observation(node, 0.2, 0.1, 0.7, frequency_hz=14.0) for node in range(4, 8)]
    assert select_evidence(stations, wave + burst, 0.4)[:4] == wave


def test_distant_pick_corroborates_a_quorum_if_no_nearer_one_is_left():
    stations = build_stations([*WAVE_POSITIONS, (22, 0)])
    evidence = select_evidence(stations, [Observation(node, 0.0, 0.1, 0.7) for node in range(5)], 0.4)
    assert satisfies_quorum(stations, evidence[:4])
    assert [item.node_index for item in evidence[4:]] == [4]


@pytest.mark.parametrize(
    ("burst_frequency_hz", "wave_count", "now", "has_evidence"),
    [(15.0, 2, 1.0, False), (15.0, 3, 1.0, True), (15.0, 2, 1.55, True), (8.0, 2, 1.0, True)],
    ids=["two picks", "third pick", "timeout", "no burst"],
)
def test_two_picks_after_a_burst_wait_for_a_third(burst_frequency_hz, wave_count, now, has_evidence):
    stations = build_stations([(0, 0), (0.5, 0), (5, 0), (5, 3), (0, 6)])
    burst = [Observation(node, 0.0, 0.1, 0.7, frequency_hz=burst_frequency_hz) for node in range(2)]
    wave = [
        Observation(2 + index, 0.5 + index / 10, 0.1, 0.7, frequency_hz=9.0) for index in range(wave_count)
    ]
    assert (select_evidence(stations, burst + wave, now) is not None) is has_evidence


@pytest.mark.parametrize(
    "wave_times", [(-0.3, 0.1), (-0.3, -0.2), (0.05, 0.4)], ids=["around", "ahead", "after"]
)
def test_two_picks_wait_for_a_third_whenever_the_burst_begins(wave_times):
    stations = build_stations([(0, 0), (0.5, 0), (0, 0.5), (8, 0), (8, 4), (0, 7)])
    burst = [Observation(node, node / 10, 0.1, 0.7, frequency_hz=16.0) for node in range(3)]
    wave = [
        Observation(node, time, 0.1, 0.7, frequency_hz=8.0) for node, time in enumerate((*wave_times, 0.5), 3)
    ]
    assert select_evidence(stations, burst + wave[:2], 0.6) is None
    assert set(wave) <= set(select_evidence(stations, burst + wave, 0.7))


def test_burst_with_a_high_frequency_awaits_a_third_pick_although_the_wave_has_a_higher_one():
    stations = build_stations([(0, 0), (0.5, 0), (0, 0.5), (8, 0), (8, 4)])
    picks = [Observation(node, node / 10, 0.1, 0.7, frequency_hz=13.0 + node) for node in range(5)]
    assert select_evidence(stations, picks, 0.6) is None
    assert select_evidence(stations, picks, 1.3) is not None
