"""Runs the fault matrix on real processes, and prints its results."""

import itertools
import json
import re
import subprocess
import sys
import zlib
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any, get_args

import typer
from msgspec.structs import replace

from quakemesh.formats.toml_file import write_toml
from quakemesh.protocol.topology import CELL_SIZE_MAX
from quakemesh.simulation.checker.geometry import Geometry
from quakemesh.simulation.checker.measurements import summarize_values
from quakemesh.simulation.city import CITY_PROJECTION, Layout
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import (
    BoardSpec,
    ClockFault,
    DiskFault,
    FaultSpec,
    KillFault,
    LinkSpec,
    OfflineFault,
    PartitionFault,
    PauseFault,
    QuakeSpec,
    Scenario,
    list_built_in_scenarios,
    load_scenario,
)
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

FIRST_P_S = 14.0
PICK_DELAY_S_MAX = 0.3

Cases = Iterator[tuple[str, Scenario]]
Report = dict[str, Any]

# What a case must report beyond the checker's verdicts, by the start of its name.
EXPECTED_FIELDS = {
    "backlog/": {"event_count": 0, "catalog_only_event_count": 1},
    "late-picks/": {"event_count": 1, "refined_event_count": 1},
    "oldest-pick/stale": {"event_count": 0},
    "oldest-pick/fresh": {"event_count": 1},
}
LATENCY_HEADINGS = {
    "qualifying_pick_to_alert": "Qualifying pick to alert, s",
    "qualifying_pick_to_subscriber": "To the last subscriber, s",
    "heal_to_last_merge": "Healing to last merge, s",
    "heal_to_catalog_merge": "Healing to catalog merge, s",
}
# The verdicts that a case must exercise, by the start of its name.
REQUIRED_VERDICTS = {
    "built-in/noise": ("durable",),
    "built-in/no-quorum": ("durable", "refusal"),
    "no-quorum/": ("durable", "refusal"),
    "backlog/": ("durable",),
    "pick-age/": ("durable",),
    "oldest-pick/stale": ("durable",),
    "oldest-pick/fresh": ("durable", "quorum", "one_siren"),
    "": ("durable", "quorum", "timely", "one_event", "no_missed_quake", "one_siren"),
}


def derive_seed(case_name: str, campaign_seed: int) -> int:
    return zlib.crc32(case_name.encode(), campaign_seed)


def build_scenario(*faults: FaultSpec, first_p_s: float = FIRST_P_S) -> Scenario:
    last_change_s = max(fault.at_s + (fault.duration_s or 0) for fault in faults)
    return Scenario(max(first_p_s + 14, last_change_s + 8), quakes=(QuakeSpec(first_p_s),), faults=faults)


def list_role_cases() -> Cases:
    targets = [("aggregator", 3), ("associator", 3), *(("committee", count) for count in (1, 2, 3, 5))]
    messages = {"aggregator": ("Summary",), "associator": ("Proposal",), "committee": ("Accept", "Accepted")}
    actions = {"kill": (KillFault, 10), "pause-1s": (PauseFault, 1), "pause-45s": (PauseFault, 45)}
    for (role, count), (action, (fault_type, duration_s)) in itertools.product(targets, actions.items()):
        moments = {
            "before": {"at_s": FIRST_P_S - 0.1},
            "during": {"at_s": FIRST_P_S, "after_sending": messages[role]},
            "after": {"at_s": FIRST_P_S + 1.0},
        }
        if (role, count) == ("committee", 1):
            moments["announcing"] = {"at_s": FIRST_P_S, "after_sending": ("Announcement",)}
        elif role == "committee":
            # In "during" each successor is hit at its own first vote. Here all are hit at the leader's.
            moments["at-once"] = {**moments["during"], "together": True}
        for moment, timing in moments.items():
            fault = fault_type(role=role, count=count, duration_s=duration_s, **timing)
            yield f"{role}-{count}/{action}-{moment}", build_scenario(fault)


def list_gateway_cases() -> Cases:
    # Subscribers connect to both gateways, so the other one must warn them.
    for name, fault_type, duration_s in (("kill", KillFault, 10), ("pause-45s", PauseFault, 45)):
        fault = fault_type(at_s=FIRST_P_S + 0.3, duration_s=duration_s, role="gateway", count=1)
        yield f"gateway/{name}", build_scenario(fault)


