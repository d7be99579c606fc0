"""Station faults that the comparison with neighbors does not flag."""

import pytest

from quakemesh.seismology.residuals.amplitudes import find_wrong_gains, measure_log_ratios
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
