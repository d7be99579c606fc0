"""The map of shaking as GeoJSON (RFC 7946), and as the input files of USGS ShakeMap 4."""

import io
import zipfile
from collections.abc import Iterable, Mapping
from typing import Any
from xml.etree import ElementTree

from msgspec.structs import asdict

from quakemesh.catalog.events import Event
from quakemesh.catalog.shaking.rescue_map import RescueMap
from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.coverage import PUBLIC_AREA_DEGREES
from quakemesh.seismology.ground_motion import GRAVITY_M_S2

_NETWORK_CODE = "XX"


def build_public_geojson(areas: Iterable[Mapping[str, float]]) -> dict[str, Any]:
    features = [_build_square(area["south"], area["west"], PUBLIC_AREA_DEGREES, area) for area in areas]
    return {"type": "FeatureCollection", "features": features}


def build_rescue_geojson(rescue_map: RescueMap) -> dict[str, Any]:
    size = rescue_map.area_degrees
    features = [
        _build_square(cell.latitude - size / 2, cell.longitude - size / 2, size, asdict(cell))
        for cell in rescue_map.areas
    ]
    points = [
        asdict(item) | {"kind": "facility", "rank": n} for n, item in enumerate(rescue_map.facilities, 1)
    ]
    points += [asdict(item) | {"kind": "silent_site"} for item in rescue_map.silent_sites]
    features += [_build_feature("Point", [item["longitude"], item["latitude"]], item) for item in points]
    return {"type": "FeatureCollection", "features": features}


def encode_shakemap_input(event: Event, rescue_map: RescueMap) -> bytes:
    """Return a zip file. Each measured cell is one station, since ShakeMap publishes their positions."""
    solution = event.solution
    earthquake = ElementTree.Element(
        "earthquake",
        id=event.event_id,
        netid=_NETWORK_CODE.lower(),
        network="quakemesh",
        lat=f"{solution.latitude:.4f}",
        lon=f"{solution.longitude:.4f}",
        depth=f"{solution.depth_km:.1f}",
        mag=f"{solution.magnitude:.1f}",
        time=format_time(solution.origin_time),
        locstring=f"{solution.latitude:.2f}, {solution.longitude:.2f}",
    )
    stations = ElementTree.SubElement(data := ElementTree.Element("shakemap-data"), "stationlist")
    for cell in rescue_map.areas:
        if cell.measured_peak is not None:
            position = {"lat": f"{cell.latitude:.3f}", "lon": f"{cell.longitude:.3f}"}
            code = f"{round(1000 * cell.latitude):+06d}{round(1000 * cell.longitude):+07d}"
            description = {
                "name": f"Median of {cell.site_count} sites",
                "insttype": "MEMS",
                "source": "quakemesh",
            }
            station = ElementTree.SubElement(
                stations, "station", position | description, code=code, netid=_NETWORK_CODE
            )
            component = ElementTree.SubElement(station, "comp", name="H1", orientation="h")
            ElementTree.SubElement(
                component, "pga", value=f"{100 * cell.measured_peak / GRAVITY_M_S2:.4g}", flag="0"
            )
    with zipfile.ZipFile(buffer := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, root in (("event.xml", earthquake), ("quakemesh_dat.xml", data)):
            archive.writestr(name, ElementTree.tostring(root, "utf-8", xml_declaration=True))
    return buffer.getvalue()


def _build_square(south: float, west: float, size: float, properties: Mapping[str, Any]) -> dict[str, Any]:
    corners = ((0, 0), (1, 0), (1, 1), (0, 1), (0, 0))
    ring = [(round(west + x * size, 4), round(south + y * size, 4)) for x, y in corners]
    return _build_feature("Polygon", [ring], {"kind": "area", **properties})


def _build_feature(geometry_type: str, coordinates: object, properties: Mapping[str, Any]) -> dict[str, Any]:
    geometry = {"type": geometry_type, "coordinates": coordinates}
    return {"type": "Feature", "geometry": geometry, "properties": properties}
