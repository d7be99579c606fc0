import asyncio
import time
from types import SimpleNamespace

import pytest

from quakemesh.simulation.cluster.board import CpuThrottle
from quakemesh.simulation.cluster.links import Link
from quakemesh.simulation.cluster.shared_state import SharedState
from quakemesh.simulation.scenario import LinkSpec


def test_throttle_stretches_cpu_time_and_gives_no_credit_for_idle_time(monkeypatch):
    clock = SimpleNamespace(wall_s=0.0, cpu_s=0.0)
    fake_time = SimpleNamespace(monotonic=lambda: clock.wall_s, process_time=lambda: clock.cpu_s)
    monkeypatch.setattr("quakemesh.simulation.cluster.board.time", fake_time)
    state = SharedState(1)
    throttle = CpuThrottle(0, state, lambda end_time: setattr(clock, "wall_s", end_time))

    def measure_step_s(cpu_s, scheduling_delay_s=0.0):
        clock.wall_s += 100
        throttle.wait_for_cpu()
        start_s = clock.wall_s
        clock.cpu_s += cpu_s
        clock.wall_s += cpu_s + scheduling_delay_s
        lead_s = throttle.wait_for_cpu()
        assert throttle.lead_s == lead_s
        return clock.wall_s + lead_s - start_s

    assert measure_step_s(50) == pytest.approx(50)
    state.cpu_cores[0] = 0.1
    assert measure_step_s(0.01) == pytest.approx(0.1)
    assert measure_step_s(0.001) == pytest.approx(0.01)
    assert measure_step_s(0.01, scheduling_delay_s=0.05) == pytest.approx(0.1)


def test_datagram_in_transit_is_sent_once_while_its_sender_is_blocked():
    async def transmit():
        link, sent = Link(0, LinkSpec(jitter_ms=0, loss=0), SharedState(2), seed=1), []
        datagram = SimpleNamespace(peer=1, payload=b"")
        link.transmit_datagram(sent.append, datagram)
        link.block_until(time.monotonic() + 0.02)
        assert sent == [datagram]
        await asyncio.sleep(0.01)
        assert sent == [datagram]

    asyncio.run(transmit())
