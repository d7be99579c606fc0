import asyncio
import time

import msgspec
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from quakemesh.administration import order_submission
from quakemesh.administration.order_submission import Order, OrderSubmission, UnconfirmedOrderError
from quakemesh.administration.orders import (
    build_cancellation,
    build_drill,
    execute_order,
)
from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.orders import OrderReceipt, SignedOrder, verify_order
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.protocol.shadow_mode import is_shadow_alert
from quakemesh.seismology.alarm_rule import forecast_source_area
from support.administration.organizer import NODE_IDS
from support.catalog.network import SOLUTION, Network
from support.gateway.network import Receiver
from support.waiting import wait_until


@pytest.fixture
def organizer(organizer):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    return organizer


async def test_drill_is_invalid_once_its_command_has_failed(organizer):
    gateway, key = Receiver([503]), bytes.fromhex(organizer.network.settings.network_key)
    async with gateway.server:
        start_time = time.time()
        with pytest.raises(UnconfirmedOrderError):
            await execute_order(organizer.network, build_drill(37.8, -122.2, 10, 6), [gateway.url], 1)
        requests = await gateway.wait_for_requests(1)
    order = msgspec.msgpack.decode(requests[-1].body, type=SignedOrder)
    verify_order(key, order, start_time)
    await asyncio.sleep(0.01)  # The event loop's timers have a resolution of 1 ms.
    with pytest.raises(VerificationError, match="the order's age"):
        verify_order(key, order, time.time())


async def test_order_does_not_wait_for_a_locked_registry(organizer):
    gateway = Receiver([503])
    async with gateway.server:
        with organizer.network.open_registry():
            task = asyncio.create_task(
                execute_order(organizer.network, build_cancellation("a"), [gateway.url], 1)
            )
            await gateway.wait_for_requests(1)
        with pytest.raises(UnconfirmedOrderError):
            await task
    assert "order cancellation a" in organizer.run_command("history")


def create_gateway(held_certificate=None, is_responsive=lambda: True):
    """The server holds the certificate of the latest order."""
    certificates = [held_certificate]

    async def post_order(request):
        await wait_until(is_responsive)
        receipt = OrderReceipt(time.time(), False, certificates[-1])
        certificates.extend(
            filter(None, [msgspec.msgpack.decode(await request.read(), type=SignedOrder).order.certificate])
        )
        return web.json_response(msgspec.to_builtins(receipt))

    application = web.Application()
    application.router.add_post("/v1/orders", post_order)
    return test_utils.TestServer(application), certificates


async def test_event_that_only_the_catalog_has_is_cancelled(tmp_path):
    network = Network(tmp_path)
    epoch = Epoch(1, (1, 2, 3, 4, 5))
    change = network.build_epoch_change(network.roster.initial_epoch, epoch)
    certificate = network.build_certificate("e1", epoch=epoch)
    gateway, _ = create_gateway()
    async with network.serve_catalog(), gateway:
        await network.upload_records(1, epoch_changes=[change], certificates=[certificate])
        urls = [str(gateway.make_url("/"))]
        result = await OrderSubmission(
            network.signing_key, network.roster, Order("e1"), urls, network.url
        ).execute(30)
    assert (result.alert.status, result.alert.evidence) == ("cancelled", certificate.alert.evidence)
    assert not result.can_warn


async def cancel_held_event(network, certificate):
    """Return the certificates that the command sends to a gateway which holds `certificate`."""
    gateway, certificates = create_gateway(certificate)
    async with gateway:
        urls = [str(gateway.make_url("/"))]
        await OrderSubmission(network.signing_key, network.roster, Order("e1"), urls, None).execute(30)
    return certificates[1:]


async def test_repeated_cancellation_submits_the_same_order_again(tmp_path):
    network = Network(tmp_path)
    cancellation = (await cancel_held_event(network, network.build_certificate("e1")))[0]
    assert set(await cancel_held_event(network, cancellation)) == {cancellation}


async def test_cancellation_has_the_area_of_a_higher_version_at_a_slower_gateway(tmp_path, monkeypatch):
    monkeypatch.setattr(order_submission, "_OTHER_GATEWAYS_TIMEOUT_S", 60)
    network, area = Network(tmp_path), forecast_source_area(SOLUTION)
    fast, fast_held = create_gateway(network.build_certificate("e1", 1, alarm_area=b""))
    slow, slow_held = create_gateway(
        network.build_certificate("e1", 2, alarm_area=area), lambda: fast_held[1:]
    )
    async with fast, slow:
        urls = [str(gateway.make_url("/")) for gateway in (fast, slow)]
        await OrderSubmission(network.signing_key, network.roster, Order("e1"), urls, None).execute(30)
    last = max((*fast_held, *slow_held), key=lambda certificate: certificate.alert.version).alert
    assert (last.status, last.alarm_area) == ("cancelled", area)


async def test_cancellation_that_members_refuse_is_signed_again(tmp_path):
    network = Network(tmp_path)
    cancellation = network.build_certificate("e1", status="cancelled")
    for vote in cancellation.votes:
        network.members[vote.node_index] = replace(network.members[vote.node_index], is_revoked=True)
    network.write_roster()
    order = (await cancel_held_event(network, cancellation))[0]
    assert order.is_order and order.alert.version > cancellation.alert.version


@pytest.mark.parametrize("is_shadow_mode", [False, True])
async def test_cancellation_of_an_alert_without_a_signed_mode_keeps_its_mode(tmp_path, is_shadow_mode):
    network = Network(tmp_path)
    timeline = RosterTimeline(mode_change_times=(1.0,) * is_shadow_mode)
    network.write_roster(is_shadow_mode=is_shadow_mode, timeline=timeline)
    order = (await cancel_held_event(network, network.build_certificate("e1", alarm_area=None)))[0]
    assert is_shadow_alert(network.roster, order.alert, time.time()) is is_shadow_mode


async def test_link_that_a_gateway_has_forged_is_not_signed(tmp_path):
    network = Network(tmp_path)
    certificate = network.build_certificate("e1")
    forged_alert = replace(certificate.alert, linked_event_ids=("real",))
    gateway, certificates = create_gateway(replace(certificate, alert=forged_alert))
    async with gateway:
        submission = OrderSubmission(
            network.signing_key, network.roster, Order("e1"), [str(gateway.make_url("/"))], None
        )
        with pytest.raises(UnconfirmedOrderError, match="invalid vote signature"):
            await submission.execute(2)
    assert len(certificates) == 1
