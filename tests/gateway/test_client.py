import asyncio
import json
import sys

import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.gateway import network_clock
from quakemesh.gateway.client import subscribe
from quakemesh.gateway.config import UpstreamConfig
from quakemesh.gateway.feed import EpochsUpdate, FeedState, StatusUpdate
from quakemesh.gateway.server import run_gateway
from quakemesh.gateway.sources import build_keys_update
from quakemesh.gateway.subscription import Subscription
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.redaction import redact_certificate
from quakemesh.warning.state import AlertVersion, WarningState
from support.gateway.network import LATITUDE, LONGITUDE, Client, Network, build_past_delivery
from support.ports import find_free_port
from support.protocol.signing import sign_certificate
from support.waiting import TIMEOUT_S, cancel_task, wait_until

FAILING_PROGRAM = """
import asyncio, sys
from quakemesh.gateway.client import subscribe

async def main():
    async for alert in subscribe(*sys.argv[1:]):
        raise ValueError("{event_id}-{status}".format(**alert.record))

asyncio.run(main())
"""
BLOCKING_PROGRAM = """
import asyncio, sys
from quakemesh.gateway.client import subscribe

async def main():
    async for alert in subscribe(*sys.argv[1:3], state_file=sys.argv[3]):
        sys.stdin.read()

asyncio.run(main())
"""


def list_public_certificates(*deliveries):
    return [redact_certificate(delivery.certificate) for delivery in deliveries]


async def test_two_gateways_yield_each_version_once_and_never_a_lower_one(
    network, start_gateway, connect_client
):
    current, lagging = await start_gateway(), await start_gateway()
    client = await connect_client(current.url, lagging.url)
    first, second, third = (network.issue_alert() for _ in range(3))
    current.publish(second)
    await client.wait_for_alerts(1)
    for delivery in (first, second, third):
        lagging.publish(delivery)
        await asyncio.sleep(0.05)
    assert await client.wait_for_alerts(2) == list_public_certificates(second, third)


