"""Checks the records of a finished run, and writes the run files."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.picks_csv import PickRow, write_picks
from quakemesh.formats.stations_csv import write_stations
from quakemesh.formats.timestamps import format_time
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.alerts import build_evidence_record
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.ground_truth import QuakeTruth
from quakemesh.simulation.checker.history import PickRecord
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import list_host_members
from quakemesh.simulation.cluster.alarms import (
    check_group_versions,
    collect_alarms,
    write_alarms,
)
from quakemesh.simulation.cluster.compaction import expand_records, unpack_columns
from quakemesh.simulation.cluster.record_files import read_records
from quakemesh.simulation.cluster.report import Report, build_report
from quakemesh.simulation.cluster.resident_checks import check_group_alarms, check_group_warnings
from quakemesh.simulation.cluster.run_history import AppliedFault, RecordedRun
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import FaultSpec, KillFault, PartitionFault, PauseFault

_MANIFEST_FILE_NAME = "manifest.json"

# With more, alerts.jsonl would take gigabytes for each quake.
_LISTED_SUBSCRIBER_COUNT_MAX = 250_000


class Manifest(msgspec.Struct, frozen=True):
    """What one host ran. The ground truth is recomputed from `settings`."""

    settings: RunSettings
    start_time: float
    host_index: int
    host_count: int
    process_count: int
    block_s: float


class _ExternalFault(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A fault that was applied to whole hosts from outside the run. Times are Unix seconds."""

    action: Literal["kill", "pause", "partition"]
    hosts: list[Annotated[int, msgspec.Meta(ge=0)]]
    start_time: float
    end_time: float


