"""What late subscribers, restarted gateways and the organizer's commands learn of earlier alerts."""

import asyncio
import tarfile
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace

from quakemesh.administration.order_submission import Order, OrderSubmission, UnconfirmedOrderError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.gateway.config import GatewayConfig, NtfyConfig, UpstreamConfig, WebhookConfig
from quakemesh.gateway.feed import FeedState, ShadowWarning, StatusUpdate
from quakemesh.gateway.history_file import decode_history
from quakemesh.gateway.server import run_gateway
from quakemesh.gateway.subscription import Subscription
from quakemesh.gateway.trust import TrustStore
from quakemesh.member.endpoint import MeshConfig
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.explanations import RenewedExplanation
from support.gateway.network import (
    LATITUDE,
    LONGITUDE,
    WEBHOOK_SECRET,
    build_past_delivery,
    build_state,
    open_stream,
)
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_for_port, wait_until


@pytest.fixture
def start_chained_gateway(network, exit_stack):
    async def start(upstream, **config_fields):
        config = GatewayConfig(
            port=find_free_port(),
            upstream=UpstreamConfig((upstream.url,), network.network_key),
            **config_fields,
        )
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
        await wait_for_port(config.port)
        return f"http://127.0.0.1:{config.port}"

    return start


@pytest.fixture
def cancel_event(network):
    return lambda event_id, url, timeout_s: OrderSubmission(
        network.signing_key, network.roster, Order(event_id), [url], None
    ).execute(timeout_s)


async def test_new_chained_gateway_serves_a_cancellation_of_hours_ago_only_on_request(
    network, gateway, start_chained_gateway
):
    network.clock_offset_s = -7200
    gateway.publish(network.issue_alert("old", status="cancelled"))
    network.clock_offset_s = 0
    url = await start_chained_gateway(gateway)
    async with open_stream(url, "?since=0") as read_alert:
        event_type, record = await read_alert()
    assert (event_type, record["event_id"], record["status"]) == ("expired", "old", "cancelled")
    async with open_stream(url) as read_alert:
        gateway.publish(network.issue_alert("new"))
        assert (await read_alert())[1]["event_id"] == "new"


async def test_past_version_never_sounds_but_its_cancellation_is_sent(network, start_gateway, start_receiver):
    ntfy = await start_receiver()
    gateway = await start_gateway(ntfy=(NtfyConfig(ntfy.url, LATITUDE, LONGITUDE),))
    gateway.publish(replace(network.issue_alert(), deadline=0.0))
    async with open_stream(gateway.url) as read_alert:
        assert (await read_alert())[0] == "expired"
    gateway.publish(build_past_delivery(network.issue_alert(status="cancelled").certificate, "a"))
    (request,) = await ntfy.wait_for_requests(1)
    assert (request.headers["Title"], request.headers["Sequence-ID"]) == ("Warning cancelled", "a")


@pytest.mark.parametrize("is_shadow_mode", [False, True])
async def test_cancellation_of_an_expired_alert_is_confirmed(
    network, start_gateway, cancel_event, tmp_path, is_shadow_mode
):
    gateway = await start_gateway(
        is_shadow_mode=is_shadow_mode, mesh=MeshConfig(network.network_key, tmp_path, tmp_path), upstream=None
    )
    gateway.publish(network.issue_alert(age_s=3600, is_shadow=is_shadow_mode))
    command = asyncio.create_task(cancel_event("a", gateway.url, TIMEOUT_S))
    await wait_until(lambda: gateway.orders)
    gateway.publish(Delivery(gateway.orders[0].order.certificate, "a"))
    assert (await command).alert.status == "cancelled"


async def test_each_failure_of_a_cancellation_has_its_own_message(
    network, start_gateway, cancel_event, tmp_path
):
    async def wait_for_message(event_id, text):
        async def has_message():
            with pytest.raises(UnconfirmedOrderError) as error:
                await cancel_event(event_id, gateway.url, 0.5)
            return text in str(error.value)

        await wait_until(has_message)

    gateway = await start_gateway(mesh=MeshConfig(network.network_key, tmp_path, tmp_path), upstream=None)
    gateway.publish(network.issue_alert())
    await wait_for_message("b", "no recent event has this ID")
    await wait_for_message("a", "no gateway delivered the signed order")
    await gateway.stop()
    await wait_for_message("a", "no gateway accepted the order")


