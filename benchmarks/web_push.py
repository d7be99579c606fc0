"""Times one sender process against a local push endpoint: `python -m benchmarks.web_push`.

The endpoint is plain HTTP on loopback, so the result is an upper bound for a real push service.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import msgspec
import typer
import uvloop

from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from tests.gateway.push_devices import Device, create_push_setup
from tests.gateway.support import Gateway, Network, Receiver

_SENDER_START_S = 10.0


async def measure_push(directory: Path, count: int, rounds: int) -> None:
    network, service = Network(), Receiver(())
    async with service.server:
        catalog, config = create_push_setup(directory, service.url)
        devices = {f"/{index}": Device(f"{service.url}/{index}") for index in range(count)}
        gateway, store = Gateway(network, push=config), SubscriptionStore(config)
        async with catalog.serve_catalog():
            for device in devices.values():
                await store.save_subscription(msgspec.convert(device.subscription, PushSubscription))
            await gateway.start()
            await asyncio.sleep(_SENDER_START_S)
        for event_id in map(str, range(rounds)):
            service.requests.clear()
            start_time = time.monotonic()
            gateway.publish(network.issue_alert(event_id))
            requests = await service.wait_for_requests(count)
            duration_s = time.monotonic() - start_time
            received = {
                item.path: devices[item.path].decrypt_message(item.body)["event_id"] for item in requests
            }
            if received != dict.fromkeys(devices, event_id):
                raise SystemExit("a device got no message, or the wrong one")
            print(f"{count:,} messages in {duration_s:.2f} s: {count / duration_s:,.0f}/s")
        await gateway.stop()


def main(count: int = 5000, rounds: int = 5) -> None:
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_push(Path(directory), count, rounds))


if __name__ == "__main__":
    typer.run(main)
