import asyncio
import time

import msgspec
import pytest

from quakemesh.administration.orders import (
    UnconfirmedOrderError,
    build_cancellation,
    build_drill,
    execute_order,
)
from quakemesh.errors import VerificationError
from quakemesh.protocol.orders import SignedOrder, verify_order
from support.gateway.network import Receiver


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
