import numpy as np
import pytest
from hypothesis import given
from hypothesis.strategies import floats
from obspy.geodetics import degrees2kilometers, locations2degrees

from quakemesh.seismology.geometry import LocalProjection, compute_distance_km


@given(floats(-60, 60), floats(-180, 180), floats(-30, 30), floats(-30, 30))
def test_projection_round_trip_and_distance(latitude, longitude, east_km, north_km):
    projection = LocalProjection(latitude, longitude)
    position = projection.to_degrees(east_km, north_km)
    assert projection.to_km(*position) == pytest.approx((east_km, north_km), abs=1e-6)
    expected_km = pytest.approx(np.hypot(east_km, north_km), rel=0.005, abs=1e-6)
    assert compute_distance_km(latitude, longitude, *position) == expected_km


def test_distance_agrees_with_obspy():
    positions = (37.9, -122.0, 35.7, -117.5)
    assert compute_distance_km(*positions) == pytest.approx(degrees2kilometers(locations2degrees(*positions)))


def test_projection_is_centered_across_the_antimeridian():
    projection = LocalProjection.from_positions(np.array([-17.0, -17.0]), np.array([179.9, -179.9]))
    assert abs(projection.longitude) == pytest.approx(180)