class _ExternalFaults(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    faults: list[_ExternalFault]


def create_directory(directory: Path) -> None:
    try:
        directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from error


def write_manifest(directory: Path, manifest: Manifest) -> None:
    _write_json(directory / _MANIFEST_FILE_NAME, manifest)


def read_manifest(directory: Path) -> Manifest:
    path = directory / _MANIFEST_FILE_NAME
    try:
        return msgspec.json.decode(
            path.read_bytes(), type=Manifest, dec_hook=lambda _type, value: Path(value)
        )
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def load_run(
    host_directories: Sequence[Path], faults_file: Path | None = None, lost_hosts: Sequence[int] = ()
) -> RecordedRun:
    """Read the run whose hosts wrote `host_directories`. The records of `lost_hosts` are unavailable."""
    manifests = _read_manifests(host_directories, lost_hosts)
    first = next(iter(manifests.values()))
    plan = Plan(first.settings)
    external_faults = _read_external_faults(faults_file, plan, first.host_count) if faults_file else []
    host_records: list[list[records.Record]] = [[] for _ in range(first.host_count)]
    for directory, manifest in manifests.items():
        host_records[manifest.host_index] = expand_records(plan, read_records(directory))
    return RecordedRun(plan, first.start_time, host_records, external_faults)


def check_run(
    host_directories: Sequence[Path],
    output_directory: Path,
    faults_file: Path | None = None,
    lost_hosts: Sequence[int] = (),
) -> Report:
    """Judge the run that `load_run` reads, and write its files to `output_directory`."""
    run = load_run(host_directories, faults_file, lost_hosts)
    if run.history.catalog_picks is None and 0 not in lost_hosts:
        raise InputError("the run ended before host 0 read the catalog; pass it as --lost-host 0")
    result = check_history(run.history)
    alarms = collect_alarms(run, result.truth)
    check_group_warnings(run.plan, result.truth, alarms, result.verdicts["no_missed_quake"])
    check_group_alarms(run.plan, result.truth, alarms, result.verdicts["strong_shaking"])
    check_group_versions(run, result.verdicts["one_event"])
    manifests = list(map(read_manifest, host_directories))
    process_count = sum(manifest.process_count for manifest in manifests)
    report = build_report(run, result, alarms, process_count, max(manifest.block_s for manifest in manifests))
    create_directory(output_directory)
    truth = {
        "quakes": [
            _describe_quake(quake, result.truth.find_earliest_qualifying_time(quake))
            for quake in result.truth.quakes
        ],
        "faults": [
            _describe_fault(run, applied) for applied in sorted(run.faults, key=lambda item: item.start_time)
        ],
    }
    _write_json(output_directory / "truth.json", truth)
    _write_json(output_directory / "report.json", report)
    _write_observations(run, output_directory)
    write_alarms(output_directory / "alarms.csv", run.plan, alarms)
    return report


def _read_manifests(host_directories: Sequence[Path], lost_hosts: Sequence[int]) -> dict[Path, Manifest]:
    """Return the manifests in the order of the hosts."""
    manifests = {directory: read_manifest(directory) for directory in host_directories}
    first = manifests[host_directories[0]]
    for directory, manifest in manifests.items():
        if (manifest.settings, manifest.start_time) != (first.settings, first.start_time):
            raise InputError(
                f"{directory}: its settings or start time differ from those of {host_directories[0]}"
            )
    host_indexes = sorted([*lost_hosts, *(manifest.host_index for manifest in manifests.values())])
    if host_indexes != list(range(first.host_count)):
        raise InputError(
            f"expected one directory or --lost-host for each of {first.host_count} hosts; "
            f"got the hosts {host_indexes}"
        )
    return dict(sorted(manifests.items(), key=lambda item: item[1].host_index))


def _read_external_faults(path: Path, plan: Plan, host_count: int) -> list[AppliedFault]:
    specs: dict[str, FaultSpec] = {
        "kill": KillFault(at_s=0),
        "pause": PauseFault(at_s=0),
        "partition": PartitionFault(at_s=0),
    }
    applied = []
    for index, external in enumerate(read_toml(path, _ExternalFaults).faults):
        if max(external.hosts, default=0) >= host_count or external.end_time < external.start_time:
            raise InputError(
                f"{path}: faults[{index}] needs hosts under {host_count} and start_time <= end_time"
            )
        members = [member for host in external.hosts for member in list_host_members(plan, host, host_count)]
        applied.append(
            AppliedFault(Fault(specs[external.action], [members]), external.start_time, external.end_time)
        )
    return applied


def _describe_quake(truth: QuakeTruth, qualifying_time: float | None) -> dict[str, Any]:
    quake = truth.quake
    return {
        "origin_time": format_time(quake.origin_time),
        "latitude": quake.latitude,
        "longitude": quake.longitude,
        "depth_km": quake.depth_km,
        "magnitude": quake.magnitude,
        "first_p_time": format_time(truth.first_p_time),
        "qualifying_pick_time": None if qualifying_time is None else format_time(qualifying_time),
        "expect_alert": truth.expect_alert,
    }


def _describe_fault(run: RecordedRun, applied: AppliedFault) -> dict[str, Any]:
    fault, ids = applied.fault, run.plan.member_ids
    description: dict[str, Any] = {
        "action": fault.action,
        "start_time": format_time(applied.start_time),
        "end_time": format_time(min(applied.end_time, run.history.end_time)),
        "member_ids": [ids[member] for member in fault.members],
        **{name: getattr(fault.spec, name) for name in ("disk", "offset_s") if hasattr(fault.spec, name)},
    }
    if isinstance(fault.spec, PartitionFault):
        description["groups"] = [[ids[member] for member in group] for group in fault.groups]
    return description


def _write_observations(run: RecordedRun, directory: Path) -> None:
    def build_row(pick: PickRecord, received_time: float) -> PickRow:
        return PickRow(
            pick.node_id, pick.sequence, pick.arrival_time, pick.peak_amplitude, pick.quality, received_time
        )

    write_stations(directory / "stations.csv", run.history.stations)
    saved_rows = [
        build_row(item.pick, item.saved_time) for item in run.history.picks if item.saved_time is not None
    ]
    write_picks(directory / "saved_picks.csv", saved_rows)
    for catalog in run.select_records(records.CatalogRead):
        write_picks(directory / "catalog_picks.csv", map(build_row, catalog.picks, catalog.received_times))
    alerts = [
        {
            **line.content,
            "subscriber_id": run.plan.get_subscriber_id(line.member),
            "received_time": format_time(line.time),
            "evidence": [
                build_evidence_record(pick.node_id, pick.sequence, pick.arrival_time)
                for pick in run.evidence.get((line.content["event_id"], line.content["version"]), ())
            ],
        }
        for line in sorted(_list_alert_lines(run), key=lambda line: line.time)
    ]
    (directory / "alerts.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(alerts))


def _list_alert_lines(run: RecordedRun) -> list[records.AlertLine]:
    """A group receives compact alerts, so its lines have the content that a verifying subscriber received."""
    lines = run.select_records(records.AlertLine)
    contents = {(line.content["event_id"], line.content["version"]): line.content for line in lines}
    is_complete = run.plan.settings.subscriber_count <= _LISTED_SUBSCRIBER_COUNT_MAX
    return lines + [
        records.AlertLine(run.plan.resident_groups[delivered.member][index], time_ms / 1000, content)
        for delivered in run.select_records(records.GroupDelivered)
        if (is_complete or delivered.member == run.plan.listed_group)
        and (content := contents.get((delivered.event_id, delivered.version)))
        for index, time_ms, _ in unpack_columns(delivered.receipts).T.tolist()
    ]


def _write_json(path: Path, value: object) -> None:
    encoded = msgspec.json.encode(value, enc_hook=lambda file_path: str(file_path.resolve()))
    path.write_bytes(msgspec.json.format(encoded) + b"\n")
