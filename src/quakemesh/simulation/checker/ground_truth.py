"""The terms that follow from ground truth: true P picks, qualifying picks, expected alerts."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import compress

import numpy as np

from quakemesh.simulation.checker.geometry import Geometry, compute_distances_km, compute_positions_km
from quakemesh.simulation.checker.history import (
    AlertRecord,
    History,
    ObservedPick,
    PickRecord,
    Receipt,
    ReceiverKind,
    TrueQuake,
)
from quakemesh.simulation.checker.reachability import Reachability, Side

ALERT_LATENCY_S_MAX = 1.5
PICK_AGE_S_MAX = 30.0
CATCH_UP_WINDOW_S = 4.0
"""A member cannot notice the end of a fault, so it has this long to exchange what it holds with its peers."""
EXPECTED_MAGNITUDE_MIN = 4.0
EXPECTED_DISTANCE_KM_MAX = 50.0

# Such a quake shakes a node with about 0.3 m/s² or more, within this time of its P wave.
_STRONG_MAGNITUDE_MIN, _STRONG_DISTANCE_KM_MAX, _STRONG_SHAKING_DELAY_S_MAX = 5.0, 20.0, 10.0
# A pick within these offsets from the true P arrival at its node is a true P pick.
P_WINDOW_S = (-0.1, 1.0)
# A quake explains the picks from this offset from its P arrival to this offset from its S arrival.
_SHAKING_WINDOW_S = (-0.5, 2.0)
_P_TO_S_SPEED_RATIO = 1.8
_SHAKEN_EVIDENCE_COUNT_MIN = 3


@dataclass(frozen=True)
class Qualification:
    """The arrival at `node_index` completed promise 2 on `side`, which had enough neighbors.

    An alert is due `timeout_s` after `time`, which is that of the arrival or of a later reconnection.
    """

    side: Side
    node_index: int
    time: float
    timeout_s: float = ALERT_LATENCY_S_MAX


@dataclass
class QuakeTruth:
    """`qualifications` has one entry for each side, and `receipts` is in order of time."""

    quake: TrueQuake
    first_p_time: float
    expect_alert: bool
    p_picks: dict[int, ObservedPick]
    qualifications: list[Qualification]
    reconnections: list[Qualification]
    """The quorums of live picks that the end of a fault first connected."""
    event_ids: list[str] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    network_receipts: list[Receipt] = field(default_factory=list)
    """Those outside revoked nodes. What only a revoked node holds has not reached the network."""
    network_event_ids: set[str] = field(default_factory=set)
    cancellations: list[Receipt] = field(default_factory=list)

    def get_warning_times(self, receiver_kind: ReceiverKind) -> dict[str, float]:
        """Return the time of each receiver's first active alert."""
        return {
            receipt.receiver_id: receipt.received_time
            for receipt in reversed(self.receipts)
            if receipt.receiver_kind == receiver_kind and receipt.alert.status == "active"
        }


def get_latest_versions(receipts: Iterable[Receipt]) -> dict[str, AlertRecord]:
    latest: dict[str, AlertRecord] = {}
    for receipt in receipts:
        alert = receipt.alert
        if alert.version > latest.setdefault(alert.event_id, alert).version:
            latest[alert.event_id] = alert
    return latest


def _get_shaking_end_time(quake: TrueQuake, p_arrival_time: float) -> float:
    s_arrival_time = quake.origin_time + _P_TO_S_SPEED_RATIO * (p_arrival_time - quake.origin_time)
    return s_arrival_time + _SHAKING_WINDOW_S[1]


