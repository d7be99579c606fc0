"""The query parameters of the FDSN event service, regions, and the WADL document that lists parameters."""

from typing import Annotated, Literal
from xml.etree.ElementTree import Element, SubElement, tostring

import msgspec
from msgspec import inspect

from quakemesh.catalog.api.parameters import Parameters, Timestamp, get_field_types
from quakemesh.catalog.quakeml import AGENCY_ID, MAGNITUDE_TYPE
from quakemesh.protocol.alerts import EventId
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km

ALIASES = {
    "start": "starttime",
    "end": "endtime",
    "minlat": "minlatitude",
    "maxlat": "maxlatitude",
    "minlon": "minlongitude",
    "maxlon": "maxlongitude",
    "lat": "latitude",
    "lon": "longitude",
    "minmag": "minmagnitude",
    "maxmag": "maxmagnitude",
    "magtype": "magnitudetype",
}

_Latitude = Annotated[float, msgspec.Meta(ge=-90, le=90)]
_Longitude = Annotated[float, msgspec.Meta(ge=-180, le=180)]
_RadiusDegrees = Annotated[float, msgspec.Meta(ge=0, le=180)]
_Finite = Annotated[float, msgspec.Meta(ge=-1e9, le=1e9)]
_Positive = Annotated[int, msgspec.Meta(ge=1, lt=2**31)]

_WADL_NAMESPACES = {
    "xmlns": "http://wadl.dev.java.net/2009/02",
    "xmlns:xs": "http://www.w3.org/2001/XMLSchema",
}
_XML_TYPES: dict[type[inspect.Type], str] = {
    inspect.FloatType: "xs:double",
    inspect.IntType: "xs:int",
    inspect.BoolType: "xs:boolean",
    inspect.CustomType: "xs:dateTime",
}


class RegionParameters(Parameters, frozen=True):
    """The parameters that the event and station services share."""

    minlatitude: _Latitude = -90.0
    maxlatitude: _Latitude = 90.0
    minlongitude: _Longitude = -180.0
    maxlongitude: _Longitude = 180.0
    latitude: _Latitude = 0.0
    longitude: _Longitude = 0.0
    minradius: _RadiusDegrees = 0.0
    maxradius: _RadiusDegrees = 180.0
    nodata: Literal["204", "404"] = "204"

    def contains_position(self, latitude: float, longitude: float) -> bool:
        """A box may cross the antimeridian."""
        west, east = self.minlongitude, self.maxlongitude
        distance_km = float(compute_distance_km(self.latitude, self.longitude, latitude, longitude))
        return (
            self.minlatitude <= latitude <= self.maxlatitude
            and (west <= longitude <= east if west <= east else not east < longitude < west)
            and self.minradius <= distance_km / KM_PER_DEGREE <= self.maxradius
        )


class QueryParameters(RegionParameters, frozen=True):
    """Depths are in km, and `offset` counts from 1."""

    starttime: Timestamp | None = None
    endtime: Timestamp | None = None
    updatedafter: Timestamp | None = None
    mindepth: _Finite | None = None
    maxdepth: _Finite | None = None
    minmagnitude: _Finite | None = None
    maxmagnitude: _Finite | None = None
    magnitudetype: str = MAGNITUDE_TYPE
    eventtype: str | None = None
    eventid: EventId | None = None
    catalog: str = AGENCY_ID
    contributor: str = AGENCY_ID
    includeallorigins: bool = False
    includeallmagnitudes: bool = False
    includearrivals: bool = False
    orderby: Literal["time", "time-asc", "magnitude", "magnitude-asc"] = "time"
    limit: _Positive | None = None
    offset: _Positive = 1
    format: Literal["xml", "text", "geojson"] = "xml"


def encode_wadl(base_url: str, parameters_types: list[type[Parameters]], other_paths: list[str]) -> bytes:
    root = Element("application", _WADL_NAMESPACES)
    resources = SubElement(root, "resources", base=base_url)
    method = SubElement(SubElement(resources, "resource", path="query"), "method", name="GET", id="query")
    request = SubElement(method, "request")
    for name, field_type in (item for type_ in parameters_types for item in get_field_types(type_).items()):
        xml_type = _XML_TYPES.get(type(field_type), "xs:string")
        SubElement(request, "param", name=name, style="query", type=xml_type)
    for path in (*other_paths, "version", "application.wadl"):
        SubElement(SubElement(resources, "resource", path=path), "method", name="GET")
    return bytes(tostring(root, encoding="utf-8", xml_declaration=True))
