"""The processes of one host: which members each holds, and whether it is running."""

import gc
import math
import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial

import psutil

from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.processes import fork_child
from quakemesh.simulation.faults import resolve_boards
from quakemesh.simulation.scenario import SignalFault

_FORK_BATCH_S = 0.02
# Reading the memory map of one process takes milliseconds.
_MEASURED_COUNT_PER_ROLE = 15
_AGGREGATOR_LOAD_RATIO = 6
_MIB = 2**20


@dataclass(eq=False)
class Process:
    """`kill_count` and `pause_count` count the faults in force, which may overlap."""

    members: list[int]
    process_id: int | None = None
    kill_count: int = 0
    pause_count: int = 0
    measured_since_time: float = 0.0
    initial_cpu_s: float = 0.0


def pack_members(host: Host) -> list[list[int]]:
    """Group members into processes. Nodes share one only if every signal that hits one of them hits all."""
    plan = host.plan
    signal_faults = defaultdict(list)
    dedicated_members = {
        member
        for member in host.members
        if plan.roles[member] not in ("ordinary", "aggregator", "subscriber")
    }
    for index, fault in enumerate(plan.faults):
        if isinstance(fault.spec, SignalFault):
            for member in fault.members:
                signal_faults[member].append(index)
            if fault.spec.after_sending:
                dedicated_members.update(fault.members)
    for spec, members in resolve_boards(plan.scenario, plan.roster, plan.center, plan.settings.seed):
        if spec.cpu_cores < 1:
            # The limit applies to the CPU time of a whole process.
            dedicated_members.update(members)
    classes = defaultdict(list)
    for member in host.members:
        if member not in dedicated_members and member not in plan.subscribers:
            classes[_choose_process_size(host, member), tuple(signal_faults[member])].append(member)
    groups = [[member] for member in reversed(host.members) if member in dedicated_members]
    groups += [
        members[start : start + size]
        for (size, _), members in classes.items()
        for start in range(0, len(members), size)
    ]
    subscribers = [member for member in host.members if member in plan.subscribers]
    return [subscribers, *groups] if subscribers else groups


def _choose_process_size(host: Host, member: int) -> int:
    """A process has one priority and one thread, so role holders must not share it with ordinary nodes."""
    size = host.options.nodes_per_process
    if host.niceness[member] == host.niceness_max:
        return size
    return math.ceil(size / _AGGREGATOR_LOAD_RATIO) if host.niceness[member] else 1


class ProcessTable:
    def __init__(self, host: Host, run_members: Callable[[Host, list[int]], None]) -> None:
        self._run_members = partial(run_members, host)
        self.processes = [Process(members) for members in pack_members(host)]
        self._member_processes = {member: process for process in self.processes for member in process.members}
        self._running: dict[int, Process] = {}
        self._dying_ids: set[int] = set()
        self._pending = dict.fromkeys(self.processes)
        role_processes = defaultdict(list)
        for process in self.processes:
            role_processes[host.plan.roles[process.members[0]]].append(process)
        self._measured = {
            process for group in role_processes.values() for process in group[:_MEASURED_COUNT_PER_ROLE]
        }

    @property
    def running_count(self) -> int:
        return len(self._running)

    @property
    def has_pending(self) -> bool:
        return bool(self._pending)

    def get_process_ids(self) -> dict[int, int]:
        """Return the ID of each running process, by its first member."""
        return {process.members[0]: process_id for process_id, process in self._running.items()}

    def find_processes(self, members: Iterable[int]) -> list[Process]:
        """Return the processes of those `members` that are on this host."""
        local_members = filter(self._member_processes.__contains__, members)
        return list(dict.fromkeys(self._member_processes[member] for member in local_members))

    def start_pending(self) -> None:
        """Fork for a bounded time, so that a mass restart does not delay the other faults."""
        deadline = time.monotonic() + _FORK_BATCH_S
        while self._pending and time.monotonic() < deadline:
            process = next(iter(self._pending))
            del self._pending[process]
            # Otherwise a child's garbage collector would write to, and so copy, the inherited pages.
            gc.freeze()
            process.process_id = fork_child(partial(self._run_members, process.members))
            process.measured_since_time, process.initial_cpu_s = time.time(), 0.0
            self._running[process.process_id] = process
            if process.pause_count:
                self._send_signal(process, signal.SIGSTOP)

    def kill_process(self, process: Process) -> None:
        process.kill_count += 1
        self._pending.pop(process, None)
        if process.process_id is not None:
            self._send_signal(process, signal.SIGKILL)
            self._dying_ids.add(process.process_id)
            del self._running[process.process_id]
            process.process_id = None

    def restart_process(self, process: Process) -> None:
        process.kill_count -= 1
        # The previous process must have released its port and its files.
        self._wait_for_dying()
        if not process.kill_count:
            self._pending[process] = None

    def pause_process(self, process: Process) -> None:
        process.pause_count += 1
        self._send_signal(process, signal.SIGSTOP)

    def resume_process(self, process: Process) -> None:
        process.pause_count -= 1
        if not process.pause_count:
            self._send_signal(process, signal.SIGCONT)

    def collect_exits(self) -> list[tuple[Process, int]]:
        """Return each process that ended without `kill_process`, with its exit code."""
        exits = []
        for process_id, process in list(self._running.items()):
            exited_id, status = os.waitpid(process_id, os.WNOHANG)
            if exited_id:
                del self._running[process_id]
                process.process_id = None
                exits.append((process, os.waitstatus_to_exitcode(status)))
        return exits

    def terminate_all(self) -> None:
        self._pending.clear()
        for process in self._running.values():
            self._send_signal(process, signal.SIGTERM)
            self._send_signal(process, signal.SIGCONT)

    def kill_all(self) -> None:
        for process in list(self._running.values()):
            self.kill_process(process)
        self._wait_for_dying()

    def reset_usage(self) -> None:
        for process_id, process in self._sample_processes():
            process.measured_since_time = time.time()
            process.initial_cpu_s = sum(psutil.Process(process_id).cpu_times()[:2])

    def measure_usage(self) -> list[records.Record]:
        usages: list[records.Record] = []
        for process_id, process in self._sample_processes():
            handle, now = psutil.Process(process_id), time.time()
            try:
                cpu_s, memory = sum(handle.cpu_times()[:2]), handle.memory_full_info()
            except psutil.NoSuchProcess:
                continue
            cpu_cores = (cpu_s - process.initial_cpu_s) / (now - process.measured_since_time)
            usages.append(
                records.Usage(
                    process.members[0],
                    now,
                    len(process.members),
                    cpu_cores,
                    memory.rss / _MIB,
                    memory.pss / _MIB,
                )
            )
        return usages

    def _sample_processes(self) -> list[tuple[int, Process]]:
        return [item for item in self._running.items() if item[1] in self._measured]

    def _send_signal(self, process: Process, signal_number: signal.Signals) -> None:
        if process.process_id is not None:
            os.kill(process.process_id, signal_number)

    def _wait_for_dying(self) -> None:
        while self._dying_ids:
            os.waitpid(self._dying_ids.pop(), 0)
