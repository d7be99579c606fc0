import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from quakemesh.mesh.consensus.event_merging import KnownEvent
from quakemesh.mesh.consensus.known_events import KnownEvents
from quakemesh.seismology.alarm_area import (
    ZONE_DISTANCES_KM,
    build_zone,
    compute_area_intensity,
    is_valid_area,
    limit_area,
    list_zones,
    merge_areas,
)
from quakemesh.seismology.alarm_rule import forecast_source_area
from quakemesh.seismology.ground_motion import predict_shaking
from support.protocol.signing import NOW, build_alert, build_solution

PROFILES = st.lists(st.floats(0, 11), min_size=len(ZONE_DISTANCES_KM), max_size=len(ZONE_DISTANCES_KM))
ZONES = st.builds(
    build_zone, st.floats(37, 38), st.floats(179.5, 180.5), PROFILES.map(lambda values: sorted(values)[::-1])
)
AREAS = st.lists(ZONES, max_size=12).map(lambda zones: merge_areas(*zones))
POSITIONS = np.meshgrid(np.linspace(36, 39, 60), np.linspace(178, 182, 60))
PROPERTY_SETTINGS = settings(max_examples=50)


@PROPERTY_SETTINGS
@given(AREAS, AREAS, AREAS)
def test_merge_is_commutative_associative_and_idempotent(first, second, third):
    assert merge_areas(first, second) == merge_areas(second, first)
    assert merge_areas(merge_areas(first, second), third) == merge_areas(first, merge_areas(second, third))
    assert merge_areas(first, first) == first


@PROPERTY_SETTINGS
@given(AREAS, st.integers(1, 8))
def test_limited_area_lowers_no_intensity(area, zone_count_max):
    limited = limit_area(area, zone_count_max)
    assert is_valid_area(limited) and len(list_zones(limited)) <= zone_count_max
    growth = compute_area_intensity(limited, *POSITIONS) - compute_area_intensity(area, *POSITIONS)
    assert growth.min() > -1e-6


def test_limit_drops_a_covered_zone_and_keeps_a_distant_one():
    large, small, distant = (
        forecast_source_area(build_solution(magnitude=magnitude, latitude=latitude))
        for magnitude, latitude in ((6.0, 37.8), (4.0, 37.82), (5.0, 38.8))
    )
    assert limit_area(merge_areas(large, small, distant)) == merge_areas(large, distant)


@pytest.mark.parametrize("magnitude", [4.5, 6.0, 7.5])
def test_zone_follows_the_ground_motion_relation(magnitude):
    solution = build_solution(magnitude=magnitude, magnitude_uncertainty=0.0)
    latitudes = np.linspace(37.8, 40, 200)
    expected = [predict_shaking(solution, latitude, -122.2).intensity for latitude in latitudes]
    intensities = compute_area_intensity(forecast_source_area(solution), latitudes, -122.2)
    assert intensities == pytest.approx(expected, abs=0.15)


@pytest.mark.parametrize("is_trusted", [True, False])
def test_lower_estimate_keeps_the_area_of_a_trusted_earlier_version(is_trusted):
    earlier, draft = build_alert(), build_alert(solution=build_solution(magnitude=3.0))
    later = KnownEvents([KnownEvent(earlier, is_trusted=is_trusted)]).assign_version(draft, NOW, 0, ())
    assert later.alarm_area == (earlier if is_trusted else draft).get_alarm_area()
