"""Alert latency and recovery time of a pilot of real processes behind kernel NAT. Needs root.

Each run enrolls the homes, kills every member, gives every router a new address, starts all members, and then
plays a quake into the nodes' standard input. A run fails unless every node logs the same alert.
"""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

from support.nat.pilot import GATEWAY_ID, Pilot

ROUTER_KINDS = ("forwarded", "cone", "symmetric", "unfiltered")
ROUND_TRIP_MS = 30
SETTLING_S = 12
"""Long enough for each node to store its peers' addresses."""


async def connect_members(pilot):
    """Return the seconds until every process runs, and from then until every node is connected."""
    start_time = time.monotonic()
    await pilot.start_members([GATEWAY_ID, *pilot.node_ids])
    await pilot.wait_until_running()
    running_time = time.monotonic()
    await pilot.wait_until_connected()
    return running_time - start_time, time.monotonic() - running_time


async def measure_pilot(kind, home_count, seed):
    async with contextlib.AsyncExitStack() as stack:
        pilot = Pilot(
            stack, Path(stack.enter_context(tempfile.TemporaryDirectory())), [kind] * home_count, seed
        )
        await pilot.internet.add_delay(ROUND_TRIP_MS)
        await pilot.enroll_members()
        startup_s, connection_s = await connect_members(pilot)
        # The forwarded pilot is the baseline for latency. It has no relays, so a move needs a new roster.
        if kind != "forwarded":
            await asyncio.sleep(SETTLING_S)
            await pilot.stop_members([*pilot.node_ids, GATEWAY_ID])
            for router in pilot.routers:
                router.change_address()
            startup_s, connection_s = await connect_members(pilot)
        await asyncio.sleep(SETTLING_S)
        relayed_count = pilot.count_relayed_datagrams()
        delays_s = await pilot.play_quake()
        relayed_count = pilot.count_relayed_datagrams() - relayed_count
        print(
            f"{kind:<10} seed {seed}: started in {startup_s:.1f} s, connected {connection_s:.1f} s later; "
            f"first P to first node {delays_s[0]:.3f} s, to last {delays_s[-1]:.3f} s; "
            f"{len(pilot.alerts)} event ID, {relayed_count} relayed datagrams",
            flush=True,
        )


def main(routers: list[str] = ROUTER_KINDS, homes: int = 20, seeds: list[int] = (11, 12, 13)):
    for seed in seeds:
        for kind in routers:
            asyncio.run(measure_pilot(kind, homes, seed))