def list_partition_cases() -> Cases:
    sides = {
        "partition/west": {"order": "west", "share": 0.4},
        "partition/provider": {"share": 0.35},
        "partition/no-roles": {"role": "ordinary", "order": "nearest", "count": 12},
        "no-quorum/three-nodes": {"order": "nearest", "count": 3},
        "no-quorum/school": {"order": "largest_site", "site_count": 1},
        "no-quorum/two-sites": {"order": "largest_site", "site_count": 2},
    }
    for name, selection in sides.items():
        old = PartitionFault(at_s=6, duration_s=72, gateway_count=1, **selection)
        yield f"{name}-before", build_scenario(old, first_p_s=66)
        fresh = PartitionFault(at_s=FIRST_P_S, duration_s=40, gateway_count=1, **selection)
        yield f"{name}-during", build_scenario(fresh)
    halves = PartitionFault(at_s=8, duration_s=16, order="west", share=0.5, gateway_count=1)
    no_catalog = KillFault(role="catalog", at_s=23, duration_s=6)
    yield "partition/catalog-killed-at-healing", build_scenario(halves, no_catalog)


def list_district_cases() -> Cases:
    partition = PartitionFault(at_s=FIRST_P_S, duration_s=10, share=0.35, gateway_count=1)
    faults = {
        "associators-killed": KillFault(at_s=FIRST_P_S - 0.1, duration_s=6, role="associator", count=3),
        "committee-paused": PauseFault(at_s=FIRST_P_S - 0.1, duration_s=6, role="committee", count=3),
        "partition-provider": partition,
        "partition-west": replace(partition, order="west"),
    }
    for name, fault in faults.items():
        yield f"districts/{name}", replace(build_scenario(fault), district_size_max=CELL_SIZE_MAX)


def list_link_cases() -> Cases:
    slow_links = LinkSpec(loss=0.05, uplink_kbit_s=1000)
    yield "links/slow-and-lossy", Scenario(30, slow_links, (QuakeSpec(FIRST_P_S),))
    for role in ("associator", "committee"):
        outages = (
            OfflineFault(at_s=FIRST_P_S + 0.7 * index, duration_s=0.35, role=role, count=2)
            for index in range(-5, 8)
        )
        yield f"links/flapping-{role}", build_scenario(*outages)


def list_age_cases() -> Cases:
    for age_s in (29, 31):
        heal_s = FIRST_P_S + age_s
        fragments = PartitionFault(at_s=6, duration_s=heal_s - 6, order="nearest", group_size=3)
        yield f"pick-age/heal-{age_s}s", build_scenario(fragments)
        yield (
            f"pick-age/heal-{age_s}s-clocks-set-back",
            build_scenario(fragments, ClockFault(at_s=30, offset_s=-20)),
        )
        fast_clocks = ClockFault(at_s=7, duration_s=23, offset_s=20)
        yield f"pick-age/heal-{age_s}s-clocks-were-fast", build_scenario(fragments, fast_clocks)
        yield (
            f"pick-age/resume-{age_s}s",
            build_scenario(PauseFault(at_s=FIRST_P_S - 1, duration_s=age_s + 1)),
        )
    for offset_s in (-3600, 3600):
        yield f"clock/nodes{offset_s:+}", build_scenario(ClockFault(at_s=0, share=0.2, offset_s=offset_s))
        for role in ("aggregator", "associator", "committee"):
            fault = ClockFault(at_s=5, role=role, count=1, offset_s=offset_s)
            yield f"clock/{role}{offset_s:+}", build_scenario(fault)


def has_prompt_p_pick(plan: Plan, node: int) -> bool:
    arrival_s = plan.world.true_quakes[0].p_arrival_times[node]
    outputs = compute_picker_outputs(plan, node)
    return any(abs(output.value.arrival_time - arrival_s) < PICK_DELAY_S_MAX for output in outputs)


