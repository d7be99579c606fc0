"""Receivers whose keys or stored records arrive after the alerts that need them."""

import asyncio

import pytest

from quakemesh.gateway import sources
from quakemesh.gateway.api import REPLAY_DURATION_S, Coverage
from quakemesh.gateway.config import NtfyAreasConfig, NtfyConfig
from quakemesh.gateway.feed import EpochsUpdate, StatusUpdate
from quakemesh.gateway.outputs.ntfy_areas import AreaPublisher
from quakemesh.gateway.outputs.output import Output
from quakemesh.gateway.subscription import Subscription
from quakemesh.member.warning_store import WarningStore
from support.gateway.network import LATITUDE, LONGITUDE, Client, Gateway, build_past_delivery, build_state
from support.gateway.separate_quakes import SeparateQuakes
from support.waiting import cancel_task, wait_until

HISTORY_EVENT_COUNT = 40


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture
def delay_reads(monkeypatch):
    """Return a function that stalls the reads of stored records until the event that it returns is set."""

    def delay():
        async def load_late(store, load_file=WarningStore._load_file):
            if store.path.suffix:
                await is_disk_ready.wait()
            await load_file(store)

        is_disk_ready = asyncio.Event()
        monkeypatch.setattr(WarningStore, "_load_file", load_late)
        return is_disk_ready

    return delay


def publish_live_alert_and_history(network, gateway):
    gateway.publish(network.issue_alert("live", age_s=-600))
    for index in range(HISTORY_EVENT_COUNT):
        gateway.publish(network.issue_alert(f"old{index}", age_s=60))


async def test_client_that_connects_before_its_gateway_has_keys_gets_the_live_alert(
    network, start_gateway, exit_stack, monkeypatch
):
    async def run_without_keys(gateway, publish, run=Gateway.run):
        await has_uplink.wait()
        await run(gateway, publish)

    async def record_heartbeat(*arguments, handle_heartbeat=Subscription._handle_heartbeat):
        if not has_uplink.is_set():
            has_uplink.set()
            await asyncio.sleep(0)
            publish_live_alert_and_history(network, gateway)
        await handle_heartbeat(*arguments)

    has_uplink = asyncio.Event()
    monkeypatch.setattr(Gateway, "run", run_without_keys)
    monkeypatch.setattr(Subscription, "_handle_heartbeat", record_heartbeat)
    gateway = await start_gateway()
    client = Client([gateway.url], network.network_key)
    exit_stack.push_async_callback(cancel_task, client.task)
    assert (await client.wait_for_alerts(1))[0].alert.event_id == "live"


async def test_live_alert_outlasts_a_replay_that_precedes_its_keys(network, gateway, connect_client, caplog):
    client = await connect_client(gateway.url)
    network.add_member()
    network.change_epoch((6, 4, 3, 2, 1))
    publish_live_alert_and_history(network, gateway)
    await wait_until(lambda: caplog.text.count("cannot verify") > HISTORY_EVENT_COUNT)
    gateway.publish(sources.build_keys_update(network.roster))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    assert (await client.wait_for_alerts(1))[0].alert.event_id == "live"


@pytest.mark.parametrize("age_s", [0, 2 * REPLAY_DURATION_S])
async def test_client_with_a_slow_state_file_gets_its_cancellation(
    network, gateway, connect_client, tmp_path, delay_reads, age_s
):
    client = await connect_client(gateway.url, state_file=(state_file := tmp_path / "state.msgpack"))
    gateway.publish(network.issue_alert())
    await client.wait_for_alerts(1)
    await cancel_task(client.task)
    network.clock_offset_s = -age_s
    gateway.publish(network.issue_alert(status="cancelled"))
    network.clock_offset_s = 0
    is_disk_ready = delay_reads()
    client = await connect_client(gateway.url, state_file=state_file)
    gateway.publish(network.issue_alert("drill", drill=True))
    await client.wait_for_alerts(1)
    is_disk_ready.set()
    assert (await client.wait_for_alerts(2))[1].alert.status == "cancelled"


async def test_output_with_slow_records_cancels_an_alarm_that_the_cancellations_area_omits(
    network, start_gateway, start_receiver, tmp_path, delay_reads
):
    def list_titles():
        return [request.headers["Title"] for request in receiver.requests]

    receiver = await start_receiver()
    topic = NtfyConfig(f"{receiver.url}/area", LATITUDE + 0.3, LONGITUDE)
    gateway = await start_gateway(ntfy=(topic,), history_file=tmp_path / "history")
    gateway.publish(network.issue_alert(magnitude=7.0))
    await gateway.wait_for_storage("active", sent_count=1)
    await gateway.stop()
    is_disk_ready = delay_reads()
    await gateway.start()
    network.newest_alerts.clear()
    gateway.publish(network.issue_alert(status="cancelled", magnitude=2.0))
    await gateway.wait_for_storage("cancelled", sent_count=1)
    is_disk_ready.set()
    await wait_until(lambda: "Warning cancelled" in list_titles())


async def test_restarted_client_sounds_once_and_cancels_where_it_sounded(
    network, gateway, connect_client, tmp_path
):
    options = {"position": (LATITUDE + 0.3, LONGITUDE), "state_file": tmp_path / "state"}
    gateway.publish(network.issue_alert(magnitude=7.0, age_s=-600))
    first = await connect_client(gateway.url, **options)
    await first.wait_for_alerts(1)
    await cancel_task(first.task)
    second = await connect_client(gateway.url, **options)
    await second.wait_for_alerts(1)
    network.newest_alerts.clear()
    gateway.publish(network.issue_alert(status="cancelled", magnitude=2.0))
    await second.wait_for_alerts(2)
    assert [alert.alarm for alert in first.alerts + second.alerts] == ["sound", None, "cancel"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an alarm must not wait for its record's write")
async def test_client_that_dies_before_its_write_gets_the_cancellation(
    network, gateway, connect_client, tmp_path, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr("quakemesh.member.warning_store.replace_file", lambda *_arguments, **_options: None)
        client = await connect_client(gateway.url, state_file=tmp_path / "state")
        gateway.publish(network.issue_alert())
        await client.wait_for_alerts(1)
        await cancel_task(client.task)
    gateway.publish(network.issue_alert(status="cancelled"))
    client = await connect_client(gateway.url, state_file=tmp_path / "state")
    gateway.publish(network.issue_alert("drill", drill=True))
    assert (await client.wait_for_alerts(1))[0].alert.status == "cancelled"


def test_area_publisher_plans_no_topic_for_an_old_history(network, monkeypatch):
    """With 1,000 areas, that would delay an alarm by seconds after every start."""
    publisher, planned_ids = AreaPublisher(NtfyAreasConfig("http://127.0.0.1"), None, print), set()
    monkeypatch.setattr(Output, "_plan_messages", lambda _output, event_id: planned_ids.add(event_id))
    for index, rows in enumerate((((0, 0, 0),), ((0, 0, 1),))):
        publisher.publish_update(StatusUpdate(True, coverage=Coverage(LATITUDE, LONGITUDE, 100, rows)))
        network.clock_offset_s = -100
        for status in ("active", "cancelled"):
            delivery = network.issue_alert(f"{status}{index}", status=status)
            publisher.publish_update(
                build_state(build_past_delivery(delivery.certificate, f"{status}{index}"))
            )
    assert planned_ids == {"cancelled0", "cancelled1"}
