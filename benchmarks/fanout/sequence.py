"""Plays the versions of a large quake, and times each subscriber's alarm."""

import asyncio
import contextlib
import time
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import build_city
from benchmarks.detection.sequences import pick_sequence
from benchmarks.fanout.rounds import SETTLING_S, encode_payload
from benchmarks.fanout.servers import ServerOptions, start_chained_gateway
from benchmarks.fanout.subscribers import Load, Result, collect_results, start_clients
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import draw_quake
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from support.gateway.network import LATITUDE, LONGITUDE, Gateway, Network
from support.ports import find_free_port

_NODE_COUNT = 1000
_DURATION_S = 12.0
_TIMEOUT_S = 300.0


class Version(msgspec.Struct):
    """Both times count from the issue of the first version. `estimate` has further fields of the solution."""

    issued_time: float
    origin_time: float
    estimate: dict[str, float]


def record_versions(magnitude: float, seed: int) -> list[Version]:
    """Run a generated quake through the picker and the detector, and move its city to the subscribers."""
    city = build_city(_NODE_COUNT, "citywide", seed)
    quake = replace(draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
    stations = StationTable.from_stations(city.stations)
    alerts = list(replay_picks(stations, pick_sequence(city, [quake], seed, _DURATION_S)))
    start_time, versions = alerts[0].issued_time, []
    for alert in alerts:
        solution = alert.solution
        estimate = {
            "latitude": float(solution.latitude - stations.latitude.mean() + LATITUDE),
            "longitude": float(solution.longitude - stations.longitude.mean() + LONGITUDE),
        } | {name: getattr(solution, name) for name in ("depth_km", "magnitude", "magnitude_uncertainty")}
        versions.append(Version(alert.issued_time - start_time, solution.origin_time - start_time, estimate))
    return versions


async def measure_alarms(versions: Sequence[Version], options: ServerOptions, count: int) -> None:
    """Each of `count` subscribers holds a stream to one of two gateways, and a backup to the other."""
    origin, addresses = Gateway(Network()), [("127.0.0.1", find_free_port()) for _ in range(2)]
    await origin.start()
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(origin.stop)
        for address in addresses:
            gateway = start_chained_gateway(origin.url, origin.network.network_key, options, *address)
            await stack.enter_async_context(gateway)
        load = Load("quakemesh", addresses, count, 2, options.credentials, reports_receipts=True)
        pipes = await asyncio.to_thread(stack.enter_context, start_clients(load, time.time() + _TIMEOUT_S))
        await asyncio.sleep(SETTLING_S)
        publish_times = await _publish_versions(origin, versions)
        await asyncio.sleep(2 * SETTLING_S)
        delays_s = np.concatenate(
            [_compute_delays(result, publish_times) for result in collect_results(pipes)]
        )
    if np.isinf(delays_s).any():
        raise SystemExit(f"{np.isinf(delays_s).sum()} subscribers got no version that sounds")
    p50, p99, last = 1000 * np.percentile(delays_s, [50, 99, 100])
    print(f"{len(delays_s):,} alarms: p50 {p50:.0f}, p99 {p99:.0f}, last {last:.0f} ms")


async def _publish_versions(origin: Gateway, versions: Sequence[Version]) -> dict[str, float]:
    start_time, publish_times = time.time(), {}
    for version in versions:
        await asyncio.sleep(start_time + version.issued_time - time.time())
        fields = version.estimate | {"origin_time": start_time + version.origin_time}
        delivery = origin.network.issue_alert(
            str(round(start_time * 1000)), age_s=version.issued_time, **fields
        )
        origin.publish(delivery)
        publish_times[encode_payload(delivery).decode()] = delivery.certificate.alert.issued_time
    return publish_times


def _compute_delays(result: Result, publish_times: dict[str, float]) -> np.ndarray:
    """Return the times from the first version that alarms a subscriber to its receipt of any such version."""
    due_times, alarm_times = np.full((2, len(result.positions)), np.inf)
    for payload, publish_time in publish_times.items():
        alert, receipt_times = msgspec.json.decode(payload), result.receipt_times.get(payload, {})
        distances_km = compute_distance_km(
            alert["latitude"], alert["longitude"], *np.transpose(result.positions)
        )
        profile_distances_km, *_, intensities = np.transpose(alert["profile"])
        is_alarmed = np.interp(distances_km, profile_distances_km, intensities) >= DEFAULT_ALARM_INTENSITY
        for index in np.flatnonzero(is_alarmed):
            due_times[index] = min(due_times[index], publish_time)
            alarm_times[index] = min(alarm_times[index], receipt_times.get(index, np.inf))
    is_due = np.isfinite(due_times)
    return alarm_times[is_due] - due_times[is_due]
