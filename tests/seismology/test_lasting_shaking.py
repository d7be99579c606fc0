"""Shaking that proves a quake without the detector."""

import numpy as np
import pytest

from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.seismology.alarm_field import ShakingField
from quakemesh.seismology.types import Observation
from tests.seismology.networks import ORIGIN_TIME, build_stations


@pytest.mark.parametrize("strong_count", [4, 12], ids=["patch", "neighborhood"])
@pytest.mark.parametrize("is_felt_elsewhere", [False, True], ids=["machine", "quake"])
def test_machine_raises_no_alert(strong_count, is_felt_elsewhere):
    homes = [(0.1 * (index % 4), 0.1 * (index // 4)) for index in range(12)]
    stations = build_stations([*homes, *((4 * np.sin(angle), 4 * np.cos(angle)) for angle in range(6))])
    field = ShakingField(stations, np.arange(18))
    for node in range(18 if is_felt_elsewhere else 12):
        peak = 0.5 if node < strong_count else 0.1
        field.add_observation(Observation(node, ORIGIN_TIME, peak, 0.8, 3.0, peak, 4.0, level=peak / 2))
    review = ShakingMonitor(stations).review_field(field, [], [], ORIGIN_TIME + 3.1)
    assert (review.detection is not None) == is_felt_elsewhere
