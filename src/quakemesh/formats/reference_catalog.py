"""Another agency's list of quakes, as QuakeML 1.2 or USGS GeoJSON."""

from pathlib import Path
from typing import Annotated
from xml.etree import ElementTree

import msgspec

from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.timestamps import parse_time

_UNKNOWN_DEPTH_KM = 10.0
_QUAKE_TYPES = (
    "earthquake",
    "not reported",
    "induced or triggered event",
    "rock burst",
    "reservoir loading",
    "fluid injection",
    "fluid extraction",
)


class ReferenceQuake(msgspec.Struct, frozen=True, array_like=True):
    origin_time: float
    latitude: Annotated[float, msgspec.Meta(ge=-90, le=90)]
    longitude: Annotated[float, msgspec.Meta(ge=-360, le=360)]
    depth_km: Annotated[float, msgspec.Meta(ge=-10, le=1000)]
    magnitude: Annotated[float, msgspec.Meta(ge=-10, le=10)]


class _Properties(msgspec.Struct):
    time: float
    mag: float | None = None
    status: str | None = None
    type: str | None = None


class _Geometry(msgspec.Struct):
    coordinates: tuple[float, float, float | None]


class _Feature(msgspec.Struct):
    properties: _Properties
    geometry: _Geometry


class _FeatureCollection(msgspec.Struct):
    features: list[_Feature]


def read_reference_quakes(path: Path) -> list[ReferenceQuake]:
    """Deleted events, blasts and other noise, and events without an origin or a magnitude, are left out."""
    with report_file_errors(path):
        content = path.read_bytes()
    try:
        text = content.decode("utf-8-sig").lstrip()
        rows = _parse_quakeml(text) if text.startswith("<") else _parse_geojson(text)
        return msgspec.convert(rows, list[ReferenceQuake])
    except (ValueError, msgspec.DecodeError, ElementTree.ParseError, RecursionError) as error:
        raise InputError(f"{path}: expected QuakeML or USGS GeoJSON: {error}") from error


def _is_quake(event_type: str | None) -> bool:
    return not event_type or event_type.strip().lower() in _QUAKE_TYPES


def _parse_geojson(text: str) -> list[tuple[float, ...]]:
    rows: list[tuple[float, ...]] = []
    for feature in msgspec.json.decode(text, type=_FeatureCollection).features:
        properties, (longitude, latitude, depth_km) = feature.properties, feature.geometry.coordinates
        if properties.mag is not None and properties.status != "deleted" and _is_quake(properties.type):
            depth_km = _UNKNOWN_DEPTH_KM if depth_km is None else depth_km
            rows.append((properties.time / 1000, latitude, longitude, depth_km, properties.mag))
    return rows


def _parse_quakeml(text: str) -> list[tuple[float, ...]]:
    parameters = ElementTree.fromstring(text).find("{*}eventParameters")
    if parameters is None:
        raise ValueError("no eventParameters element")
    rows: list[tuple[float, ...]] = []
    for event in parameters.iterfind("{*}event"):
        origin, magnitude = _find_preferred(event, "origin"), _find_preferred(event, "magnitude")
        if origin is not None and magnitude is not None and _is_quake(event.findtext("{*}type")):
            time, latitude, longitude, depth_m = (
                _get_value(origin, name) for name in ("time", "latitude", "longitude", "depth")
            )
            depth_km = float(depth_m) / 1000 if depth_m else _UNKNOWN_DEPTH_KM
            position = (float(latitude), float(longitude), depth_km)
            rows.append((parse_time(time), *position, float(_get_value(magnitude, "mag"))))
    return rows


def _find_preferred(event: ElementTree.Element, name: str) -> ElementTree.Element | None:
    elements = {element.get("publicID"): element for element in event.iterfind(f"{{*}}{name}")}
    preferred_id = event.findtext(f"{{*}}preferred{name.title()}ID", "").strip()
    return elements.get(preferred_id, next(iter(elements.values()), None))


def _get_value(element: ElementTree.Element, name: str) -> str:
    return element.findtext(f"{{*}}{name}/{{*}}value", "").strip()
