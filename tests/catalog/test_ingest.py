from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.catalog.api import uploads
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.roster import Member
from quakemesh.protocol.upload import UPLOAD_PATH, UPLOADS, Cursor, LivenessSnapshot, Upload
from quakemesh.seismology.types import Station
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME, Network


async def test_repeated_picks_are_stored_once(network):
    picks = [network.build_pick(0) for _ in range(3)]
    await network.upload_records(0, picks=[picks[0], picks[1], picks[0]])
    await network.upload_records(0, picks=picks)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)
    assert await network.fetch_pick_keys(conflicting="true") == []
    assert await network.fetch_ingest_count("pick", "duplicate") == 3
    assert b"quakemesh_catalog_reporting_nodes 1.0" in (await network.send_request("/metrics"))[1]


async def test_different_picks_with_one_sequence_are_all_kept(network):
    picks = [network.build_pick(0, ORIGIN_TIME + offset_s, sequence=2**53 - 1) for offset_s in range(3)]
    await network.upload_records(0, picks=picks[:2])
    await network.upload_records(0, picks=picks)
    stored = (await network.fetch_json("/v1/picks", OPERATOR_TOKEN))["picks"]
    conflicting = (await network.fetch_json("/v1/picks?conflicting=true", OPERATOR_TOKEN))["picks"]
    assert (len(stored), len(conflicting)) == (1, 2)
    assert len({pick["arrival_time"] for pick in stored + conflicting}) == 3


async def test_invalid_records_do_not_block_valid_ones(network):
    valid_pick = network.build_pick(0)
    picks = [replace(network.build_pick(0), quality_percent=1), network.build_pick(1), valid_pick]
    certificate, epoch = network.build_certificate("e1"), network.roster.initial_epoch
    outsiders = Epoch(0, tuple(index for index in range(12) if index not in epoch.members)[:5])
    certificates = [
        replace(certificate, votes=certificate.votes[:2]),
        replace(certificate, alert=replace(certificate.alert, event_id="e2")),
        network.build_certificate("e3", epoch=outsiders),
        network.build_certificate("e4", evidence=certificate.alert.evidence[:3]),
    ]
    changes = [network.build_epoch_change(outsiders, replace(outsiders, number=1))]
    receipt = await network.upload_records(0, picks=picks, certificates=certificates, epoch_changes=changes)
    assert (receipt.cursor.upload_count, receipt.epoch_number) == (1, 0)
    assert await network.fetch_pick_keys() == network.get_pick_keys([valid_pick])
    assert (await network.fetch_json("/v1/events"))["events"] == []
    kept = await network.fetch_json("/v1/unverified-records", OPERATOR_TOKEN)
    for kind, expected_count in (("pick", 2), ("certificate", 4), ("epoch_change", 1)):
        assert await network.fetch_ingest_count(kind, "invalid") == expected_count
        assert [record["kind"] for record in kept["records"]].count(kind) == expected_count


async def test_certificate_of_unknown_epoch_is_kept_until_it_verifies(network):
    successor = Epoch(1, (7, 8, 9, 10, 11))
    certificates = [network.build_certificate("e1", epoch=successor)]
    assert (await network.upload_records(7, certificates=certificates)).cursor.upload_count == 1
    assert (await network.send_request("/v1/events/e1"))[0] == 404
    (record,) = (await network.fetch_json("/v1/unverified-records", OPERATOR_TOKEN))["records"]
    assert (record["node_id"], record["event_id"], "epoch 1" in record["reason"]) == ("node-7", "e1", True)
    assert b"quakemesh_catalog_unverified_records 1.0" in (await network.send_request("/metrics"))[1]
    change = network.build_epoch_change(network.roster.initial_epoch, successor)
    assert (await network.upload_records(0, epoch_changes=[change])).epoch_number == 1
    assert (await network.fetch_json("/v1/events/e1"))["source"] == "committee"
    assert (await network.fetch_json("/v1/unverified-records", OPERATOR_TOKEN))["records"] == []


