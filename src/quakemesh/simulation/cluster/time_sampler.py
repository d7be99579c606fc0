"""Samples the kernel's time accounting of a host and its processes in the first seconds of each quake."""

import bisect
import contextlib
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import psutil

from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.compaction import pack_rows

SAMPLED_S = 6.0
_LEAD_S = 0.3
_INTERVAL_S = 0.1
# Reading one process takes about 0.1 ms.
_PROCESS_COUNT_MAX = 128

_Row = list[int]


class TimeSampler:
    """`first_p_times_s` are sorted, and count from the start of the scenario."""

    def __init__(self, host_index: int, first_p_times_s: Sequence[float]) -> None:
        self._host_index = host_index
        self._start_times_s = [time_s - _LEAD_S for time_s in first_p_times_s]
        self._next_sample_s = 0.0
        self._host_rows: list[_Row] = []
        self._process_rows: list[_Row] = []

    def poll(
        self, elapsed_s: float, get_process_ids: Callable[[], Mapping[int, int]]
    ) -> list[records.Record]:
        """Take a sample if one is due. Return a quake's record after its last sample."""
        index = bisect.bisect(self._start_times_s, elapsed_s)
        if not elapsed_s or not index or elapsed_s > self._start_times_s[index - 1] + _LEAD_S + SAMPLED_S:
            return self._take_records()
        if elapsed_s >= self._next_sample_s:
            self._next_sample_s = elapsed_s + _INTERVAL_S
            self._host_rows.append([round(time.time() * 1000), *_read_host_counters()])
            process_ids = get_process_ids()
            for member in list(process_ids)[:: len(process_ids) // _PROCESS_COUNT_MAX + 1]:
                with contextlib.suppress(OSError, psutil.NoSuchProcess):
                    times_ms = _read_process_times_ms(process_ids[member])
                    self._process_rows.append([member, round(time.time() * 1000), *times_ms])
        return []

    def _take_records(self) -> list[records.Record]:
        if not self._process_rows:
            return []
        tables = pack_rows(self._host_rows), pack_rows(self._process_rows)
        self._host_rows, self._process_rows = [], []
        return [records.TimeSamples(records.ALL_MEMBERS, time.time(), self._host_index, *tables)]


def _read_host_counters() -> _Row:
    cpu = psutil.cpu_times()
    times_s = (cpu.user + cpu.nice, cpu.system + cpu.irq + cpu.softirq, cpu.iowait, cpu.steal, cpu.idle)
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return [*(round(time_s * 1000) for time_s in times_s), int(tcp["OutSegs"]), int(tcp["RetransSegs"])]


def _read_process_times_ms(process_id: int) -> _Row:
    cpu = psutil.Process(process_id).cpu_times()
    run_queue_ns = int(Path(f"/proc/{process_id}/schedstat").read_text().split()[1])
    return [round(cpu.user * 1000), round(cpu.system * 1000), run_queue_ns // 10**6]
