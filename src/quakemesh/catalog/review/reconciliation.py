"""Updates the stored events with the quakes that a review has detected."""

from collections import defaultdict
from collections.abc import Sequence

import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.event_store import (
    EventQuery,
    allocate_backlog_id,
    link_events,
    select_events,
    upsert_event,
)
from quakemesh.catalog.events import Event
from quakemesh.catalog.review.duplicates import link_duplicate_events
from quakemesh.catalog.review.windows import Window
from quakemesh.protocol.alerts import Alert, Status
from quakemesh.seismology.tracking.events import compute_onset_residual_s, is_same_quake
from quakemesh.seismology.tracking.separation import compute_rupture_s, is_in_shaking
from quakemesh.seismology.types import Solution

_ORIGIN_MARGIN_S = 120.0


def reconcile_events(
    connection: sa.Connection,
    window: Window,
    solutions: Sequence[Solution],
    now: float,
    provisional_solutions: Sequence[Solution] = (),
) -> list[Event]:
    """Refine, create, link or withdraw the events of `window`, and return them.

    `solutions` are all the quakes detected in `window` and its margins. Those that are also in
    `provisional_solutions` depend on the assumption that nodes whose state is unknown were off.
    """
    if window.is_settled(now):  # A link is permanent, so it waits for the final solutions.
        link_duplicate_events(connection, _select_nearby_events(connection, window), now)
    _link_backlog_events(connection, _select_nearby_events(connection, window), now)
    events = _select_nearby_events(connection, window)
    for solution in filter(window.contains_onset, solutions):
        if window.is_settled(now) and not any(explains_solution(event, solution) for event in events):
            events.append(_insert_backlog_event(connection, solution, solution in provisional_solutions, now))
    # Each solution belongs to one event. An earlier refinement is not compared, so a wrong one cannot last.
    event_solutions = defaultdict(list)
    for solution in solutions:
        event_solutions[_find_same_quake(solution, [event.alert.solution for event in events])].append(
            solution
        )
    return [
        _update_event(connection, event, event_solutions[index], provisional_solutions, now)
        for index, event in enumerate(events)
        if window.contains_onset(event.alert.solution)
        and (event.source != "backlog" or window.is_settled(now))
    ]


def explains_solution(event: Event, solution: Solution) -> bool:
    """Some stored picks lack their measurements, so the review must not split a certified rupture."""
    if is_same_quake(solution, event.alert.solution):
        return True
    unmarked, rupture_s = replace(solution, separation_ms=0), compute_rupture_s(event.solution.magnitude)
    return event.source != "backlog" and is_in_shaking(event.solution, unmarked, rupture_s)


def _select_nearby_events(connection: sa.Connection, window: Window) -> list[Event]:
    time_range = (window.start_time - _ORIGIN_MARGIN_S, window.end_time + _ORIGIN_MARGIN_S)
    return select_events(
        connection, EventQuery({"origin_time": time_range}, include_drills=False, include_provisional=True)
    )


def _link_backlog_events(connection: sa.Connection, events: Sequence[Event], now: float) -> None:
    """A quake's certificates can arrive after its picks. The certified ID then survives."""
    certified = [event for event in events if event.source != "backlog"]
    for event in events:
        if event.source == "backlog":
            index = _find_same_quake(event.alert.solution, [other.alert.solution for other in certified])
            if index is not None:
                link_events(connection, (event.event_id, certified[index].event_id), now)


def _find_same_quake(solution: Solution, candidates: Sequence[Solution]) -> int | None:
    matches = [index for index, candidate in enumerate(candidates) if is_same_quake(solution, candidate)]
    return min(matches, key=lambda index: compute_onset_residual_s(candidates[index], solution), default=None)


def _insert_backlog_event(
    connection: sa.Connection, solution: Solution, is_provisional: bool, now: float
) -> Event:
    event_id = allocate_backlog_id(connection, solution)
    event = Event(
        Alert(event_id, 0, "active", round(now * 1000), solution, ()),
        "backlog",
        now,
        now,
        event_id,
        is_provisional=is_provisional,
    )
    upsert_event(connection, event)
    link_events(connection, (event_id,), now)
    return event


def _update_event(
    connection: sa.Connection,
    event: Event,
    solutions: Sequence[Solution],
    provisional_solutions: Sequence[Solution],
    now: float,
) -> Event:
    index = _find_same_quake(event.alert.solution, solutions)
    solution = None if index is None else solutions[index]
    if event.source == "backlog":
        # Nodes that upload later can show that the first picks were no quake.
        # A listed event never becomes provisional, because its readers must see its cancellation.
        is_confirmed = solution is not None and solution not in provisional_solutions
        is_provisional = event.is_provisional and not is_confirmed
        status: Status = "active" if is_confirmed or (is_provisional and solution) else "cancelled"
        alert = replace(event.alert, status=status, solution=solution or event.alert.solution)
        updated = replace(event, alert=alert, is_provisional=is_provisional)
    else:
        # The alert had all amplitude updates and phase hints, which can outweigh further sites.
        uncertainty_km_max = event.alert.solution.horizontal_uncertainty_km
        is_usable = solution is not None and solution.horizontal_uncertainty_km <= uncertainty_km_max
        updated = replace(event, refined_solution=solution if is_usable else None)
    if updated != event:
        upsert_event(connection, replace(updated, updated_time=now))
    return updated