async def test_shadow_warning_stays_hidden_after_a_restart_but_can_be_cancelled(
    network, start_gateway, cancel_event, tmp_path
):
    mesh = MeshConfig(network.network_key, tmp_path, tmp_path)
    gateway = await start_gateway(history_file=tmp_path / "history", mesh=mesh, upstream=None)
    gateway.publish(network.issue_alert("trial", is_shadow=True))
    await gateway.stop()
    await gateway.start()
    command = asyncio.create_task(cancel_event("trial", gateway.url, TIMEOUT_S))
    await wait_until(lambda: gateway.orders)
    gateway.publish(Delivery(gateway.orders[0].order.certificate, "trial"))
    await command
    gateway.publish(network.issue_alert("real"))
    async with open_stream(gateway.url) as read_alert:
        assert (await read_alert())[1]["event_id"] == "real"


async def test_shadow_cancellation_ends_the_other_sides_public_warning(network, gateway):
    async with open_stream(gateway.url) as read_alert:
        gateway.publish(network.issue_alert("b"))
        await read_alert()
        gateway.publish(network.issue_alert(status="cancelled", linked_event_ids=("b",), is_shadow=True))
        assert (await read_alert())[1].items() >= {"status": "cancelled", "warning_id": "b"}.items()


async def test_shadow_mode_passes_only_drills_and_the_updates_of_earlier_warnings(
    network, gateway, start_chained_gateway
):
    async def is_shadow_mode():
        async with aiohttp.request("GET", f"{url}/health") as response:
            return (await response.json())["shadow_mode"]

    url = await start_chained_gateway(gateway)
    async with open_stream(url) as read_alert:
        gateway.publish(network.issue_alert("earlier"))
        await read_alert()
        gateway.is_shadow_mode = True
        await wait_until(is_shadow_mode)
        for fields in ({"event_id": "earlier", "status": "cancelled"}, {"event_id": "drill", "drill": True}):
            gateway.publish(network.issue_alert("hidden", is_shadow=True))
            gateway.publish(network.issue_alert(**fields))
            assert (await read_alert())[1].items() >= fields.items()
    async with open_stream(gateway.url) as read_alert:
        assert [(await read_alert())[1]["event_id"] for _ in range(2)] == ["earlier", "drill"]


@pytest.mark.parametrize("is_shadow_mode", [False, True])
@pytest.mark.parametrize("is_cancelled_before_start", [False, True])
async def test_restarted_chained_gateway_cancels_where_only_an_earlier_version_sounded(
    network, gateway, start_chained_gateway, start_receiver, is_cancelled_before_start, is_shadow_mode
):
    ntfy = await start_receiver()
    for magnitude in (6.0, 2.0):
        gateway.publish(network.issue_alert(magnitude=magnitude, age_s=40))
    gateway.is_shadow_mode = is_shadow_mode
    gateway.publish(StatusUpdate(True, is_shadow_mode=is_shadow_mode))
    cancellation = network.issue_alert(magnitude=2.0, age_s=40, status="cancelled")
    if is_cancelled_before_start:
        gateway.publish(cancellation)
    url = await start_chained_gateway(gateway, ntfy=(NtfyConfig(ntfy.url, LATITUDE + 0.1, LONGITUDE),))
    async with open_stream(url) as read_alert:
        await read_alert()
    gateway.publish(cancellation)
    assert [request.headers["Title"] for request in await ntfy.wait_for_requests(1)] == ["Warning cancelled"]


@pytest.mark.parametrize("age_s", [0, 40])
async def test_restarted_chained_gateway_on_a_slow_link_cancels_its_cap_messages(
    network, gateway, start_chained_gateway, start_receiver, exit_stack, age_s
):
    async def forward_slowly(request):
        async with aiohttp.request("GET", gateway.url + request.path_qs) as upstream:
            await (response := web.StreamResponse()).prepare(request)
            async for line in upstream.content:
                await response.write(line)
                await asyncio.sleep(0.02)
        return response

    proxy, receiver = (
        await exit_stack.enter_async_context(RawTestServer(forward_slowly)),
        await start_receiver(),
    )
    for status in ("active", "active", "cancelled"):
        gateway.publish(network.issue_alert(age_s=age_s, status=status))
    await start_chained_gateway(
        SimpleNamespace(url=str(proxy.make_url("/"))),
        webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET, "cap"),),
    )
    (request,) = await receiver.wait_for_requests(1)
    assert b"Cancel" in request.body and request.body.count(b",a-") == 2


