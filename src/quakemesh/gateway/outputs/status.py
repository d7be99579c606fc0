"""What keeps an output from warning, for `/health`, the log and the operator's notices."""

import functools
from collections.abc import Callable

import msgspec

from quakemesh.gateway.api import Coverage
from quakemesh.seismology.network_extent import NetworkExtent

LOADING_PROBLEM = "it is loading its subscriptions and preparing their keys"

_WARNING_DISTANCE_KM_MAX = 400
"""A town well outside the network can gain the most from its warnings."""


class OutputStatus(msgspec.Struct, frozen=True):
    """Both texts are public, so they contain no URL, position or host name of the operator's."""

    name: str
    problem: str | None = None
    is_ready: bool = True
    """False while a push shard is not loaded. `/health` then says that the gateway cannot warn."""


ReportStatus = Callable[[OutputStatus], None]


@functools.lru_cache(1024)
def check_position(coverage: Coverage, latitude: float, longitude: float) -> str | None:
    """Return the problem of a position that is mistyped or that no alarm would reach, or None."""
    extent = NetworkExtent(coverage.latitude, coverage.longitude, coverage.radius_km)
    is_mistyped = extent.is_distant(latitude, longitude) and extent.find_correction(latitude, longitude)
    advice = "; check their signs and order" if is_mistyped else ""
    distance_km = round(float(extent.compute_distance_km(latitude, longitude)), -2)
    if not is_mistyped and distance_km <= coverage.radius_km + _WARNING_DISTANCE_KM_MAX:
        return None
    return f"its latitude and longitude are about {distance_km:,.0f} km from the network{advice}"
