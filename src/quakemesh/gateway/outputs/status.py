"""What keeps an output from warning, for `/health`, the log and the operator's notices."""

import functools
from collections.abc import Callable

import msgspec

from quakemesh.gateway.api import Coverage
from quakemesh.seismology.network_extent import DISTANCE_LIMIT_KM_MIN, NetworkExtent

LOADING_PROBLEM = "it is loading its subscriptions and preparing their keys"


class OutputStatus(msgspec.Struct, frozen=True):
    """Both texts are public, so they contain no URL, position or host name of the operator's."""

    name: str
    problem: str | None = None
    is_ready: bool = True
    """False while a push shard is not loaded. `/health` then says that the gateway cannot warn."""


ReportStatus = Callable[[OutputStatus], None]


@functools.lru_cache(1024)
def check_position(coverage: Coverage, latitude: float, longitude: float) -> str | None:
    """Return the problem of a position that is far outside the network's area, or None."""
    extent = NetworkExtent(coverage.latitude, coverage.longitude, coverage.radius_km + DISTANCE_LIMIT_KM_MIN)
    if not extent.is_distant(latitude, longitude):
        return None
    advice = "; check their signs and order" if extent.find_correction(latitude, longitude) else ""
    distance_km = round(float(extent.compute_distance_km(latitude, longitude)), -2)
    return f"its latitude and longitude are about {distance_km:,.0f} km from the network{advice}"
