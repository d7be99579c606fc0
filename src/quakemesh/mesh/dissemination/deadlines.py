"""Converts the age that each hop reports for an alert to a deadline on this member's monotonic clock.

A delay can only make a report too young, and a faulty sender must not silence an alert. The network time
therefore limits each report, and the latest result counts. Versions with the same evidence share it.
"""

import math
from collections.abc import Callable

from msgspec.structs import replace

from quakemesh.mesh.clock_monitor import ClockMonitor
from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.time_estimator import compute_lifetime_s
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import AGE_MS_MAX, Announcement
from quakemesh.seismology.types import PICK_AGE_S_MAX

# Reports within this of each other agree. Otherwise each copy would extend a deadline by its delay.
_DELAY_S_MAX = 1.0
_QUERY_INTERVAL_S = 0.5
_QUERY_COUNT = 3


class Deadlines(NodePart):
    def __init__(
        self,
        context: NodeContext,
        repair: Repair,
        clock_monitor: ClockMonitor,
        on_events_changed: Callable[[], None],
    ) -> None:
        super().__init__(context)
        self._repair = repair
        self._clock_monitor = clock_monitor
        self._on_events_changed = on_events_changed
        self._step_timer = self._scheduler.create_timer(self._mark_reused_times)
        self._remaining_query_count = 0
        self._query_timer = self._scheduler.create_timer(self._query_ages)

    def stamp_announcement(self, announcement: Announcement) -> Announcement:
        """Set the age at each transmission, so that no queue or retransmission of this member hides any."""
        deadline = self._get_known_deadline(announcement.certificate.alert)
        age_s = max(0.0, PICK_AGE_S_MAX + self._clock.monotonic - deadline)
        age_ms = None if age_s == math.inf else min(math.ceil(age_s * 1000), AGE_MS_MAX)
        return replace(announcement, age_ms=age_ms)

    def compute_deadline(self, sender: int, alert: Alert, age_ms: int | None) -> float:
        """Return -inf if the age is unknown."""
        clock, known_deadline = self._clock, self._get_known_deadline(alert)
        clock_deadline = clock.monotonic + compute_lifetime_s(alert, clock.wall)
        if age_ms is None:
            # Clocks that stopped in one power cut agree, so they can only prove that it has expired.
            is_known = clock.is_synchronized and clock_deadline < clock.monotonic
            deadline = clock_deadline if is_known else -math.inf
        elif sender == self._member.node_index:
            deadline = self._compute_issued_deadline(alert)
        else:
            lifetime_s = PICK_AGE_S_MAX - age_ms / 1000
            # Only a clock that peers have confirmed shows how long a datagram has waited during a pause.
            wait_s = 0.0 if clock.is_synchronized else self._health.socket_wait_s_max
            deadline = clock.monotonic + lifetime_s - wait_s
        deadline = min(deadline, clock_deadline)
        if deadline <= known_deadline + _DELAY_S_MAX:
            deadline = known_deadline
        return min(deadline, clock.monotonic + alert.expiry_time - alert.issued_time)

    def compare_clock(self, alert: Alert, age_ms: int | None) -> None:
        """Check the clock if it contradicts the age of a verified `alert` that is reported live."""
        first_time = alert.expiry_time - PICK_AGE_S_MAX
        age_s = math.inf if age_ms is None else age_ms / 1000
        if age_s < PICK_AGE_S_MAX - _DELAY_S_MAX and not self._clock.is_fresh(first_time):
            self._clock.add_signers_time(first_time + age_s)
            self._clock_monitor.restart_polls()

    def review_entries(self) -> None:
        """Ask the peers for the age of each alert that is expired here, but live by the network time."""
        if any(map(self._has_stepped_back, self._events)):
            self._step_timer.start(_QUERY_COUNT * _QUERY_INTERVAL_S)
        if any(map(self._is_disputed, self._events)):
            self._remaining_query_count = _QUERY_COUNT
            self._query_timer.start_throttled(_QUERY_INTERVAL_S)

    def _mark_reused_times(self) -> None:
        for entry in filter(self._has_stepped_back, self._events):
            if (lifetime_s := entry.deadline - self._clock.monotonic) > 0:
                self._step_timer.start(lifetime_s + _DELAY_S_MAX)
            elif not entry.has_reused_time:
                entry.has_reused_time = True
                self._on_events_changed()

    def _has_stepped_back(self, entry: TableEntry) -> bool:
        """Return whether the network time lags the age of `entry` by over an alert's life."""
        wall_lifetime_s = entry.alert.expiry_time - self._clock.wall
        step_s = wall_lifetime_s - (entry.deadline - self._clock.monotonic)
        return wall_lifetime_s > 0 and PICK_AGE_S_MAX < step_s < math.inf

    def _get_known_deadline(self, alert: Alert) -> float:
        entries = (entry for entry in self._events if entry.alert.event_id == alert.event_id)
        return max(
            (entry.deadline for entry in entries if entry.alert.expiry_time == alert.expiry_time),
            default=-math.inf,
        )

    def _compute_issued_deadline(self, alert: Alert) -> float:
        """A version that this member has assembled is as old as the known ones, unless its picks are newer.

        A merge needs no fresh picks, so on stopped clocks it must not revive alerts of unknown age.
        """
        return max(
            (
                entry.deadline + alert.expiry_time - entry.alert.expiry_time
                for entry in self._events
                if entry.alert.event_id in alert.related_event_ids
                and (alert.linked_event_ids or entry.deadline > -math.inf)
                and (alert.linked_event_ids or alert.expiry_time <= entry.alert.expiry_time)
            ),
            default=math.inf,
        )

    def _is_disputed(self, entry: TableEntry) -> bool:
        alert, clock = entry.alert, self._clock
        return (
            entry.deadline < clock.monotonic
            and alert.is_live(clock.wall + _DELAY_S_MAX)
            and clock.is_fresh(alert.issued_time)
        )

    def _query_ages(self) -> None:
        self._remaining_query_count -= 1
        if not (event_ids := {entry.alert.event_id for entry in self._events if self._is_disputed(entry)}):
            return
        if self._remaining_query_count > 0:
            self._query_timer.start(_QUERY_INTERVAL_S)
        for peer in self._routes.list_upstream_replicas():
            self._repair.send_inventory(peer, needs_reply=False, omitted_ids=event_ids)
