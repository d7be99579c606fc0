"""Common Alerting Protocol 1.2: one message per alert version, and an Atom feed of them."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from datetime import UTC, datetime
from xml.etree import ElementTree

from aiohttp import web

from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.frames import build_shaking_profile
from quakemesh.gateway.texts import describe_alert, load_locales
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.alerts import Alert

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
        for delivery in state.history.deliveries:
            if _format_identifier(delivery.certificate.alert) == request.match_info["identifier"]:
                return web.Response(body=encode_cap_message(delivery, state), content_type=CAP_CONTENT_TYPE)
        raise web.HTTPNotFound

    application.add_routes([web.get("/v1/cap", get_feed), web.get("/v1/cap/{identifier}.xml", get_message)])


def encode_cap_message(delivery: Delivery, state: FeedState, send_time: float = 0.0) -> bytes:
    """The message references every earlier one of its warning, so a merge updates the chains of both IDs.

    It asks for no action if it has expired when it is issued, or at `send_time`.
    """
    alert, sender = delivery.certificate.alert, _format_sender(state)
    earlier = _list_earlier_versions(alert, _index_versions(state)(delivery))
    references = [
        f"{sender},{_format_identifier(known)},{_format_time(known.issued_time)}" for known in earlier
    ]
    is_cancelled = _is_cancelled(alert, earlier)
    root = ElementTree.Element("alert", xmlns="urn:oasis:names:tc:emergency:cap:1.2")
    _add_children(
        root,
        identifier=_format_identifier(alert),
        sender=sender,
        sent=_format_time(alert.issued_time),
        status="Exercise" if alert.drill else "Actual",
        msgType="Cancel" if is_cancelled else "Update" if earlier else "Alert",
        scope="Public",
        references=" ".join(references),
        incidents=" ".join(sorted(alert.related_event_ids)),
    )
    if not is_cancelled:
        # A merged ID's message replaces the survivor's too, so it must carry the survivor's estimate.
        current = _find_survivor(alert, earlier)
        _add_info_blocks(root, current, is_expired=max(alert.issued_time, send_time) > current.expiry_time)
    return _encode_document(root)


def is_cap_message(delivery: Delivery, state: FeedState) -> bool:
    alert = delivery.certificate.alert
    return _is_message(alert, _index_versions(state)(delivery), alert.is_live(state.get_time()))


def _is_message(alert: Alert, versions: list[Alert], is_current: bool) -> bool:
    """A merge brings a version of each ID, and perhaps the other side's last. The first link is its message.

    An unlinked version of a further ID is a message only if it has a new estimate that `is_current`.
    """
    earlier = _list_earlier_versions(alert, versions)
    if not earlier or _is_cancelled(alert, earlier):
        return True
    if len(event_ids := alert.related_event_ids) > 1:
        links = [known for known in earlier if known.related_event_ids >= event_ids]
        if not links or alert.status == "merged":
            return not links
        is_later_version = any(known.event_id == alert.event_id for known in links)
        return is_later_version or _get_estimate(alert) != _get_estimate(_find_survivor(links[0], earlier))
    if alert.event_id == earlier[0].event_id and not _is_linked(alert, earlier):
        return True
    return is_current and (
        earlier[-1].event_id == alert.event_id or _get_estimate(alert) != _get_estimate(earlier[-1])
    )


def _is_linked(alert: Alert, versions: list[Alert]) -> bool:
    return any(alert.event_id in (known.merged_into, *known.linked_event_ids) for known in versions)


def _get_estimate(alert: Alert) -> tuple[float, ...]:
    solution = alert.solution
    return (
        solution.magnitude,
        solution.magnitude_uncertainty,
        solution.latitude,
        solution.longitude,
        solution.depth_km,
    )


def _find_survivor(alert: Alert, earlier: list[Alert]) -> Alert:
    return next((known for known in reversed(earlier) if known.event_id == alert.merged_into), alert)


def _index_versions(state: FeedState) -> Callable[[Delivery], list[Alert]]:
    """Return a function that lists the versions of a delivery's warning, and of those that it links."""
    deliveries, indexes, warning_ids = state.history.deliveries, defaultdict(list), defaultdict(set)
    for index, known in enumerate(deliveries):
        indexes[known.warning_id].append(index)
        warning_ids[known.certificate.alert.event_id].add(known.warning_id)

    def list_versions(delivery: Delivery) -> list[Alert]:
        groups = (
            indexes[key]
            for key in delivery.event_ids.union(*(warning_ids[item] for item in delivery.event_ids))
        )
        return [deliveries[index].certificate.alert for index in sorted(itertools.chain(*groups))]

    return list_versions


def _list_earlier_versions(alert: Alert, versions: list[Alert]) -> list[Alert]:
    """A replay can put another ID's versions behind the cancellation that ends them."""
    earlier = list(itertools.takewhile(alert.__ne__, versions))
    if alert.status == "cancelled":
        earlier += [known for known in versions[len(earlier) :] if known.issued_time < alert.issued_time]
    return earlier


def _is_cancelled(alert: Alert, earlier: list[Alert]) -> bool:
    """Neither another ID's earlier versions nor its merge may revive a cancelled warning."""
    return alert.status == "cancelled" or any(
        known.event_id == alert.merged_into or min(alert.issued_time, alert.expiry_time) <= known.issued_time
        for known in earlier
        if known.status == "cancelled"
    )


def _add_info_blocks(root: ElementTree.Element, alert: Alert, is_expired: bool) -> None:
    solution = alert.solution
    profile = build_shaking_profile(solution)
    severity = next(name for minimum, name in _SEVERITY_BY_INTENSITY if profile[0].upper_intensity >= minimum)
    edge = next((row for row in profile[1:] if row.upper_intensity < DEFAULT_ALARM_INTENSITY), profile[-1])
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
            expires=_format_time(max(alert.expiry_time, solution.origin_time + edge.s_travel_time_s)),
            headline=wording.title,
            description=wording.description,
            instruction=wording.instruction if needs_action else "",
        )
        _add_children(
            ElementTree.SubElement(info, "area"),
            areaDesc=texts["area"].format(distance=edge.distance_km),
            circle=f"{solution.latitude:.3f},{solution.longitude:.3f} {edge.distance_km}",
        )


def _encode_feed(state: FeedState) -> bytes:
    list_versions, now = _index_versions(state), state.get_time()

    def is_listed(delivery: Delivery) -> bool:
        alert, others = delivery.certificate.alert, list_versions(delivery)
        return _is_message(alert, others, is_current=alert.is_live(now) or not _is_linked(alert, others))

    deliveries = itertools.islice(filter(is_listed, reversed(state.history.deliveries)), _FEED_ENTRY_COUNT)
    alerts = [delivery.certificate.alert for delivery in deliveries]
    feed = ElementTree.Element("feed", xmlns="http://www.w3.org/2005/Atom")
    feed_id = f"urn:quakemesh:{state.network_key}"
    updated_time = max((alert.issued_time for alert in alerts), default=0.0)
    _add_children(feed, id=feed_id, title="Earthquake warnings", updated=_format_time(updated_time))
    _add_children(ElementTree.SubElement(feed, "author"), name=_format_sender(state))
    for alert in alerts:
        identifier, title = _format_identifier(alert), describe_alert(alert, "en").title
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


def _format_identifier(alert: Alert) -> str:
    return f"{alert.event_id}-{alert.version}"


def _format_time(unix_time: float) -> str:
    """CAP allows neither fractions nor `Z`, and writes UTC as -00:00."""
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%dT%H:%M:%S-00:00")
