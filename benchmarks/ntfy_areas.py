"""Times an alarm from the gateways to the subscribers of every area's topic, on a real ntfy server."""

import asyncio
import contextlib
import math
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from typing import Annotated

import numpy as np
import typer
import uvloop
from msgspec.structs import replace
from yarl import URL

from quakemesh.gateway.config import NtfyAreasConfig
from quakemesh.gateway.coverage import CoverageMap
from quakemesh.gateway.outputs.ntfy_areas import format_topic_suffix, list_covered_areas
from quakemesh.gateway.worker import raise_open_file_limit
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.types import Station
from support.gateway.network import LATITUDE, LONGITUDE, Gateway, Network
from support.gateway.ntfy import TOKEN, run_ntfy, subscribe_to_topics

NODE_COUNT = 1000
PAUSE_S = 8
TOPICS_PER_CONNECTION = 100


def compute_coverage(network, area_km2):
    offsets = (
        np.random.default_rng(0).uniform(-0.5, 0.5, (NODE_COUNT, 2)) * math.sqrt(area_km2) / KM_PER_DEGREE
    )
    positions = [LATITUDE, LONGITUDE] + offsets / [1, math.cos(math.radians(LATITUDE))]
    members = [
        replace(
            network.members[0],
            station=Station(str(index), str(index), *position, 0.0),
            public_key=index.to_bytes(32),
        )
        for index, position in enumerate(positions.tolist())
    ]
    roster = Roster(
        build_roster(network.signing_key, members, 1, network.initial_epoch),
        bytes.fromhex(network.network_key),
    )
    return CoverageMap(roster).compute_coverage({})


class Phone(asyncio.Protocol):
    """It does not parse its stream, so that thousands leave the cores to the server."""

    def __init__(self):
        self.alarm_time = -math.inf

    def data_received(self, data):
        if b'"priority":5' in data:
            self.alarm_time = time.monotonic()


async def connect_phone(url, topic, stack):
    transport, phone = await asyncio.get_running_loop().create_connection(Phone, URL(url).host, URL(url).port)
    stack.callback(transport.abort)
    transport.write(f"GET /{topic}/json HTTP/1.1\r\nHost: ntfy\r\n\r\n".encode())
    return phone


async def measure_alarms(options, directory):
    network = Network()
    coverage = compute_coverage(network, options.area_km2)
    async with contextlib.AsyncExitStack() as stack:
        url = await stack.enter_async_context(run_ntfy(directory))
        config = NtfyAreasConfig(url, TOKEN)
        distances_km = {
            f"quake-{format_topic_suffix(area, language)}": compute_distance_km(
                LATITUDE, LONGITUDE, *area.center
            )
            for area in list_covered_areas(coverage)
            for language in config.languages
        }
        topics = list(distances_km)
        inboxes = [
            await stack.enter_async_context(
                subscribe_to_topics(url, topics[start : start + TOPICS_PER_CONNECTION])
            )
            for start in range(0, len(topics), TOPICS_PER_CONNECTION)
        ]
        phones = [
            await connect_phone(url, topics[index % len(topics)], stack) for index in range(options.phones)
        ]
        gateways = [Gateway(network, ntfy_areas=config) for _ in range(options.gateways)]
        for gateway in gateways:
            gateway.coverage = coverage
            await gateway.start()
            stack.push_async_callback(gateway.stop)
        await asyncio.sleep(PAUSE_S)
        for index in range(options.alarms):
            delivery, start_time = network.issue_alert(f"quake{index}", magnitude=7.0), time.monotonic()
            for gateway in gateways:
                gateway.publish(delivery)
            await asyncio.sleep(PAUSE_S)
            alarms = [
                item
                for inbox in inboxes
                for item in inbox
                if item["received_time"] > start_time and item["priority"] == 5
            ]
            delays_s = {item["topic"]: item["received_time"] - start_time for item in reversed(alarms)}
            nearest_s = max(delays_s.get(topic, math.inf) for topic in topics if distances_km[topic] < 10)
            first_s, median_s, last_s = np.quantile(list(delays_s.values()) or [math.nan], [0, 0.5, 1])
            print(
                f"{len(delays_s)} of {len(topics)} topics, {len(alarms) - len(delays_s)} repeats; "
                f"first {first_s:.3f} s, all within 10 km {nearest_s:.3f} s, "
                f"median {median_s:.3f} s, last {last_s:.3f} s"
            )
            if phone_delays_s := [
                phone.alarm_time - start_time for phone in phones if phone.alarm_time > start_time
            ]:
                median_s, p99_s = np.quantile(phone_delays_s, [0.5, 0.99])
                print(f"  {len(phone_delays_s)} phones alarmed: p50 {median_s:.2f} s, p99 {p99_s:.2f} s")


def main(
    area_km2: float = 1400,
    gateways: int = 1,
    alarms: int = 5,
    phones: Annotated[int, typer.Option(help="Further subscribers, spread over the topics.")] = 0,
):
    arguments = SimpleNamespace(area_km2=area_km2, gateways=gateways, alarms=alarms, phones=phones)
    raise_open_file_limit(100_000)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_alarms(arguments, Path(directory)))
