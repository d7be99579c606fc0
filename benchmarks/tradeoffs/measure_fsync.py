"""Alternates sending during and after the fsync on 60 node processes, and prints one JSON line per run."""

import argparse
import csv
import json
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from quakemesh.formats.toml_file import write_toml
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import BoardSpec, KillFault, QuakeSpec, Scenario

NODE_COUNT = 60
FIRST_P_S = 10.0
KILL_DELAY_S = 0.2
COMMANDS = {"during": ["-m", "quakemesh"], "after": [Path(__file__).with_name("send_after_fsync.py")]}


def build_scenario(fsync_ms, fault, seed):
    scenario = Scenario(FIRST_P_S + 5, quakes=(QuakeSpec(FIRST_P_S),), boards=(BoardSpec(fsync_ms=fsync_ms),))
    if fault == "hung":
        return replace(scenario, boards=(BoardSpec(at_s=FIRST_P_S - 2, disk="hung"),))
    if fault == "crash":
        # Every ordinary node loses power while the picks that complete the quorum are being written.
        quake = Plan(RunSettings(scenario, NODE_COUNT, "citywide", seed)).world.true_quakes[0]
        kill_s = sorted(quake.p_arrival_times)[4] + KILL_DELAY_S
        return replace(scenario, faults=(KillFault(at_s=kill_s, duration_s=3, role="ordinary"),))
    return scenario


def read_outcome(directory):
    report = json.loads((directory / "report.json").read_text())
    with (directory / "catalog_picks.csv").open() as file:
        catalog_keys = {(row["node_id"], int(row["sequence"])) for row in csv.DictReader(file)}
    alerts = map(json.loads, (directory / "alerts.jsonl").read_text().splitlines())
    evidence_keys = {(pick["node_id"], pick["sequence"]) for alert in alerts for pick in alert["evidence"]}
    return {
        "latency_s": report["quakes"][0]["latencies_s"]["first_p_to_first_subscriber"],
        "violations": [kind for item in report["verdicts"].values() for kind in item["violation_counts"]],
        "evidence_count": len(evidence_keys),
        "uncatalogued_evidence_count": len(evidence_keys - catalog_keys),
        "cpu_saturated_s": report["cpu_saturated_s"],
        **{name: value for name, value in report["picks"].items() if name.endswith("_count")},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fsync-ms", type=float, default=200)
    parser.add_argument("--fault", choices=["none", "crash", "hung"], default="none")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(501, 506))
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for design in sorted(COMMANDS, reverse=bool(seed % 2)):
            case = {"fsync_ms": arguments.fsync_ms, "fault": arguments.fault, "seed": seed, "design": design}
            directory = arguments.output_directory / "-".join(map(str, case.values()))
            directory.mkdir(parents=True, exist_ok=True)
            scenario_file = directory / "scenario.toml"
            write_toml(scenario_file, build_scenario(arguments.fsync_ms, arguments.fault, seed))
            command = [sys.executable, *COMMANDS[design], "simulate", scenario_file, "--output", directory]
            command += [f"--nodes={NODE_COUNT}", "--layout=citywide", f"--seed={seed}"]
            with (directory / "output.txt").open("w") as output:
                subprocess.run(command, stdout=output, stderr=output, check=False)
            print(json.dumps(case | read_outcome(directory)), flush=True)


if __name__ == "__main__":
    main()
