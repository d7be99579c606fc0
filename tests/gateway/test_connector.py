import asyncio
import socket
import threading

from quakemesh.gateway.config import WebhookConfig
from support.gateway.network import WEBHOOK_SECRET


async def test_stalled_name_lookups_delay_no_other_output(
    network, start_gateway, start_receiver, monkeypatch, exit_stack
):
    def look_up_address(host, *arguments, **options):
        if host == "stalled.test":
            has_test_ended.wait()
        return get_address_info("127.0.0.1", *arguments, **options)

    async def look_up_as_libuv(*arguments, **options):
        async with libuv_slots:
            return await asyncio.to_thread(look_up_address, *arguments, **options)

    has_test_ended, libuv_slots, get_address_info = (
        threading.Event(),
        asyncio.Semaphore(2),
        socket.getaddrinfo,
    )
    receiver = await start_receiver()
    monkeypatch.setattr(socket, "getaddrinfo", look_up_address)
    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", look_up_as_libuv)
    urls = [f"http://{host}.test:{receiver.server.port}" for host in [*40 * ["stalled"], "healthy"]]
    gateway = await start_gateway(webhook=tuple(WebhookConfig(url, WEBHOOK_SECRET) for url in urls))
    exit_stack.callback(has_test_ended.set)
    gateway.publish(network.issue_alert())
    (request,) = await receiver.wait_for_requests(1)
    assert request.headers["Host"].startswith("healthy.test")
