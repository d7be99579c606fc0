"""What phones get from a real ntfy server with the manual's settings, and which settings are reported."""

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from quakemesh.gateway.api import Coverage
from quakemesh.gateway.config import NtfyAreasConfig, NtfyConfig
from quakemesh.gateway.feed import StatusUpdate
from quakemesh.gateway.outputs import claims, ntfy, ntfy_ringing, ntfy_server
from quakemesh.gateway.outputs.ntfy_areas import AreaPublisher, format_topic_suffix, list_covered_areas
from support.gateway.network import LATITUDE, LONGITUDE, build_state
from support.gateway.ntfy import NTFY, TOKEN, read_documented_settings, run_ntfy, subscribe_to_topics
from support.gateway.separate_quakes import SeparateQuakes
from support.waiting import cancel_task, wait_until

pytestmark = pytest.mark.skipif(NTFY is None, reason="ntfy is not installed")

TOPIC = "quake-hills"
ONE_AREA = Coverage(LATITUDE, LONGITUDE, 100, rows=((0, 0, 0),))
CITY = Coverage(LATITUDE, LONGITUDE, 100, rows=tuple((row, -5, 5) for row in range(-5, 6)))


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture
async def url(tmp_path):
    async with run_ntfy(tmp_path) as url:
        yield url


@pytest.fixture
async def events(url):
    async with subscribe_to_topics(url, [TOPIC], ("message", "message_clear", "message_delete")) as events:
        yield events


@pytest.fixture
def start_proxy(exit_stack):
    """`intercept` can delay a request, or return its response."""

    async def start(url, intercept):
        async def forward_request(request):
            options = {"headers": request.headers, "data": await request.read()}
            if (response := await intercept(request)) is not None:
                return response
            if request.path.endswith("/json") and "poll" not in request.query:
                return web.Response()
            async with aiohttp.request(request.method, url + request.path_qs, **options) as response:
                return web.Response(status=response.status, body=await response.read())

        proxy = await exit_stack.enter_async_context(RawTestServer(forward_request))
        return str(proxy.make_url("")).rstrip("/")

    return start


@pytest.fixture
def start_publisher(exit_stack):
    """Return a publisher in this process, whose `statuses` grows."""

    async def start(url, coverage=ONE_AREA):
        statuses = []
        publisher = AreaPublisher(NtfyAreasConfig(url, TOKEN, languages=("en",)), None, statuses.append)
        publisher.statuses = statuses
        publisher.publish_update(StatusUpdate(True, coverage=coverage))
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(publisher.run(lambda: None)))
        await wait_until(lambda: statuses)
        return publisher

    return start


def build_table(url):
    return (NtfyConfig(f"{url}/{TOPIC}", LATITUDE, LONGITUDE, token=TOKEN),)


def list_kinds(events):
    """The Android app loops its sound from a message of priority 5 until any clear or deletion."""
    return [event.get("title", "stop") for event in events]


async def test_claims_and_checks_never_reach_a_phone(network, start_gateway, url, events):
    gateways = [await start_gateway(ntfy=build_table(url)) for _ in range(2)]
    gateways[0].publish(alarm := network.issue_alert(age_s=-600))
    await wait_until(lambda: "Earthquake" in list_kinds(events))
    gateways[1].publish(alarm)
    gateways[1].publish(network.issue_alert("drill", drill=True))
    await wait_until(lambda: any(event["sequence_id"] == "drill" for event in events))
    assert [(event["event"], event["sequence_id"]) for event in events] == [
        ("message", "a"),
        ("message", "drill"),
    ]


async def test_cancellation_stops_the_sound_only_when_no_other_alarm_is_current(
    network, start_gateway, url, events, monkeypatch
):
    monkeypatch.setattr(ntfy_ringing, "_RETRY_DELAY_S", 0.05)
    gateway = await start_gateway(ntfy=build_table(url))
    for event_id in "ab":
        gateway.publish(network.issue_alert(event_id))
    await wait_until(lambda: len(events) == 2)
    gateway.publish(network.issue_alert("b", age_s=60))
    gateway.publish(network.issue_alert("a", status="cancelled"))
    await wait_until(lambda: len(events) == 3)
    await asyncio.sleep(0.5)
    gateway.publish(network.issue_alert("b", status="cancelled"))
    await wait_until(lambda: "stop" in list_kinds(events))
    assert list_kinds(events)[:5] == [*2 * ["Earthquake"], *2 * ["Warning cancelled"], "stop"]
    assert events[4]["sequence_id"] not in "ab"


async def test_sound_of_an_old_alarm_is_stopped(network, start_gateway, url, events, monkeypatch):
    monkeypatch.setattr(ntfy, "REPLACEMENT_DELAY_S", 1)
    gateway = await start_gateway(ntfy=build_table(url))
    gateway.publish(network.issue_alert())
    await wait_until(lambda: "Earthquake" in list_kinds(events))
    gateway.publish(network.issue_alert(age_s=60))
    await wait_until(lambda: "stop" in list_kinds(events[list_kinds(events).index("Earthquake") :]))