async def test_certificate_with_a_newcomers_evidence_is_stored_when_the_roster_arrives(sqlite_network):
    network = sqlite_network
    network.keys.append(SigningKey.generate())
    evidence = tuple(network.build_pick(node_index) for node_index in (0, 1, 4, 12))
    await network.upload_records(0, certificates=[network.build_certificate("e1", evidence=evidence)])
    assert (await network.post_upload(network.encode_records(12)))[0] == 403
    assert (await network.send_request("/v1/events/e1"))[0] == 404
    network.members.append(
        Member(Station("new", "new", 37.9, -122.11, 0), bytes(network.keys[12].verify_key))
    )
    await network.publish_roster()
    await network.upload_records(12)
    assert (await network.fetch_json("/v1/events/e1", OPERATOR_TOKEN))["evidence"][3]["node_id"] == "new"


async def test_forged_and_malformed_uploads_are_refused_and_counted(sqlite_network):
    network = sqlite_network
    upload = Upload(Cursor(), 1, (network.build_pick(0),))
    bodies = [
        b"",
        UPLOADS.encode_request(network.keys[1], 0, upload),
        UPLOADS.encode_request(SigningKey.generate(), 99, upload),
        UPLOADS.encode_request(network.keys[0], 0, upload)[:-1],
        UPLOADS.encode_request(network.keys[0], 0, replace(upload, picks=upload.picks * 257)),
        UPLOADS.sign_payload(network.keys[0], 0, b"\x81\xa1x" + b"\x91" * 100_000),
    ]
    assert [(await network.post_upload(body))[0] for body in bodies] == [403] * len(bodies)
    assert await network.fetch_ingest_count("upload", "invalid") == len(bodies)
    assert await network.fetch_pick_keys() == []


async def test_oversized_upload_is_refused(sqlite_network):
    assert (await sqlite_network.send_request(UPLOAD_PATH, bytes(UPLOAD_BYTES_MAX + 1)))[0] == 413


async def test_replays_neither_move_the_cursor_nor_use_the_rate_limit(network, monkeypatch):
    monkeypatch.setattr(uploads, "NODE_COST_BURST", 100)
    body = network.encode_records(0, picks=[network.build_pick(0)])
    first_cursor = (await network.post_upload(body))[1].cursor
    assert (await network.upload_records(0)).cursor == first_cursor
    second_cursor = (await network.upload_records(0)).cursor
    for _ in range(20):
        assert (await network.post_upload(body))[1].cursor == second_cursor
    assert await network.fetch_ingest_count("upload", "stale") == 21
    assert (await network.upload_records(0)).cursor.upload_count == 3


async def test_small_snapshots_of_a_long_swarm_do_not_delay_the_picks_behind_them(sqlite_network):
    for time_ms in range(1, 61):
        await sqlite_network.upload_records(0, snapshots=[LivenessSnapshot(time_ms, (1, 2))] * 2)
    await sqlite_network.upload_records(0, picks=[sqlite_network.build_pick(0)])
    assert await sqlite_network.fetch_ingest_count("upload", "rate_limited") == 0
    assert len(await sqlite_network.fetch_pick_keys()) == 1


async def test_flooding_node_is_limited_and_others_are_not(sqlite_network, monkeypatch):
    network = sqlite_network
    monkeypatch.setattr(uploads, "NODE_COST_BURST", 250)
    monkeypatch.setattr(uploads, "NODE_COST_PER_S", 0.01)
    for _ in range(2):
        await network.upload_records(0, picks=[network.build_pick(0) for _ in range(100)])
    body = network.encode_records(0, picks=[network.build_pick(0) for _ in range(100)])
    assert {(await network.post_upload(body))[0] for _ in range(10)} == {429}
    await network.upload_records(1, picks=[network.build_pick(1)])
    assert await network.fetch_ingest_count("upload", "rate_limited") == 10
    assert len(await network.fetch_pick_keys()) == 201


async def test_stale_receipt_tells_when_the_cursor_last_advanced(tmp_path):
    network = Network(tmp_path)
    upload, receipts = network.encode_records(0), []
    for _ in range(2):
        async with network.serve_catalog():
            receipts.append((await network.post_upload(upload))[1])
    assert receipts[1].is_stale and receipts[1].cursor_time_ms == receipts[0].time_ms < receipts[1].time_ms
