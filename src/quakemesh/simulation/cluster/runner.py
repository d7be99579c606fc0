"""Plays a scenario on this host, from the first fork to the last record."""

import time

import msgspec
from rich.console import Console

from quakemesh.catalog.client import fetch_event, fetch_events, fetch_picks
from quakemesh.errors import InputError
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.history import EventLookup, PickRecord
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import format_url
from quakemesh.simulation.cluster.compaction import compact_records, omit_routine_updates
from quakemesh.simulation.cluster.host import Host, HostOptions
from quakemesh.simulation.cluster.progress import ProgressDisplay
from quakemesh.simulation.cluster.record_files import (
    RECORDS_FILE_NAME,
    archive_records,
    delete_records,
    read_records,
)
from quakemesh.simulation.cluster.run_files import Manifest, create_directory, read_manifest, write_manifest
from quakemesh.simulation.cluster.run_history import RecordedRun
from quakemesh.simulation.cluster.supervisor import Supervisor, open_supervisor
from quakemesh.simulation.plan import Plan

_CONVERGENCE_POLL_INTERVAL_S = 2.0
_VERBATIM_NODE_COUNT_MAX = 2000


def run_host(plan: Plan, options: HostOptions, console: Console) -> list[str]:
    """Write this host's manifest and records, and return the failures of its processes."""
    create_directory(options.output_directory)
    crash_time = _find_crash_time(plan, options)
    if crash_time is None:
        delete_records(options.output_directory)
    with open_supervisor(plan, options) as supervisor, ProgressDisplay(supervisor, console) as display:
        supervisor.on_poll = display.update_progress
        if crash_time is not None:
            supervisor.record_file.append_records(
                [records.Killed(member, crash_time) for member in supervisor.host.members]
            )
        if options.start_time is not None:
            _write_host_manifest(supervisor, options.start_time)
        supervisor.start_cluster()
        _write_host_manifest(supervisor, supervisor.host.state.start_time)
        supervisor.poll_until(lambda: supervisor.get_elapsed_s() >= plan.scenario.duration_s)
        supervisor.record_file.append_records(supervisor.table.measure_usage())
        supervisor.restart_externally_killed()
        _wait_for_convergence(supervisor)
        if plan.catalog in supervisor.host.members:
            supervisor.record_file.append_records([_read_catalog(supervisor.host)])
        supervisor.stop_cluster()
    _archive_host_records(supervisor.host)
    return supervisor.failures


def _archive_host_records(host: Host) -> None:
    plan, directory = host.plan, host.options.output_directory
    host_records = read_records(directory)
    if plan.node_count > _VERBATIM_NODE_COUNT_MAX:
        members = set(host.members)
        relevant = (
            record
            for record in host_records
            if not isinstance(record, records.FaultChange)
            or not (fault := plan.faults[record.fault_index]).is_dropout
            or members.issuperset(fault.members)
        )
        host_records = compact_records(plan, omit_routine_updates(plan, relevant))
    archive_records(directory, host_records)


def _find_crash_time(plan: Plan, options: HostOptions) -> float | None:
    """Return when this host was last alive if it is rejoining a run, or None if the run is new."""
    if options.start_time is None or time.time() < options.start_time:
        return None
    if (records_file := options.output_directory / RECORDS_FILE_NAME).exists():
        manifest = read_manifest(options.output_directory)
        if (manifest.settings, manifest.start_time) == (plan.settings, options.start_time):
            return records_file.stat().st_mtime
    raise InputError(
        f"--start-time passed {time.time() - options.start_time:.0f} s ago, "
        f"and {options.output_directory} holds no interrupted run with the same settings"
    )


def _write_host_manifest(supervisor: Supervisor, start_time: float) -> None:
    host, options = supervisor.host, supervisor.host.options
    process_count = len(supervisor.table.processes)
    manifest = Manifest(
        host.plan.settings, start_time, options.host_index, options.host_count, process_count, host.block_s
    )
    write_manifest(options.output_directory, manifest)


def _wait_for_convergence(supervisor: Supervisor) -> None:
    """Wait for uploads and merges. One of several hosts cannot observe them, so it waits in full."""
    host = supervisor.host
    deadline_s = host.plan.scenario.duration_s + host.options.settle_s
    while not supervisor.poll_until(
        lambda: supervisor.get_elapsed_s() >= deadline_s, _CONVERGENCE_POLL_INTERVAL_S
    ):
        if host.options.host_count == 1:
            host_records = [*read_records(host.options.output_directory), _read_catalog(host)]
            if check_history(
                RecordedRun(host.plan, host.state.start_time, [host_records]).history
            ).has_converged:
                return


def _read_catalog(host: Host) -> records.CatalogRead:
    """Read the catalog through its API. An unreachable catalog counts as empty, which fails promise 1."""
    url = format_url(host.addresses.catalog)
    try:
        rows = list(fetch_picks(url, host.operator_token))
        statuses = {event["event_id"]: event["status"] for event in fetch_events(url)}
        lookups = {
            event_id: msgspec.convert(fetch_event(url, event_id), EventLookup) for event_id in statuses
        }
    except OSError:
        rows, statuses, lookups = [], {}, {}
    return records.CatalogRead(
        host.plan.catalog,
        time.time(),
        [
            PickRecord(row.node_id, row.sequence, row.arrival_time, row.peak_amplitude, row.quality)
            for row in rows
        ],
        [row.received_time for row in rows],
        statuses,
        lookups,
    )
