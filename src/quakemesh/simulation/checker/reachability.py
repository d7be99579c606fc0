"""Who could reach whom, from the recorded outages and partitions alone."""

from collections import defaultdict
from collections.abc import Collection
from itertools import pairwise

from quakemesh.simulation.checker.history import Exemption, History, Outage, OutageKind, Partition

ANY_OUTAGE: tuple[OutageKind, ...] = ("kill", "pause", "offline")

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

    def is_reachable(self, member_id: str, source_id: str, start_time: float, end_time: float) -> bool:
        """Return whether `member_id` was up and on the side of `source_id` for the whole interval."""
        return not self.get_outages(member_id, start_time, end_time) and self.is_on_side(
            member_id, self.get_side(source_id, start_time, end_time)
        )

    def measure_majority_loss_s(
        self, member_ids: Collection[str], source_id: str, start_time: float, end_time: float
    ) -> float:
        """Return for how much of the interval `source_id` could reach no majority of `member_ids`."""
        outages = (outage for member_id in member_ids for outage in self._outages.get(member_id, ()))
        faults: list[Outage | Partition] = [*outages, *self._partitions]
        times = {time for fault in faults for time in (fault.start_time, fault.end_time)}
        loss_s = 0.0
        for first, last in pairwise(
            [start_time, *sorted(t for t in times if start_time < t < end_time), end_time]
        ):
            time = (first + last) / 2
            if 2 * sum(self.is_reachable(item, source_id, time, time) for item in member_ids) <= len(
                member_ids
            ):
                loss_s += last - first
        return loss_s

    def count_kills(self, member_id: str, time: float) -> int:
        """Return how often `member_id` lost its memory before `time`."""
        return sum(
            outage.kind == "kill" and outage.start_time < time for outage in self._outages.get(member_id, ())
        )

    def find_heal_time(self, member_ids: Collection[str], start_time: float, stable_s: float) -> float:
        """Return the first time from `start_time` that begins `stable_s` without a partition or outage."""
        faults: list[tuple[float, float]] = [(item.start_time, item.end_time) for item in self._partitions]
        for member_id in member_ids:
            faults += [(outage.start_time, outage.end_time) for outage in self._outages.get(member_id, ())]
        heal_time = start_time
        for fault_start_time, fault_end_time in sorted(faults):
            if fault_start_time < heal_time + stable_s:
                heal_time = max(heal_time, fault_end_time)
        return heal_time
