"""Runs the operations campaign, and prints its results. It needs root."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.fault_campaign import print_tables
from benchmarks.operations.cases import CASES
from benchmarks.operations.trial import TrialSettings

_EXECUTABLE = Path(sys.executable).with_name("quakemesh")
_TRIAL_COMMAND = (
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child"),
    *(sys.executable, "-m", "benchmarks.operations.trial"),
)


def run_trial(settings):
    """Return the trial's report. A trial that wrote none has failed."""
    directory = Path(settings.directory)
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    log_file, report_file = directory / "trial.log", directory / "report.json"
    with log_file.open("w") as log:
        command = [*_TRIAL_COMMAND, msgspec.json.encode(settings)]
        subprocess.run(command, stdout=log, stderr=log, check=False)
    if not report_file.exists():
        print(f"FAIL {directory.name}: the trial ended early; see {log_file}", flush=True)
        return {"passed": False, "verdicts": {}, "quakes": [], "command_counts": {}}
    report = json.loads(report_file.read_text())
    report["passed"] = all(verdict["passed"] for verdict in report["verdicts"].values())
    print(format_result(directory.name, report), flush=True)
    return report


def format_result(name, report):
    cost = f"{len(report['quakes'])} quakes, {report['duration_s']} s, {report['cpu_cores']} cores"
    lines = [f"{'pass' if report['passed'] else 'FAIL'} {name}: {cost}"]
    for verdict in report["verdicts"].values():
        messages = {item["kind"]: item["message"] for item in reversed(verdict["violations"])}
        lines += [
            f"    {kind} ({count}): {messages[kind]}" for kind, count in verdict["violation_counts"].items()
        ]
    return "\n".join(lines)


def main(
    output_directory: Annotated[Path, typer.Option("--output", resolve_path=True)] = Path("runs/operations"),
    seed: Annotated[int, typer.Option(help="Of each named case, and of the first mixed trial.")] = 1,
    mixed_count: Annotated[
        int, typer.Option("--mixed", min=0, help="Mixed trials, on consecutive seeds.")
    ] = 8,
    node_count: Annotated[int, typer.Option("--nodes", min=6, max=40)] = 24,
    quake_interval_s: Annotated[float, typer.Option("--quake-interval", min=5, help="Seconds.")] = 9.0,
    job_count: Annotated[
        int, typer.Option("--jobs", min=1, help="Concurrent trials; allow five cores each.")
    ] = 1,
    pattern: Annotated[str, typer.Option("--only", help="Regular expression for case names.")] = "",
    executable: Annotated[Path, typer.Option(exists=True, help="The `quakemesh` to test.")] = _EXECUTABLE,
    previous_executable: Annotated[
        Path | None, typer.Option(exists=True, help="The `quakemesh` from which the case `upgrade` starts.")
    ] = None,
):
    trials = [
        (name, seed + offset)
        for name in CASES
        if re.search(pattern, name) and (name != "upgrade" or previous_executable)
        for offset in range(mixed_count if name == "mixed" else 1)
    ]
    if not trials:
        raise typer.BadParameter(f"no case matches {pattern=}; `upgrade` needs --previous-executable")

    def run_case(name, trial_seed):
        executables = (previous_executable if name == "upgrade" else executable, executable)
        directory = output_directory / f"{name}-{trial_seed}"
        return name, run_trial(
            TrialSettings(
                name,
                trial_seed,
                str(directory),
                node_count,
                quake_interval_s,
                *map(os.path.abspath, executables),
            )
        )

    case_reports, command_counts = defaultdict(list), Counter()
    with ThreadPoolExecutor(job_count) as executor:
        for name, report in executor.map(run_case, *zip(*trials, strict=True)):
            case_reports[name].append(report)
            command_counts.update(report["command_counts"])
    print()
    print_tables(case_reports)
    print("\nCommands:", ", ".join(f"{name} ({count})" for name, count in sorted(command_counts.items())))
    raise typer.Exit(
        0 if all(report["passed"] for reports in case_reports.values() for report in reports) else 1
    )
