"""One topic for each area, and the test alarms, against a real ntfy server."""

import asyncio
import itertools
from collections import defaultdict

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway import alarm_tests
from quakemesh.gateway.api import Area, Coverage
from quakemesh.gateway.config import GatewayConfig, NtfyAreasConfig
from quakemesh.gateway.outputs.ntfy_areas import format_topic_suffix
from support.gateway.network import LATITUDE, LONGITUDE
from support.gateway.ntfy import NTFY, TOKEN, run_ntfy, subscribe_to_topics
from support.ports import find_free_port
from support.waiting import wait_until

# The epicenter's area, one beside it whose sensors are down, and one 220 km to the north.
COVERAGE = Coverage(LATITUDE, LONGITUDE, 300, rows=((0, 0, 0), (40, 0, 0)), lost_rows=((0, 1, 1),))
NEAR_TOPICS = [f"quake-{language}-3780n-{area}w" for language in ("en", "es") for area in (12215, 12220)]
FAR_TOPIC = "quake-en-3980n-12220w"
CODE = 16 * "a"


@pytest.fixture
async def config(tmp_path):
    if NTFY is None:
        pytest.skip("ntfy is not installed")
    async with run_ntfy(tmp_path) as url:
        yield NtfyAreasConfig(url, TOKEN)


@pytest.fixture
async def messages(config):
    async with subscribe_to_topics(config.url, [*NEAR_TOPICS, FAR_TOPIC, f"quake-test-{CODE}"]) as messages:
        yield messages


def list_topics(messages, *titles):
    return sorted(message["topic"] for message in messages if message["title"] in titles)


async def wait_for_near_topics(messages, *titles):
    await wait_until(lambda: set(list_topics(messages, *titles)) >= set(NEAR_TOPICS))


async def request_test(gateway, code=CODE, language="es", **options):
    body = {"code": code, "language": language}
    async with aiohttp.request("POST", f"{gateway.url}/v1/ntfy/test", json=body, **options) as response:
        return response.status, await response.text()


async def test_reached_areas_get_one_alarm_its_cancellation_and_its_explanation(
    network, start_gateway, config, messages
):
    gateway = await start_gateway(ntfy_areas=config)
    gateway.coverage = COVERAGE
    gateway.publish(network.issue_alert(magnitude=5.0))
    await wait_for_near_topics(messages, "Earthquake", "Sismo")
    assert {(item["topic"][6:8], item["title"], item["priority"]) for item in messages} == {
        ("en", "Earthquake", 5),
        ("es", "Sismo", 5),
    }
    gateway.publish(network.issue_alert(magnitude=5.1))
    gateway.publish(network.issue_alert(status="cancelled", magnitude=5.1))
    await wait_for_near_topics(messages, "Warning cancelled", "Alerta cancelada")
    gateway.publish(network.explain_alert(en="It was thunder."))
    await wait_for_near_topics(messages, "About an earlier warning", "Sobre una alerta anterior")
    # A topic gets its messages in order, so this one follows any that the far area was wrongly sent.
    gateway.publish(network.issue_alert("far", latitude=39.8, magnitude=5.0))
    await wait_until(lambda: FAR_TOPIC in list_topics(messages, "Earthquake"))
    assert sorted(item["topic"] for item in messages) == sorted([*3 * NEAR_TOPICS, FAR_TOPIC])


async def test_second_gateway_sends_only_what_the_first_has_not(network, start_gateway, config, messages):
    first = await start_gateway(ntfy_areas=msgspec.structs.replace(config, languages=("en",)))
    second = await start_gateway(ntfy_areas=config)
    first.coverage = second.coverage = COVERAGE
    first.publish(delivery := network.issue_alert(magnitude=5.0))
    await wait_until(lambda: len(messages) == 2)
    await first.stop()
    second.publish(delivery)
    await wait_for_near_topics(messages, "Earthquake", "Sismo")
    second.publish(network.issue_alert(status="cancelled", magnitude=5.0))
    await wait_for_near_topics(messages, "Warning cancelled", "Alerta cancelada")
    assert list_topics(messages, "Earthquake", "Sismo") == NEAR_TOPICS


async def test_spurious_refusal_of_a_valid_token_loses_no_message(
    network, start_gateway, config, messages, exit_stack
):
    async def refuse_two_of_three_messages(request):
        if request.method == "POST" and next(attempt_counters[request.path]) % 3 < 2:
            return web.Response(status=403)
        options = {"headers": request.headers, "data": await request.read()}
        async with aiohttp.request(request.method, config.url + request.path_qs, **options) as response:
            return web.Response(status=response.status, body=await response.read())

    attempt_counters = defaultdict(itertools.count)
    proxy = await exit_stack.enter_async_context(RawTestServer(refuse_two_of_three_messages))
    gateway = await start_gateway(ntfy_areas=msgspec.structs.replace(config, url=str(proxy.make_url("/"))))
    gateway.coverage = COVERAGE
    gateway.publish(network.issue_alert(magnitude=5.0))
    await wait_for_near_topics(messages, "Earthquake", "Sismo")
    gateway.publish(network.issue_alert(status="cancelled", magnitude=5.0))
    await wait_for_near_topics(messages, "Warning cancelled", "Alerta cancelada")


