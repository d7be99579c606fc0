"""What receivers get when a partition has given one quake two IDs."""

import json
import time

from quakemesh.gateway.config import NtfyConfig, WebhookConfig
from support.gateway.network import LATITUDE, LONGITUDE, WEBHOOK_SECRET, open_stream
from support.waiting import wait_until
from tests.gateway.test_cap import fetch_messages


async def test_duplicate_of_a_cancelled_id_is_never_live(
    network, start_gateway, start_receiver, connect_client
):
    def list_records():
        return [json.loads(request.body) for request in receiver.requests]

    receiver, origin_time = await start_receiver(), time.time()
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET),))
    client = await connect_client(gateway.url)
    for count, status in enumerate(("active", "cancelled"), start=1):
        gateway.publish(network.issue_alert("a", status=status, origin_time=origin_time))
        await client.wait_for_alerts(count)
    async with open_stream(gateway.url) as read_event:
        await read_event()
        gateway.publish(network.issue_alert("b", warning_id="a", origin_time=origin_time))
        stream_event_type, _ = await read_event()
    await client.wait_for_alerts(3)
    gateway.publish(network.issue_alert("drill", drill=True))
    await wait_until(lambda: any(record["drill"] for record in list_records()))
    assert not any(record["live"] for record in list_records() if record["event_id"] == "b")
    assert (client.alerts[2].is_live, stream_event_type) == (False, "expired")


async def test_cap_update_of_a_duplicate_keeps_the_wider_area(network, gateway):
    wide, update = await fetch_messages(
        gateway,
        network.issue_alert("a", magnitude=7.5),
        network.issue_alert("b", warning_id="a", magnitude=4.5),
    )
    assert update["msgType"] == "Update"
    assert [update[name] for name in ("severity", "areaDesc")] == [wide["severity"], wide["areaDesc"]]


async def test_correction_under_the_other_id_replaces_the_explanation(network, start_gateway, start_receiver):
    def list_requests(path):
        return [item for item in receiver.requests if item.path == path and b"Text" in item.body]

    receiver = await start_receiver()
    gateway = await start_gateway(
        webhook=(WebhookConfig(f"{receiver.url}/hook", WEBHOOK_SECRET),),
        ntfy=(NtfyConfig(f"{receiver.url}/area", LATITUDE, LONGITUDE),),
    )
    gateway.publish(network.issue_alert("b", magnitude=2.0))
    for count, event_id in enumerate("ba", start=1):
        gateway.publish(network.explain_alert(event_id, age_s=-count, en=f"Text {count}"))
        await wait_until(lambda n=count: len(list_requests("/area")) == len(list_requests("/hook")) == n)
        gateway.publish(network.issue_alert("a", magnitude=2.0, linked_event_ids=("b",)))
    assert len({request.headers["Sequence-ID"] for request in list_requests("/area")}) == 1
    assert len({json.loads(request.body)["warning_id"] for request in list_requests("/hook")}) == 1