async def test_invalid_certificates_are_dropped(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    altered = network.issue_alert("altered").certificate
    minority = network.issue_alert("minority").certificate
    gateway.publish(Delivery(replace(altered, alert=replace(altered.alert, drill=True)), "altered"))
    gateway.publish(Delivery(replace(minority, votes=minority.votes[:2]), "minority"))
    gateway.publish(Network().issue_alert("foreign"))
    await asyncio.sleep(0.05)
    gateway.publish(valid := network.issue_alert("valid"))
    assert await client.wait_for_alerts(1) == list_public_certificates(valid)


async def test_expired_alert_continues_a_warning_but_does_not_start_one(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    gateway.publish(network.issue_alert("old", age_s=300))
    gateway.publish(network.issue_alert("new"))
    await client.wait_for_alerts(1)
    gateway.publish(network.issue_alert("new", age_s=31))
    await client.wait_for_alerts(2)
    assert [(alert.warning_id, alert.is_live) for alert in client.alerts] == [("new", True), ("new", False)]


@pytest.mark.parametrize("clock_offset_s", [-3600, 3600])
@pytest.mark.parametrize("gateway_count", [1, 2])
async def test_wrong_local_clock_does_not_affect_expiry(
    network, start_gateway, connect_client, clock_offset_s, gateway_count
):
    network.clock_offset_s = clock_offset_s
    gateways = [await start_gateway() for _ in range(gateway_count)]
    client = await connect_client(*(gateway.url for gateway in gateways))
    await assert_only_live_alert_arrives(network, gateways[0], client)


@pytest.mark.parametrize("clock_offset_s", [-3600, 3600])
async def test_wrong_time_of_one_of_two_gateways_does_not_affect_expiry(
    network, gateway, start_gateway, connect_client, clock_offset_s
):
    network.clock_offset_s = clock_offset_s
    wrong_gateway = await start_gateway()
    network.clock_offset_s = 0.0
    client = await connect_client(gateway.url, wrong_gateway.url)
    await assert_only_live_alert_arrives(network, wrong_gateway, client)


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_gateway_that_cannot_warn_has_no_vote_on_the_time(
    network, start_gateway, connect_client, is_stopped
):
    """It shares the fast clock of the client's host."""
    isolated_gateway = await start_gateway()
    isolated_gateway.can_warn = False
    isolated_gateway.publish(StatusUpdate(False))
    network.clock_offset_s = -3600
    gateway = await start_gateway()
    client = await connect_client(gateway.url, isolated_gateway.url)
    if is_stopped:
        await isolated_gateway.stop()
    await assert_only_live_alert_arrives(network, gateway, client)


@pytest.mark.parametrize("reconnects", [False, True])
def test_buffered_heartbeats_do_not_set_the_clock_back(monkeypatch, reconnects):
    clock, uptime_s = network_clock.NetworkClock(), 0.0
    monkeypatch.setattr(network_clock, "get_uptime_s", lambda: uptime_s)
    clock.add_response("url", 1000.0, request_uptime_s=0.0)
    uptime_s = 600.0
    if reconnects:
        clock.add_response("url", 1001.0, request_uptime_s=1.0)
    for gateway_time in range(1015, 1590, 15):
        clock.add_sample("url", gateway_time)
    assert clock.get_time() == pytest.approx(1600.0, abs=0.2)


async def test_alert_right_after_the_gateway_corrects_its_fast_clock_is_live(
    network, gateway, connect_client
):
    gateway.clock_offset_s = 3600
    gateway.publish(StatusUpdate(True, 3600))
    client = await connect_client(gateway.url)
    gateway.clock_offset_s = 0
    gateway.publish(StatusUpdate(True, 0))
    await assert_only_live_alert_arrives(network, gateway, client)


@pytest.mark.parametrize("is_corrected", [False, True])
async def test_slow_clock_of_a_gateway_does_not_revive_what_it_sends_as_expired(
    network, gateway, connect_client, is_corrected
):
    gateway.clock_offset_s = -600
    gateway.publish(StatusUpdate(True, -600))
    client = await connect_client(gateway.url)
    gateway.clock_offset_s = 0 if is_corrected else -600
    gateway.publish(StatusUpdate(True, gateway.clock_offset_s))
    gateway.publish(build_past_delivery(network.issue_alert("old", age_s=55).certificate, "old"))
    await asyncio.sleep(0.1)
    gateway.publish(live := network.issue_alert("new"))
    assert await client.wait_for_alerts(1) == list_public_certificates(live)


async def test_old_time_of_a_lost_gateway_revives_no_alert(
    network, gateway, start_gateway, connect_client, caplog
):
    """The client's clocks have stopped for a minute, as in a paused virtual machine."""
    lost_gateway, old = await start_gateway(), network.issue_alert("old")
    client = await connect_client(gateway.url, lost_gateway.url)
    await lost_gateway.stop()
    await wait_until(lambda: "reconnecting" in caplog.text)
    network.clock_offset_s = gateway.clock_offset_s = 60
    gateway.publish(StatusUpdate(True, 60))
    gateway.publish(build_past_delivery(old.certificate, "old"))
    await asyncio.sleep(0.1)
    gateway.publish(live := network.issue_alert("new"))
    assert await client.wait_for_alerts(1) == list_public_certificates(live)


async def assert_only_live_alert_arrives(network, gateway, client):
    gateway.publish(network.issue_alert("old", age_s=60))
    gateway.publish(network.issue_alert("new"))
    await client.wait_for_alerts(1)
    assert [(alert.warning_id, alert.is_live) for alert in client.alerts] == [("new", True)]


async def test_reconnecting_client_gets_the_current_version(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    gateway.publish(first := network.issue_alert())
    await client.wait_for_alerts(1)
    await gateway.stop()
    await gateway.start()
    gateway.publish(network.issue_alert())
    gateway.publish(cancellation := network.issue_alert(status="cancelled"))
    assert await client.wait_for_alerts(2) == list_public_certificates(first, cancellation)


async def test_client_that_was_away_for_an_hour_gets_the_cancellation(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    gateway.publish(first := network.issue_alert())
    await client.wait_for_alerts(1)
    await gateway.stop()
    gateway.clock_offset_s = 3600
    await gateway.start()
    gateway.publish(cancellation := network.issue_alert(status="cancelled"))
    assert await client.wait_for_alerts(2) == list_public_certificates(first, cancellation)


@pytest.mark.parametrize("options", [{"resumes_warnings": True}, {"state_file": "default"}])
async def test_restarted_client_gets_the_cancellation(network, gateway, connect_client, options):
    gateway.publish(network.issue_alert())
    await (client := await connect_client(gateway.url, **options)).wait_for_alerts(1)
    await cancel_task(client.task)
    gateway.publish(cancellation := network.issue_alert(status="cancelled"))
    client = await connect_client(gateway.url, **options)
    gateway.publish(network.issue_alert("drill", drill=True))
    assert (await client.wait_for_alerts(1))[:1] == list_public_certificates(cancellation)


async def test_restarted_client_repeats_a_live_version_and_yields_no_lower_or_expired_one(
    network, gateway, start_gateway, connect_client
):
    lagging, (first, second) = await start_gateway(), (network.issue_alert() for _ in range(2))
    lagging.publish(first)
    gateway.publish(second)
    for _ in range(2):
        client = await connect_client(gateway.url, state_file="default")
        assert await client.wait_for_alerts(1) == list_public_certificates(second)
        await cancel_task(client.task)
    gateway.publish(network.issue_alert(age_s=40))
    for item in (lagging, gateway):
        client = await connect_client(item.url, state_file="default")
        item.publish(drill := network.issue_alert(f"d{item.config.port}", drill=True))
        assert await client.wait_for_alerts(1) == list_public_certificates(drill)
        await cancel_task(client.task)


async def test_client_sounds_for_a_shadow_alert_that_its_gateway_has_released(
    network, gateway, connect_client
):
    client = await connect_client(gateway.url, position=(LATITUDE, LONGITUDE))
    gateway.publish(delivery := network.issue_alert(is_shadow=True))
    gateway.publish(
        WarningState("a", (AlertVersion(delivery.certificate, delivery.deadline, is_released=True),))
    )
    await client.wait_for_alerts(1)
    assert client.alerts[0].alarm == "sound"


async def test_client_with_a_position_is_told_when_to_sound_and_to_cancel(network, gateway, connect_client):
    client = await connect_client(gateway.url, position=(LATITUDE + 0.1, LONGITUDE))
    for count, fields in enumerate(({"magnitude": 2.0}, {}, {"magnitude": 7.0}, {"status": "cancelled"}), 1):
        gateway.publish(network.issue_alert(**fields))
        await client.wait_for_alerts(count)
    assert [alert.alarm for alert in client.alerts] == [None, "sound", None, "cancel"]


async def test_program_that_fails_on_an_earlier_warnings_cancellation_fails_once(network, gateway):
    async def run_program():
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", FAILING_PROGRAM, gateway.url, network.network_key),
            stderr=asyncio.subprocess.PIPE,
        )
        return (await asyncio.wait_for(process.communicate(), TIMEOUT_S))[1].decode().split()[-1]

    gateway.publish(network.issue_alert(age_s=-TIMEOUT_S))
    assert await run_program() == "a-active"
    gateway.publish(network.issue_alert(status="cancelled"))
    assert await run_program() == "a-cancelled"
    gateway.publish(network.issue_alert("drill", drill=True))
    assert await run_program() == "drill-active"


async def test_program_that_is_killed_in_a_blocking_handler_gets_the_cancellation(
    network, gateway, connect_client, tmp_path
):
    gateway.publish(network.issue_alert(age_s=-TIMEOUT_S))
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-c", BLOCKING_PROGRAM, gateway.url, network.network_key, tmp_path / "state"),
        stdin=asyncio.subprocess.PIPE,
    )
    try:
        await wait_until((tmp_path / "state").exists)
    finally:
        process.kill()
        await process.wait()
    gateway.publish(cancellation := network.issue_alert(status="cancelled"))
    client = await connect_client(gateway.url, state_file=tmp_path / "state")
    assert await client.wait_for_alerts(1) == list_public_certificates(cancellation)


async def test_first_alert_of_a_new_client_is_live(network, gateway, connect_client):
    gateway.publish(network.issue_alert("earlier", age_s=100, status="cancelled"))
    client = await connect_client(gateway.url)
    await assert_only_live_alert_arrives(network, gateway, client)


async def test_command_resumes_the_warnings_of_an_earlier_process(network, gateway):
    gateway.publish(network.issue_alert(age_s=100, status="cancelled"))
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "quakemesh", "subscribe", gateway.url, "--resume", "--count", "1"),
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        output, _ = await asyncio.wait_for(process.communicate(), TIMEOUT_S)
    finally:
        if process.returncode is None:
            process.kill()
    assert json.loads(output).items() >= {"status": "cancelled", "live": False}.items()


async def test_restarted_client_gets_a_later_cancellation_once_from_two_gateways(
    network, gateway, start_gateway, connect_client
):
    gateways, warning = [gateway, await start_gateway()], network.issue_alert(age_s=60)
    client = await connect_client(*(item.url for item in gateways), resumes_warnings=True)
    cancellation = network.issue_alert(age_s=60, status="cancelled")
    for index, item in enumerate(gateways):
        for delivery in (warning, cancellation, network.issue_alert(f"drill{index}", drill=True)):
            item.publish(delivery)
        await wait_until(lambda index=index: f"drill{index}" in [alert.warning_id for alert in client.alerts])
    records = [(alert.record["status"], alert.is_live) for alert in client.alerts if alert.warning_id == "a"]
    assert records == [("cancelled", False)]


async def test_client_gets_no_cancellation_of_a_warning_that_it_missed_while_running(
    network, gateway, connect_client
):
    client = await connect_client(gateway.url, resumes_warnings=True)
    network.clock_offset_s = 60
    gateway.publish(network.issue_alert(status="cancelled"))
    await asyncio.sleep(0.2)
    network.clock_offset_s = 70  # With the same origin time, the cancellation would end this ID too.
    gateway.publish(network.issue_alert("b"))
    assert (await client.wait_for_alerts(1))[0].alert.event_id == "b"


async def test_keys_and_epochs_are_loaded_before_the_alert(network, gateway, connect_client, monkeypatch):
    network.change_epoch((5, 4, 3, 2, 1))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    client = await connect_client(gateway.url)
    monkeypatch.delattr(Subscription, "_download")
    gateway.publish(delivery := network.issue_alert())
    assert await client.wait_for_alerts(1) == list_public_certificates(delivery)


async def test_alert_right_after_an_epoch_change_is_verified(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    network.change_epoch((5, 4, 3, 2, 1))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    gateway.publish(delivery := network.issue_alert())
    assert await client.wait_for_alerts(1) == list_public_certificates(delivery)


async def test_alert_right_after_a_roster_change_is_verified(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    network.add_member()
    network.change_epoch((6, 4, 3, 2, 1))
    gateway.publish(build_keys_update(network.roster))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    gateway.publish(delivery := network.issue_alert())
    assert await client.wait_for_alerts(1) == list_public_certificates(delivery)


@pytest.mark.parametrize("is_chained", [False, True])
@pytest.mark.parametrize("change_count", [0, 1])
async def test_subscriber_that_starts_after_a_reset_verifies_the_previous_committee(
    network, gateway, exit_stack, connect_client, change_count, is_chained
):
    for _ in range(change_count):
        network.change_epoch((5, 4, 3, 2, 1))
    network.reset_committee()
    gateway.publish(build_keys_update(network.roster))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    port = gateway.config.port
    if is_chained:
        port, upstream = find_free_port(), UpstreamConfig((gateway.url,), network.network_key)
        task = asyncio.create_task(run_gateway(replace(gateway.config, port=port, upstream=upstream)))
        exit_stack.push_async_callback(cancel_task, task)
    client = await connect_client(f"http://127.0.0.1:{port}")
    gateway.publish(delivery := network.issue_alert())
    assert await client.wait_for_alerts(1) == list_public_certificates(delivery)


def test_gateway_reports_the_epoch_of_a_reset(network):
    network.reset_committee()
    state = FeedState()
    state.apply_update(build_keys_update(network.roster))
    assert state.epoch_number == 1_000_000


async def test_subscriber_verifies_an_alert_without_receiving_its_evidence(network, gateway, connect_client):
    client, alert = await connect_client(gateway.url), network.issue_alert().certificate.alert
    certificate = sign_certificate(alert, network.epoch, get_key=network.keys.__getitem__)
    gateway.publish(Delivery(certificate, alert.event_id))
    (received,) = await client.wait_for_alerts(1)
    assert (received.alert.version, received.alert.evidence) == (alert.version, ())


async def test_dead_and_foreign_gateways_do_not_block_a_working_one(network, gateway, start_gateway, caplog):
    foreign = await start_gateway(Network())
    client = Client([f"http://127.0.0.1:{find_free_port()}", foreign.url, gateway.url], network.network_key)
    await wait_until(lambda: "not the pinned one" in caplog.text)
    gateway.publish(network.issue_alert())
    await client.wait_for_alerts(1)
    await cancel_task(client.task)
    assert client.connected_urls == [gateway.url]


async def test_wrong_network_key_is_an_input_error(gateway):
    with pytest.raises(InputError, match="not the pinned one"):
        await anext(subscribe(gateway.url, Network().network_key))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"urls": "not a URL"}, "expected http://"),
        ({"urls": []}, "at least one"),
        ({"network_key": "abc"}, "64 hexadecimal digits"),
        ({"alarm_intensity": 40}, "expected 1 to 10"),
        ({"position": (-122.2, 37.8)}, "expected degrees"),
    ],
)
async def test_invalid_argument_is_an_input_error(gateway, arguments, message):
    with pytest.raises(InputError, match=message):
        await anext(subscribe(**{"urls": gateway.url} | arguments))


