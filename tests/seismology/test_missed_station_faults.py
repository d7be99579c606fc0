"""Station faults that the comparison with neighbors does not flag."""

import numpy as np
import pytest

from quakemesh.seismology.residuals.amplitudes import find_wrong_gains, measure_log_ratios
from quakemesh.seismology.residuals.arrivals import QuakeResiduals, find_misplaced_stations
from quakemesh.seismology.types import Solution, Station, StationTable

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
        np.zeros(5, int), residuals_s, 0.15 * ones, listed_km.real, listed_km.imag, 8 * ones
    )
    assert [finding.node_index for finding in find_misplaced_stations([quakes])] == [0]
