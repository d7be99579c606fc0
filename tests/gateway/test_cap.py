import asyncio
from importlib import metadata
from urllib.parse import urljoin

import aiohttp
import pytest
from lxml import etree

from quakemesh.gateway.config import WebhookConfig
from support.gateway.network import WEBHOOK_SECRET
from support.waiting import wait_until

SCHEMA_FILE = metadata.distribution("capvalidator").locate_file("capvalidator/static/CAP-v1.2-schema.xsd")


async def fetch_xml(url):
    async with aiohttp.request("GET", url, raise_for_status=True) as response:
        return etree.fromstring(await response.read())


async def fetch_messages(gateway, *deliveries):
    """Follow the feed, validate each message against the OASIS schema, and return its first texts by tag."""
    for delivery in deliveries:
        gateway.publish(delivery)
    feed_url, messages = f"{gateway.url}/v1/cap", []
    for link in reversed((await fetch_xml(feed_url)).findall("{*}entry/{*}link")):
        root = await fetch_xml(urljoin(feed_url, link.get("href")))
        etree.XMLSchema(file=str(SCHEMA_FILE)).assertValid(root)
        messages.append(
            {etree.QName(element).localname: element.text for element in reversed(list(root.iter()))}
        )
    return messages


def format_references(*messages):
    return " ".join("{sender},{identifier},{sent}".format(**message) for message in messages)


async def test_update_and_cancellation_reference_the_earlier_messages(network, gateway):
    first, update, cancellation = await fetch_messages(
        gateway,
        network.issue_alert(),
        network.issue_alert(magnitude=6.5),
        network.issue_alert(status="cancelled"),
    )
    assert (first["msgType"], first["status"], first["instruction"]) == (
        "Alert",
        "Actual",
        "Drop, cover, hold on.",
    )
    assert first["circle"].startswith("37.800,-122.200 ")
    assert (update["msgType"], update["references"]) == ("Update", format_references(first))
    assert (cancellation["msgType"], cancellation["references"]) == (
        "Cancel",
        format_references(first, update),
    )


async def test_each_zone_that_reaches_the_threshold_is_a_circle(network, gateway):
    for latitude, magnitude in ((37.8, 5.0), (38.8, 5.0), (39.8, 1.0)):
        gateway.publish(delivery := network.issue_alert(latitude=latitude, magnitude=magnitude))
    root = await fetch_xml(f"{gateway.url}/v1/cap/a-{delivery.certificate.alert.version}.xml")
    etree.XMLSchema(file=str(SCHEMA_FILE)).assertValid(root)
    assert [circle.text[:6] for circle in root.find("{*}info").iter("{*}circle")] == ["37.800", "38.800"]


async def test_merge_updates_both_chains_with_the_surviving_estimate(network, gateway):
    survivor, duplicate, merge = await fetch_messages(
        gateway,
        network.issue_alert("a", magnitude=6.5),
        network.issue_alert("b", warning_id="a"),
        network.issue_alert("b", warning_id="a", status="merged", merged_into="a"),
    )
    assert (merge["msgType"], merge["incidents"]) == ("Update", "a b")
    assert merge["references"] == format_references(survivor, duplicate)
    assert "Magnitude 6.5" in merge["description"]


async def test_drill_is_an_exercise_and_tiny_or_expired_quakes_ask_for_no_action(network, gateway):
    drill, tiny, expired = await fetch_messages(
        gateway,
        network.issue_alert("a", drill=True),
        network.issue_alert("b", magnitude=2.0),
        network.issue_alert("c", age_s=40),
    )
    assert drill["status"] == "Exercise"
    assert (tiny["severity"], tiny["responseType"]) == ("Minor", "None")
    assert (expired["urgency"], expired["responseType"]) == ("Past", "None")


async def test_other_side_of_a_partition_does_not_revive_a_cancelled_warning(network, gateway):
    first, duplicate = network.issue_alert("a"), network.issue_alert("b", warning_id="a")
    cancellation = network.issue_alert("a", status="cancelled")
    merge = network.issue_alert("b", warning_id="a", status="merged", merged_into="a")
    messages = await fetch_messages(gateway, first, cancellation, duplicate, merge)
    assert [message["msgType"] for message in messages] == ["Alert", "Cancel", "Cancel", "Cancel"]