def build_oldest_pick_scenario(age_s: float, offset_s: float, node_count: int, seed: int) -> Scenario:
    """Only four sensors work. One picks at once, and three later picks are held until it is `age_s` old."""
    # From M4 the checker would expect an alert from the reachable nodes whose sensors are stalled.
    quake = QuakeSpec(FIRST_P_S, 3.9, CITY_PROJECTION.latitude, CITY_PROJECTION.longitude, depth_km=2)
    plan = Plan(RunSettings(Scenario(60, quakes=(quake,)), node_count, "citywide", seed))
    geometry, times_s = Geometry(plan.world.stations), plan.world.true_quakes[0].p_arrival_times
    picking_nodes = (node for node in range(node_count) if has_prompt_p_pick(plan, node))
    nodes = sorted(picking_nodes, key=times_s.__getitem__)
    quorums = (
        geometry.find_quorum(
            node,
            [
                other
                for other in nodes
                if times_s[other] > times_s[node] + 1.2 and plan.roles[other] == "ordinary"
            ],
        )
        for node in nodes
    )
    first, *later = next(filter(None, quorums))
    pause_s = times_s[first] + age_s - FIRST_P_S
    faults = (
        PauseFault(at_s=FIRST_P_S, duration_s=pause_s, node_indexes=tuple(later)),
        ClockFault(at_s=0, offset_s=offset_s, node_indexes=(first,)),
    )
    stalled = BoardSpec(sensor="stalled", node_indexes=tuple(set(range(node_count)) - {first, *later}))
    return Scenario(60, LinkSpec(dropouts_per_hour=0), (quake,), faults=faults, boards=(stalled,))


def list_oldest_pick_cases(node_count: int, seed: int) -> Cases:
    # The fresh case shows that only the age of the first pick keeps the others from alerting.
    for name, age_s, offset_s in (("fresh", 29, 0), ("stale", 30.3, 0), ("stale-fast-clock", 30.3, 20)):
        case_name = f"oldest-pick/{name}"
        yield case_name, build_oldest_pick_scenario(age_s, offset_s, node_count, derive_seed(case_name, seed))


def list_board_cases() -> Cases:
    quakes = (QuakeSpec(FIRST_P_S), QuakeSpec(50))
    power_cut = KillFault(at_s=FIRST_P_S + 5, duration_s=3, share=0.5)
    conditions = {"slow": {"fsync_ms": 5000}, **{disk: {"disk": disk} for disk in get_args(DiskFault)}}
    for name, condition in conditions.items():
        # Every disk is affected, so the first alert is made, relayed and received without one.
        boards = (BoardSpec(at_s=5, duration_s=35, **condition),)
        yield f"failing-disk/{name}", Scenario(60, quakes=quakes, boards=boards)
        yield f"failing-disk/{name}-restart", Scenario(60, quakes=quakes, faults=(power_cut,), boards=boards)
    for share, delay_s in ((0.5, 3), (1.0, 16)):
        boards = (BoardSpec(at_s=FIRST_P_S + delay_s, share=share, sensor="stalled"),)
        yield f"sensor/stall-after-{delay_s}s", Scenario(55, quakes=quakes[:1], boards=boards)
    # The successors of failed role holders are weak too.
    weak = replace(
        load_scenario("weak-boards"), quakes=quakes[:1], boards=(BoardSpec(cpu_cores=0.1, fsync_ms=200),)
    )
    yield "weak-boards/all", weak
    faults = {
        "leader-killed": KillFault(at_s=FIRST_P_S, role="committee", count=1, after_sending=("Accept",)),
        "partition": PartitionFault(at_s=FIRST_P_S, duration_s=10, share=0.35, gateway_count=1),
    }
    for name, fault in faults.items():
        yield f"weak-boards/{name}", replace(weak, faults=(fault,))


def list_storage_cases() -> Cases:
    no_catalog = KillFault(role="catalog", at_s=0, duration_s=30)
    quakes = (QuakeSpec(8), QuakeSpec(45))
    for disk in ("intact", "wiped", "old", "corrupt"):
        power_cut = KillFault(at_s=19, duration_s=3, share=0.5, disk=disk)
        yield f"disk/{disk}", Scenario(60, quakes=quakes, faults=(power_cut,))
        yield f"disk/{disk}-before-upload", Scenario(60, quakes=quakes, faults=(power_cut, no_catalog))
    # A node sends its pick while writing it, so these kills fall before, during and after the write.
    mid_write = KillFault(at_s=8, duration_s=3, share=0.5, role="ordinary", after_sending=("PickReport",))
    yield "disk/killed-while-writing", Scenario(60, quakes=quakes, faults=(mid_write,))
    west = {"order": "west", "share": 0.2}
    wrong_boot = (
        KillFault(at_s=19, duration_s=3, disk="wiped", **west),
        ClockFault(at_s=20, offset_s=-37, **west),
    )
    yield "disk/wiped-with-wrong-time", Scenario(60, quakes=quakes, faults=wrong_boot)
    committee = KillFault(at_s=10, duration_s=0.5, role="committee", count=3, disk="wiped")
    yield "disk/committee-wiped", Scenario(60, quakes=quakes, faults=(committee,))


