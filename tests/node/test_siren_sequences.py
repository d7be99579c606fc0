"""Generated alarms, drills, cancellations and restarts, with slow commands, in virtual time."""

import asyncio
import functools
import random
import selectors
import time
from types import SimpleNamespace

import pytest

from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.node.siren_history import SirenHistory
from support.gateway.network import Network
from tests.node.test_siren import SCHOOL

DELAYS_S = (0.01, 0.3, 0.7, 3.0)
SETTLE_S = 22.0
CONFIG = SirenConfig(("true", "sound"), ("true", "cancel"), timeout_s=3600)

get_network = functools.cache(Network)


class VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


class Device:
    """A relay, or players that end with their process group. `is_blocking` commands run while it sounds."""

    def __init__(self, rng, is_relay, is_blocking):
        self._rng, self._is_relay, self.is_blocking = rng, is_relay, is_blocking
        self._tasks, self._stop_events = [], []
        self.sounding = {}
        """The event ID of each process ID."""
        self.start_times = {}

    async def start_process(self, _program, action, env, **_options):
        async def wait():
            await asyncio.wait([task])
            process.returncode = -9 if task.cancelled() else task.result()
            return process.returncode

        process = SimpleNamespace(pid=2**30 + len(self._tasks), returncode=None, wait=wait)
        self.start_times.setdefault((action, event_id := env["QUAKEMESH_EVENT_ID"]), time.monotonic())
        self._tasks.append(task := asyncio.create_task(self._run_command(process.pid, action, event_id)))
        return process

    def kill_group(self, process_id, signal_number):
        if not signal_number:
            raise ProcessLookupError
        self._tasks[process_id - 2**30].cancel()
        if not self._is_relay:
            self.sounding.pop(process_id, None)

    async def _run_command(self, process_id, action, event_id):
        await asyncio.sleep(self._rng.choice(DELAYS_S))
        if action == "sound":
            self.sounding[process_id] = event_id
            if self.is_blocking:
                self._stop_events.append(stop_event := asyncio.Event())
                await stop_event.wait()
        else:
            self.sounding.clear()
            for stop_event in () if self._is_relay else self._stop_events:
                stop_event.set()
        await asyncio.sleep(self._rng.choice(DELAYS_S))
        return 0


async def run_sequence(rng, device, history):
    network, siren, active = get_network(), Siren(CONFIG, SCHOOL, history), {}
    false_origin_time, cancellations = 0.0, []
    for step in range(25):
        if active and rng.random() < 0.6:
            event_id = rng.choice(list(active))
            if not active[event_id]["drill"]:
                false_origin_time = max(false_origin_time, active[event_id]["origin_time"])
            cancellations.append(network.issue_alert(event_id, status="cancelled", **active.pop(event_id)))
            siren.handle_delivery(cancellations[-1])
        else:
            fields = {"drill": rng.random() < 0.4, "origin_time": time.time() + 1000 * (step - 25)}
            fields["onset_time"] = fields["origin_time"] + 1
            active[event_id := f"e{step}"] = fields
            siren.handle_delivery(network.issue_alert(event_id, **fields))
            device.start_times["alert", event_id] = time.monotonic()
        await asyncio.sleep(interval_s := rng.choice([0, 0, 0.2, 0.6, 2, SETTLE_S]))
        if interval_s < SETTLE_S:
            continue
        real_ids = [event_id for event_id, fields in active.items() if not fields["drill"]]
        assert active or not device.sounding, f"the siren is on at {step=}"
        for event_id in real_ids:
            assert device.start_times["sound", event_id] - device.start_times["alert", event_id] < 0.51
            # A later false alarm takes the siren over from a command that has exited and is 30 s old.
            is_old = time.monotonic() - device.start_times["alert", event_id] > 30 and not device.is_blocking
            is_replaced = is_old and active[event_id]["origin_time"] < false_origin_time
            assert device.sounding or is_replaced, f"the siren is off at {step=}"
        yield
        if not real_ids and rng.random() < 0.5:
            for task in (tasks := list(siren._tasks)):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            siren = Siren(CONFIG, SCHOOL, history)
            for cancellation in cancellations:
                siren.handle_undelivered_certificate(cancellation.certificate)


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("is_relay", [False, True])
@pytest.mark.parametrize("seed", range(25))
def test_device_follows_the_warnings(monkeypatch, tmp_path, seed, is_relay, is_blocking):
    async def check_sequence():
        async for _ in run_sequence(rng, device, SirenHistory(tmp_path)):
            event_ids = list(device.sounding.values())
            assert is_relay or len(event_ids) == len(set(event_ids)), "one alarm has two players"

    rng, selector = random.Random(seed), VirtualSelector()
    device, loop = Device(rng, is_relay, is_blocking), asyncio.SelectorEventLoop(selector)
    with monkeypatch.context() as patch, asyncio.Runner(loop_factory=lambda: loop) as runner:
        patch.setattr("time.monotonic", lambda: selector.now)
        patch.setattr("time.time", lambda: 1.8e9 + selector.now)
        patch.setattr("asyncio.create_subprocess_exec", device.start_process)
        patch.setattr("os.killpg", device.kill_group)
        runner.run(check_sequence())
