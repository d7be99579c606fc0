"""In a large district, picks that are strong at their trigger need higher odds until the shaking persists."""

import math
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection import daily_sources
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.classification.impulses import may_be_impulse
from quakemesh.seismology.classification.shaking import Shaking
from quakemesh.seismology.types import PhaseHint
from tests.seismology.networks import draw_stations, observe_wave

TRIGGER_DELAY_S = 0.1


def find_alert_delay_s(amplitude):
    """Return the time from the first arrival of a P wave to its alert, or infinity."""
    stations, picks = draw_stations(1000, 6.0), []
    observations = observe_wave(stations, amplitude=amplitude)
    for item in observations:
        trigger = replace(item, frequency_hz=6.0, phase_hint=PhaseHint.P)
        picks.append(ReceivedPick(item.arrival_time + TRIGGER_DELAY_S, 0, trigger))
        for duration_s in (0.25, 0.5, 1.0):
            update = replace(trigger, duration_s=duration_s, recent_amplitude=amplitude)
            picks.append(ReceivedPick(item.arrival_time + duration_s, 0, update))
    alerts = replay_picks(stations, sorted(picks, key=lambda pick: pick.received_time))
    return next((alert.issued_time for alert in alerts), math.inf) - observations[0].arrival_time


@pytest.mark.parametrize(
    ("site_count", "trigger_amplitude", "duration_s", "recent_share", "expected"),
    [
        pytest.param(1500, 0.6, 0.0, 0.0, True, id="no update yet"),
        pytest.param(1500, 0.6, 0.25, 0.1, True, id="decayed"),
        pytest.param(1500, 0.6, 0.25, 0.9, False, id="persistent"),
        pytest.param(1500, 0.1, 0.0, 0.0, False, id="weak trigger"),
        pytest.param(400, 0.6, 0.0, 0.0, False, id="small network"),
    ],
)
def test_impulse_is_a_strong_trigger_without_persistent_shaking(
    site_count, trigger_amplitude, duration_s, recent_share, expected
):
    record = duration_s, trigger_amplitude, trigger_amplitude, recent_share * trigger_amplitude, 9.0
    shaking = Shaking(*np.tile(record, (20, 1)).T)
    context = Mock(sites=Mock(live_site_count=site_count), coda_rate_hz=0, is_backlog=False, shaking=shaking)
    assert may_be_impulse(context) is expected


@pytest.mark.parametrize("amplitude", [0.6, 3.0])
def test_strong_p_wave_is_delayed_by_under_100_ms(amplitude):
    assert find_alert_delay_s(amplitude) < find_alert_delay_s(0.15) + 0.1


def test_power_dip_in_a_whole_city_raises_no_alert():
    outcome = daily_sources.run_case("power-dip", 38_000, "citywide", math.inf, 0.0, 9_800_144)
    assert outcome.alarmed_share is None
