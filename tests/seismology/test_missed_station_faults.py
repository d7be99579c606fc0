"""Station faults that the comparison with neighbors does not flag."""

import numpy as np
import pytest

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.residuals.amplitudes import find_wrong_gains, measure_log_ratios
from quakemesh.seismology.residuals.arrivals import QuakeResiduals, find_misplaced_stations, measure_residuals
from quakemesh.seismology.types import Observation, PhaseHint, Solution, Station, StationTable

MASKED_BY_SITE = pytest.mark.xfail(
    reason="a tenfold gain on hard ground resembles soft ground", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("site_amplification", [1.0, pytest.param(0.5, marks=MASKED_BY_SITE)])
def test_tenfold_gain_is_flagged_after_20_quakes(site_amplification):
    stations = StationTable.from_stations(
        [Station(f"node-{index}", f"site-{index}", 37.8 + 0.002 * index, -122.2, 0.0) for index in range(12)]
    )
    peaks = dict.fromkeys(range(12), 0.5)
    peaks[0] *= 10 * site_amplification
    log_ratios = measure_log_ratios(stations, Solution(0.0, 37.8, -122.2, 10.0, 5.0, 0, 0, 0, 0), peaks)
    assert [finding.node_index for finding in find_wrong_gains(20 * [log_ratios])] == [0]


MASKED_BY_GEOMETRY = pytest.mark.xfail(
    reason="the quakes are equally far from the true and the listed position",
    strict=True,
    raises=AssertionError,
)


@pytest.mark.parametrize(
    "direction", [1, pytest.param(1j, marks=MASKED_BY_GEOMETRY)], ids=["along", "across"]
)
def test_position_8_km_off_is_flagged_after_5_quakes(direction):
    """The station is listed 4 km west of the origin, and is 4 km east. The epicenters lie on one line."""
    epicenters_km, ones = direction * np.array([-20, -10, 8, 15, 25]), np.ones(5)
    listed_km, true_km = -4 - epicenters_km, 4 - epicenters_km
    residuals_s = (np.hypot(abs(true_km), 8) - np.hypot(abs(listed_km), 8)) / 6
    quakes = QuakeResiduals(
        np.zeros(5, int),
        residuals_s,
        0.15 * ones,
        listed_km.real,
        listed_km.imag,
        8 * ones,
        *np.full((2, 5), np.nan),
    )
    assert [finding.node_index for finding in find_misplaced_stations([quakes])] == [0]


@pytest.mark.parametrize(("s_hint", "expected_nodes"), [(PhaseHint.S, [0]), (PhaseHint.UNKNOWN, [])])
def test_s_picks_show_a_wrong_position_that_three_p_picks_leave_open(s_hint, expected_nodes):
    """Node 0 is 6 km further east than listed. The others are where they are listed."""
    projection, listed_km = LocalProjection(37.8, -122.2), np.linspace(-2, 2, 12) * 1j
    stations = StationTable(
        *projection.to_degrees(listed_km.real, listed_km.imag), np.zeros(12), np.arange(12)
    )
    true_km, quakes = listed_km + 6 * (np.arange(12) == 0), []
    for epicenter_km in (-20 + 0j, -15 + 8j, -15 - 10j):
        distances_km = np.hypot(abs(true_km - epicenter_km), 8.0)
        picks = [
            Observation(node, distance_km / velocity_km_s, 0.1, 1.0, phase_hint=hint)
            for velocity_km_s, hint in ((P_VELOCITY_KM_S, PhaseHint.P), (S_VELOCITY_KM_S, s_hint))
            for node, distance_km in enumerate(distances_km.tolist())
        ]
        position = map(float, projection.to_degrees(epicenter_km.real, epicenter_km.imag))
        quakes.append(measure_residuals(stations, Solution(0.0, *position, 8.0, 5.0, 0, 0, 0, 0), picks))
    assert [finding.node_index for finding in find_misplaced_stations(quakes)] == expected_nodes
