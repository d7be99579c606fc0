import asyncio
import math
import threading
from unittest.mock import Mock

import pytest

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.node import save_schedule
from quakemesh.node.save_schedule import SaveSchedule
from quakemesh.seismology.types import SampleBlock
from support.waiting import TIMEOUT_S, wait_until
from tests.node.loopback import NODE_COUNT, run_tasks, write_network
from tests.node.test_runtime import run_quake


def add_samples(schedule, *north_samples):
    for sample in north_samples:
        schedule.add_block(SampleBlock(0, 100, [0], [sample], [9.8]))


@pytest.mark.parametrize(
    ("samples", "is_saved"),
    [((2.6, 1.4), True), ((2.3, 1.7), False), ((0, -9999, math.nan), False), ((math.nan, -1, 1), True)],
    ids=["strong", "weak with an offset", "invalid", "strong after invalid"],
)
async def test_only_strong_shaking_is_saved_during_the_hold(monkeypatch, samples, is_saved):
    monkeypatch.setattr(save_schedule, "HOLD_S", 600)
    monkeypatch.setattr(save_schedule, "STRONG_SAVE_DELAY_S", 0)
    schedule = SaveSchedule(save := Mock())
    schedule.handle_warning("a")
    async with run_tasks(schedule.run_saves()):
        for round_number in (1, 2):
            add_samples(schedule, *samples)
            await asyncio.sleep(0.05)
            assert save.call_count == round_number * is_saved


async def test_delay_of_a_strong_save_counts_from_the_receipt_of_the_block(monkeypatch):
    monkeypatch.setattr(save_schedule, "HOLD_S", 600)
    monkeypatch.setattr(save_schedule, "STRONG_SAVE_DELAY_S", 500)
    schedule = SaveSchedule(save := Mock())
    schedule.handle_warning("a")
    schedule.add_block(SampleBlock(0, 100, [0, 0], [-1, 1], [9.8, 9.8]), lambda: 500)
    async with run_tasks(schedule.run_saves()):
        await wait_until(lambda: save.called)


async def test_nothing_is_saved_without_a_warning(monkeypatch):
    monkeypatch.setattr(save_schedule, "STRONG_SAVE_DELAY_S", 0)
    add_samples(schedule := SaveSchedule(save := Mock()), -5, 5)
    async with run_tasks(schedule.run_saves()):
        await asyncio.sleep(0.05)
    assert not save.called


async def test_series_of_warnings_does_not_prevent_the_save(monkeypatch):
    monkeypatch.setattr(save_schedule, "HOLD_S", 0.1)
    schedule = SaveSchedule(save := Mock())
    async with run_tasks(schedule.run_saves()):
        for index in range(50):
            schedule.handle_warning(str(index))
            await asyncio.sleep(0.005)
    assert save.called


async def test_alert_starts_no_thread_on_the_event_loop_and_no_write_during_the_hold(tmp_path, monkeypatch):
    monkeypatch.setattr(save_schedule, "HOLD_S", 600)
    monkeypatch.setattr(save_schedule, "STRONG_ACCELERATION_M_S2", 100)
    starting_threads, start_thread = [], threading.Thread.start

    def record_start(thread):
        starting_threads.append(threading.current_thread())
        start_thread(thread)

    async with run_quake(write_network(tmp_path)[:NODE_COUNT]) as observers:
        await asyncio.sleep(0)
        monkeypatch.setattr(threading.Thread, "start", record_start)
        await wait_until(lambda: all(observer.deliveries for observer in observers))
        await asyncio.sleep(0.5)
        assert not list(tmp_path.rglob("recordings"))
    assert threading.current_thread() not in starting_threads
    assert len(list(tmp_path.rglob("*.journal"))) == NODE_COUNT


async def test_calls_that_never_return_do_not_block_a_later_one():
    is_released = threading.Event()
    blocked = [asyncio.create_task(run_in_daemon_thread(is_released.wait)) for _ in range(20)]
    await asyncio.sleep(0)
    try:
        await asyncio.wait_for(run_in_daemon_thread(int), TIMEOUT_S)
    finally:
        is_released.set()
    assert all(await asyncio.gather(*blocked))
