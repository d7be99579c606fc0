"""Mutes a node that picks more often than ground motion explains: a broken sensor, or a stolen key.

A muted node counts as not live, so neither its picks nor its silence are evidence.
"""

from collections.abc import Callable, Collection
from itertools import filterfalse

from quakemesh.seismology.association.site_map import SiteMap

MUTE_DURATION_S = 30.0
"""A node stays muted until it has sent no pick for this long."""

# By pick count. A node's picker holds off after a trigger, and seldom gives more than a false trigger, P and
# S. The picks of a file can come from a sensitive station in a swarm, which picks every few seconds.
_NODE_CHATTER_SPANS_S = {3: 2.0, 4: 10.0, 6: 35.0}
_FILE_CHATTER_SPANS_S = {5: 2.0, 12: 10.0}
_QUICK_REPEAT_SPANS_S = {2: 0.5, 3: 2.5, 4: 35.0}
# The picker's holdoff rules these out, so no noise explains them.
_FORGED_REPEAT_SPANS_S = {2: 0.5, 3: 2.5}
_SUSPICION_DURATION_S = 5.0


class ChatterFilter:
    """Each table is keyed by node index, so the number of nodes bounds it."""

    def __init__(self, sites: SiteMap) -> None:
        self._sites = sites
        self._repeat_times: dict[int, float] = {}
        self._suspicion_times: dict[int, float] = {}
        self._forging_nodes: set[int] = set()

    def add_pick(
        self,
        node_index: int,
        arrival_times: Collection[float],
        now: float,
        is_from_file: bool,
        is_shared: Callable[[float], bool],
    ) -> bool:
        """Return whether the node is muted, given the distinct `arrival_times` that no detection explains.

        A time that `is_shared` with most nearby sites is ground motion, such as a quake in another's coda.
        """
        if node_index in self._sites.muted_nodes or len(arrival_times) > 1:
            self._repeat_times[node_index], times = now, sorted(arrival_times)
            if _is_chatter(times, _QUICK_REPEAT_SPANS_S):
                self._suspicion_times[node_index] = now
            if _is_chatter(times, _FORGED_REPEAT_SPANS_S):
                self._forging_nodes.add(node_index)
            spans_s = _FILE_CHATTER_SPANS_S if is_from_file else _NODE_CHATTER_SPANS_S
            if _is_chatter(times, spans_s) and (
                node_index in self._forging_nodes or _is_chatter(list(filterfalse(is_shared, times)), spans_s)
            ):
                self._sites.set_muted(node_index, is_muted=True)
        return node_index in self._sites.muted_nodes

    def remove_expired(self, now: float) -> None:
        for node, time in list(self._repeat_times.items()):
            # The clock can also have stepped back.
            if abs(now - time) > MUTE_DURATION_S:
                del self._repeat_times[node]
                self._suspicion_times.pop(node, None)
                self._forging_nodes.discard(node)
                self._sites.set_muted(node, is_muted=False)

    def count_suspects(self, now: float, includes_any_repeat: bool, wave_nodes: Collection[int] = ()) -> int:
        """Return how many nodes have just begun to repeat their picks faster than P and S usually do.

        Unless `includes_any_repeat`, a node that may just be noisy counts only if it is one of `wave_nodes`.
        """
        times = self._suspicion_times
        if includes_any_repeat:
            times = times | {
                node: time for node, time in self._repeat_times.items() if node not in self._sites.muted_nodes
            }
        else:
            times = {node: times[node] for node in times.keys() & {*self._forging_nodes, *wave_nodes}}
        return sum(abs(now - time) < _SUSPICION_DURATION_S for time in times.values())


def _is_chatter(sorted_times: list[float], spans_s: dict[int, float]) -> bool:
    return any(
        last - first < span_s
        for count, span_s in spans_s.items()
        for first, last in zip(sorted_times, sorted_times[count - 1 :], strict=False)
    )
