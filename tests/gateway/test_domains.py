"""Failure domains, draining and the replay, without a browser."""

import asyncio
import itertools
import json
import random
import time

import aiohttp
import psutil
import pytest

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway import drain, fanout
from quakemesh.gateway.api import Area, compute_version_key
from quakemesh.gateway.batch import Audience, Subscriber
from quakemesh.gateway.config import DomainConfig, PageConfig
from quakemesh.gateway.fanout import Fanout
from quakemesh.gateway.listener import parse_stream_query
from quakemesh.gateway.partners import assign_partners
from quakemesh.simulation.cluster import page_streams
from quakemesh.simulation.cluster.gateway_choice import Gateway, GatewayChoice
from support.gateway.domains import start_domains
from support.gateway.network import LATITUDE, LONGITUDE, open_stream
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_until
from tests.gateway.test_fanout import Harness


async def read_health(gateway):
    async with aiohttp.request("GET", f"{gateway.url}/health") as response:
        return await response.json()


async def wait_for_down_urls(gateway, expected):
    async def has_expected_urls():
        return (await read_health(gateway))["down_partners"] == sorted(item.url for item in expected)

    await wait_until(has_expected_urls)


def test_backups_of_a_down_partner_are_written_among_the_first_streams():
    harness = Harness()
    harness.add_subscriber("near", 0.0)
    harness.add_subscriber("far", 0.4)
    harness.add_subscriber("backup of east", 0.2, is_backup=True, first_url="east")
    harness.add_subscriber("backup of west", 0.0, is_backup=True, first_url="west")
    harness.queue_alert()
    harness.fanout.write_next_batch()
    harness.fanout.set_down_urls(frozenset({"east"}))
    assert [name for name, _ in harness.drain_queues()] == ["near", "backup of east", "far", "backup of west"]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("backup=true&first_url=east", "east"),
        ("backup=true&first_url=mars", None),
        ("first_url=east", None),
    ],
)
def test_only_a_backup_names_a_gateway_and_only_one_that_is_watched(query, expected):
    assert parse_stream_query(query, {"east"})[0].first_url == expected


@pytest.mark.parametrize("fault", ["stopped", "cannot warn", "lacks the alert"])
async def test_partner_is_down_while_it_does_not_deliver(network, start_gateway, monkeypatch, fault):
    received = {}
    monkeypatch.setattr(Fanout, "set_down_urls", lambda fanout, names: received.update({fanout: names}))
    (east,), (west,) = (await start_domains(start_gateway, east=1, west=1)).values()
    await wait_for_down_urls(east, [])
    delivery = network.issue_alert()
    if fault == "stopped":
        await west.stop()
    elif fault == "cannot warn":
        west.can_warn = False
    else:
        east.publish(delivery)
    await wait_for_down_urls(east, [west])
    assert {west.url} in received.values()
    if fault == "stopped":
        await west.start()
    west.can_warn = True
    for gateway in (east, west):
        gateway.publish(delivery)
    await wait_for_down_urls(east, [])
    assert time.time() < delivery.certificate.alert.expiry_time, "only the expiry has ended the suspicion"


async def test_partner_that_cannot_warn_is_not_down_while_this_gateway_cannot_either(start_gateway):
    (east,), (west,) = (await start_domains(start_gateway, east=1, west=1)).values()
    await west.stop()
    await wait_for_down_urls(east, [west])
    east.can_warn = west.can_warn = False
    await west.start()
    await wait_for_down_urls(east, [])
    assert not (await read_health(west))["can_warn"]


async def test_single_gateway_is_down_for_its_partners_only(start_gateway):
    east, west = (await start_domains(start_gateway, east=4, west=4)).values()
    await wait_for_down_urls(east[0], [])
    await west[2].stop()
    west[1].can_warn = False
    await wait_for_down_urls(east[0], [west[2]])
    await wait_for_down_urls(east[1], [west[1]])
    await west[2].start()
    await wait_for_down_urls(east[0], [])


def create_choices(sizes, page_count):
    """Return the domains, their gateways in turn, and the choices of `page_count` pages for each."""
    urls = [tuple(f"http://{row}-{index}" for index in range(size)) for row, size in enumerate(sizes)]
    partners, rng = assign_partners(urls), random.Random(0)
    gateways = [
        Gateway(url, f"d{url[7]}", url, partners[url])
        for url in filter(None, itertools.chain(*itertools.zip_longest(*urls)))
    ]
    choices = [GatewayChoice(rng.sample(gateways, len(gateways))) for _ in page_count * gateways]
    return tuple(DomainConfig(f"d{row}", items) for row, items in enumerate(urls)), gateways, choices


