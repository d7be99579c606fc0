"""Rows of the threat model in docs/guarantees.md that a repair could remove. Each asserts the safe result."""

import asyncio
import contextlib
import io
import time
import zipfile
from unittest.mock import AsyncMock, Mock

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.catalog import upload_workers
from quakemesh.errors import VerificationError
from quakemesh.protocol import messages, wire
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.catalog_key_file import read_catalog_keys
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.orders import OrderRequest, sign_order
from quakemesh.protocol.upload_encryption import encrypt_request
from support.administration.organizer import NODE_IDS, Organizer
from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Impostor, StolenKeys
from support.protocol import signing
from tests.catalog.api.test_shaking import ENDED, send_report
from tests.mesh.test_stolen_keys import FORGERY_S, forge_proposal
from tests.protocol.test_epoch_keys import build_recovered_chain, sign_emergency_alert
from tests.protocol.test_orders import verify_as_subscriber


def mark_open_threat(reason, raises=AssertionError):
    return pytest.mark.xfail(reason=reason, raises=raises, strict=True)


def send_from_two_associators(cluster, proposal):
    holders = [
        node for node in cluster.list_holders("associator") if cluster.plan.roles[node] == "associator"
    ]
    for holder in holders[:2]:
        Impostor(cluster, holder).send_message(cluster.committee, proposal)
    cluster.run_for(2)


@mark_open_threat("the committee believes two associators of one district")
def test_two_associators_cannot_alarm_a_connected_network():
    (cluster := ScriptedCluster()).run_until(FORGERY_S)
    send_from_two_associators(cluster, forge_proposal(cluster, StolenKeys(cluster)))
    assert cluster.get_warning_counts(cluster.gateways) == {0}


@mark_open_threat("only members refuse a retired epoch", pytest.fail.Exception)
def test_subscriber_refuses_a_new_alert_of_a_retired_epoch():
    epochs = [signing.INITIAL_EPOCH, *(Epoch(number, (number + 4, 8, 9, 10, 11)) for number in (1, 2, 3))]
    changes = list(map(signing.sign_epoch_change, epochs, epochs[1:]))
    certificate = signing.sign_certificate(signing.build_alert(build_event_id(signing.NOW, 1)), epochs[0])
    with pytest.raises(VerificationError):
        verify_as_subscriber(signing.sign_roster(signing.build_members()), certificate, changes)


@mark_open_threat("any four members can sign an emergency alert that has expired")
async def test_four_keys_cannot_add_an_event_to_the_catalog(tmp_path):
    network = Network(tmp_path)
    certificate = network.build_certificate("forged", epoch=Epoch(0, (0, 1, 4, 5), emergency=True))
    network.ingest_records(certificates=(certificate,))
    async with network.serve_catalog():
        assert (await network.fetch_json("/v1/events"))["events"] == []


@mark_open_threat("no offline key outranks a rotation", VerificationError)
def test_member_that_followed_a_thief_accepts_the_organizers_rotation():
    thief_chain, organizer_chain = (
        KeyChain(signing.NETWORK_KEY).append_key(signing.NETWORK_SIGNING_KEY, bytes(key.verify_key))
        for key in (SigningKey(b"t" * 32), SigningKey(b"o" * 32))
    )
    thief_chain.verify_successor(organizer_chain)


@mark_open_threat("datagrams are authenticated, but not encrypted")
def test_listener_cannot_read_a_pick():
    summary = messages.Summary(0, b"", signing.sign_evidence()[:1])
    payload = wire.encode_datagram(bytes(32), wire.Header(0, 1, needs_ack=False), summary)
    assert msgspec.msgpack.encode(summary.signed_picks[0]) not in payload


@mark_open_threat("a worker verifies the picks before the upload's counter is compared")
async def test_replayed_upload_is_not_verified_again(tmp_path, monkeypatch):
    network, worker, verify_picks = Network(tmp_path), upload_workers._Worker(Mock()), Mock()
    worker.roster, worker.keys = network.roster, read_catalog_keys(tmp_path)
    monkeypatch.setattr(upload_workers, "verify_own_picks", verify_picks)
    body, _ = encrypt_request(
        network.roster.catalog_key, network.encode_records(0, picks=(network.build_pick(0),))
    )
    for _ in range(3):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(worker.post_upload(Mock(read=AsyncMock(return_value=body))), 0.01)
    assert verify_picks.call_count == 1


@mark_open_threat("the answer to an order is not encrypted")
async def test_listener_cannot_read_the_evidence_in_the_receipt_of_an_order(tmp_path):
    network = Network(tmp_path)
    network.ingest_records(certificates=(network.build_certificate("a"),))
    order = msgspec.msgpack.encode(
        sign_order(network.signing_key, OrderRequest("a", round(1000 * time.time())))
    )
    async with (
        network.serve_catalog(),
        aiohttp.request("POST", f"{network.url}/v1/orders", data=order, raise_for_status=True) as response,
    ):
        assert str(round(1000 * (SOLUTION.origin_time + 1.5))).encode() not in await response.read()


@mark_open_threat("each measured cell is a station, however few sites it has")
async def test_shakemap_input_has_no_station_of_one_home(tmp_path):
    (network := Network(tmp_path)).solution = SOLUTION
    network.ingest_records(certificates=(network.build_certificate("a"),))
    async with network.serve_catalog():
        await send_report(network, [(0, 0.98, 12, ENDED)])
        _, body = await network.send_request("/v1/events/a/shakemap.zip", token=OPERATOR_TOKEN)
    assert b"Median of 1 sites" not in zipfile.ZipFile(io.BytesIO(body)).read("quakemesh_dat.xml")


@mark_open_threat("browsers bind their subscriptions to the one push key")
def test_revoked_gateway_does_not_keep_the_push_key(tmp_path):
    organizer = Organizer(tmp_path)
    organizer.run_command("add-gateway", "stolen", "127.0.0.1:7460")
    organizer.register_members("stolen", *NODE_IDS[:5])
    organizer.publish_roster()
    organizer.run_command("revoke", "stolen")
    organizer.rotate_key("backup")
    assert (tmp_path / "stolen/vapid.pem").read_bytes() != (organizer.directory / "vapid.pem").read_bytes()


@mark_open_threat("a former index counts only among three voters", VerificationError)
def test_subscriber_verifies_an_emergency_alert_of_two_voters_after_a_restore():
    verify_public_certificate(build_recovered_chain(), sign_emergency_alert((5, 6, 7)))


@mark_open_threat("every associator that reports a quake can refute it")
def test_associators_of_one_district_cannot_cancel_a_real_alert():
    (cluster := ScriptedCluster()).start_sensors()
    associators = cluster.list_holders("associator")
    cluster.run_until(cluster.plan.world.true_quakes[0].origin_time + 4)
    alert = next(iter(cluster.get_node(cluster.gateways[0])._events)).alert
    solution = replace(alert.solution, is_refuted=True)
    impostors = [Impostor(cluster, node) for node in associators]
    for _ in range(10):
        proposal = messages.Proposal(
            1, round(cluster.wall_time * 1000), solution, b"", alert.evidence, alert.event_id
        )
        for impostor in impostors:
            impostor.send_message(cluster.committee, proposal)
        cluster.run_for(0.5)
    assert {receipt.alert.status for receipt in cluster.history.receipts} == {"active"}
