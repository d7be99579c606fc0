"""Alert latency on eight real nodes while the key is rotated, and while pairs of nodes are upgraded."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

from quakemesh.formats.timestamps import parse_time
from support.administration import later_release
from support.administration.organizer import NODE_IDS, Organizer
from support.administration.pilot import Pilot

QUAKE_INTERVAL_S = 45


async def measure_quake(pilot, label):
    event_count = len({alert["event_id"] for alert in pilot.list_quake_alerts()})
    alert = await pilot.play_quake()
    latency_s = time.time() - max(parse_time(pick["arrival_time"]) for pick in alert["evidence"])
    await asyncio.sleep(QUAKE_INTERVAL_S)
    assert len({alert["event_id"] for alert in pilot.list_quake_alerts()}) == event_count + 1
    print(f"{label}: one event ID, {latency_s:.2f} s from the last evidence to the subscriber", flush=True)


async def run_maintenance(organizer, rotation_count):
    pilot = Pilot(organizer)
    try:
        await pilot.start(NODE_IDS)
        await pilot.start_subscriber()
        assert (await pilot.send_drill()).returncode == 0
        await measure_quake(pilot, "undisturbed")
        for index in range(rotation_count):
            # The catalog and the members poll every second, so they switch while the P wave crosses them.
            await asyncio.to_thread(organizer.rotate_key, f"{index}.backup")
            await measure_quake(pilot, f"rotation {index + 1}")
            await pilot.wait_for_roster(["gateway", *NODE_IDS])
        for offset in range(0, len(NODE_IDS), 2):
            node_ids = NODE_IDS[offset : offset + 2]
            await pilot.stop_processes(node_ids)
            await measure_quake(pilot, f"without {' and '.join(node_ids)}")
            await pilot.start_nodes(node_ids, (sys.executable, later_release.__file__))
        await measure_quake(pilot, "upgraded")
    finally:
        await pilot.stop()


def main(rotations: int = 3):
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_maintenance(Organizer(Path(directory)), rotations))