@pytest.mark.parametrize("sizes", [(1, 1), (3, 3, 3), (2, 9, 3), (1, 4), (8, 8, 8, 7)])
def test_backup_of_a_simulated_page_is_at_a_gateway_that_watches_its_first(sizes):
    tables, gateways, choices = create_choices(sizes, 200)
    for gateway in gateways:
        partner_urls = PageConfig(domain=tables, gateway_url=gateway.url).list_partner_urls()
        assert set(partner_urls) == {item.current[0].url for item in choices if item.current[1] == gateway}


def test_few_dead_gateways_take_both_streams_of_few_pages_and_those_find_others():
    _, gateways, choices = create_choices(4 * [62], page_count := 40)
    rng, choices_by_first = random.Random(0), {gateway: [] for gateway in gateways}
    for choice in choices:
        choices_by_first[choice.current[0]].append(choice)

    def list_lost(dead):
        return [item for gateway in dead for item in choices_by_first[gateway] if item.current[1] in dead]

    assert not any(list_lost(gateways[start : start + 16]) for start in range(len(gateways)))
    assert max(len(list_lost(rng.sample(gateways, 4))) for _ in range(2000)) < page_count / 2
    # With one gateway and all of its partners dead, each stream needs at most two attempts.
    dead = [gateways[0], *(item for item in gateways if item.url in gateways[0].partners)]
    for choice in (lost := list_lost(dead)):
        for index in (0, 1, 0, 1):
            if choice.current[index] in dead:
                choice.record_failure(choice.current[index])
                choice.current[index] = choice.find_alternative(index)
        first, backup = choice.current
        assert first not in dead and backup not in dead and backup.url in first.partners
    assert len(lost) > page_count / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a page has only two streams")
def test_second_failure_before_the_first_is_replaced_leaves_every_page_a_stream():
    _, gateways, choices = create_choices((8, 8, 8, 7), 10)
    dead = (gateways[0], next(item for item in gateways if item.url in gateways[0].partners))
    assert all(any(item not in dead for item in choice.current) for choice in choices)


def test_no_sequence_of_failures_and_returns_puts_both_streams_into_one_domain():
    rng = random.Random(0)
    for choice in create_choices((8, 8, 8, 7), 3)[2]:
        for index in rng.choices((0, 1), k=100):
            choice.record_failure(choice.current[index])
            find_gateway = choice.find_preferred if rng.random() < 0.1 else choice.find_alternative
            choice.current[index] = find_gateway(index)
            assert choice.current[0].domain != choice.current[1].domain


def test_page_that_full_gateways_refuse_soon_tries_its_restarted_one():
    choice, attempts = create_choices((8, 8, 8, 7), 1)[2][0], []
    restarted = choice.current[0]
    for _ in range(6):
        choice.record_failure(choice.current[0])
        attempts.append(choice.find_alternative(0))
        choice.current[0] = attempts[-1]
    assert restarted in attempts


async def test_full_gateway_closes_only_a_redundant_backup_and_only_for_a_page_without_a_stream(
    start_gateway, exit_stack
):
    async def request_stream(query):
        request = aiohttp.request("GET", f"{gateway.url}/v1/alerts?{query}")
        return await exit_stack.enter_async_context(request)

    live, dead = await start_gateway(), await start_gateway()
    port = find_free_port()
    urls = {"live": live.url, "dead": dead.url, "own": f"http://127.0.0.1:{port}"}
    domains = tuple(DomainConfig(name, (url,)) for name, url in urls.items())
    page = PageConfig(domain=domains, gateway_url=urls["own"])
    gateway = await start_gateway(port=port, page=page, worker_connection_count_max=3)
    await dead.stop()
    await wait_for_down_urls(gateway, [dead])
    promoted, unlabelled, redundant = [
        await request_stream(f"backup=true&first_url={url}") for url in (dead.url, "", live.url)
    ]
    assert [(await request_stream(query)).status for query in ("backup=true", "spare=true")] == [503, 503]
    for query, evicted in (("spare=false", redundant), ("", unlabelled)):
        assert (await request_stream(query)).status == 200
        async with asyncio.timeout(TIMEOUT_S):
            await evicted.read()
    assert (await request_stream("spare=false")).status == 503
    assert (await read_health(gateway))["stream_count"] == 3 and not promoted.content.is_eof()


