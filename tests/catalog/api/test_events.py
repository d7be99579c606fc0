import asyncio
import itertools

from msgspec.structs import replace

from quakemesh.catalog.client import fetch_event, fetch_events
from quakemesh.protocol.alerts import Epoch
from support.catalog.network import SOLUTION

EMERGENCY_EPOCH = Epoch(0, (8, 9, 10), emergency=True)


async def test_highest_version_is_current_in_any_arrival_order(network):
    certificates = [
        network.build_certificate("e1", revision, solution=replace(SOLUTION, magnitude=4.0 + revision))
        for revision in (2, 3, 1)
    ]
    for node_index in (0, 1):
        await network.upload_records(node_index, certificates=certificates)
    event = await asyncio.to_thread(fetch_event, network.url, "e1")
    assert event["magnitude"] == 7
    assert [version["magnitude"] for version in event["versions"]] == [5, 6, 7]


async def test_every_linked_id_finds_the_surviving_event_in_any_arrival_order(network):
    for index, order in enumerate(itertools.permutations(range(3))):
        surviving_id, merged_id, link_only_id = f"z{index}", f"m{index}", f"a{index}"
        certificates = [
            network.build_certificate(surviving_id, 5, linked_event_ids=(merged_id, link_only_id)),
            network.build_certificate(merged_id, epoch=EMERGENCY_EPOCH),
            network.build_certificate(merged_id, status="merged", merged_into=surviving_id),
        ]
        await network.upload_records(0, certificates=[certificates[position] for position in order])
        for event_id in (surviving_id, merged_id, link_only_id):
            event = await network.fetch_json(f"/v1/events/{event_id}")
            assert (event["event_id"], event["linked_event_ids"]) == (surviving_id, [link_only_id, merged_id])
            assert [version["emergency"] for version in event["versions"]] == [False, True, False]
    assert len((await network.fetch_json("/v1/events"))["events"]) == 6
    records = {record["event_id"]: record for record in await asyncio.to_thread(fetch_events, network.url)}
    assert (len(records), records["m0"]["status"], records["m0"]["merged_into"]) == (12, "merged", "z0")


async def test_merges_are_transitive(network):
    certificates = [
        network.build_certificate("a", status="merged", merged_into="b"),
        network.build_certificate("c"),
        network.build_certificate("b", status="merged", merged_into="c"),
    ]
    await network.upload_records(0, certificates=certificates)
    assert (await network.fetch_json("/v1/events/a"))["event_id"] == "c"


async def test_later_update_does_not_undo_a_cancellation(network):
    certificates = [network.build_certificate("e1", status="cancelled"), network.build_certificate("e1", 9)]
    await network.upload_records(0, certificates=certificates)
    assert (await network.fetch_json("/v1/events/e1"))["status"] == "cancelled"


async def test_drills_are_listed_only_on_request(network):
    await network.upload_records(0, certificates=[network.build_certificate("d1", drill=True, evidence=())])
    assert (await network.fetch_json("/v1/events"))["events"] == []
    assert (await network.fetch_json("/v1/events?include_drills=true"))["events"][0]["drill"]
