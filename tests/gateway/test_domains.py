"""Failure domains, draining and the replay, without a browser."""

import asyncio
import json
import random
import time

import aiohttp
import pytest

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway import drain
from quakemesh.gateway.api import Area, compute_version_key
from quakemesh.gateway.config import PageConfig
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.listener import parse_stream_query
from quakemesh.simulation.cluster import page_streams
from quakemesh.simulation.cluster.gateway_choice import Gateway
from support.gateway.domains import start_domains
from support.gateway.network import LATITUDE, LONGITUDE, open_stream
from support.waiting import cancel_task, wait_until
from tests.gateway.test_fanout import Harness


async def read_health(gateway):
    async with aiohttp.request("GET", f"{gateway.url}/health") as response:
        return await response.json()


async def wait_for_down_domains(gateway, expected):
    async def has_expected_domains():
        return (await read_health(gateway))["down_domains"] == expected

    await wait_until(has_expected_domains)


def test_backups_of_a_down_domain_are_written_among_the_first_streams():
    harness = Harness()
    harness.add_subscriber("near", 0.0)
    harness.add_subscriber("far", 0.4)
    harness.add_subscriber("backup of east", 0.2, is_backup=True, first_domain="east")
    harness.add_subscriber("backup of west", 0.0, is_backup=True, first_domain="west")
    harness.queue_alert()
    harness.fanout.write_next_batch()
    harness.fanout.set_down_domains(frozenset({"east"}))
    assert [name for name, _ in harness.drain_queues()] == ["near", "backup of east", "far", "backup of west"]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("backup=true&first_domain=east", "east"),
        ("backup=true&first_domain=mars", None),
        ("first_domain=east", None),
    ],
)
def test_only_a_backup_names_a_domain_and_only_one_that_is_watched(query, expected):
    assert parse_stream_query(query, {"east"})[0].first_domain == expected


@pytest.mark.parametrize("fault", ["stopped", "cannot warn", "lacks the alert"])
async def test_domain_is_down_while_it_does_not_deliver(network, start_gateway, monkeypatch, fault):
    received = {}
    monkeypatch.setattr(Fanout, "set_down_domains", lambda fanout, names: received.update({fanout: names}))
    (east,), (west,) = (await start_domains(start_gateway, east=1, west=1)).values()
    await wait_for_down_domains(east, [])
    delivery = network.issue_alert()
    if fault == "stopped":
        await west.stop()
    elif fault == "cannot warn":
        west.can_warn = False
    else:
        east.publish(delivery)
    await wait_for_down_domains(east, ["west"])
    assert {"west"} in received.values()
    if fault == "stopped":
        await west.start()
    west.can_warn = True
    for gateway in (east, west):
        gateway.publish(delivery)
    await wait_for_down_domains(east, [])
    assert time.time() < delivery.certificate.alert.expiry_time, "only the expiry has ended the suspicion"


async def test_domain_is_up_while_one_of_its_gateways_delivers(start_gateway):
    (east,), west = (await start_domains(start_gateway, east=1, west=3)).values()
    await west[0].stop()
    west[1].can_warn = False
    await west[2].stop()
    await wait_for_down_domains(east, ["west"])
    await west[2].start()
    await wait_for_down_domains(east, [])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('backup_urls = ["http://a"]\n[[domain]]\nname = "x"\nurls = ["http://b"]', "not both"),
        ('[[domain]]\nname = "x"\nurls = ["http://a"]\n[[domain]]\nname = "x"\nurls = ["http://b"]', "name"),
        ('[[domain]]\nname = "x"\nurls = ["http://a"]\n[[domain]]\nname = "y"\nurls = ["http://a/"]', "once"),
    ],
)
def test_ambiguous_domains_are_refused(tmp_path, text, message):
    (path := tmp_path / "page.toml").write_text(text)
    with pytest.raises(InputError, match=message):
        read_toml(path, PageConfig)


async def test_replay_omits_only_old_versions_that_are_known(network, gateway):
    network.clock_offset_s = -7200
    known = [network.issue_alert(name, age_s=100 * index) for index, name in enumerate(("same", "changed"))]
    others = [
        network.issue_alert("changed", status="cancelled", age_s=100),
        network.issue_alert("new", age_s=200),
    ]
    network.clock_offset_s = 0
    known.append(network.issue_alert("recent"))
    for delivery in known + others:
        gateway.publish(delivery)
    alerts = [delivery.certificate.alert for delivery in known]
    keys = ".".join(compute_version_key(alert.event_id, alert.version) for alert in alerts)
    async with open_stream(gateway.url, f"?since=0&known={keys}") as read_alert:
        gateway.publish(network.issue_alert("last", drill=True))
        event_ids = [(await read_alert())[1]["event_id"] for _ in range(4)]
    assert event_ids == ["recent", "changed", "new", "last"]


async def test_drained_gateway_stops_only_after_a_live_alert(network, gateway, monkeypatch):
    monkeypatch.setattr(drain, "GRACE_S", 0.0)
    monkeypatch.setattr(drain, "_POLL_INTERVAL_S", 0.0)
    gateway.publish(network.issue_alert())
    gateway.must_drain.set()
    for _ in range(20):
        health = await read_health(gateway)
    assert health["is_draining"] and not gateway.has_stopped
    gateway.publish(network.issue_alert(status="cancelled"))
    await wait_until(lambda: gateway.has_stopped)


async def test_simulated_pages_leave_drained_and_stopped_gateways(
    network, start_gateway, monkeypatch, exit_stack
):
    def create_handler(index):
        return lambda data, _time: alarmed.add((index, json.loads(data)[0]))

    def list_ports():
        while streams.decode_next_read(float("inf")):
            pass
        open_counts.append(streams.open_count)
        return {item.address[1] for stream in streams._streams for item in stream.page.choice.current}

    monkeypatch.setattr(drain, "GRACE_S", 3600.0)
    monkeypatch.setattr(page_streams, "_TIMER_INTERVAL_S", 0.01)
    domains = await start_domains(start_gateway, east=1, west=1, north=1, south=1)
    east, west, north, south = (items[0] for items in domains.values())
    listed = [Gateway(("127.0.0.1", items[0].config.port), name) for name, items in domains.items()]
    streams, alarmed, open_counts, page_count = page_streams.PageStreams(uses_tls=False), set(), [], 20
    for index in range(page_count):
        ranking, area = random.Random(index).sample(listed, 4), Area.from_position(LATITUDE, LONGITUDE)
        streams.add_page(ranking, area, lambda index=index: create_handler(index))
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(streams.run()))
    await wait_until(lambda: streams.open_count == 2 * page_count)
    east.must_drain.set()
    await wait_until(lambda: east.config.port not in list_ports())
    assert set(open_counts) == {2 * page_count}
    await west.stop()
    await wait_until(lambda: list_ports() == {north.config.port, south.config.port})
    south.publish(network.issue_alert())
    await wait_until(lambda: list_ports() and len(alarmed) == page_count)
