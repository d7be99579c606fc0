"""The magnitude of a long rupture, once its shaking has ended."""

import pytest

from benchmarks.quakes.cases import draw_network, generate_quake_case
from quakemesh.replay.engine import Replay
from quakemesh.seismology.tracking.site_records import StrongShakingRecords
from quakemesh.seismology.types import Observation


def build_record(duration_s, peak_amplitude, recent_amplitude):
    return Observation(0, 100.0, peak_amplitude, 1.0, duration_s, recent_amplitude)


def test_updates_from_the_coda_do_not_make_long_ruptures_seem_small():
    errors = []
    for seed in range(6):
        case = generate_quake_case("long", "test", seed, draw_network(seed, 15, 30))
        *_, alert = Replay(case.stations, shaking_interval_s=1.0).process_picks(case.picks)
        errors.append(alert.solution.magnitude - case.quakes[0].quake.magnitude)
    assert -0.5 < min(errors) <= max(errors) < 1.0


@pytest.mark.parametrize(
    ("earlier", "latest", "expected"),
    [
        pytest.param((12.0, 2.0, 1.0), (24.0, 2.5, 0.1), (12.0, 2.5, 1.25), id="coda"),
        pytest.param((12.0, 2.0, 2.0), (24.0, 2.0, 1.0), (24.0, 2.0, 1.0), id="still strong"),
        pytest.param((3.0, 2.0, 2.0), (6.0, 2.0, 0.1), (6.0, 2.0, 0.1), id="short quake"),
        pytest.param((12.0, 2.0, 2.0), (6.0, 0.5, 0.05), (6.0, 0.5, 0.05), id="rest was another quake"),
    ],
)
def test_only_a_long_record_ends_before_its_coda(earlier, latest, expected):
    records = StrongShakingRecords()
    records.add_records([build_record(*earlier), build_record(*latest)])
    assert list(records.remove_codas([build_record(*latest)])) == [build_record(*expected)]
