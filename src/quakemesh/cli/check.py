"""`quakemesh check`."""

import gc
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from quakemesh.simulation.cluster.report import Report
from quakemesh.simulation.cluster.run_files import check_run

_LATENCY_LABELS = {
    "first_p_to_first_subscriber": "First P to first subscriber",
    "qualifying_pick_to_alert": "Qualifying pick to alert",
    "heal_to_last_merge": "Healing to last merge",
    "heal_to_catalog_merge": "Healing to catalog merge",
}


def exit_with_report(report: Report, output_directory: Path) -> NoReturn:
    for name, verdict in report["verdicts"].items():
        outcome = typer.style("pass", fg="green") if verdict.passed else typer.style("FAIL", fg="red")
        if verdict.passed and not verdict.checked_count:
            outcome = "none"
        typer.echo(f"{outcome}  {name} ({verdict.checked_count} checked)")
        for kind, count in verdict.violation_counts.items():
            example = next(violation for violation in verdict.violations if violation.kind == kind)
            typer.echo(f"      {kind} ({count}): {example.message}")
    for error in report["errors"][:5]:
        typer.echo(f"{typer.style('FAIL', fg='red')}  {error}")
    for name, label in _LATENCY_LABELS.items():
        summary = report["latencies_s"].get(name, {"count": 0})
        if summary["count"] == 1:
            typer.echo(f"{label}: {summary['max']:.2f} s")
        elif summary["count"]:
            typer.echo(
                f"{label}: p50 {summary['p50']:.2f} s, worst {summary['max']:.2f} s of {summary['count']}"
            )
    if (alarms := report["alarms"])["first_p_to_alarm_s"]["count"]:
        text = "First P to alarm at intensity V or more: p50 {p50:.2f} s, p99 {p99:.2f} s of {count}"
        typer.echo(f"{text.format(**alarms['first_p_to_alarm_s'])}; {alarms['missed_count']} had no alarm")
    if saturated_s := report["cpu_saturated_s"]:
        typer.echo(f"Warning: the cores were saturated for {saturated_s:.0f} s, which adds to the latencies.")
    if lost_hosts := report["lost_hosts"]:
        typer.echo(f"Warning: the members of the lost hosts {lost_hosts} were not checked.")
    typer.echo(f"{report['process_count']} processes; run files in {output_directory}")
    raise typer.Exit(0 if report["passed"] else 1)


def check_directories(
    directories: Annotated[list[Path], typer.Argument(help="The output directory of each host of one run.")],
    output_directory: Annotated[Path, typer.Option("--output", help="Directory of the combined run files.")],
    faults_file: Annotated[
        Path | None, typer.Option("--faults", help="TOML list of faults applied to whole hosts from outside.")
    ] = None,
    lost_hosts: Annotated[
        list[int] | None,
        typer.Option("--lost-host", min=0, help="Index of a host whose records are lost. Repeatable."),
    ] = None,
) -> None:
    """Combine the records of a simulated run, and check the five promises."""
    # A city's run has tens of millions of objects and no reference cycles, so collections only cost time.
    gc.disable()
    try:
        report = check_run(directories, output_directory, faults_file, lost_hosts or ())
    finally:
        gc.enable()
    exit_with_report(report, output_directory)


def register_commands(app: typer.Typer) -> None:
    app.command("check")(check_directories)
