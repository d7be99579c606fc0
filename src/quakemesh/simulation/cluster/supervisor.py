"""The parent of a host's processes. It has no threads and no event loop, so it can fork at any time."""

import contextlib
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import assign_addresses, reserve_loopback_addresses
from quakemesh.simulation.cluster.host import Host, HostOptions, count_cores
from quakemesh.simulation.cluster.injector import FaultInjector
from quakemesh.simulation.cluster.members import run_members
from quakemesh.simulation.cluster.process_table import Process, ProcessTable
from quakemesh.simulation.cluster.record_files import RecordFile
from quakemesh.simulation.cluster.run_files import create_directory
from quakemesh.simulation.cluster.time_sampler import TimeSampler
from quakemesh.simulation.plan import Plan

_POLL_INTERVAL_S = 0.01
_EXIT_POLL_INTERVAL_S = 0.5
_BOOT_TIMEOUT_S = 300.0
_BOOT_LEAD_S = 15.0
_LOAD_INTERVAL_S = 1.0
_IDLE_CPU_SHARE_MAX = 0.5
_IDLE_TIMEOUT_S_PER_MEMBER = 0.06
_START_DELAY_S = 0.5
_STOP_TIMEOUT_S = 30.0


class Supervisor:
    """`on_poll` is called with the new records about 100 times a second."""

    def __init__(self, host: Host) -> None:
        self.host = host
        self.record_file = RecordFile(host.options.output_directory)
        self.table = ProcessTable(host, run_members)
        self.injector = FaultInjector(host, self.table)
        self._time_sampler = TimeSampler(host.options.host_index, host.first_p_times_s)
        self.ready_members: set[int] = set()
        self.failures: list[str] = []
        self.on_poll: Callable[[list[records.Record]], None] = lambda _records: None
        self._externally_killed: list[Process] = []
        self._next_exit_poll_time = 0.0
        self._is_stopping = False
        self._load_time, self._cpu_share = time.time(), 0.0

    def get_elapsed_s(self) -> float:
        return max(0.0, time.time() - self.host.state.start_time)

    def start_cluster(self) -> None:
        """Return at second 0 of the scenario."""
        state, start_time = self.host.state, self.host.options.start_time
        if start_time is None:
            self._boot_members()
            state.set_start_time(time.time() + _START_DELAY_S)
        else:
            state.set_start_time(start_time)
            self.poll_until(lambda: time.time() >= start_time - _BOOT_LEAD_S)
            state.boot_allowed.set()
        self.poll_until(lambda: time.time() >= state.start_time)
        self.table.reset_usage()

    def poll_until(self, condition: Callable[[], bool], timeout_s: float = float("inf")) -> bool:
        deadline = time.monotonic() + timeout_s
        while True:
            self.poll_once()
            if (is_met := condition()) or time.monotonic() >= deadline:
                return is_met
            if not self.table.has_pending:
                time.sleep(_POLL_INTERVAL_S)

    def poll_once(self) -> None:
        new_records = self.injector.apply_due_changes(self.get_elapsed_s())
        if not self._is_stopping:
            self.table.start_pending()
        new_records += self.host.pipe.read_records() + self._collect_exits() + self._measure_load()
        new_records += self._time_sampler.poll(self.get_elapsed_s(), self.table.get_process_ids)
        self.record_file.append_records(new_records)
        for record in new_records:
            match record:
                case records.Ready():
                    self.ready_members.add(record.member)
                case records.Triggered():
                    self.injector.handle_trigger(record)
                case records.Failure():
                    self.failures.append(f"{self.host.plan.member_ids[record.member]}: {record.message}")
        self.on_poll(new_records)

    def restart_externally_killed(self) -> None:
        while self._externally_killed:
            self.table.restart_process(self._externally_killed.pop())

    def stop_cluster(self) -> None:
        self._is_stopping = True
        self.table.terminate_all()
        self.poll_until(lambda: not self.table.running_count, _STOP_TIMEOUT_S)
        self.poll_once()

    def _boot_members(self) -> None:
        # The members boot together, so that the first do not take the last for failed.
        self.poll_until(lambda: not self.table.has_pending)
        self.poll_until(lambda: bool(self.failures) or self._are_sensors_prepared(), _BOOT_TIMEOUT_S)
        self._wait_for_idle_cores()
        self.host.state.boot_allowed.set()
        is_ready = self.poll_until(lambda: bool(self.failures) or self._is_ready(), _BOOT_TIMEOUT_S)
        if self.failures or not is_ready:
            cause = self.failures[0] if self.failures else f"not ready in {_BOOT_TIMEOUT_S:.0f} s"
            sys.exit(f"quakemesh: the cluster did not start: {cause}")
        self._wait_for_idle_cores()

    def _wait_for_idle_cores(self) -> None:
        """The timeout covers cores that other programs keep busy."""
        self._cpu_share = 1.0
        timeout_s = _IDLE_TIMEOUT_S_PER_MEMBER * len(self.host.members) / count_cores()
        self.poll_until(lambda: self._cpu_share < _IDLE_CPU_SHARE_MAX, timeout_s)

    def _measure_load(self) -> list[records.Record]:
        now = time.time()
        if now < self._load_time + _LOAD_INTERVAL_S:
            return []
        percents = psutil.cpu_percent(percpu=True)
        cores = os.sched_getaffinity(0)
        self._cpu_share = (
            sum(percent for core, percent in enumerate(percents) if core in cores) / 100 / len(cores)
        )
        interval_s, self._load_time = now - self._load_time, now
        memory_share = round(psutil.virtual_memory().percent / 100, 2)
        values = (round(now, 2), round(interval_s, 2), round(self._cpu_share, 3), memory_share)
        return [records.Load(records.ALL_MEMBERS, *values)]

    def _are_sensors_prepared(self) -> bool:
        return all(
            self.host.state.is_sensor_prepared[process.members].all()
            for process in self.table.processes
            if process.members[0] < self.host.plan.node_count
            and not (process.kill_count or process.pause_count)
        )

    def _is_ready(self) -> bool:
        plan = self.host.plan
        has_gateway = any(
            not process.kill_count for process in self.table.find_processes(plan.roster.gateway_indexes)
        )
        return all(
            self.ready_members.issuperset(process.members)
            for process in self.table.processes
            if not process.kill_count
            and not process.pause_count
            and (has_gateway or process.members[0] not in plan.subscribers)
        )

    def _collect_exits(self) -> list[records.Record]:
        now = time.time()
        if now < self._next_exit_poll_time:
            return []
        self._next_exit_poll_time = now + _EXIT_POLL_INTERVAL_S
        self.record_file.mark_alive()
        exits: list[records.Record] = []
        for process, exit_code in self.table.collect_exits():
            if exit_code == -signal.SIGKILL:
                self.table.kill_process(process)
                self._externally_killed.append(process)
                exits += [records.Killed(member, now) for member in process.members]
            elif not self._is_stopping:
                exits.append(
                    records.Failure(process.members[0], now, f"the process exited with code {exit_code}")
                )
        return exits