async def test_restarted_gateway_stops_an_alarm_of_which_only_the_replacement_is_cached(
    start_gateway, url, events
):
    headers = {"Title": "Earlier warning", "Sequence-ID": "a", "Authorization": f"Bearer {TOKEN}"}
    async with aiohttp.request("POST", f"{url}/{TOPIC}", headers=headers, raise_for_status=True):
        await start_gateway(ntfy=build_table(url))
    await wait_until(lambda: list_kinds(events) == ["Earlier warning", "stop"])


async def test_two_gateways_post_a_notice_once(network, start_gateway, url, events, monkeypatch):
    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 3.0)  # A loaded machine does not exceed it.
    gateways = [await start_gateway(ntfy=build_table(url)) for _ in range(2)]
    notice = network.explain_alert("notice", en="A drill follows.")
    for gateway in gateways:
        gateway.publish(notice)
    await wait_until(lambda: any(event.get("message") == "A drill follows." for event in events))
    for index, gateway in enumerate(gateways):
        gateway.publish(network.explain_alert("notice", age_s=-60 * (index + 1), en=f"Notice {index}."))
        await wait_until(lambda text=f"Notice {index}.": any(item.get("message") == text for item in events))
    assert [event.get("message") for event in events].count("A drill follows.") == 1


async def test_100_phones_behind_one_address_get_the_alarm(network, start_gateway, url, exit_stack):
    connector = aiohttp.TCPConnector(local_addr=("127.0.0.2", 0), limit=0)
    session = await exit_stack.enter_async_context(aiohttp.ClientSession(connector=connector))
    phones = [await exit_stack.enter_async_context(session.get(f"{url}/{TOPIC}/json")) for _ in range(100)]
    assert {phone.status for phone in phones} == {200}
    (await start_gateway(ntfy=build_table(url))).publish(network.issue_alert(age_s=-600))
    for phone in phones:
        assert await phone.content.readuntil(b'"priority":5')


def test_manual_lifts_the_limit_on_new_topics_of_later_servers():
    assert read_documented_settings()["visitor-topic-creation-limit-burst"] == 0


@pytest.mark.parametrize(
    ("settings", "advice"),
    [
        ({}, None),
        ({"visitor-subscription-limit": 30}, "raise visitor-subscription-limit"),
        ({"global-topic-limit": 50}, "raise global-topic-limit"),
        ({"cache-duration": "12h"}, "an expired alarm for 720 minutes"),
        ({"visitor-request-limit-exempt-hosts": "127.0.0.2"}, "behind-proxy"),
    ],
)
async def test_server_that_cannot_serve_is_reported(start_publisher, tmp_path, settings, advice):
    async with run_ntfy(tmp_path, **settings) as url:
        problem = (await start_publisher(url, CITY)).statuses[0].problem
    assert problem is None if advice is None else advice in problem


async def test_limit_on_new_topics_is_reported_and_not_taken_for_that_on_requests(
    url, start_proxy, start_publisher
):
    """The response is that of ntfy 2.23 and later."""

    async def refuse_areas(request):
        if "quake-en-" in request.path:
            return web.Response(status=429, text='{"code":42911,"http":429,"error":"limit reached"}')

    publisher = await start_publisher(await start_proxy(url, refuse_areas), CITY)
    assert publisher.statuses[0].problem == "it refuses new topics; set visitor-topic-creation-limit-burst: 0"
    assert publisher._server.is_exempt


async def test_second_gateway_repeats_no_alarm_while_a_distant_one_works_through_a_city(
    network, url, start_proxy, start_publisher, monkeypatch
):
    """The first needs 4 s for its topics, and the second's polls would need 5 s one topic at a time."""

    async def delay_request(_request):
        await asyncio.sleep(0.5)

    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 2.0)
    topics = [f"quake-{format_topic_suffix(area, 'en')}" for area in list_covered_areas(CITY)]
    distant_url = await start_proxy(url, delay_request)
    publishers = await asyncio.gather(*(start_publisher(distant_url, CITY) for _ in range(2)))
    async with subscribe_to_topics(url, topics) as messages:
        state = build_state(network.issue_alert(magnitude=8.0, age_s=-600))
        publishers[0].publish_update(state)
        await wait_until(lambda: messages)
        publishers[1].publish_update(state)
        outputs = [output for publisher in publishers for output in publisher._list_outputs()]
        await wait_until(lambda: not any(output._queue for output in outputs))
        await wait_until(lambda: len(messages) >= len(topics))
    assert sorted(message["topic"] for message in messages) == sorted(topics)


async def test_problem_ends_with_the_outage_in_which_an_alarm_expired(
    network, url, start_proxy, start_publisher, monkeypatch, caplog
):
    async def refuse_while_down(_request):
        return web.Response(status=502) if is_down else None

    monkeypatch.setattr(ntfy_server, "CHECK_INTERVAL_S", 0.2)
    is_down = False
    publisher = await start_publisher(await start_proxy(url, refuse_while_down))
    is_down = True
    publisher.publish_update(build_state(network.issue_alert(age_s=27)))
    await wait_until(lambda: "dropped an expired" in caplog.text and publisher.statuses[-1].problem)
    is_down = False
    await wait_until(lambda: publisher.statuses[-1].problem is None)