async def test_area_keeps_its_topic_after_a_restart_with_less_coverage(
    network, start_gateway, config, messages, tmp_path
):
    gateway = await start_gateway(ntfy_areas=config, history_file=tmp_path / "history")
    gateway.coverage = COVERAGE
    await wait_until((tmp_path / "history.ntfy-areas").exists)
    await gateway.stop()
    gateway = await start_gateway(ntfy_areas=config, history_file=tmp_path / "history")
    gateway.publish(network.issue_alert(magnitude=5.0))
    await wait_for_near_topics(messages, "Earthquake", "Sismo")


async def test_wrong_token_is_one_problem_in_the_health_report(start_gateway, config):
    async def get_problems():
        async with aiohttp.request("GET", f"{gateway.url}/health") as response:
            return (await response.json())["output_problems"]

    gateway = await start_gateway(ntfy_areas=msgspec.structs.replace(config, token="tk_" + 29 * "b"))
    gateway.coverage = COVERAGE
    problems = await wait_until(get_problems)
    assert list(problems) == ["ntfy_areas"] and "401" in problems["ntfy_areas"]
    async with aiohttp.request("GET", f"{gateway.url}/settings.json") as response:
        assert "tk_" not in await response.text()


async def test_test_alarm_reaches_only_the_private_topic_and_is_limited(
    start_gateway, config, messages, monkeypatch
):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    monkeypatch.setattr(alarm_tests, "COUNT_LIMITS", {"device": 2, "address": 3, "worker": 4})
    gateway = await start_gateway(ntfy_areas=config)
    for code, language in [("en-3780n-12220w", "en"), (f"{CODE},{FAR_TOPIC}", "en"), (CODE, "xx")]:
        status, text = await request_test(gateway, code, language)
        assert status == 400 and ("code" in text or "language: expected one of" in text)
    for code, address, expected_scope in [
        (CODE, "192.0.2.1", None),
        (CODE, "192.0.2.1", None),
        (CODE, "192.0.2.2", "device"),
        (16 * "b", "192.0.2.1", None),
        (16 * "c", "192.0.2.1", "address"),
        (16 * "c", "192.0.2.2", None),
        (16 * "d", "192.0.2.3", "worker"),
    ]:
        status, text = await request_test(gateway, code, headers={"X-Forwarded-For": address})
        assert (status, f"each {expected_scope}" in text) == ((429, True) if expected_scope else (204, False))
    await wait_until(lambda: len(messages) >= 2)
    expected = (f"quake-test-{CODE}", "Alarma de prueba: no hay sismo", 5)
    assert [(item["topic"], item["title"], item["priority"]) for item in messages] == 2 * [expected]


async def test_test_alarms_keep_to_their_daily_quota(start_gateway, config, monkeypatch):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    gateway = await start_gateway(ntfy_areas=msgspec.structs.replace(config, daily_test_count_max=2))
    assert [(await request_test(gateway, 16 * digit))[0] for digit in "123"] == [204, 204, 429]


async def test_alert_that_begins_during_the_delay_stops_the_test_alarm(
    network, start_gateway, config, monkeypatch
):
    class Clock:
        @staticmethod
        async def sleep(_delay_s):
            gateway.publish(network.issue_alert())
            await asyncio.sleep(0)

    monkeypatch.setattr(alarm_tests, "asyncio", Clock)
    gateway = await start_gateway(ntfy_areas=config)
    assert await request_test(gateway) == (409, "an alert is live; ask for the test alarm later")


async def test_test_alarm_reports_a_server_that_is_down(start_gateway, monkeypatch):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    gateway = await start_gateway(ntfy_areas=NtfyAreasConfig(f"http://127.0.0.1:{find_free_port()}"))
    assert (await request_test(gateway))[0] == 503


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ('url = "https://ntfy.example.org/topic"', "ntfy_areas.url"),
        ('url = "https://ntfy.example.org"\nlanguages = ["fr"]', "expected one of en, es"),
        ('url = "https://ntfy.example.org"\ntopic_prefix = "a/b"', "topic_prefix"),
    ],
)
def test_invalid_table_is_refused_with_its_key(tmp_path, lines, message):
    upstream = '[upstream]\nurls = ["https://a.example.org"]\nnetwork_key = "00"'
    (path := tmp_path / "gateway.toml").write_text(f"{upstream}\n[ntfy_areas]\n{lines}")
    with pytest.raises(InputError, match=message):
        read_toml(path, GatewayConfig)


def test_topic_names_give_the_hemispheres():
    areas = [Area.from_position(*position) for position in [(-33.46, 151.21), (0.01, -0.01), (-0.04, -70.66)]]
    assert [format_topic_suffix(area, "en") for area in areas] == [
        "en-3345s-15120e",
        "en-0n-0e",
        "en-5s-7065w",
    ]
