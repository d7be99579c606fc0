"""Publishes the alerts of a run, and checks every subscriber's receipts against them."""

import asyncio
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from benchmarks.fanout.subscribers import Result, reset_lifetime
from quakemesh.gateway.frames import AlertFrames
from quakemesh.mesh.effects import Delivery
from quakemesh.uptime import get_uptime_s
from support.gateway.network import Network, build_state

SETTLING_S = 4.0

Publish = Callable[[Delivery], None]


def encode_payload(delivery: Delivery) -> bytes:
    state = build_state(delivery)
    frame = AlertFrames(state, state.latest).get_frame("compact", get_uptime_s())
    return reset_lifetime(frame.partition(b"data: ")[2].strip())


async def publish_alerts(
    network: Network, publish: Publish, start_time: float, round_count: int, interval_s: float
) -> list[str]:
    """Return the payloads. An alert's event ID is the Unix time in milliseconds just before it is signed."""
    deliveries = []
    for index in range(round_count):
        await asyncio.sleep(start_time + index * interval_s - time.time())
        # Drills, because a chained gateway would give real alerts in quick succession one warning ID.
        deliveries.append(network.issue_alert(str(round(time.time() * 1000)), drill=True))
        publish(deliveries[-1])
    await asyncio.sleep(interval_s)
    return [encode_payload(delivery).decode() for delivery in deliveries]


def print_report(
    results: list[Result], subscriber_count: int, payloads: list[str], kill_counts: Sequence[int]
) -> None:
    """Exit with status 1 unless each of `subscriber_count` subscribers got every payload, byte for byte."""
    histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)
    for result in results:
        for payload, latency_counts in result.latency_counts.items():
            histograms[payload].update(latency_counts)
    lost_count = sum(result.lost_stream_count for result in results)
    print(f"{subscriber_count:,} subscribers; {lost_count:,} streams lost")
    print("killed  received   p50 ms   p99 ms  last ms")
    last_latencies_ms = []
    for payload, kill_count in zip(payloads, kill_counts, strict=True):
        latencies_ms = list(histograms[payload].elements())
        percentiles = np.percentile(latencies_ms or [np.nan], [50, 99, 100])
        print(f"{kill_count:6}{len(latencies_ms):10,}" + "".join(f"{value:9.0f}" for value in percentiles))
        last_latencies_ms.append(percentiles[-1])
    receipt_counts = {payload: histogram.total() for payload, histogram in histograms.items()}
    if receipt_counts != dict.fromkeys(payloads, subscriber_count):
        raise SystemExit("at least one subscriber missed an alert or got a different payload")
    rate = 1000 * subscriber_count / statistics.median(last_latencies_ms)
    print(f"every subscriber got every alert; median: {rate:,.0f} deliveries/s")
