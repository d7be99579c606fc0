"""A retired epoch's keys may have been stolen since, so it speaks only of quakes that can warn nobody.

Any version can end a warning: a higher one replaces the live one, and a duplicate is linked with it.
A refused certificate is not stored, so the repair offers it again.
"""

from collections.abc import Collection

from quakemesh.mesh.consensus.event_merging import is_long_expired
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.event_ids import get_event_time
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.types import PICK_AGE_S_MAX
from quakemesh.warning.state import has_same_origin


def has_current_event_id(
    event_ids: Collection[str], chain: EpochChain, events: EventTable, now: float
) -> bool:
    """Return whether one of `event_ids` is live, or is so new that its first version may be on its way."""
    return max(map(get_event_time, event_ids)) >= now - PICK_AGE_S_MAX or any(
        not alert.related_event_ids.isdisjoint(event_ids) for alert in _list_open_alerts(chain, events, now)
    )


def is_current_quake(alert: Alert, chain: EpochChain, events: EventTable, now: float) -> bool:
    """Return whether `alert` could start a warning, or be matched with one by an ID or by its solution."""
    solution = alert.solution
    return (
        alert.is_live(now)
        or max(solution.origin_time, solution.onset_time) >= now - PICK_AGE_S_MAX
        or has_current_event_id(alert.related_event_ids, chain, events, now)
        or any(
            has_same_origin(alert, other) or is_same_quake(solution, other.solution)
            for other in _list_open_alerts(chain, events, now)
        )
    )


def _list_open_alerts(chain: EpochChain, events: EventTable, now: float) -> list[Alert]:
    return [
        entry.alert
        for entry in events
        if entry.is_trusted
        and entry.alert.status == "active"
        and not (is_long_expired(entry.alert, now) or chain.is_retired(entry.certificate.epoch))
    ]