@contextlib.contextmanager
def open_supervisor(plan: Plan, options: HostOptions) -> Iterator[Supervisor]:
    """On exit, no child is left, and the data is deleted unless `options` names its directory."""
    with contextlib.ExitStack() as stack:
        previous_handler = signal.signal(signal.SIGTERM, lambda number, _frame: sys.exit(128 + number))
        stack.callback(signal.signal, signal.SIGTERM, previous_handler)
        if options.hosts:
            addresses = assign_addresses(plan, options.hosts, options.base_port)
        else:
            addresses = stack.enter_context(reserve_loopback_addresses(plan))
        host = Host(plan, options, addresses, _create_data_directory(plan, options, stack))
        stack.callback(host.pipe.close)
        supervisor = Supervisor(host)
        stack.callback(supervisor.record_file.close)
        stack.callback(supervisor.table.kill_all)
        yield supervisor


def _create_data_directory(plan: Plan, options: HostOptions, stack: contextlib.ExitStack) -> Path:
    if options.data_directory is None:
        return Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="data-", dir=options.output_directory))
        )
    # A host that restarts has the same start time, and so finds its data again.
    name = f"run-{options.start_time or time.time():.3f}-seed-{plan.settings.seed}-host-{options.host_index}"
    directory = options.data_directory / name
    create_directory(directory)
    return directory
