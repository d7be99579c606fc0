"""Where a gateway tells residents that the network can warn them."""

import asyncio
import random

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from quakemesh.gateway import api, coverage_monitor
from quakemesh.gateway.api import Area, Coverage, Heartbeat
from quakemesh.gateway.config import GatewayConfig, UpstreamConfig
from quakemesh.gateway.coverage import CoverageMap
from quakemesh.gateway.sensor_survey import MISS_COUNT_MAX, SensorSurvey, group_sensors
from quakemesh.gateway.server import run_gateway
from quakemesh.gateway.subscription import read_events
from quakemesh.member.endpoint import MeshConfig, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.roster import build_roster
from support.ports import find_free_port
from support.protocol.signing import NETWORK_KEY, NETWORK_SIGNING_KEY, build_member, derive_key, sign_roster
from support.waiting import cancel_task, wait_for_port, wait_until


def compute_best_coverage(members):
    roster = sign_roster(members)
    return CoverageMap(roster).compute_coverage(group_sensors(roster))


def classify_position(coverage, *position):
    area, center = Area.from_position(*position), Area.from_position(coverage.latitude, coverage.longitude)
    row, column = area.latitude_index - center.latitude_index, area.longitude_index - center.longitude_index
    for name, rows in (("covered", coverage.rows), ("lost", coverage.lost_rows)):
        if any(index == row and first <= column <= last for index, first, last in rows):
            return name
    return "outside"


def build_city(node_count):
    rng = random.Random(0)
    return [
        build_member(index, rng.uniform(37.6, 38.0), rng.uniform(-122.4, -122.0))
        for index in range(node_count)
    ]


def run_rounds(survey, round_count, is_answering):
    for _ in range(round_count):
        targets = survey.start_round()
        survey.record_replies(list(filter(is_answering, targets)))
    return targets


async def read_heartbeat(port):
    async with aiohttp.request("GET", f"http://127.0.0.1:{port}/v1/alerts") as response:
        return msgspec.json.decode((await anext(read_events(response.content)))[1], type=Heartbeat)


def test_coverage_is_coarse_and_ignores_an_outlying_sensor():
    members = [build_member(index, 37.81234 + 0.01 * index, -122.23456) for index in range(6)]
    coverage = compute_best_coverage([build_member(0, 37.81234, 122.23456), *members[1:]])
    assert coverage == compute_best_coverage(members)
    assert replace(coverage, rows=None) == Coverage(37.8, -122.2, 20)


def test_coverage_excludes_the_gap_between_two_towns():
    members = [build_member(index, 37.8 + 0.01 * index, -122.2 + 0.8 * (index % 2)) for index in range(8)]
    assert [row for row in compute_best_coverage(members).rows if row[0] == 0] == [(0, -3, 3), (0, 13, 19)]


@pytest.mark.parametrize("node_count", [100, 2000])
def test_outage_around_a_resident_loses_that_area_only_until_the_sensors_return(node_count):
    def classify_positions():
        coverage = coverage_map.compute_coverage(survey.get_working_sensors())
        return [
            classify_position(coverage, *position)
            for position in [(37.9, -122.1), (37.65, -122.35), (39, -122)]
        ]

    def is_distant(node):
        station = members[node].station
        return abs(station.latitude - 37.9) > 0.13 or abs(station.longitude + 122.1) > 0.13

    survey, members = SensorSurvey(), build_city(node_count)
    survey.set_roster(roster := sign_roster(members), seed=0)
    coverage_map = CoverageMap(roster)
    assert classify_positions() == ["lost", "lost", "outside"]
    targets = run_rounds(survey, 2, lambda _node: True)
    assert classify_positions() == ["covered", "covered", "outside"]
    assert len(targets) <= 4 * len(group_sensors(roster))
    run_rounds(survey, MISS_COUNT_MAX + 1, is_distant)
    assert classify_positions() == ["lost", "covered", "outside"]
    run_rounds(survey, 1, lambda _node: True)
    survey.set_roster(roster, seed=1)
    assert classify_positions() == ["covered", "covered", "outside"]


def test_scattered_failures_and_lost_probes_lose_no_area():
    survey, rng = SensorSurvey(), random.Random(0)
    survey.set_roster(roster := sign_roster(build_city(2000)), seed=0)
    coverage_map = CoverageMap(roster)
    run_rounds(survey, 2, lambda _node: True)
    for _ in range(30):
        run_rounds(survey, 1, lambda node: node % 3 and rng.random() > 0.1)
        assert coverage_map.compute_coverage(survey.get_working_sensors()).lost_rows == ()


async def test_mesh_gateway_and_its_chained_gateway_follow_the_working_sensors(
    tmp_path, exit_stack, monkeypatch
):
    async def has_towns(expected):
        heartbeats = [await read_heartbeat(port) for port in ports]
        return all(
            item.can_warn
            and item.coverage
            and [classify_position(item.coverage, 37.8, longitude) for longitude in longitudes] == expected
            for item in heartbeats
        )

    def set_sensing(is_sensing):
        for endpoint in endpoints[5:]:
            endpoint.execute_effects(endpoint.node.set_sensing(is_sensing, endpoint.read_clock()))

    monkeypatch.setattr(coverage_monitor, "PROBE_INTERVAL_S", 0.5)
    longitudes, configs = (-122.2, -122.0), []
    members = [
        replace(
            build_member(index, 37.8 + 0.004 * (index % 5), longitudes[index > 4], is_gateway=index == 9),
            address=("127.0.0.1", find_free_port()),
        )
        for index in range(10)
    ]
    (tmp_path / "roster").write_bytes(build_roster(NETWORK_SIGNING_KEY, members))
    for index in range(len(members)):
        write_signing_key(key_file := tmp_path / f"{index}.key", derive_key(index))
        configs.append(MeshConfig(NETWORK_KEY.hex(), tmp_path / "roster", key_file, "127.0.0.1"))
    endpoints = [
        await exit_stack.enter_async_context(open_endpoint(config, Environment(), lambda _effects: None))
        for config in configs[:-1]
    ]
    ports = [find_free_port(), find_free_port()]
    upstream = UpstreamConfig((f"http://127.0.0.1:{ports[0]}",), NETWORK_KEY.hex())
    for config in (
        GatewayConfig(configs[-1], port=ports[0]),
        GatewayConfig(upstream=upstream, port=ports[1]),
    ):
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
        await wait_for_port(config.port)
    await wait_until(lambda: has_towns(["covered", "covered"]))
    set_sensing(False)
    await wait_until(lambda: has_towns(["covered", "lost"]))
    set_sensing(True)
    await wait_until(lambda: has_towns(["covered", "covered"]))


async def test_chained_gateway_cannot_warn_while_its_upstream_is_silent(
    network, gateway, exit_stack, monkeypatch
):
    """The connection stays open for longer, so only the heartbeat's timeout can end the status."""

    async def can_warn(expected):
        return (await read_heartbeat(config.port)).can_warn == expected

    config = GatewayConfig(
        upstream=UpstreamConfig((gateway.url,), network.network_key), port=find_free_port()
    )
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
    await wait_for_port(config.port)
    await wait_until(lambda: can_warn(True))
    monkeypatch.setattr(api, "HEARTBEAT_TIMEOUT_S", 0.5)
    await wait_until(lambda: can_warn(False))
