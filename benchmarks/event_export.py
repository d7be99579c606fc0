"""How closely `replay` repeats the first alert of the real mesh, run in virtual time, from its export."""

import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.formats.timestamps import parse_time
from quakemesh.protocol.upload import LivenessSnapshot
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.scenario import KillFault, QuakeSpec
from support.catalog.commands import replay_export, run_catalog_command
from support.catalog.recorded_run import record_uploads, store_uploads
from support.mesh.harness import FIRST_P_S, ScriptedCluster

CASES = (
    {"node_count": 20, "layout": "district"},
    {"node_count": 100, "layout": "citywide"},
    {"node_count": 100, "layout": "citywide", "faults": [KillFault(at_s=5, share=0.85)]},
    {"node_count": 200, "layout": "district"},
)
VARIANTS = {
    "stored picks only": lambda snapshots: [],
    "with liveness": lambda snapshots: [
        LivenessSnapshot(item.time_ms, item.offline_nodes) for item in snapshots
    ],
    "with the detector's input": lambda snapshots: [
        LivenessSnapshot(item.time_ms, item.offline_nodes, item.detector_inputs) for item in snapshots
    ],
    "with its evaluations": lambda snapshots: snapshots,
}


def compare_first_alerts(roster, uploads, event_id):
    """Return the differences in issue time (s), magnitude and epicenter (km), or None without an alert."""
    with tempfile.TemporaryDirectory() as directory:
        config = store_uploads(Path(directory), roster, uploads)
        run_catalog_command(config, "export-event", event_id, Path(directory, "export"))
        issued, replayed = replay_export(Path(directory, "export"))
    if not replayed:
        return None
    first, second = issued[0], replayed[0]
    return (
        parse_time(first["issued_time"]) - parse_time(second["issued_time"]),
        first["magnitude"] - second["magnitude"],
        compute_distance_km(first["latitude"], first["longitude"], second["latitude"], second["longitude"]),
    )


def main(first_seed: int = 1, seed_count: int = 6):
    results, member_distances_km = defaultdict(list), []
    for seed in range(first_seed, first_seed + seed_count):
        for case in CASES:
            with pytest.MonkeyPatch.context() as monkeypatch:
                uploads = record_uploads(monkeypatch)
                cluster = ScriptedCluster(25, [QuakeSpec(FIRST_P_S)], seed=seed, **case)
                cluster.start_sensors()
                cluster.run_until(24)
            if not (alerts := [receipt.alert for receipt in cluster.list_receipts(cluster.gateways[0])]):
                continue
            positions = cluster.roster.stations.latitude, cluster.roster.stations.longitude
            member_distances_km += [
                compute_distance_km(alert.latitude, alert.longitude, *positions).min() for alert in alerts
            ]
            for name, convert_snapshots in VARIANTS.items():
                converted = {
                    index: replace(upload, snapshots=convert_snapshots(upload.snapshots))
                    for index, upload in uploads.items()
                }
                results[name].append(compare_first_alerts(cluster.roster, converted, alerts[0].event_id))
    for name, items in results.items():
        differences = np.abs([item for item in items if item is not None])
        print(
            f"{name}: {len(differences)} of {len(items)} alert; differences (s, magnitude, km): "
            f"median {np.median(differences, axis=0).round(2)}, max {differences.max(axis=0).round(2)}"
        )
    nearest_m = (1000 * np.sort(member_distances_km)[:5]).round()
    print(f"of {len(member_distances_km)} public epicenters, the nearest to a member, in m: {nearest_m}")
