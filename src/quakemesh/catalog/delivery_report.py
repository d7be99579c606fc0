"""Who was alarmed of an event, and when, by area and channel. See docs/after-an-alert.md."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.event_store import select_certificates
from quakemesh.catalog.events import Event
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.catalog.receipt_store import select_resident_receipts, select_siren_receipts
from quakemesh.catalog.roster_archive import merge_stations
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.site_drills import is_site_drill, is_site_drilled
from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity, merge_areas
from quakemesh.seismology.coverage import PUBLIC_AREA_DEGREES
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import StationTable

CHANNELS = ("siren", "page", "push")
PUBLIC_SITE_COUNT_MIN = 3
"""With sirens at fewer sites of an area, its figures would describe one host."""

_AREA_COUNT_MAX = 4096

_AreaKey = tuple[int, int] | None
"""The indexes of a cell in the gateways' grid, which is centered on the multiples of its size."""


class _Sample(NamedTuple):
    channel: str
    area: _AreaKey
    outcome: str
    time: float
    weight: int = 1
    site_index: int | None = None
    is_timed: bool = True


class ChannelReport(msgspec.Struct, frozen=True):
    """For pages and push, the counts other than `receipt_count` are estimates from the sample."""

    receipt_count: int
    sounded_count: int
    silent_count: int
    missed_count: int
    unknown_count: int | None
    """The sirens in the alarm area that have not reported. For residents, that number is not known."""
    timed_count: int
    """Of those that sounded, the ones whose time and area are known, and not withheld."""
    before_s_wave_count: int | None
    """Of `timed_count`. None if alarms sounded, and none is timed."""
    delay_s: dict[str, float] | None
    """From the event's first alert to the alarms that sounded."""
    warning_s: dict[str, float] | None
    """From those alarms to the predicted S wave at the center of their area."""


class AreaReport(msgspec.Struct, frozen=True):
    latitude: float
    longitude: float
    alarm_intensity: float
    """The highest that a live version forecast at the center."""
    channels: dict[str, ChannelReport | None]


class DeliveryReport(msgspec.Struct, frozen=True):
    """A channel without any receipt is None: unknown."""

    event_id: str
    drill: bool
    shadow_mode: bool
    first_alert_time: str | None
    channels: dict[str, ChannelReport | None]
    area_degrees: float
    areas: list[AreaReport]


def build_delivery_report(
    connection: sa.Connection, roster: Roster, event: Event, is_operator: bool
) -> DeliveryReport:
    alerts = [item.alert for item in select_certificates(connection, event)]
    alarm_area = merge_areas(*(item.get_alarm_area() for item in alerts if item.is_live(item.issued_time)))
    first_time = min((alert.issued_time for alert in alerts), default=event.solution.origin_time)
    stations = merge_stations(select_event_roster(connection, event, roster), roster)
    samples = _select_siren_samples(connection, roster, stations, event, alarm_area)
    samples += [
        _Sample(
            item.channel, item.area and _find_area(*item.area), item.outcome, item.time_ms / 1000, item.weight
        )
        for item in select_resident_receipts(connection, (event.event_id, *event.linked_event_ids))
    ]
    if not is_operator:
        samples = _hide_lone_sirens(samples)
    area_samples: defaultdict[_AreaKey, list[_Sample]] = defaultdict(list)
    for sample in samples:
        area_samples[sample.area].append(sample)
    reported_keys = sorted(filter(None, area_samples), key=lambda key: -len(area_samples[key]))
    network_keys = _list_network_areas(roster)
    centers = {
        key: (round(key[0] * PUBLIC_AREA_DEGREES, 2), round(key[1] * PUBLIC_AREA_DEGREES, 2))
        for key in {*filter(None, area_samples), *network_keys}
    }
    s_times = {
        key: predict_shaking(event.solution, *center).s_arrival_time for key, center in centers.items()
    }

    def summarize_channels(items: Iterable[_Sample]) -> dict[str, ChannelReport | None]:
        by_channel: dict[str, list[_Sample]] = {channel: [] for channel in CHANNELS}
        for item in items:
            by_channel[item.channel].append(item)
        return {name: _summarize_samples(group, first_time, s_times) for name, group in by_channel.items()}

    areas = [
        AreaReport(
            *centers[key],
            round(float(compute_area_intensity(alarm_area, *centers[key])), 1),
            summarize_channels(area_samples[key]),
        )
        for key in sorted({*network_keys, *reported_keys[:_AREA_COUNT_MAX]})
    ]
    return DeliveryReport(
        event.event_id,
        event.alert.drill,
        event.is_shadow_mode,
        format_time(first_time) if alerts else None,
        summarize_channels(samples),
        PUBLIC_AREA_DEGREES,
        areas,
    )