def test_backups_of_a_live_partner_begin_where_that_one_ends():
    harness = Harness()
    for name, north_degrees in [("near", 0.0), ("far", 0.4)]:
        harness.add_subscriber(name, north_degrees)
        harness.add_subscriber(f"{name} backup", north_degrees, is_backup=True, first_url="east")
    harness.queue_alert()
    assert [name for name, _ in harness.drain_queues()] == ["near", "far", "far backup", "near backup"]


def test_backup_has_fewer_heartbeats_until_its_partner_is_down(monkeypatch):
    now, times = 0, {None: [], "east": []}
    monkeypatch.setattr(fanout, "get_uptime_s", lambda: now)
    worker = Fanout(time.time, lambda: b"status")
    for url, items in times.items():
        audience = Audience(is_backup=True, first_url=url)
        worker.add_subscriber(Subscriber(audience, -1, lambda _, items=items: items.append(now)))
    for now in range(101):
        if now == 80:
            worker.set_down_urls(frozenset({"east"}))
        while worker.has_work:
            worker.write_next_batch()
    assert times == {None: list(range(10, 101, 10)), "east": [4, 34, 64, 81, 91]}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('backup_urls = ["http://a"]\n[[domain]]\nname = "x"\nurls = ["http://b"]', "not both"),
        ('[[domain]]\nname = "x"\nurls = ["http://a"]\n[[domain]]\nname = "x"\nurls = ["http://b"]', "name"),
        ('[[domain]]\nname = "x"\nurls = ["http://a"]\n[[domain]]\nname = "y"\nurls = ["http://a/"]', "once"),
        ('gateway_url = "http://b"\n[[domain]]\nname = "x"\nurls = ["http://a"]', "is in no"),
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


async def test_simulated_page_puts_its_reconnection_off_until_both_streams_are_lost(
    start_gateway, monkeypatch, exit_stack
):
    monkeypatch.setattr(page_streams, "_TIMER_INTERVAL_S", 0.01)
    for name in ("_POSTPONED_DELAY_S_MIN", "_POSTPONED_DELAY_S_MAX"):
        monkeypatch.setattr(page_streams, name, 3600.0)
    gateways = [items[0] for items in (await start_domains(start_gateway, a=1, b=1, c=1, d=1)).values()]
    ranking = [Gateway(("127.0.0.1", item.config.port), item.url, item.url) for item in gateways]
    streams = page_streams.PageStreams(uses_tls=False)
    streams.add_page(ranking, Area.from_position(LATITUDE, LONGITUDE), lambda: print)
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(streams.run()))
    await wait_until(lambda: streams.open_count == 2)
    first = streams._streams[0]
    await gateways[0].stop()
    await wait_until(lambda: streams.open_count == 1)
    assert first.is_postponed and first.due_time > time.time() + 3000
    await gateways[1].stop()
    await wait_until(lambda: streams.open_count == 2 and set(first.page.choice.current) == set(ranking[2:]))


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
    for name in ("_TIMER_INTERVAL_S", "_POSTPONED_DELAY_S_MIN", "_POSTPONED_DELAY_S_MAX"):
        monkeypatch.setattr(page_streams, name, 0.01)
    domains = await start_domains(start_gateway, east=1, west=1, north=1, south=1)
    east, west, north, south = (items[0] for items in domains.values())
    listed = [
        Gateway(("127.0.0.1", items[0].config.port), name, items[0].url) for name, items in domains.items()
    ]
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


async def test_probe_of_a_simulated_page_holds_no_socket_while_it_waits_for_its_turn(monkeypatch, exit_stack):
    monkeypatch.setattr(page_streams, "_CONCURRENT_CONNECT_COUNT", 0)
    streams, gateway = page_streams.PageStreams(uses_tls=False), Gateway(("127.0.0.1", find_free_port()))
    descriptor_count = psutil.Process().num_fds()
    for _ in range(100):
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(streams._probe_gateway(gateway)))
    await asyncio.sleep(0)
    assert psutil.Process().num_fds() < descriptor_count + 50
