"""What pages with a second place cost a gateway core: the real fan-out in virtual time, at a fixed rate."""

from collections import defaultdict
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.fanout.recording import record_versions
from quakemesh.gateway import batch, fanout
from quakemesh.gateway.api import Area
from quakemesh.gateway.frames import AlertFrames
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from support.gateway.network import LATITUDE, LONGITUDE, Network, build_state

PAGE_COUNT = 32_800
WRITES_PER_S = 50_000
HALF_WIDTHS_DEGREES = np.array([0.168, 0.213])
"""Of 1,400 km²."""


def list_streams(places, has_second_place, uses_second_streams):
    """Yield each stream's page and audience."""
    for page, (first, second) in enumerate(places.tolist()):
        areas = [Area.from_position(*first), Area.from_position(*second)]
        is_spread = has_second_place[page] and areas[0] != areas[1]
        threshold = None if is_spread and not uses_second_streams else DEFAULT_ALARM_INTENSITY
        for area in areas[: 1 + (is_spread and uses_second_streams)]:
            yield page, batch.Audience(area, "packed", alarm_intensity=threshold)
            yield page, batch.Audience(area, "packed", True, False, threshold, "partner")


def play_quake(versions, streams):
    """Return the time at which each page had each version or a later one, and the count of writes."""
    network, start_time, now, write_count = Network(), get_uptime_s(), 0.0, 0
    received_times = np.full((len(versions), PAGE_COUNT), np.inf)
    pages, indexes = np.array([page for page, _ in streams]), {}

    def record_write(written, frame):
        for index in (index for key, index in indexes.items() if key in frame):
            rows = pages[written.list_descriptors()]
            received_times[: index + 1, rows] = np.minimum(received_times[: index + 1, rows], now)

    with (
        mock.patch.object(fanout, "get_uptime_s", lambda: start_time + now),
        mock.patch.object(batch.Batch, "write_frame", record_write),
    ):
        gateway = fanout.Fanout(lambda: 0.0)
        for descriptor, (_, audience) in enumerate(streams):
            gateway.add_subscriber(batch.Subscriber(audience, descriptor, print))
        end_times = [*(version.issued_time for version in versions[1:]), versions[-1].issued_time + 3]
        for index, (version, end_time) in enumerate(zip(versions, end_times, strict=True)):
            state = build_state(network.issue_alert(alarm_area=version.alarm_area, **version.estimate))
            indexes[b'["a",%d,' % state.latest.alert.version] = index
            gateway.queue_alert(AlertFrames(state, replace(state.latest, deadline=start_time + 30)))
            while now < end_time:
                write_count += (count := gateway.write_next_batch())
                now += count / WRITES_PER_S or 0.001
    return received_times, write_count


def compute_delays_s(versions, received_times, positions, selection):
    is_reached = np.array(
        [
            compute_area_intensity(version.alarm_area, *positions.T) >= DEFAULT_ALARM_INTENSITY
            for version in versions
        ]
    )
    pages = np.flatnonzero(is_reached.any(axis=0) & selection)
    first_indexes = is_reached.argmax(axis=0)[pages]
    return (
        received_times[first_indexes, pages]
        - np.array([version.issued_time for version in versions])[first_indexes]
    )


def main(magnitudes: list[float] = (5.0, 6.0, 6.5, 7.0)):
    quakes = [record_versions(magnitude, seed) for seed, magnitude in enumerate(magnitudes, 1)]
    rng = np.random.default_rng(0)
    places = [LATITUDE, LONGITUDE] + rng.uniform(-1, 1, (PAGE_COUNT, 2, 2)) * HALF_WIDTHS_DEGREES
    for share, uses_second_streams in [(0, False), (0.3, False), (0.3, True)]:
        has_second = rng.random(PAGE_COUNT) < share
        streams, delays_s, write_count = (
            list(list_streams(places, has_second, uses_second_streams)),
            defaultdict(list),
            0,
        )
        for versions in quakes:
            times, count = play_quake(versions, streams)
            write_count += count
            for name, column, selection in [
                ("only", 0, ~has_second),
                ("first", 0, has_second),
                ("second", 1, has_second),
            ]:
                delays_s[name].extend(compute_delays_s(versions, times, places[:, column], selection))
        design = "two more streams" if uses_second_streams else "no threshold"
        writes_per_page = write_count / PAGE_COUNT / len(quakes)
        print(f"{share:.0%} with a second place, {design}: {writes_per_page:.1f} writes a page")
        for name, values in delays_s.items():
            if values:
                print(
                    "  {} place: p50 {:.2f} s, p99 {:.2f} s".format(name, *np.quantile(values, [0.5, 0.99]))
                )
