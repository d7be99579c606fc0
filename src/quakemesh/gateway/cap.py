"""Common Alerting Protocol 1.2: one message per alert version, and an Atom feed of them."""

from datetime import UTC, datetime
from xml.etree import ElementTree

import numpy as np
from aiohttp import web

from quakemesh.gateway.cap_log import CapEntry, format_identifier
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.texts import describe_alert, load_locales
from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, list_zones
from quakemesh.seismology.ground_motion import S_VELOCITY_KM_S
from quakemesh.seismology.types import FloatArray
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

CAP_CONTENT_TYPE = "application/cap+xml"

_SEVERITY_BY_INTENSITY = (
    (8.0, "Extreme"),
    (6.0, "Severe"),
    (DEFAULT_ALARM_INTENSITY, "Moderate"),
    (0.0, "Minor"),
)
_FEED_ENTRY_COUNT = 100


def add_cap_routes(application: web.Application, state: FeedState) -> None:
    async def get_feed(_request: web.Request) -> web.Response:
        return web.Response(body=_encode_feed(state), content_type="application/atom+xml")

    async def get_message(request: web.Request) -> web.Response:
        if (entry := state.cap_log.entries.get(request.match_info["identifier"])) is None:
            raise web.HTTPNotFound
        return web.Response(body=encode_cap_message(entry, state), content_type=CAP_CONTENT_TYPE)

    application.add_routes([web.get("/v1/cap", get_feed), web.get("/v1/cap/{identifier}.xml", get_message)])


def encode_cap_message(entry: CapEntry, state: FeedState, send_time: float = 0.0) -> bytes:
    """The message references every earlier one of its warning, so a merge updates the chains of both IDs.

    It asks for no action if it has expired when it is issued, or at `send_time`.
    """
    alert, shown, sender = entry.alert, entry.shown, _format_sender(state)
    references = [
        f"{sender},{format_identifier(event_id, issue.version)},{_format_time(issue.time_s)}"
        for event_id, issue in entry.references
    ]
    root = ElementTree.Element("alert", xmlns="urn:oasis:names:tc:emergency:cap:1.2")
    _add_children(
        root,
        identifier=format_identifier(alert.event_id, alert.version),
        sender=sender,
        sent=_format_time(alert.issued_time),
        status="Exercise" if alert.drill else "Actual",
        msgType="Cancel" if shown is None else "Update" if references else "Alert",
        scope="Public",
        references=" ".join(references),
        incidents=" ".join(sorted(alert.related_event_ids)),
    )
    if shown is not None:
        _add_info_blocks(root, shown, is_expired=max(alert.issued_time, send_time) > shown.expiry_time)
    return _encode_document(root)


def _add_info_blocks(root: ElementTree.Element, alert: Alert, is_expired: bool) -> None:
    zones = list_zones(alert.get_alarm_area()) or [
        (alert.solution.latitude, alert.solution.longitude, np.ones(1))
    ]
    intensity_max = max(intensities[0] for _, _, intensities in zones)
    severity = next(name for minimum, name in _SEVERITY_BY_INTENSITY if intensity_max >= minimum)
    circles = [
        (latitude, longitude, _compute_radius_km(intensities))
        for latitude, longitude, intensities in zones
        if intensities[0] >= min(DEFAULT_ALARM_INTENSITY, intensity_max)
    ]
    radius_km = max(radius_km for _, _, radius_km in circles)
    expiry_time = max(alert.expiry_time, alert.solution.origin_time + radius_km / S_VELOCITY_KM_S)
    needs_action = severity != "Minor" and not is_expired
    for language, texts in load_locales().items():
        wording = describe_alert(alert, language)
        info = ElementTree.SubElement(root, "info")
        _add_children(
            info,
            language=language,
            category="Geo",
            event=texts["alarm_title"],
            responseType="Shelter" if needs_action else "None",
            urgency="Past" if is_expired else "Immediate",
            severity=severity,
            certainty="Observed",
            expires=_format_time(expiry_time),
            headline=wording.title,
            description=wording.description,
            instruction=wording.instruction if needs_action else "",
        )
        _add_children(
            area := ElementTree.SubElement(info, "area"), areaDesc=texts["area"].format(distance=radius_km)
        )
        for circle in circles:
            _add_children(area, circle="{:.3f},{:.3f} {}".format(*circle))


def _compute_radius_km(intensities: FloatArray) -> int:
    """Return the first of a zone's distances that is below the default threshold."""
    index = int(np.count_nonzero(intensities >= DEFAULT_ALARM_INTENSITY))
    return int(ZONE_DISTANCES_KM[min(max(1, index), len(ZONE_DISTANCES_KM) - 1)])


def _encode_feed(state: FeedState) -> bytes:
    alerts = [entry.alert for entry in state.cap_log.entries.values() if entry.is_listed][::-1][
        :_FEED_ENTRY_COUNT
    ]
    feed = ElementTree.Element("feed", xmlns="http://www.w3.org/2005/Atom")
    feed_id = f"urn:quakemesh:{state.network_key}"
    updated_time = max((alert.issued_time for alert in alerts), default=0.0)
    _add_children(feed, id=feed_id, title="Earthquake warnings", updated=_format_time(updated_time))
    _add_children(ElementTree.SubElement(feed, "author"), name=_format_sender(state))
    for alert in alerts:
        identifier, title = (
            format_identifier(alert.event_id, alert.version),
            describe_alert(alert, "en").title,
        )
        entry = ElementTree.SubElement(feed, "entry")
        _add_children(
            entry, id=f"{feed_id}:{identifier}", title=title, updated=_format_time(alert.issued_time)
        )
        ElementTree.SubElement(entry, "link", type=CAP_CONTENT_TYPE, href=f"cap/{identifier}.xml")
    return _encode_document(feed)


def _add_children(parent: ElementTree.Element, **texts: str) -> None:
    for tag, text in texts.items():
        if text:
            ElementTree.SubElement(parent, tag).text = text


def _encode_document(root: ElementTree.Element) -> bytes:
    return bytes(ElementTree.tostring(root, encoding="utf-8", xml_declaration=True))


def _format_sender(state: FeedState) -> str:
    """All gateways of a network have one sender, so a receiver can discard their duplicates."""
    return f"quakemesh-{state.network_key[:32]}"


def _format_time(unix_time: float) -> str:
    """CAP allows neither fractions nor `Z`, and writes UTC as -00:00."""
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%dT%H:%M:%S-00:00")
