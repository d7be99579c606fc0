"""Runs one trial and writes its report. The campaign starts this module in new namespaces."""

import asyncio
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import psutil

from benchmarks.operations.cases import CASES
from benchmarks.operations.catalog_state import fetch_state
from benchmarks.operations.pilot import Pilot
from benchmarks.operations.promises import check_operations
from benchmarks.operations.record import build_history, list_deliveries
from quakemesh.service import configure_logging
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.measurements import measure_latencies
from quakemesh.simulation.checker.verdict import require_coverage

_SETTLE_S = 65.0
_CHECK_INTERVAL_S = 10.0
_TRANSIENT_VERDICTS = ("no_old_roster", "no_missing_version")
_REQUIRED_VERDICTS = ("durable", "quorum", "timely", "one_event", "no_missed_quake", "one_siren")


class TrialSettings(msgspec.Struct):
    """The network is deployed with `first_executable`. A machine that restarts later gets `executable`."""

    case_name: str
    seed: int
    directory: str
    node_count: int
    quake_interval_s: float
    first_executable: str
    executable: str


async def check_pilot(pilot):
    deliveries, end_time = await asyncio.to_thread(list, list_deliveries(pilot)), time.time()
    catalog = await asyncio.to_thread(fetch_state, pilot)
    await pilot.read_pick_logs()
    await asyncio.to_thread(pilot.record.read_roster_versions, pilot.machines)
    history = await asyncio.to_thread(build_history, pilot, deliveries, catalog, end_time)
    result = await asyncio.to_thread(check_history, history)
    verdicts = await asyncio.to_thread(check_operations, pilot, result.truth, deliveries, catalog)
    require_coverage(result.verdicts, _REQUIRED_VERDICTS)
    has_converged = result.has_converged and all(verdicts[name].passed for name in _TRANSIENT_VERDICTS)
    return result.truth, result.verdicts | verdicts, has_converged


async def wait_for_verdicts(pilot):
    """Allow uploads and merges `_SETTLE_S` after the last quake."""
    # A pick count is only checked against a log that is read `SAVE_TIMEOUT_S` later.
    await pilot.read_pick_logs()
    deadline = time.time() + _SETTLE_S
    while True:
        await asyncio.sleep(min(_CHECK_INTERVAL_S, deadline - time.time()))
        is_last = time.time() >= deadline
        truth, verdicts, has_converged = await check_pilot(pilot)
        if has_converged or is_last:
            return truth, verdicts


def write_report(pilot, truth, verdicts):
    duration_s = time.time() - pilot.world.start_time
    # The PID namespace holds only the trial's processes.
    cpu_s = sum(sum(process.cpu_times()[:4]) for process in psutil.process_iter())
    report = {
        "verdicts": verdicts,
        "duration_s": round(duration_s),
        "cpu_cores": round(cpu_s / duration_s, 2),
        "cpu_wait_s_max": round(pilot.cpu_wait_s_max, 2),
        "command_counts": Counter(
            " ".join(item.arguments[:2])
            for item in pilot.record.commands
            if item.arguments[0] in ("network", "catalog")
        ),
        "quakes": [{"latencies_s": measure_latencies(truth, quake)} for quake in truth.quakes],
    }
    (pilot.directory / "history.msgpack").write_bytes(msgspec.msgpack.encode(truth.history))
    (pilot.directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))


async def run_trial(settings):
    async with asyncio.TaskGroup() as tasks:
        pilot = Pilot(Path(settings.directory), settings.first_executable, settings.seed, tasks)
        await pilot.deploy_network(settings.node_count)
        pilot.command = (settings.executable,)
        quake_task = tasks.create_task(pilot.play_quakes(settings.quake_interval_s))
        merge_task = tasks.create_task(pilot.record_merges())
        await pilot.wait_for_quakes(1)
        await CASES[settings.case_name](pilot)
        await pilot.wait_for_quakes(1)
        quake_task.cancel()
        # A node that was revoked while it was off must deliver its saved picks when it returns.
        await pilot.start_machines([node for node in pilot.removed_machines if node.process is None])
        write_report(pilot, *await wait_for_verdicts(pilot))
        merge_task.cancel()
        for node in pilot.list_machines("node", include_removed=True):
            if node.process is not None:
                node.process.stdin.close()


if __name__ == "__main__":
    # The services end with this process, which is the first of their PID namespace.
    configure_logging()
    asyncio.run(run_trial(msgspec.json.decode(sys.argv[1], type=TrialSettings)))
