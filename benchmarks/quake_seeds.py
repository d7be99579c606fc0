"""Runs the `quake` scenario on real processes for a range of seeds, and prints each run and a summary."""

import itertools
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.fault_campaign import Report, format_latency, read_report, run_case
from quakemesh.simulation.scenario import load_scenario

ODD_SEED_SITE_DELAY_S = 0.2
LATENCY_NAMES = ("first_p_to_first_subscriber", "qualifying_pick_to_alert")
LATENCY_COLUMNS = ("First P to subscriber, s", "Qualifying pick to alert, s")
RUN_COLUMNS = (
    *("Layout", "Site delay, s", "Seed", "Verdict", "Magnitude", "IDs", "Versions", *LATENCY_COLUMNS),
    *("Saved / catalogued", "Pick travel p50 / max, km", "Error, km / M", "Saturated, s"),
)


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(*columns: str) -> None:
    print_row(*columns)
    print_row(*["---"] * len(columns))


def describe_run(report: Report) -> list[object]:
    if not report["quakes"]:
        return ["no report"]
    quake, picks = report["quakes"][0], report["picks"]
    distances_km, error = picks["distance_to_peer_km"], quake["final_version_error"]
    return [
        "pass" if report["passed"] else "FAIL",
        quake["magnitude"],
        len(quake["event_ids"]),
        quake["version_count"],
        *(quake["latencies_s"][name] for name in LATENCY_NAMES),
        f"{picks['saved_count']} / {picks['catalog_count']}",
        f"{distances_km['p50']:.1f} / {distances_km['max']:.1f}" if distances_km["count"] else "",
        f"{error['epicenter_km']:.1f} / {error['magnitude']:+.1f}" if error else "",
        report["cpu_saturated_s"],
    ]


def main(
    seeds: Annotated[str, typer.Option(help="FIRST-LAST, or one seed. Odd seeds have site delays.")] = "1-10",
    layouts: str = "citywide,district",
    node_count: Annotated[int, typer.Option("--nodes")] = 1000,
    output_directory: Annotated[Path, typer.Option("--output")] = Path("runs/seeds"),
) -> None:
    bounds = [int(bound) for bound in seeds.split("-")]
    group_reports = defaultdict(list)
    print_header(*RUN_COLUMNS)
    for seed, layout in itertools.product(range(bounds[0], bounds[-1] + 1), layouts.split(",")):
        name, site_delay_s = f"{layout}-{seed}", seed % 2 * ODD_SEED_SITE_DELAY_S
        options = [
            f"--nodes={node_count}",
            f"--layout={layout}",
            f"--seed={seed}",
            f"--site-delay={site_delay_s}",
        ]
        run_case(name, load_scenario("quake"), output_directory, options)
        report = read_report(name, [output_directory])
        group_reports[layout, site_delay_s].append(report)
        print_row(layout, site_delay_s, seed, *describe_run(report))
    print("\nLatencies are median / worst (count).\n")
    print_header("Layout", "Site delay, s", "Runs", "Passed", *LATENCY_COLUMNS)
    for group, reports in sorted(group_reports.items()):
        passed_count = sum(report["passed"] for report in reports)
        print_row(
            *group, len(reports), passed_count, *(format_latency(reports, name) for name in LATENCY_NAMES)
        )
    raise typer.Exit(0 if all(report["passed"] for report in itertools.chain(*group_reports.values())) else 1)
