"""Amplitude updates that stop during a quake, as at a power cut or a gap in the samples."""

import numpy as np
import pytest

from benchmarks.quakes.identity import generate_case, list_faults, replay_case
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking import tracker
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import draw_stations, stream_observations
from tests.seismology.test_identity import observe_polarized_wave


@pytest.mark.parametrize(("family", "seed"), [("gap", 50066), ("outage", 50002), ("outage", 50016)])
def test_noise_after_a_gap_neither_inflates_the_magnitude_nor_hides_the_next_quake(family, seed):
    case = generate_case(family, (10, 40), seed)
    alerts = replay_case(case)
    assert list_faults(case, alerts) == [(0, "due"), (1, "due")]
    magnitudes = [alert.solution.magnitude for alert in alerts if alert.event_id == alerts[0].event_id]
    assert magnitudes[-1] < case.quakes[0].quake.magnitude + 1.0


@pytest.mark.parametrize(
    ("delay_s", "hint", "is_claimed", "expected_durations_s"),
    [
        pytest.param(2.5, PhaseHint.UNKNOWN, False, [5.5], id="before the update is due"),
        pytest.param(15.0, PhaseHint.S, False, [0.5], id="local noise"),
        pytest.param(15.0, PhaseHint.S, True, [18.0], id="S wave"),
        pytest.param(15.0, PhaseHint.UNKNOWN, True, [0.5, 3.0], id="another wave"),
    ],
)
def test_record_ends_where_its_updates_end(delay_s, hint, is_claimed, expected_durations_s):
    picks = PickBuffer(SiteMap(draw_stations(4, side_km=10), np.arange(4)))
    picks.add_observation(Observation(0, 0.0, 0.2, 0.8, 0.5, 0.2, phase_hint=PhaseHint.P))
    picks.add_observation(Observation(0, delay_s, 0.1, 0.8, 3.0, 0.1, phase_hint=hint))
    picks.admit_rows(delay_s + 3)
    picks.claim_rows(np.arange(1 + is_claimed), 1)
    assert [part.duration_s for part in picks.split_records(0, np.inf)] == expected_durations_s


def test_absorbed_wave_is_not_reported_when_the_quake_that_explains_it_expires(monkeypatch):
    monkeypatch.setattr(tracker, "is_explained", lambda *_: True)
    stations = draw_stations(12, side_km=4)
    first = observe_polarized_wave(stations, 0.0, 0.3, PhaseHint.P)
    absorbed = observe_polarized_wave(stations, 40.0, 0.3, PhaseHint.P)
    door_slam = Observation(0, first[0].arrival_time + 61, 0.1, 0.8, frequency_hz=20.0)
    assert not stream_observations(Detector(stations, np.arange(12)), [*first, *absorbed, door_slam])