class GroundTruth:
    """A history with the indexes that all checks share."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.geometry = Geometry(history.stations)
        self.reachability = Reachability(history)
        self.picks = {observed.pick.key: observed for observed in history.picks}
        self._node_picks: defaultdict[int, list[ObservedPick]] = defaultdict(list)
        for observed in sorted(history.picks, key=lambda observed: observed.true_arrival_time):
            self._node_picks[self.geometry.node_indexes[observed.pick.node_id]].append(observed)
        self.quakes = [self._analyze_quake(quake) for quake in history.quakes]
        self.receipts = sorted(
            (receipt for receipt in history.receipts if not receipt.alert.drill),
            key=lambda receipt: receipt.received_time,
        )
        self.first_receipts: dict[str, Receipt] = {}
        self.event_quakes: dict[str, QuakeTruth] = {}
        for receipt in self.receipts:
            self._attribute_receipt(receipt)

    def get_true_arrival_time(self, pick: PickRecord) -> float:
        observed = self.picks.get(pick.key)
        return pick.arrival_time if observed is None else observed.true_arrival_time

    def find_pick(self, node_index: int, start_time: float, end_time: float) -> ObservedPick | None:
        """Return the first pick of `node_index` in the interval."""
        picks = self._node_picks.get(node_index, [])
        index = bisect_left(picks, start_time, key=lambda observed: observed.true_arrival_time)
        return picks[index] if index < len(picks) and picks[index].true_arrival_time <= end_time else None

    def find_earliest_qualifying_time(self, truth: QuakeTruth) -> float | None:
        """Unlike `truth.qualifications`, count nodes that became unreachable just after the quorum formed."""
        pick_times = {node: observed.true_arrival_time for node, observed in truth.p_picks.items()}
        return next((pick.time for pick in self._qualify_sides(pick_times, stable_s=0.0)), None)

    def list_late_qualifications(self, truth: QuakeTruth) -> list[Qualification]:
        """Return the further ones of an M4+ when each node's first pick of its shaking counts, P or not."""
        quake = truth.quake
        if quake.magnitude < EXPECTED_MAGNITUDE_MIN:
            return []
        pick_times = {
            node: observed.true_arrival_time
            for node, time in enumerate(quake.p_arrival_times)
            if (observed := self.find_pick(node, time + P_WINDOW_S[0], _get_shaking_end_time(quake, time)))
        }
        return [item for item in self._qualify_sides(pick_times) if item not in truth.qualifications]

    def find_leaving_receipt(self, truth: QuakeTruth, side: Side) -> Receipt | None:
        """Return the receipt at which the first alert for `side` left, or None if none ever reached it.

        Before a partition begins and after it heals, an alert can leave through a member of another side.
        """
        local = self._find_side_receipt(truth, side)
        if local is None or local.receiver_id in local.alert.committee:
            return local
        first = next(
            receipt
            for receipt in truth.network_receipts
            if receipt.alert.event_id == local.alert.event_id
            and receipt.receiver_kind != "subscriber"
            and receipt.receiver_id not in receipt.alert.committee
        )
        first_side = self.reachability.get_side(first.receiver_id, first.received_time, local.received_time)
        return first if self.reachability.is_on_side(local.receiver_id, first_side) else local

    def _find_side_receipt(self, truth: QuakeTruth, side: Side) -> Receipt | None:
        """Return the first receipt on `side` outside the committee, or inside if it reaches no other node."""
        is_on_side = partial(self.reachability.is_on_side, side=side)
        receipts = (receipt for receipt in truth.network_receipts if receipt.receiver_kind != "subscriber")
        first = next((receipt for receipt in receipts if is_on_side(receipt.receiver_id)), None)
        if first is None or first.receiver_id not in first.alert.committee:
            return first
        interval = (first.received_time, first.received_time + ALERT_LATENCY_S_MAX)
        other_ids = {
            node_id
            for node_id in self.geometry.node_ids
            if node_id not in first.alert.committee
            and self.reachability.is_reachable(node_id, first.receiver_id, *interval)
        }
        if not other_ids:
            return first
        # If the committee is all of `side`, the alert can leave only to nodes that have rejoined it since.
        rejoined_ids = set() if any(map(is_on_side, other_ids)) else other_ids
        return next(
            (
                receipt
                for receipt in receipts
                if receipt.receiver_id not in receipt.alert.committee
                and (receipt.receiver_id in rejoined_ids or is_on_side(receipt.receiver_id))
            ),
            None,
        )

    def _analyze_quake(self, quake: TrueQuake) -> QuakeTruth:
        p_picks = {
            node: observed
            for node, time in enumerate(quake.p_arrival_times)
            if (observed := self.find_pick(node, time + P_WINDOW_S[0], time + P_WINDOW_S[1]))
        }
        pick_times = {node: observed.true_arrival_time for node, observed in p_picks.items()}
        qualifications = list(self._qualify_sides(pick_times))
        reconnections = self._qualify_reconnections(pick_times, qualifications)
        expect_alert = bool(qualifications or reconnections) or self._must_be_picked(quake)
        first_p_time = min(quake.p_arrival_times)
        return QuakeTruth(quake, first_p_time, expect_alert, p_picks, qualifications, reconnections)

    def _qualify_reconnections(
        self, pick_times: Mapping[int, float], qualifications: list[Qualification]
    ) -> list[Qualification]:
        """Return the quorums that the end of a fault connects, on sides where none has qualified before."""
        timeout_s, node_ids = CATCH_UP_WINDOW_S + ALERT_LATENCY_S_MAX, self.geometry.node_ids
        first_time = min(pick_times.values(), default=math.inf)
        last_time = min(max(pick_times.values(), default=0.0) + PICK_AGE_S_MAX, self.history.end_time)
        qualified = list(qualifications)
        for time in self.reachability.list_recovery_times(first_time, last_time - timeout_s):
            qualified_sides = {
                self.reachability.get_side(node_ids[item.node_index], time, time + timeout_s)
                for item in qualified
                if item.time <= time
            }
            if () in qualified_sides:  # Without a partition, that is every node's side.
                continue
            live_times = {
                node: pick_time
                for node, pick_time in pick_times.items()
                if time + timeout_s - PICK_AGE_S_MAX <= pick_time <= time
                and self.reachability.get_side(node_ids[node], time, time + timeout_s) not in qualified_sides
            }
            qualified += self._qualify_sides(live_times, timeout_s, start_time=time)
        return qualified[len(qualifications) :]

    def _must_be_picked(self, quake: TrueQuake) -> bool:
        """Return whether `quake` must alert, whichever picks its nodes made."""
        epicenter_km = compute_positions_km(quake.latitude, quake.longitude)
        distances_km = compute_distances_km(self.geometry.positions_km, epicenter_km)

        def select_arrivals(is_selected: Iterable[bool]) -> dict[int, float]:
            return dict(compress(enumerate(quake.p_arrival_times), is_selected))

        near_arrivals = select_arrivals(distances_km <= EXPECTED_DISTANCE_KM_MAX)
        if quake.magnitude >= EXPECTED_MAGNITUDE_MIN and any(self._qualify_sides(near_arrivals)):
            return True
        # Local noise cannot imitate strong shaking, so even a compact group must alert once it has seen that.
        strong_arrivals = select_arrivals(np.hypot(distances_km, quake.depth_km) <= _STRONG_DISTANCE_KM_MAX)
        return quake.magnitude >= _STRONG_MAGNITUDE_MIN and any(
            self._qualify_sides(strong_arrivals, _STRONG_SHAKING_DELAY_S_MAX, allows_compact=True)
        )

    def _qualify_sides(
        self,
        arrival_times: Mapping[int, float],
        stable_s: float = ALERT_LATENCY_S_MAX,
        allows_compact: bool = False,
        start_time: float = -math.inf,
    ) -> Iterator[Qualification]:
        """Yield each side's first arrival that completes a quorum which stays connected for `stable_s`.

        That interval begins at the arrival, or at `start_time` if that is later.
        """
        node_ids = self.geometry.node_ids
        nodes = [
            node
            for node, time in sorted(arrival_times.items(), key=lambda item: item[1])
            if not self.reachability.get_exemptions(node_ids[node], time, max(time, start_time) + stable_s)
        ]
        side_nodes: dict[Side, list[int]] = {}
        qualified_sides: set[Side] = set()
        for node in nodes:
            time = max(arrival_times[node], start_time)
            deadline = time + stable_s
            side = self.reachability.get_side(node_ids[node], time, deadline)
            is_reachable = partial(self._stays_reachable, arrival_times, time, deadline)
            if side in qualified_sides or not is_reachable(node):
                continue
            if side not in side_nodes:
                side_nodes |= self._group_by_side(nodes, time, deadline)
            arrived = side_nodes[side][: bisect_right(side_nodes[side], time, key=arrival_times.__getitem__)]
            neighbors = None if allows_compact else filter(is_reachable, side_nodes[side])
            if self.geometry.completes_quorum(
                node, list(filter(is_reachable, arrived)), arrival_times, neighbors
            ):
                qualified_sides.add(side)
                yield Qualification(side, node, time, stable_s)

    def _stays_reachable(
        self, arrival_times: Mapping[int, float], time: float, deadline: float, node: int
    ) -> bool:
        """A node that has returned before `time` still holds its pick, unless a kill destroyed that."""
        node_id, arrival_time = self.geometry.node_ids[node], arrival_times[node]
        if self.reachability.get_outages(node_id, time, deadline):
            return False
        if not (kills := self.reachability.get_outages(node_id, arrival_time, time, ("kill",))):
            return True
        observed = self.find_pick(node, arrival_time, arrival_time)
        return (
            observed is not None
            and observed.saved_time is not None
            and all(observed.saved_time < kill.start_time for kill in kills)
            and not any(
                loss.node_id == node_id and arrival_time <= loss.end_time <= time
                for loss in self.history.disk_losses
            )
        )

    def _group_by_side(
        self, nodes: Sequence[int], start_time: float, end_time: float
    ) -> dict[Side, list[int]]:
        groups = defaultdict(list)
        for node in nodes:
            groups[self.reachability.get_side(self.geometry.node_ids[node], start_time, end_time)].append(
                node
            )
        return groups

    def _attribute_receipt(self, receipt: Receipt) -> None:
        event_id = receipt.alert.event_id
        if event_id not in self.first_receipts:
            self.first_receipts[event_id] = receipt
            if cause := self.find_cause(receipt.alert.evidence):
                self.event_quakes[event_id] = cause
                cause.event_ids.append(event_id)
        if truth := self.event_quakes.get(event_id):
            truth.receipts.append(receipt)
            if receipt.received_time < self.history.revocation_times.get(receipt.receiver_id, math.inf):
                truth.network_receipts.append(receipt)
                truth.network_event_ids.add(event_id)
                if receipt.alert.status == "cancelled":
                    truth.cancellations.append(receipt)

    def find_cause(self, evidence: Sequence[PickRecord]) -> QuakeTruth | None:
        """Return the quake that was shaking the nodes of `evidence` when they picked."""
        arrivals = [
            (self.geometry.node_indexes[pick.node_id], self.get_true_arrival_time(pick))
            for pick in evidence
            if pick.node_id in self.geometry.node_indexes
        ]

        def count_picks(truth: QuakeTruth, window_s: tuple[float, float], speed_ratio: float = 1.0) -> int:
            p_times, origin_time = truth.quake.p_arrival_times, truth.quake.origin_time
            return sum(
                window_s[0]
                <= time - p_times[node]
                <= window_s[1] + (speed_ratio - 1) * (p_times[node] - origin_time)
                for node, time in arrivals
            )

        return max(
            (
                truth
                for truth in self.quakes
                if count_picks(truth, _SHAKING_WINDOW_S, _P_TO_S_SPEED_RATIO) >= _SHAKEN_EVIDENCE_COUNT_MIN
            ),
            key=lambda truth: (count_picks(truth, P_WINDOW_S), truth.first_p_time),
            default=None,
        )