async def test_command_needs_only_a_url(network, gateway):
    gateway.publish(network.issue_alert("earlier", age_s=100, status="cancelled"))
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "quakemesh", "subscribe", f"{gateway.url}/v1/alerts", "--count", "1"),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        async with asyncio.timeout(TIMEOUT_S):
            assert f"pinned {network.network_key} on first use" in (await process.stderr.readline()).decode()
            gateway.publish(delivery := network.issue_alert())
            output, _ = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    record = json.loads(output)
    assert process.returncode == 0
    assert (record["event_id"], record["status"], record["live"]) == ("a", "active", True)
    assert record["version"] == delivery.certificate.alert.version
    assert record["evidence"] == []


async def test_delayed_first_response_revives_no_alert_on_a_slow_clock(
    network, start_gateway, connect_client, monkeypatch
):
    async def handle_late(subscription, *arguments):
        await asyncio.sleep(3)
        await handle_heartbeat(subscription, *arguments)

    handle_heartbeat, network.clock_offset_s = Subscription._handle_heartbeat, 3600
    monkeypatch.setattr(Subscription, "_handle_heartbeat", handle_late)
    gateway = await start_gateway()
    gateway.publish(network.issue_alert("expiring", age_s=29, drill=True))
    await assert_only_live_alert_arrives(network, gateway, await connect_client(gateway.url))