def list_storm_cases(node_count: int) -> Cases:
    # A fifth of the nodes hold as many picks as 8,000 nodes collect in six hours.
    count = node_count // 5
    backlog = OfflineFault(at_s=0, duration_s=FIRST_P_S - 4, count=count, backlog_pick_count=120_000 // count)
    yield "storm/backlog", build_scenario(backlog)
    yield (
        "storm/catalog-killed",
        build_scenario(backlog, KillFault(role="catalog", at_s=FIRST_P_S, duration_s=5)),
    )
    # The catalog reviews a quake without an alert up to 165 s after it.
    outage = OfflineFault(at_s=6, duration_s=70)
    yield "backlog/quake", Scenario(FIRST_P_S + 185, quakes=(QuakeSpec(FIRST_P_S),), faults=(outage,))
    late_picks = replace(outage, share=0.7, role="ordinary")
    yield "late-picks/refine", Scenario(FIRST_P_S + 185, quakes=(QuakeSpec(FIRST_P_S),), faults=(late_picks,))
    power_cut = KillFault(at_s=FIRST_P_S + 1.5, order="nearest", share=1 / 3)
    for delay_s in (12, 30):
        quakes = (QuakeSpec(FIRST_P_S, magnitude=5.0), QuakeSpec(FIRST_P_S + delay_s, magnitude=5.0))
        yield f"aftershock/{delay_s}s", Scenario(FIRST_P_S + delay_s + 14, quakes=quakes, faults=(power_cut,))


def list_cancellation_cases() -> Cases:
    # The second quake has the same hypocenter, so that the cancelled event could absorb it.
    quakes = (QuakeSpec(FIRST_P_S, 5.0, CITY_PROJECTION.latitude, CITY_PROJECTION.longitude, 8, 2, 30),)
    yield "cancellation/during-updates", Scenario(60, quakes=quakes, cancel_at_s=FIRST_P_S)
    partition = PartitionFault(at_s=8, duration_s=16, order="west", share=0.5, gateway_count=1)
    for name, at_s in (("in-partition", 18), ("during-merge", 24.3), ("after-merge", 34)):
        yield f"cancellation/{name}", Scenario(60, quakes=quakes, faults=(partition,), cancel_at_s=at_s)


def list_cases(node_count: int, layout: Layout, seed: int) -> Cases:
    yield from ((f"built-in/{name}", load_scenario(name)) for name in list_built_in_scenarios())
    yield from itertools.chain(
        list_role_cases(),
        list_gateway_cases(),
        list_partition_cases(),
        list_district_cases(),
        list_link_cases(),
        list_age_cases(),
        # A district is too small for picks of one wave to be a second apart.
        list_oldest_pick_cases(node_count, seed) if layout == "citywide" else (),
        list_board_cases(),
        list_storage_cases(),
        list_storm_cases(node_count),
        list_cancellation_cases(),
    )


def run_case(name: str, scenario: Scenario, output_directory: Path, options: list[str]) -> None:
    directory = output_directory / name
    directory.mkdir(parents=True, exist_ok=True)
    scenario_file = directory / "scenario.toml"
    write_toml(scenario_file, replace(scenario, sirens=True))
    (directory / "report.json").unlink(missing_ok=True)
    command = [sys.executable, "-m", "quakemesh", "simulate", scenario_file, "--output", directory, *options]
    with (directory / "output.txt").open("w") as output:
        subprocess.run(command, stdout=output, stderr=output, check=False)
    print(format_result(name, read_report(name, [output_directory])), file=sys.stderr)


def is_refined(quake: Report) -> bool:
    """Return whether the catalog relocated the event, with more picks than the online nodes made."""
    event = quake["catalog_event"]
    return event is not None and event["refined"] and event["pick_count"] > 0.9 * quake["p_pick_count"]


def read_report(name: str, directories: list[Path]) -> Report:
    """Add `failures` to the case's report. A case without exactly one report has failed."""
    paths = [path for directory in directories if (path := directory / name / "report.json").exists()]
    if len(paths) != 1:
        return {"passed": False, "verdicts": {}, "quakes": [], "failures": [f"report_count={len(paths)}"]}
    report = json.loads(paths[0].read_text())
    report["refined_event_count"] = sum(map(is_refined, report["quakes"]))
    expected = next((fields for prefix, fields in EXPECTED_FIELDS.items() if name.startswith(prefix)), {})
    failures = [kind for verdict in report["verdicts"].values() for kind in verdict["violation_counts"]]
    failures += [
        f"{key}={report[key]}"
        for key, value in {"error_count": 0, **expected}.items()
        if report[key] != value
    ]
    required = next(names for prefix, names in REQUIRED_VERDICTS.items() if name.startswith(prefix))
    failures += [f"nothing_checked={key}" for key in required if not report["verdicts"][key]["checked_count"]]
    return {**report, "passed": report["passed"] and not failures, "failures": failures}


def format_result(name: str, report: Report) -> str:
    if report["passed"]:
        return f"pass {name}"
    return f"FAIL {name} {' '.join(report['failures'])} cpu_saturated_s={report.get('cpu_saturated_s')}"


def format_latency(reports: list[Report], name: str) -> str:
    summary = summarize_values(quake["latencies_s"][name] for report in reports for quake in report["quakes"])
    return f"{summary['p50']:.2f} / {summary['max']:.2f} ({summary['count']})" if summary["count"] else ""


def print_tables(family_reports: dict[str, list[Report]]) -> None:
    print(f"| Faults | Runs | Passed | {' | '.join(LATENCY_HEADINGS.values())} |")
    print("|---|--:|--:|" + "--:|" * len(LATENCY_HEADINGS))
    for family, reports in family_reports.items():
        latencies = [format_latency(reports, name) for name in LATENCY_HEADINGS]
        passed_count = sum(report["passed"] for report in reports)
        print(f"| {family} | {len(reports)} | {passed_count} | {' | '.join(latencies)} |")
    verdicts = defaultdict(list)
    for report in itertools.chain(*family_reports.values()):
        for name, verdict in report["verdicts"].items():
            verdicts[name].append(verdict)
    print("\n| Check | Runs that exercised it | Cases checked | Runs that broke it |\n|---|--:|--:|--:|")
    for name, items in verdicts.items():
        counts = [item["checked_count"] for item in items]
        failed_count = sum(not item["passed"] for item in items)
        print(f"| {name} | {sum(map(bool, counts))} | {sum(counts):,} | {failed_count} |")


def print_summary(names: list[str], directories: list[Path]) -> bool:
    """Print the tables and the failed cases, and return whether all passed."""
    family_reports, failures = defaultdict(list), []
    for name in names:
        report = read_report(name, directories)
        family_reports[name.partition("/")[0]].append(report)
        if not report["passed"]:
            failures.append(format_result(name, report))
    print_tables(family_reports)
    print("", *failures, sep="\n")
    return not failures


def main(
    output_directory: Annotated[Path, typer.Option("--output")] = Path("runs/campaign"),
    node_count: Annotated[int, typer.Option("--nodes", min=40)] = 100,
    layout: Layout = "citywide",
    seed: Annotated[int, typer.Option(help="Combined with the name of each case.")] = 1,
    job_count: Annotated[int, typer.Option("--jobs", help="Concurrent runs; allow four cores each.")] = 1,
    pattern: Annotated[str, typer.Option("--only", help="Regular expression for case names.")] = "",
    shard_count: Annotated[int, typer.Option(min=1, help="Machines that share the cases.")] = 1,
    shard_index: Annotated[int, typer.Option(min=0)] = 0,
    shard_directories: Annotated[
        list[Path] | None, typer.Argument(help="Run nothing, and summarize these output directories.")
    ] = None,
) -> None:
    cases = {
        name: scenario for name, scenario in list_cases(node_count, layout, seed) if re.search(pattern, name)
    }
    # Taking the longest cases first balances both the shards and the jobs.
    names = sorted(cases, key=lambda name: -cases[name].duration_s)[shard_index::shard_count]
    if not names or shard_index >= shard_count:
        raise typer.BadParameter(f"no case matches {pattern=}, {shard_index=} and {shard_count=}")

    def run_named_case(name: str) -> None:
        options = [f"--nodes={node_count}", f"--layout={layout}", f"--seed={derive_seed(name, seed)}"]
        run_case(name, cases[name], output_directory, options)

    if not shard_directories:
        with ThreadPoolExecutor(job_count) as executor:
            list(executor.map(run_named_case, names))
    has_passed = print_summary(
        [name for name in cases if name in names], shard_directories or [output_directory]
    )
    raise typer.Exit(0 if has_passed else 1)