def _find_area(latitude: float, longitude: float) -> tuple[int, int]:
    return round(latitude / PUBLIC_AREA_DEGREES), round(longitude / PUBLIC_AREA_DEGREES)


def _list_network_areas(roster: Roster) -> set[tuple[int, int]]:
    """Return all that overlap a cell of the public coverage grid with a sensor, which reveals no more."""
    positions = np.column_stack((roster.stations.latitude, roster.stations.longitude))[roster.sensor_indexes]
    corners = np.unique(np.floor(positions / PUBLIC_AREA_DEGREES).astype(int), axis=0).tolist()
    return {key for row, column in corners for key in itertools.product((row, row + 1), (column, column + 1))}


def _hide_lone_sirens(samples: list[_Sample]) -> list[_Sample]:
    """Keep only their outcome. Their times would give their distance from the quake, even in the totals."""
    site_counts = Counter(
        area for area, _ in {(item.area, item.site_index) for item in samples if item.channel == "siren"}
    )
    return [
        item._replace(area=None, is_timed=False)
        if item.channel == "siren" and site_counts[item.area] < PUBLIC_SITE_COUNT_MIN
        else item
        for item in samples
    ]


def _select_siren_samples(
    connection: sa.Connection, roster: Roster, stations: StationTable, event: Event, alarm_area: AlarmArea
) -> list[_Sample]:
    receipts = select_siren_receipts(connection, (event.event_id, *event.linked_event_ids))
    intensities = compute_area_intensity(alarm_area, stations.latitude, stations.longitude)

    def is_due(index: int, siren_intensity: float) -> bool:
        if is_site_drill(event.alert):
            return is_site_drilled(event.alert, roster.get_member(index).station.site_id)
        return bool(intensities[index] >= siren_intensity)

    samples = []
    for status in select_node_statuses(connection):
        if (index := status.node_index) >= len(intensities) or (health := status.health) is None:
            continue
        receipt, start_time_ms = receipts.get(index), status.first_boot_time_ms
        was_member = start_time_ms is not None and start_time_ms / 1000 <= event.solution.origin_time
        if receipt is not None and (was_member or receipt.outcome != "missed"):
            outcome, time = str(receipt.outcome), receipt.time_ms / 1000
        elif was_member and health.siren_intensity and is_due(index, health.siren_intensity):
            if event.is_shadow_mode or roster.is_revoked(index):
                continue
            outcome, time = "unknown", 0.0
        else:
            continue
        area = _find_area(stations.latitude.item(index), stations.longitude.item(index))
        samples.append(_Sample("siren", area, outcome, time, site_index=stations.site_index.item(index)))
    return samples


def _summarize_samples(
    samples: Sequence[_Sample], first_time: float, s_times: dict[tuple[int, int], float]
) -> ChannelReport | None:
    """`samples` are those of one channel."""
    if not samples:
        return None
    counts: defaultdict[str, int] = defaultdict(int)
    for sample in samples:
        counts[sample.outcome] += sample.weight
    sounded = [sample for sample in samples if sample.outcome == "sounded" and sample.is_timed]
    warnings = [(s_times[sample.area] - sample.time, sample.weight) for sample in sounded if sample.area]
    return ChannelReport(
        len(samples) - counts["unknown"],
        counts["sounded"],
        counts["silent"],
        counts["missed"],
        counts["unknown"] if samples[0].channel == "siren" else None,
        sum(weight for _, weight in warnings),
        sum(weight for warning_s, weight in warnings if warning_s > 0)
        if warnings or not counts["sounded"]
        else None,
        _compute_percentiles([(sample.time - first_time, sample.weight) for sample in sounded], (50, 90, 99)),
        _compute_percentiles(warnings, (50, 10, 1)),
    )


def _compute_percentiles(pairs: list[tuple[float, int]], levels: tuple[int, ...]) -> dict[str, float] | None:
    """`pairs` have a value and its weight."""
    if not pairs:
        return None
    values, weights = np.array(sorted(pairs)).T
    indexes = np.searchsorted(np.cumsum(weights), np.multiply(levels, weights.sum() / 100))
    return {f"p{level}": round(values.item(index), 2) for level, index in zip(levels, indexes, strict=True)}
