"""Stores the detector input of a simulated case in a catalog, as the nodes would have uploaded it."""

from collections import defaultdict

from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.node.measurement_collector import build_measured_pick
from quakemesh.protocol.health import Health
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.tracking.solutions import get_onset
from support.catalog.network import ORIGIN_TIME, Network

_ONSET_DELAY_RANGE_S = (-1.5, 3.5)


def build_measured_picks(network, received_picks):
    """The times of `received_picks` become seconds after `ORIGIN_TIME`."""
    outputs = defaultdict(list)
    for received_time, sequence, observation in received_picks:
        outputs[observation.node_index, sequence].append((received_time, observation))
    measured_picks = []
    for (node_index, _), ((_, onset), *updates) in outputs.items():
        trigger = replace(onset, arrival_time=ORIGIN_TIME + onset.arrival_time)
        pick = sign_pick(network.keys[node_index], node_index, next(network.sequences), trigger)
        measured_picks.append(build_measured_pick(pick, trigger, updates))
    return measured_picks


def review_case(directory, stations, received_picks, is_measured=lambda _node_index: True):
    """Return the solutions that the review lists, on the clock of `received_picks`. All nodes sense."""
    network = Network(directory, stations)
    network.ingest_health(range(len(stations)), Health(uptime_s=2**31))
    items = build_measured_picks(network, received_picks)
    network.ingest_records(
        [item.pick for item in items],
        measured_picks=[item for item in items if is_measured(item.pick.node_index)],
    )
    network.review_picks()
    with open_database(network.config) as database:
        events = database.read(select_events, EventQuery(include_cancelled=False, descending=False))
    return [
        replace(item, origin_time=item.origin_time - ORIGIN_TIME, onset_time=item.onset_time - ORIGIN_TIME)
        for item in (event.solution for event in events)
    ]


def match_solutions(case, solutions):
    """Return the solution of each quake of `case` or None, and the solutions of no quake."""
    remaining, matches = list(solutions), []
    for truth in case.quakes:
        start_time, end_time = (truth.p_times.min() + delay_s for delay_s in _ONSET_DELAY_RANGE_S)
        matches.append(
            next((item for item in remaining if start_time < get_onset(item).time < end_time), None)
        )
        remaining = [item for item in remaining if item is not matches[-1]]
    return matches, remaining
