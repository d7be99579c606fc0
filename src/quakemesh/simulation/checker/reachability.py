"""Who could reach whom, from the recorded outages and partitions alone."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from itertools import chain, pairwise

from quakemesh.simulation.checker.history import Exemption, History, Outage, OutageKind, Partition

INBOUND_OUTAGE: tuple[OutageKind, ...] = ("kill", "pause", "offline")
ANY_OUTAGE: tuple[OutageKind, ...] = (*INBOUND_OUTAGE, "no_outbound")

Side = tuple[tuple[int, int], ...]
"""For each relevant partition, its index and a group's index. The empty tuple is the whole network."""

_UNLISTED_GROUP = -1


class Reachability:
    def __init__(self, history: History) -> None:
        self._partitions = history.partitions
        self._exemptions = history.exemptions
        self._group_indexes = [
            {member_id: index for index, group in enumerate(partition.groups) for member_id in group}
            for partition in history.partitions
        ]
        self._outages: defaultdict[str, list[Outage]] = defaultdict(list)
        for outage in history.outages:
            self._outages[outage.member_id].append(outage)

    def get_outages(
        self, member_id: str, start_time: float, end_time: float, kinds: tuple[OutageKind, ...] = ANY_OUTAGE
    ) -> list[Outage]:
        """Return the outages of `member_id` that overlap the interval."""
        return [
            outage
            for outage in self._outages.get(member_id, ())
            if outage.start_time <= end_time and outage.end_time >= start_time and outage.kind in kinds
        ]

    def get_exemptions(self, node_id: str, start_time: float, end_time: float) -> list[Exemption]:
        """Return the exemptions of `node_id` that overlap the interval."""
        return [
            item
            for item in self._exemptions
            if item.node_id == node_id and item.start_time <= end_time and item.end_time >= start_time
        ]

    def get_side(self, member_id: str, start_time: float, end_time: float) -> Side:
        """Return a value that is equal for members that no partition separated during the interval."""
        return tuple(
            (index, self._group_indexes[index].get(member_id, _UNLISTED_GROUP))
            for index, partition in enumerate(self._partitions)
            if partition.start_time <= end_time and partition.end_time >= start_time
        )

    def get_lasting_side(self, member_id: str, start_time: float, end_time: float) -> Side:
        """Like `get_side`, but count only the partitions that lasted for the whole interval."""
        return self.get_side(member_id, start_time=end_time, end_time=start_time)

    def is_on_side(self, member_id: str, side: Side) -> bool:
        return all(
            self._group_indexes[index].get(member_id, _UNLISTED_GROUP) == group for index, group in side
        )

    def is_reachable(
        self,
        member_id: str,
        source_id: str,
        start_time: float,
        end_time: float,
        kinds: tuple[OutageKind, ...] = ANY_OUTAGE,
    ) -> bool:
        """Return whether `member_id` was up and on the side of `source_id` for the whole interval."""
        return not self.get_outages(member_id, start_time, end_time, kinds) and self.is_on_side(
            member_id, self.get_side(source_id, start_time, end_time)
        )

    def measure_majority_loss_s(
        self, member_ids: Collection[str], source_id: str, start_time: float, end_time: float
    ) -> float:
        """Return the longest subinterval in which `source_id` reached no majority of `member_ids`."""
        loss_s = longest_loss_s = 0.0
        for first, last in self._split_interval(member_ids, start_time, end_time):
            time = (first + last) / 2
            reachable_count = sum(self.is_reachable(item, source_id, time, time) for item in member_ids)
            loss_s = 0.0 if 2 * reachable_count > len(member_ids) else loss_s + last - first
            longest_loss_s = max(longest_loss_s, loss_s)
        return longest_loss_s

    def find_contact_time(
        self, member_id: str, source_id: str, start_time: float, end_time: float, duration_s: float
    ) -> float:
        """Return when one boot of `member_id` has reached `source_id` for `duration_s` in total.

        Return infinity if that is after `end_time`, or after `source_id` has lost its memory.
        """
        remaining_s = duration_s
        for first, last in self._split_interval((member_id, source_id), start_time, end_time):
            time = (first + last) / 2
            if self.get_outages(source_id, time, time, ("kill",)):
                break
            if self.get_outages(member_id, time, time, ("kill",)):
                remaining_s = duration_s
            elif self.is_reachable(member_id, source_id, time, time) and not self.get_outages(
                source_id, time, time
            ):
                if last - first >= remaining_s:
                    return first + remaining_s
                remaining_s -= last - first
        return math.inf

    def find_local_deadline(self, member_id: str, start_time: float, timeout_s: float) -> float:
        """Return when `member_id` has first run for `timeout_s` without a pause, from `start_time` on.

        Return infinity if it is killed before that.
        """
        deadline = start_time + timeout_s
        pauses = self.get_outages(member_id, start_time, math.inf, ("pause",))
        for pause in sorted(pauses, key=lambda item: item.start_time):
            if pause.start_time <= deadline:
                deadline = max(deadline, pause.end_time + timeout_s)
        return math.inf if self.get_outages(member_id, start_time, deadline, ("kill",)) else deadline

    def list_recovery_times(self, start_time: float, end_time: float) -> list[float]:
        """Return the first instant after each outage or partition that ends in the interval, in order."""
        faults: list[Outage | Partition] = [*chain(*self._outages.values()), *self._partitions]
        times = {fault.end_time for fault in faults if start_time <= fault.end_time <= end_time}
        return [math.nextafter(time, math.inf) for time in sorted(times)]

    def count_kills(self, member_id: str, time: float) -> int:
        """Return how often `member_id` lost its memory before `time`."""
        return sum(
            outage.kind == "kill" and outage.start_time < time for outage in self._outages.get(member_id, ())
        )

    def list_healthy_intervals(
        self, member_ids: Collection[str], peer_ids: Collection[str], start_time: float
    ) -> list[tuple[float, float]]:
        """Return the intervals from `start_time` without a relevant fault. The last one ends at infinity.

        That is an outage of one of `member_ids`, or a partition among them and `peer_ids`.
        """
        faults = [
            (partition.start_time, partition.end_time)
            for partition, groups in zip(self._partitions, self._group_indexes, strict=True)
            if len(set(map(groups.get, (*member_ids, *peer_ids)))) > 1
        ]
        for member_id in member_ids:
            faults += [(outage.start_time, outage.end_time) for outage in self._outages.get(member_id, ())]
        intervals = []
        for fault_start_time, fault_end_time in sorted(faults):
            if fault_start_time > start_time:
                intervals.append((start_time, fault_start_time))
            start_time = max(start_time, fault_end_time)
        return [*intervals, (start_time, math.inf)]

    def _split_interval(
        self, member_ids: Collection[str], start_time: float, end_time: float
    ) -> Iterator[tuple[float, float]]:
        """Yield the subintervals in which no partition, or outage of `member_ids`, begins or ends."""
        outages = (outage for member_id in member_ids for outage in self._outages.get(member_id, ()))
        faults: list[Outage | Partition] = [*outages, *self._partitions]
        times = {time for fault in faults for time in (fault.start_time, fault.end_time)}
        return pairwise([start_time, *sorted(t for t in times if start_time < t < end_time), end_time])
