"""Generated cases at 38,000 nodes, where a district sees only a part of each front."""

import numpy as np
import pytest

from benchmarks.detection.common import build_city
from benchmarks.detection.exposure import generate_noise
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.batch import iterate_picks
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, generate_case


def count_events(name, city_seed, case_seed, half_window_s):
    city = generate_city(38_000, "citywide", city_seed)
    picks = generate_case(name, city, case_seed).picks
    picks = picks.select_rows(np.abs(picks.received_times - EVENT_TIME) < half_window_s)
    alerts = replay_picks(StationTable.from_stations(city.stations), iterate_picks(picks))
    return len({alert.event_id for alert in alerts})


@pytest.mark.parametrize(
    ("city_seed", "case_seed"), [(12, 12004), (8, 8010)], ids=["correlated-residuals", "sparse-s-wave"]
)
def test_thunder_that_fits_a_seismic_wave_causes_no_alert(city_seed, case_seed):
    assert count_events("thunder", city_seed, case_seed, half_window_s=2.5) == 0


def test_p_wave_mislocated_by_a_distant_district_is_not_a_second_event():
    assert count_events("quake", 20670, 20670, half_window_s=5.2) == 1


def test_sirens_that_are_distributed_like_site_delays_cause_no_alert():
    city = build_city(38_000, "citywide", 200_645)
    picks = generate_noise(city, 200_645, 3600.0)
    siren_time = np.bincount(picks.received_times.astype(int)).argmax()
    picks = picks.select_rows(np.abs(picks.received_times - siren_time) < 2)
    assert list(replay_picks(StationTable.from_stations(city.stations), iterate_picks(picks))) == []