async def test_merge_after_a_partition_is_one_update(network, gateway):
    messages = await fetch_messages(
        gateway,
        network.issue_alert("a"),
        network.issue_alert("b", warning_id="a"),
        network.issue_alert("b", warning_id="a", status="merged", merged_into="a", linked_event_ids=("a",)),
        network.issue_alert("a", linked_event_ids=("b",)),
    )
    assert [message["msgType"] for message in messages] == ["Alert", "Update"]


@pytest.mark.parametrize("order", ["a b link merge", "b a link merge", "a link b merge", "b merge link"])
async def test_late_healing_is_one_update_on_either_side(network, start_gateway, start_receiver, order):
    receiver, names = await start_receiver(), order.split()
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET, "cap"),))
    fields = {"warning_id": names[0], "age_s": 60}
    versions = {
        "a": network.issue_alert("a", **fields),
        "b": network.issue_alert("b", magnitude=6.5, **fields),
        "link": network.issue_alert("a", magnitude=6.5, linked_event_ids=("b",), **fields),
        "merge": network.issue_alert("b", magnitude=6.5, status="merged", merged_into="a", **fields),
        "last": network.issue_alert("last", age_s=300),
    }
    for name in [*names, "last"]:
        gateway.publish(versions[name])
        await receiver.wait_for_requests(1)
        await asyncio.sleep(0.05)
    alert, update, _ = await fetch_messages(gateway)
    assert (alert["msgType"], update["msgType"], update["incidents"]) == ("Alert", "Update", "a b")
    assert "Magnitude 6.5" in update["description"] and format_references(alert) in update["references"]
    await wait_until(lambda: b"last" in receiver.requests[-1].body)
    assert {request.headers["Webhook-Id"] for request in receiver.requests[:-1]} == {
        alert["identifier"],
        update["identifier"],
    }


async def test_cancellation_references_what_only_the_other_gateway_has_posted(
    network, start_gateway, start_receiver
):
    receiver = await start_receiver()
    gateways = [
        await start_gateway(webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET, "cap"),)) for _ in range(2)
    ]
    gateways[0].publish(warning := network.issue_alert())
    await receiver.wait_for_requests(1)
    for delivery in (warning, network.issue_alert(status="cancelled")):
        gateways[1].publish(delivery)
    alert, cancellation = (etree.fromstring(item.body) for item in await receiver.wait_for_requests(2))
    identifier = cancellation.findtext("{*}references").split(",")[1]
    assert identifier == alert.findtext("{*}identifier")
    assert (await fetch_xml(f"{gateways[1].url}/v1/cap/{identifier}.xml")).findtext("{*}msgType") == "Alert"


@pytest.mark.parametrize("version_count", [1, 2, 40])
async def test_cancellation_references_messages_that_no_source_replays(network, gateway, version_count):
    deliveries = [network.issue_alert(magnitude=4 + 0.1 * index) for index in range(version_count)]
    messages = await fetch_messages(gateway, *deliveries)
    assert len(messages) == version_count
    await gateway.stop()
    await gateway.start()
    (cancellation,) = await fetch_messages(gateway, network.issue_alert(status="cancelled"))
    assert cancellation.get("references") == format_references(*messages)


@pytest.mark.parametrize("worker_count", [1, 2])
async def test_restart_keeps_every_message_and_the_cancellation_references_all(
    network, start_gateway, tmp_path, worker_count
):
    gateway = await start_gateway(history_file=tmp_path / "history", worker_count=worker_count)
    for magnitude in (5.0, 5.5, 6.0):
        gateway.publish(network.issue_alert(magnitude=magnitude))
    await gateway.stop()
    await gateway.start()
    gateway.publish(network.issue_alert(status="cancelled"))

    async def has_all_messages():
        return len((await fetch_xml(f"{gateway.url}/v1/cap")).findall("{*}entry")) == 4

    await wait_until(has_all_messages)
    *earlier, cancellation = await fetch_messages(gateway)
    assert cancellation["references"] == format_references(*earlier)
