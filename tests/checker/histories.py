"""Small correct histories that the tests then break."""

import math

from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.history import (
    AlertRecord,
    History,
    ObservedPick,
    Partition,
    PickRecord,
    Receipt,
    TrueQuake,
)

KM_PER_DEGREE = math.radians(6371.0)
FIRST_P_TIME = 100.0
COMMITTEE = ("n0", "n1", "n2")
EAST = [f"n{index}" for index in range(6, 12)]


def build_silent_history(positions_km=range(12), site_ids=None):
    """Nodes on the equator, where a wave arrives from the west at 10 km/s. Every node picks and saves."""
    stations = [
        Station(f"n{index}", site_ids[index] if site_ids else f"s{index}", 0.0, east_km / KM_PER_DEGREE, 0.0)
        for index, east_km in enumerate(positions_km)
    ]
    times = [FIRST_P_TIME + east_km / 10 for east_km in positions_km]
    picks = [PickRecord(f"n{index}", 1, time, 0.1, 0.9) for index, time in enumerate(times)]
    return History(
        stations=stations,
        end_time=300.0,
        quakes=[TrueQuake(98.0, 0.0, 0.0, 12.0, 5.0, times)],
        picks=[
            ObservedPick(pick, pick.arrival_time, pick.arrival_time + 0.1, pick.arrival_time + 0.2)
            for pick in picks
        ],
        catalog_picks=picks,
    )


def build_alert(
    history, event_id="a", version=1, status="active", nodes=range(4), committee=COMMITTEE, **fields
):
    evidence = tuple(history.picks[node].pick for node in nodes)
    return AlertRecord(event_id, version, status, 98.0, 0.0, 0.0, 12.0, 5.0, evidence, committee, **fields)


def deliver_alert(history, alert, time, receiver_id="n5", warning_id="a", kind="node"):
    history.receipts.append(Receipt(receiver_id, kind, time, alert, warning_id))


def build_alerted_history():
    history = build_silent_history()
    deliver_alert(history, build_alert(history), 100.8)
    return history


def build_partitioned_history(merge_time=None):
    """Each half alerts under its own ID, and the partition heals at 120 s."""
    history = build_alerted_history()
    history.partitions.append(Partition([EAST], 50.0, 120.0))
    east_alert = build_alert(history, "b", nodes=range(6, 10), committee=("n6", "n7", "n8"))
    deliver_alert(history, east_alert, 101.5, "n11", "b")
    if merge_time is not None:
        deliver_alert(history, build_alert(history, "a", 2, linked_event_ids=("b",)), merge_time)
        deliver_alert(
            history, build_alert(history, "b", 2, "merged", merged_into="a"), merge_time, "n11", "b"
        )
    return history


def list_violations(history, ignored_kinds=("unwarned_node",)):
    """Return the violations as `promise: kind`. These histories have the receipts of only a few nodes."""
    verdicts = check_history(history).verdicts
    return {
        f"{name}: {kind}"
        for name, verdict in verdicts.items()
        for kind in verdict.violation_counts
        if kind not in ignored_kinds
    }
