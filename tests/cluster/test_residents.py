"""A resident group, against stream servers that send fixed versions."""

import asyncio
import base64
import contextlib
import gc
import json
from collections import deque
from functools import partial
from types import SimpleNamespace

import pytest

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.cluster import records, residents
from quakemesh.simulation.cluster.alarms import check_group_versions
from quakemesh.simulation.cluster.compaction import unpack_columns
from quakemesh.simulation.cluster.page_connection import PageConnection
from quakemesh.simulation.cluster.record_files import RECORDS_FILE_NAME, read_records
from quakemesh.simulation.plan import VERIFYING_SUBSCRIBER_COUNT_MAX, Plan, RunSettings
from quakemesh.simulation.scenario import ResidentSpec, Scenario
from support.waiting import cancel_task, wait_until

PAGE_COUNT = 5
CENTER = (37.8, -122.2)


def select_records(directory, record_type):
    return [record for record in read_records(directory) if isinstance(record, record_type)]


async def send_versions(versions, reader, writer):
    """Without `versions`, close the connection before the response."""
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        await reader.readuntil(b"\r\n\r\n")
        area = build_zone(*CENTER, [9] * len(ZONE_DISTANCES_KM))
        alerts = (["a", item, "active", base64.b64encode(area).decode(), []] for item in versions)
        frames = (f"event: alert\ndata: {json.dumps(alert)}\n\n" for alert in alerts)
        if versions:
            writer.write("".join(["HTTP/1.1 200 OK\r\n\r\n", *frames]).encode())
            await reader.read()


@pytest.fixture
def alarm_group(tmp_path, monkeypatch):
    """Yield a function that runs the first group until all its pages are alarmed."""
    monkeypatch.setattr("quakemesh.simulation.plan.RESIDENT_GROUP_SIZE", PAGE_COUNT)
    monkeypatch.setattr(residents, "_DECODE_DELAY_S", 0.0)
    (tmp_path / RECORDS_FILE_NAME).touch()

    def count_alarms():
        deliveries = select_records(tmp_path, records.GroupDelivered)
        return sum(unpack_columns(item.receipts)[2].sum() for item in deliveries)

    async def run_group(*gateway_versions):
        count = VERIFYING_SUBSCRIBER_COUNT_MAX + PAGE_COUNT * len(gateway_versions)
        scenario = Scenario(30, residents=ResidentSpec(backup_streams=True))
        plan = Plan(RunSettings(scenario, 8, "citywide", 1, subscriber_count=count))
        async with contextlib.AsyncExitStack() as stack:
            addresses = {}
            for gateway, versions in zip(plan.chained_gateways, gateway_versions, strict=True):
                server = await asyncio.start_server(partial(send_versions, versions), "127.0.0.1")
                stack.callback(server.close)
                addresses[gateway] = server.sockets[0].getsockname()
            host = SimpleNamespace(
                plan=plan,
                addresses=SimpleNamespace(gateways=addresses),
                options=SimpleNamespace(output_directory=tmp_path),
                pipe=SimpleNamespace(write_record=[].append),
            )
            task = asyncio.create_task(residents.ResidentGroup(host, plan.listed_group).run_clients())
            stack.push_async_callback(cancel_task, task)
            await wait_until(lambda: count_alarms() == PAGE_COUNT)
        return SimpleNamespace(plan=plan, select_records=partial(select_records, tmp_path))

    yield run_group
    gc.enable()


async def test_pages_fail_over_to_the_last_remaining_gateway(alarm_group, tmp_path):
    await alarm_group([], [], [7])
    assert {item.version for item in select_records(tmp_path, records.GroupDelivered)} == {7}


@pytest.mark.parametrize(("versions", "is_violation"), [([1, 2], False), ([2, 1], True), ([2, 2], True)])
async def test_versions_must_increase_on_each_stream(alarm_group, versions, is_violation):
    verdict = Verdict()
    check_group_versions(await alarm_group(versions, versions), verdict)
    assert ("version_regression" in verdict.violation_counts) == is_violation


async def test_replay_of_a_new_connection_is_decoded_after_earlier_reads():
    reads, received = deque(), []
    async with contextlib.AsyncExitStack() as stack:
        server = await asyncio.start_server(partial(send_versions, [7]), "127.0.0.1")
        stack.callback(server.close)
        connection = PageConnection(None, reads, lambda data, _time: received.append(json.loads(data)[1]))
        stack.callback(connection.close)
        response = await connection.send_request(server.sockets[0].getsockname(), b"GET /\r\n\r\n")
        connection.start_reading(response, lambda: None)
    assert not received
    for read_time, _, data in reads:
        connection.decode_data(data, read_time)
    assert received == [7]
