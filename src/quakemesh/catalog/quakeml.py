"""Events as QuakeML 1.2."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from xml.etree.ElementTree import Element, SubElement, tostring

from quakemesh.catalog.events import Event
from quakemesh.catalog.station_codes import format_station_code
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.types import Solution

AGENCY_ID = "quakemesh"
MAGNITUDE_TYPE = "M"
"""QuakeML's code for an unspecified scale: the estimate comes from early peak accelerations."""

_NAMESPACES = {"xmlns:q": "http://quakeml.org/xmlns/quakeml/1.2", "xmlns": "http://quakeml.org/xmlns/bed/1.2"}
_ID_PREFIX = "smi:local/quakemesh"
NETWORK_CODE = "XX"


@dataclass(frozen=True)
class EventDetail:
    """`versions` become additional origins and magnitudes, and `picks` arrivals of the preferred origin."""

    event: Event
    versions: Sequence[Alert] = ()
    picks: Sequence[Pick] = ()


def get_event_type(event: Event) -> str:
    return "not existing" if event.alert.status == "cancelled" else "earthquake"


def encode_quakeml(details: Iterable[EventDetail], get_node_id: Callable[[int], str]) -> bytes:
    root = Element("q:quakeml", _NAMESPACES)
    parameters = SubElement(root, "eventParameters", publicID=f"{_ID_PREFIX}/catalog")
    for detail in details:
        _add_event(parameters, detail, get_node_id)
    return bytes(tostring(root, encoding="utf-8", xml_declaration=True))


def _add_event(parent: Element, detail: EventDetail, get_node_id: Callable[[int], str]) -> None:
    event = detail.event
    element = SubElement(parent, "event", publicID=f"{_ID_PREFIX}/event/{event.event_id}")
    preferred_name = f"{event.event_id}/{'refined' if event.is_refined else event.alert.version}"
    _add_text(element, "preferredOriginID", f"{_ID_PREFIX}/origin/{preferred_name}")
    _add_text(element, "preferredMagnitudeID", f"{_ID_PREFIX}/magnitude/{preferred_name}")
    _add_text(element, "type", get_event_type(event))
    if event.is_provisional:
        _add_text(element, "typeCertainty", "suspected")
    _add_text(element, "comment/text", f"source: {event.source}")
    if event.linked_event_ids:
        _add_text(element, "comment/text", f"linked event IDs: {', '.join(event.linked_event_ids)}")
    _add_creation_info(element, event.updated_time)
    origin = _add_solution(element, preferred_name, event.solution, event.updated_time)
    for alert in detail.versions:
        if (name := f"{alert.event_id}/{alert.version}") != preferred_name:
            _add_solution(element, name, alert.solution, alert.issued_time)
    for pick in detail.picks:
        _add_pick(element, origin, pick, get_node_id(pick.node_index))


def _add_solution(event: Element, name: str, solution: Solution, creation_time: float) -> Element:
    """Add an origin and a magnitude, and return the origin. QuakeML's distances are in meters."""
    origin_id = f"{_ID_PREFIX}/origin/{name}"
    origin = SubElement(event, "origin", publicID=origin_id)
    _add_text(origin, "time/value", format_time(solution.origin_time))
    _add_text(origin, "latitude/value", f"{solution.latitude:.4f}")
    _add_text(origin, "longitude/value", f"{solution.longitude:.4f}")
    depth = SubElement(origin, "depth")
    _add_text(depth, "value", f"{round(solution.depth_km, 1) * 1000:.0f}")
    _add_text(depth, "uncertainty", f"{solution.depth_uncertainty_km * 1000:.0f}")
    horizontal_uncertainty_m = solution.horizontal_uncertainty_km * 1000
    _add_text(origin, "originUncertainty/horizontalUncertainty", f"{horizontal_uncertainty_m:.0f}")
    _add_text(origin, "quality/usedStationCount", str(solution.site_count))
    magnitude = SubElement(event, "magnitude", publicID=f"{_ID_PREFIX}/magnitude/{name}")
    value = SubElement(magnitude, "mag")
    _add_text(value, "value", f"{solution.magnitude:.2f}")
    _add_text(value, "uncertainty", f"{solution.magnitude_uncertainty:.2f}")
    _add_text(magnitude, "type", MAGNITUDE_TYPE)
    _add_text(magnitude, "originID", origin_id)
    for element in (origin, magnitude):
        _add_text(element, "evaluationMode", "automatic")
        _add_creation_info(element, creation_time)
    return origin


def _add_pick(event: Element, origin: Element, pick: Pick, node_id: str) -> None:
    name = f"{pick.node_index}/{pick.sequence}"
    element = SubElement(event, "pick", publicID=f"{_ID_PREFIX}/pick/{name}")
    _add_text(element, "time/value", format_time(pick.arrival_time))
    # A station code has at most 8 characters, which is too few for a node ID.
    SubElement(
        element, "waveformID", networkCode=NETWORK_CODE, stationCode=format_station_code(pick.node_index)
    )
    _add_text(element, "comment/text", f"node_id: {node_id!r}")
    _add_text(element, "phaseHint", "P")
    arrival = SubElement(origin, "arrival", publicID=f"{_ID_PREFIX}/arrival/{name}")
    _add_text(arrival, "pickID", element.attrib["publicID"])
    _add_text(arrival, "phase", "P")


def _add_creation_info(parent: Element, creation_time: float) -> None:
    element = SubElement(parent, "creationInfo")
    _add_text(element, "agencyID", AGENCY_ID)
    _add_text(element, "creationTime", format_time(creation_time))


def _add_text(parent: Element, path: str, text: str) -> None:
    """Add the nested elements that `path` names, with `text` in the innermost."""
    for tag in path.split("/"):
        parent = SubElement(parent, tag)
    parent.text = text