async def test_stop_writes_the_changes_that_followed_a_slow_write(
    network, start_gateway, tmp_path, monkeypatch
):
    def replace_slowly(*arguments, **options):
        time.sleep(0.2)
        replace_file(*arguments, **options)

    gateway = await start_gateway(history_file=tmp_path / "history")
    gateway.publish(network.issue_alert("stored"))
    await gateway.wait_for_storage("stored", sent_count=0)
    monkeypatch.setattr("quakemesh.member.warning_store.replace_file", replace_slowly)
    monkeypatch.setattr("quakemesh.member.warning_store._FINAL_WRITE_TIMEOUT_S", TIMEOUT_S)
    for event_id in ("first", "second"):
        gateway.publish(network.issue_alert(event_id))
        await asyncio.sleep(0.25)
    await gateway.stop()
    assert b"second" in gateway.history_file.read_bytes()


async def test_stored_history_is_not_served_before_the_keys(network, start_gateway, tmp_path):
    """Without them, a subscriber cannot verify it."""
    gateway = await start_gateway(history_file=tmp_path / "history")
    gateway.publish(network.issue_alert("stored", age_s=40))
    await gateway.wait_for_storage("stored", sent_count=0)
    await gateway.stop()
    upstream = UpstreamConfig((gateway.url,), network.network_key, gateway.history_file)
    config = GatewayConfig(port=find_free_port(), upstream=upstream)
    task = asyncio.create_task(run_gateway(config))
    try:
        await wait_for_port(config.port)
        async with open_stream(f"http://127.0.0.1:{config.port}") as read_alert:
            read_task = asyncio.create_task(read_alert())
            assert not (await asyncio.wait([read_task], timeout=1.5))[0]
            gateway.history_file = None
            await gateway.start()
            assert (await read_task)[0] == "expired"
    finally:
        await cancel_task(task)


async def test_subscriber_that_catches_up_gets_an_event_before_its_explanation(network, gateway):
    gateway.publish(network.issue_alert())
    gateway.publish(network.explain_alert(en="Thunder."))
    updates = []
    subscription = Subscription(
        [gateway.url], TrustStore(network.network_key), lambda _url: None, on_update=updates.append
    )
    async with subscription:
        await asyncio.sleep(0.5)
        await subscription.receive_state()
        assert updates == []
        task = asyncio.create_task(subscription.receive_state())
        await wait_until(lambda: updates)
        await cancel_task(task)


async def test_chained_gateway_does_not_repeat_a_renewed_explanation(
    network, gateway, start_chained_gateway, start_receiver
):
    receiver = await start_receiver()
    await start_chained_gateway(gateway, webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET),))
    for event_id, age_s in (("a", 0), ("b", 300)):
        gateway.publish(network.issue_alert(event_id, origin_time=time.time() - age_s))
    await receiver.wait_for_requests(2)
    gateway.publish(network.explain_alert(age_s=1, en="Thunder."))
    await receiver.wait_for_requests(3)
    renewed = network.explain_alert(en="Thunder.")
    gateway.publish(RenewedExplanation(renewed.explanation, renewed.signature))
    gateway.publish(network.explain_alert("b", en="A blast."))
    assert b"A blast." in (await receiver.wait_for_requests(4))[3].body


async def test_lagging_source_does_not_revive_a_stored_cancellation(network, start_gateway, tmp_path):
    gateway, active = await start_gateway(history_file=tmp_path / "history"), network.issue_alert()
    gateway.publish(network.issue_alert(status="cancelled"))
    await gateway.stop()
    await gateway.start()
    gateway.publish(active)
    async with open_stream(gateway.url) as read_alert:
        assert (await read_alert())[1]["status"] == "cancelled"


