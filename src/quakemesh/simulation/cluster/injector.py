"""Applies the plan's faults to one host, on schedule."""

import heapq
import itertools
import math
import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.process_table import ProcessTable
from quakemesh.simulation.cluster.records import ALL_MEMBERS, FaultChange, Record, Triggered
from quakemesh.simulation.faults import Fault, resolve_boards
from quakemesh.simulation.scenario import (
    ClockFault,
    DiskState,
    KillFault,
    OfflineFault,
    PartitionFault,
    PauseFault,
    SignalFault,
)


class FaultInjector:
    def __init__(self, host: Host, table: ProcessTable) -> None:
        self._host = host
        self._faults = host.plan.faults
        self._table = table
        self._changes: list[Record] = []
        self._end_s = math.inf if host.options.is_interactive else host.plan.scenario.duration_s
        self._schedule: list[tuple[float, int, Callable[[], None]]] = []
        self._boot_s = time.time() - (host.options.start_time or math.inf)
        self._tie_breakers = itertools.count()
        self._active_partitions: set[int] = set()
        for index in range(len(self._faults)):
            self._schedule_fault(index)
        plan = host.plan
        self._boards = resolve_boards(plan.scenario, plan.roster, plan.center, plan.settings.seed)
        self._active_boards: set[int] = set()
        for index, (spec, _) in enumerate(self._boards):
            if spec.at_s < self._end_s:
                for time_s in (spec.at_s, self._compute_end_s(spec.at_s, spec.duration_s)):
                    self._schedule_action(time_s, partial(self._toggle_board, index))

    def add_fault(self, fault: Fault) -> None:
        self._faults.append(fault)
        self._schedule_fault(len(self._faults) - 1)

    def apply_due_changes(self, elapsed_s: float) -> list[Record]:
        while self._schedule and self._schedule[0][0] <= elapsed_s:
            heapq.heappop(self._schedule)[2]()
        changes, self._changes = self._changes, []
        return changes

    def handle_trigger(self, trigger: Triggered) -> None:
        """Complete the fault of a member that stopped itself after sending a message."""
        index, fault = trigger.fault_index, self._faults[trigger.fault_index]
        is_together = isinstance(fault.spec, SignalFault) and fault.spec.together
        for process in self._table.find_processes(fault.members if is_together else [trigger.member]):
            (member,) = process.members
            if (index, member) not in self._host.fired_triggers:
                self._host.fired_triggers.add((index, member))
                self._change_fault(index, member, is_active=True)
                self._schedule_end(index, member, trigger.time - self._host.state.start_time)
            else:
                # It was hit together with another member earlier, and has now stopped itself in vain.
                self._table.pause_process(process)
                self._table.resume_process(process)

    def _schedule_action(self, time_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._schedule, (time_s, next(self._tie_breakers), action))

    def _schedule_fault(self, index: int) -> None:
        spec = self._faults[index].spec
        if spec.at_s >= self._end_s:
            return
        if isinstance(spec, KillFault) and spec.disk == "old":
            self._schedule_action(spec.snapshot_s, partial(self._copy_disks, index))
        if not (isinstance(spec, SignalFault) and spec.after_sending):
            self._schedule_action(spec.at_s, partial(self._change_fault, index, ALL_MEMBERS, True))
            self._schedule_end(index, ALL_MEMBERS, spec.at_s)

    def _compute_end_s(self, start_s: float, duration_s: float | None) -> float:
        return min(self._end_s, start_s + (duration_s or math.inf))

    def _schedule_end(self, index: int, member: int, start_s: float) -> None:
        end_s = self._compute_end_s(start_s, self._faults[index].spec.duration_s)
        self._schedule_action(end_s, partial(self._change_fault, index, member, False))

    def _change_fault(self, index: int, member: int, is_active: bool) -> None:
        # The recorded interval lies within the real one, so that the fault excuses nothing outside it.
        time_before = time.time()
        self._apply_change(
            index, self._faults[index].members if member == ALL_MEMBERS else [member], is_active
        )
        self._changes.append(FaultChange(member, time.time() if is_active else time_before, index, is_active))

    def _apply_change(self, index: int, members: list[int], is_active: bool) -> None:
        state, table, sign = self._host.state, self._table, 1 if is_active else -1
        match self._faults[index].spec:
            case OfflineFault():
                state.offline_counts[members] += sign
            case ClockFault(offset_s=offset_s):
                state.clock_offsets_s[members] += sign * offset_s
            case PartitionFault():
                self._active_partitions ^= {index}
                self._assign_sides()
            case PauseFault():
                for process in table.find_processes(members):
                    (table.pause_process if is_active else table.resume_process)(process)
            case KillFault() if is_active:
                for process in table.find_processes(members):
                    table.kill_process(process)
            case KillFault() as spec:
                # A restarted host replays the schedule, but must not damage a disk a second time.
                is_replay = spec.at_s + (spec.duration_s or math.inf) < self._boot_s
                for process in table.find_processes(members):
                    table.restart_process(process)
                    for member in process.members:
                        self._damage_disk(index, member, "intact" if is_replay else spec.disk)

    def _toggle_board(self, index: int) -> None:
        """Where the active boards overlap, the worst value applies."""
        self._active_boards ^= {index}
        state = self._host.state
        active = [(self._boards[other][0], set(self._boards[other][1])) for other in self._active_boards]
        for member in self._boards[index][1]:
            specs = [spec for spec, members in active if member in members]
            state.cpu_cores[member] = min((spec.cpu_cores for spec in specs), default=1.0)
            state.fsync_delays_s[member] = max((spec.fsync_ms for spec in specs), default=0.0) / 1000
            state.is_sensor_stalled[member] = any(spec.sensor == "stalled" for spec in specs)
            for fault, is_active in state.disk_faults.items():
                is_active[member] = any(spec.disk == fault for spec in specs)

    def _assign_sides(self) -> None:
        sides = np.zeros(len(self._host.state.sides), dtype=np.int64)
        for index in self._active_partitions:
            side_count = sides.max() + 1
            for group_number, group in enumerate(self._faults[index].groups, start=1):
                sides[group] += side_count * group_number
            sides = np.unique(sides, return_inverse=True)[1]
        self._host.state.sides[:] = sides

    def _get_snapshot_directory(self, index: int, member: int) -> Path:
        return self._host.data_directory / f"snapshot-{index}-{member}"

    def _copy_disks(self, index: int) -> None:
        for process in self._table.find_processes(self._faults[index].members):
            for member in process.members:
                source, target = (
                    self._host.get_member_directory(member),
                    self._get_snapshot_directory(index, member),
                )
                source.mkdir(exist_ok=True)
                shutil.copytree(source, target, dirs_exist_ok=True)

    def _damage_disk(self, index: int, member: int, disk: DiskState) -> None:
        directory = self._host.get_member_directory(member)
        if disk in ("wiped", "old") and directory.exists():
            shutil.rmtree(directory)
        if disk == "old":
            self._get_snapshot_directory(index, member).rename(directory)
        if disk == "corrupt":
            for path in filter(Path.is_file, directory.rglob("*")):
                path.write_bytes(random.Random(member).randbytes(path.stat().st_size))
