import numpy as np
import pytest

from quakemesh.seismology.coverage import CoverageModel, compute_coverage
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.types import StationTable

SQUARE_KM = np.array([(-1, -1), (-1, 1), (1, -1), (1, 1)])


def build_stations(offsets_km, site_indexes, longitude=20.0):
    positions = LocalProjection(50.0, longitude).to_degrees(*offsets_km.T)
    return StationTable(*positions, np.zeros(len(offsets_km)), np.array(site_indexes))


@pytest.mark.parametrize("longitude", [20.0, 180.0])
@pytest.mark.parametrize(
    ("offsets_km", "site_indexes", "expected"),
    [
        (2 * SQUARE_KM, [0, 0, 1, 2], "full"),
        (2 * SQUARE_KM, [0, 0, 1, 1], "none"),
        (2 * SQUARE_KM[:3], [0, 1, 2], "none"),
        (5.2 * SQUARE_KM, [0, 1, 2, 3], "full"),
        (5.4 * SQUARE_KM, [0, 1, 2, 3], "none"),
        (0.68 * SQUARE_KM, [0, 1, 2, 3], "reduced"),
        (0.73 * SQUARE_KM, [0, 1, 2, 3], "full"),
    ],
)
def test_position_is_classified_by_nodes_sites_and_spread(offsets_km, site_indexes, expected, longitude):
    model = CoverageModel(build_stations(offsets_km, site_indexes, longitude), np.arange(len(offsets_km)))
    assert model.classify_position(50.0, longitude) == expected


def test_remote_node_does_not_add_the_areas_in_between():
    stations = build_stations(np.vstack([SQUARE_KM, (0, 2000)]), range(5))
    areas = compute_coverage(stations, np.arange(5), np.arange(5), 0.02)
    assert len(areas) < 30
    assert (areas[0].coverage, areas[-1].coverage) == ("full", "none")
    assert areas[-1].latitude == pytest.approx(stations.latitude[4], abs=0.01)