@pytest.mark.parametrize("is_disk_slow", [False, True])
async def test_restored_warning_still_sounds_and_keeps_its_cap_messages(network, gateway, is_disk_slow):
    first, second = network.issue_alert(), network.issue_alert()
    earlier = FeedState()
    for delivery in (first, second):
        earlier.apply_update(build_state(delivery))
    restored = [earlier.cap_log.export_history(), build_past_delivery(second.certificate, "a")]
    async with open_stream(gateway.url) as read_alert:
        for delivery in [second, *restored] if is_disk_slow else [*restored, second]:
            gateway.publish(delivery)
            await asyncio.sleep(0.05)
        event_type, record = await read_alert()
    assert (event_type, record["version"]) == ("alert", second.certificate.alert.version)
    async with aiohttp.request("GET", f"{gateway.url}/v1/cap") as response:
        assert (await response.text()).count("<entry>") == 2
    async with aiohttp.request("GET", f"{gateway.url}/v1/cap/a-{record['version']}.xml") as response:
        assert f",a-{first.certificate.alert.version}," in await response.text()


async def test_new_stream_has_100_events_of_many_versions(network, gateway):
    certificate = network.issue_alert(age_s=60).certificate
    for index in range(2000):
        alert = replace(certificate.alert, event_id=f"e{index // 20}", version=index)
        gateway.publish(Delivery(replace(certificate, alert=alert), alert.event_id, 0.0))
    async with open_stream(gateway.url, "?since=0") as read_alert:
        assert len({(await read_alert())[1]["event_id"] for _ in range(100)}) == 100


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_step_of_the_hosts_clock_does_not_move_the_time_before_the_next_status(monkeypatch, step_s):
    get_true_time, state = time.time, FeedState(lambda: time.time())
    state.apply_update(StatusUpdate(True))
    monkeypatch.setattr(time, "time", lambda: get_true_time() + step_s)
    assert state.get_time() == pytest.approx(get_true_time(), abs=10)


@pytest.mark.parametrize("release", ["0.2.0", "07bd3b8"])
def test_history_of_an_earlier_release_is_restored_whole(release):
    with tarfile.open(Path(__file__).parents[1] / f"released/{release}.tar.xz") as archive:
        (name,) = (name for name in archive.getnames() if name.endswith("member.history.msgpack"))
        content = archive.extractfile(name).read()
    history, state = decode_history(content), FeedState()
    for update in (*history.states, *map(ShadowWarning, history.shadow_states)):
        state.apply_update(state.merge_update(update))
    deliveries, explanations, withheld = msgspec.msgpack.decode(content)
    assert len(state.cap_log.entries) == len(deliveries) > 0
    assert sum(warning.explanation is not None for warning in state.warnings) == len(explanations)
    assert sum(len(warning.versions) for warning in state.shadow_warnings) == len(withheld)


@pytest.mark.parametrize("stored_ids", ["a", "b", "ab"])
def test_second_id_joins_its_warning_although_the_source_has_not_seen_the_stored_one(network, stored_ids):
    def merge_version(event_id, warning_id, **fields):
        delivery = network.issue_alert(
            event_id, warning_id=warning_id, **{"origin_time": origin_time} | fields
        )
        return state.merge_update(build_state(delivery)).warning_id

    state, origin_time = FeedState(), time.time() - 60
    for event_id in stored_ids:
        state.merge_update(
            build_state(network.issue_alert(event_id, origin_time=origin_time)).clear_deadlines()
        )
    assert merge_version("b" if "a" in stored_ids else "a", None) == stored_ids[0]
    assert merge_version("drill", None, drill=True) == "drill"
    assert merge_version("next", None, origin_time=origin_time + 4, separation_ms=4000) == "next"


async def test_well_located_quake_sounds_after_a_restored_rough_one(network, gateway):
    second = network.issue_alert("second", age_s=-TIMEOUT_S)
    origin_time = second.certificate.alert.solution.origin_time - 13
    rough = network.issue_alert("rough", age_s=45, origin_time=origin_time, horizontal_uncertainty_km=35.0)
    async with open_stream(gateway.url) as read_alert:
        gateway.publish(build_past_delivery(rough.certificate, "rough"))
        await read_alert()
        gateway.publish(second)
        assert (await read_alert())[1]["warning_id"] == "second"
