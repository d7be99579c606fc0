"""Times the built-in outputs, from a verified alert to the relay's write and ALSA's first audio sample."""

import asyncio
import contextlib
import os
import tempfile
import time
from pathlib import Path

import numpy as np

from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState
from support.fake_outputs import DEVICE_NAME, Pipe, write_alsa_config
from support.virtual_siren import SCHOOL, Committee
from support.waiting import cancel_task

RUN_COUNT = 40
PAUSE_S = 0.4


async def measure_alarm(directory, interrupts_drill):
    with (
        contextlib.closing(Pipe(directory / "audio")) as audio,
        contextlib.closing(Pipe(directory / "relay")) as relay,
    ):
        os.environ.update(write_alsa_config(audio))
        siren = Siren(
            SirenConfig(audio_device=DEVICE_NAME, languages=("en", "es"), relay_file=relay.path), directory
        )
        task, committee = asyncio.create_task(siren.run()), Committee()
        await siren.store.wait_until_loaded()
        siren.set_station(SCHOOL)
        for event_id in ["drill"] * interrupts_drill + ["quake"]:
            committee.now = get_uptime_s()
            version = committee.issue_version(event_id, drill=event_id == "drill")
            audio.chunks, relay.chunks, start_time = [], [], time.monotonic()
            siren.handle_state(WarningState(event_id, (version,)))
            await asyncio.sleep(PAUSE_S)
        await cancel_task(task)
        relay_time = next(chunk_time for chunk_time, data in relay.chunks if b"1" in data)
        return relay_time - start_time, audio.chunks[0][0] - start_time


async def measure_outputs():
    for interrupts_drill in (False, True):
        delays_s = []
        for _ in range(RUN_COUNT):
            with tempfile.TemporaryDirectory() as directory:
                delays_s.append(await measure_alarm(Path(directory), interrupts_drill))
        for name, values_ms in zip(("relay", "audio"), 1000 * np.transpose(delays_s), strict=True):
            label = name + ", during a drill" * interrupts_drill
            print(f"{label}: median {np.median(values_ms):.1f} ms, worst {values_ms.max():.1f} ms")


def main():
    asyncio.run(measure_outputs())
