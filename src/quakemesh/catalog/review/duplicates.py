"""Links the IDs that committees which could not reach each other gave to one quake, however long ago."""

from collections.abc import Sequence
from itertools import combinations

import sqlalchemy as sa

from quakemesh.catalog.event_store import link_events, select_certificates
from quakemesh.catalog.events import Event
from quakemesh.mesh.consensus.event_merging import KnownEvent, match_event
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from quakemesh.seismology.tracking.events import (
    are_marked_separate,
    are_separate_sources,
    compute_onset_residual_s,
)


def link_duplicate_events(connection: sa.Connection, events: Sequence[Event], now: float) -> None:
    """Link the certified `events` by the mesh's rule, best match first.

    Two IDs from one committee stay apart: it knew both, and took them for two quakes.
    """
    certified_events = [event for event in events if event.source != "backlog"]
    pairs = [pair for pair in combinations(certified_events, 2) if _is_duplicate(*pair)]
    pairs.sort(key=lambda pair: compute_onset_residual_s(pair[0].alert.solution, pair[1].alert.solution))
    issuers = {event.event_id: _select_issuers(connection, event) for pair in pairs for event in pair}
    for first, second in pairs:
        first_issuers, second_issuers = issuers[first.event_id], issuers[second.event_id]
        if first_issuers.isdisjoint(second_issuers):
            linked_ids = link_events(connection, (first.event_id, second.event_id), now)
            issuers |= dict.fromkeys(linked_ids, first_issuers | second_issuers)


def _is_duplicate(first: Event, second: Event) -> bool:
    solutions = first.alert.solution, second.alert.solution
    return not (are_marked_separate(*solutions) or are_separate_sources(*solutions)) and all(
        match_event(event.alert.solution, [KnownEvent(other.alert)])
        for event, other in ((first, second), (second, first))
    )


def _select_issuers(connection: sa.Connection, event: Event) -> set[Epoch | int]:
    """Return what created each ID of `event`: an emergency epoch, or the index of a regular one's root."""
    certificates = sorted(select_certificates(connection, event), key=lambda item: -item.alert.issued_time_ms)
    first_epochs = {certificate.alert.event_id: certificate.epoch for certificate in certificates}
    return {epoch if epoch.emergency else epoch.number // EPOCHS_PER_ROOT for epoch in first_epochs.values()}
