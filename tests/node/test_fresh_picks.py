import asyncio
import time
from types import SimpleNamespace

import pytest

from quakemesh.member import host_clock
from quakemesh.member.environment import Environment
from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node import recorder
from quakemesh.node.fresh_picks import FreshPick, read_fresh_picks, write_fresh_picks
from quakemesh.node.runtime import run_node
from quakemesh.node.sensing import Sensing
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from support.protocol.signing import derive_key
from support.waiting import wait_until
from tests.node.loopback import NODE_COUNT, run_tasks, write_network
from tests.node.test_runtime import run_quake


def build_saved_pick(emitted_time, monotonic_time=5000.0):
    trigger = Trigger(emitted_time - 0.1, 0.1, 1.0)
    return SavedPick(sign_pick(derive_key(0), 0, 1, trigger), trigger, Instant(monotonic_time, emitted_time))


async def collect_reported_picks(configs, monkeypatch):
    """Start the nodes without sensors, and return the first picks that reach an aggregator."""
    picks, environment = [], Environment(is_clock_synchronized=lambda: True)
    monkeypatch.setattr(
        "quakemesh.node.pick_copies.PickCopies.add_pick", lambda _, pick, *__: picks.append(pick)
    )
    async with run_tasks(*(run_node(config, None, environment) for config in configs)):
        await wait_until(lambda: picks)
    return set(picks)


async def test_restarted_process_reports_its_fresh_pick(tmp_path, monkeypatch):
    configs = write_network(tmp_path)[:NODE_COUNT]
    async with run_quake(configs[:1]) as (observer,):
        await wait_until(lambda: observer.saved_picks)
        await wait_until(
            lambda: any(item.saved.update for item in read_fresh_picks(configs[0].data_directory))
        )
    assert await collect_reported_picks(configs, monkeypatch) == set(observer.saved_picks)


async def test_rebooted_node_reports_its_fresh_pick(tmp_path, monkeypatch):
    configs, saved = write_network(tmp_path)[:NODE_COUNT], build_saved_pick(time.time(), 1e9)
    configs[0].data_directory.mkdir()
    write_fresh_picks(configs[0].data_directory, [FreshPick(saved, "another boot", True)], must_sync=True)
    assert await collect_reported_picks(configs, monkeypatch) == {saved.pick}


@pytest.mark.parametrize(
    ("was_synchronized", "synchronized_poll_count", "age_s", "is_reported"),
    [
        (True, 0, 20, True),
        (True, 9, 20, True),
        (True, 99, 20, False),
        (False, 0, 20, False),
        (True, 0, 31, False),
    ],
)
async def test_pick_of_an_earlier_boot_needs_a_synchronized_clock_then_and_now(
    tmp_path, monkeypatch, was_synchronized, synchronized_poll_count, age_s, is_reported
):
    monkeypatch.setattr("quakemesh.node.sensing.asyncio", SimpleNamespace(sleep=lambda _: asyncio.sleep(0)))
    saved, now, restored = build_saved_pick(1e9), Instant(12.0, 1e9 + age_s), []
    write_fresh_picks(tmp_path, [FreshPick(saved, "another boot", was_synchronized)], must_sync=False)
    node = SimpleNamespace(restore_picks=lambda picks, _now: restored.extend(picks))
    endpoint = SimpleNamespace(node=node, read_clock=lambda: now, execute_effects=lambda _effects: None)
    states = iter([False] * synchronized_poll_count + [True])
    async with recorder.open_recorder(tmp_path, lambda _pick: None) as log:
        assert log.fresh_picks == []
        environment = Environment(is_clock_synchronized=lambda: next(states))
        await Sensing(None, endpoint, log, environment).report_earlier_boots_picks()
    expected = [(saved.pick, now.monotonic - age_s)] if is_reported else []
    assert [(item.pick, item.emitted.monotonic) for item in restored] == expected


@pytest.mark.parametrize("is_synchronized", [False, True])
async def test_datable_pick_is_synced_with_its_first_second(tmp_path, monkeypatch, is_synchronized):
    writes, saved = [], build_saved_pick(1e9)
    monkeypatch.setattr(
        recorder, "write_fresh_picks", lambda _path, _picks, must_sync: writes.append(must_sync)
    )
    async with recorder.open_recorder(tmp_path, lambda _pick: None) as log:
        log.save_fresh_pick(saved, is_synchronized)
        for duration_s in (0.5, 1.0):
            await log.entry_saved.wait()
            log.save_update(AmplitudeUpdate(saved.trigger.arrival_time, duration_s, 0.1, 0.1, 5.0))
            await log.count_backlog()  # Follows the write on the same thread.
    assert writes == [False, False, is_synchronized]


def test_kernel_reports_a_plausible_bound_on_the_clock_error(monkeypatch):
    for error_us_max, expected in ((16_000_000, True), (-1, False)):
        monkeypatch.setattr(host_clock, "_ERROR_US_MAX", error_us_max)
        assert host_clock.is_clock_synchronized() is expected
