"""Records the input of an associator's detector, so that an operator can replay its decision."""

from collections import deque
from collections.abc import Iterable
from itertools import islice

from msgspec.structs import replace

from quakemesh.mesh.effects import EffectQueue
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.upload import (
    DETECTOR_INPUT_COUNT_MAX,
    DETECTOR_STEP_COUNT_MAX,
    OFFLINE_NODE_COUNT_MAX,
    LivenessSnapshot,
    pack_detector_input,
)
from quakemesh.seismology.types import PICK_AGE_S_MAX

# Stricter settings decide later, so a replay with them needs the input that followed the proposal.
_TAIL_S = 3.0


class DetectorLog:
    """At most half of a snapshot's inputs precede the proposal."""

    def __init__(self, scheduler: Scheduler, effects: EffectQueue) -> None:
        self._clock = scheduler.clock
        self._effects = effects
        self._inputs: deque[tuple[float, bytes]] = deque()
        self._pending_liveness: LivenessSnapshot | None = None
        self._offline_nodes: set[int] = set()
        self._evaluation_times_us: deque[int] = deque(maxlen=DETECTOR_STEP_COUNT_MAX)
        self._liveness_changes: deque[tuple[int, int]] = deque(maxlen=DETECTOR_STEP_COUNT_MAX)
        self._snapshot_timer = scheduler.create_timer(self._emit_snapshot)

    def add_records(self, records: Iterable[bytes]) -> None:
        inputs, now, now_ms = self._inputs, self._clock.monotonic, self._clock.wall_ms
        for record in islice(records, DETECTOR_INPUT_COUNT_MAX - len(inputs)):
            inputs.append((now, pack_detector_input(now_ms, record)))
        while (
            inputs
            and self._pending_liveness is None
            and (2 * len(inputs) > DETECTOR_INPUT_COUNT_MAX or now - inputs[0][0] > PICK_AGE_S_MAX)
        ):
            inputs.popleft()

    def set_offline_nodes(self, nodes: set[int]) -> None:
        now_ms = self._clock.wall_ms
        self._liveness_changes.extend((now_ms, node) for node in sorted(nodes ^ self._offline_nodes))
        self._offline_nodes = nodes

    def add_evaluation(self) -> None:
        self._evaluation_times_us.append(round(self._clock.wall * 1e6) % 2**53)

    def start_snapshot(self, origin_time: float) -> None:
        """Record the liveness now. The snapshot is emitted `_TAIL_S` later, off the alert's path."""
        if self._pending_liveness is None:
            nodes = tuple(sorted(self._offline_nodes)[:OFFLINE_NODE_COUNT_MAX])
            self._pending_liveness = LivenessSnapshot(
                self._clock.wall_ms,
                nodes,
                b"",
                float(origin_time),
                tuple(self._evaluation_times_us),
                tuple(self._liveness_changes),
            )
            self._snapshot_timer.start(_TAIL_S)

    def _emit_snapshot(self) -> None:
        assert self._pending_liveness is not None
        inputs = b"".join(record for _, record in self._inputs)
        self._effects.pending.liveness_snapshots.append(
            replace(self._pending_liveness, detector_inputs=inputs)
        )
        self._pending_liveness = None
        self._inputs.clear()
