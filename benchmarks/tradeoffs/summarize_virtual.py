"""Groups the JSON lines of measure_virtual.py, from the named files, into one row per case and design."""

import fileinput
import json
from collections import Counter, defaultdict

import numpy as np


def format_range(values):
    values = [value for value in values if value is not None]
    return f"{np.median(values):.2f} / {max(values):.2f}" if values else "none"


def describe_quakes(runs, current_latencies_s):
    differences_ms = [
        1000 * (run["gateway_latency_s"] - current_latencies_s[run["seed"]])
        for run in runs
        if run["gateway_latency_s"] and current_latencies_s.get(run["seed"])
    ]
    errors = [run["first_version_error"] for run in runs if run["event_ids"]]
    final_errors = [run["final_version_error"] for run in runs if run["final_version_error"]]
    id_counts = [len(run["event_ids"]) for run in runs]
    return [
        "gateway " + format_range(run["gateway_latency_s"] for run in runs),
        f"paired_ms {np.percentile(differences_ms or [np.nan], [0, 50, 100]).round()}",
        "qualifying " + format_range(run["qualifying_pick_to_alert"] for run in runs),
        f"ids>1 {sum(count > 1 for count in id_counts)} mean {np.mean(id_counts):.1f} max {max(id_counts)}",
        "first_km " + format_range(error["epicenter_km"] for error in errors),
        "final_km " + format_range(error["epicenter_km"] for error in final_errors),
    ]


def main():
    groups = defaultdict(list)
    with fileinput.input() as lines:
        for run in map(json.loads, lines):
            groups[run["layout"], run["nodes"], run["case"], run["design"]].append(run)
    for key, runs in sorted(groups.items()):
        cells = [*key, f"n={len(runs)}", f"{np.mean([run['elapsed_s'] for run in runs]):.0f}s"]
        if "event_ids" in runs[0]:
            current_runs = groups.get((*key[:3], "current"), [])
            cells += describe_quakes(runs, {run["seed"]: run["gateway_latency_s"] for run in current_runs})
        else:
            cells += [f"{name} {sum(run[name] for run in runs)}" for name in ("burst_count", "pick_count")]
            cells.append(f"false_alerts {sum(run['violations'].get('false_alert', 0) for run in runs)}")
        for name, divisor in (("datagram_counts", 1), ("cpu_ns", 1e6)):
            values = np.median([run[name] for run in runs], axis=0) / divisor
            cells.append("/".join(f"{value:.4g}" for value in values))
        print(*cells, dict(Counter(kind for run in runs for kind in run["violations"])), sep=" | ")


if __name__ == "__main__":
    main()
