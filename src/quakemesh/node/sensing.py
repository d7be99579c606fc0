"""Turns a node's samples into picks, and tells the mesh whether the node's silence is evidence."""

import asyncio
import hashlib
import itertools
import logging
import math
from collections.abc import AsyncIterator, Callable

import msgspec

from quakemesh.member.endpoint import MeshEndpoint
from quakemesh.member.environment import Environment
from quakemesh.mesh.clock import CLOCK_TOLERANCE_S, Instant
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node.recorder import Recorder
from quakemesh.node.sensors.checks import Finding
from quakemesh.node.sensors.config import MiniseedConfig, SensorConfig
from quakemesh.node.sensors.monitor import SensorMonitor
from quakemesh.protocol.upload import HEALTH_INTERVAL_S
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import PICK_AGE_S_MAX, AmplitudeUpdate, SampleBlock, Trigger

_CLONE_TIMEOUT_S = 3 * HEALTH_INTERVAL_S
_OBSERVER_CHECK_INTERVAL_S = 1.0
# After a wake-up, the processor's caches are cold, and the first block costs ten times as much as the next.
_DEFERRED_S_MAX, _DEFERRED_COUNT_MAX = 0.25, 64
_SYNCHRONIZATION_POLL_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


class Sensing:
    def __init__(
        self,
        config: SensorConfig | None,
        endpoint: MeshEndpoint,
        recorder: Recorder,
        environment: Environment,
    ) -> None:
        """Without `config`, an embedding program supplies the blocks, and may batch those without a pick."""
        self.monitor = SensorMonitor(config)
        self._config = config
        self._endpoint = endpoint
        self._recorder = recorder
        self._environment = environment
        self.is_late = False
        self._logged_summary = {"state": self.monitor.state, "faults": ""}
        self._foreign_upload_time = self._pick_time = -math.inf
        self._is_observer = False
        self._picker = Picker()
        self._deferred_blocks: list[tuple[SampleBlock, Instant, bool]] = []
        """Each with its time of receipt, and whether the picker was armed."""
        self._record_block: Callable[[SampleBlock, Instant], None] = lambda _block, _now: None

    async def process_samples(
        self,
        blocks: AsyncIterator[SampleBlock],
        record_block: Callable[[SampleBlock, Instant], None],
        record_update: Callable[[AmplitudeUpdate], None] = lambda _update: None,
        record_pick: Callable[[SavedPick], None] = lambda _pick: None,
    ) -> None:
        """Only the picker sees a short block at once. See journal/node-cost.md."""
        picker, monitor, deferred = self._picker, self.monitor, self._deferred_blocks
        self._record_block = record_block
        try:
            async for block in blocks:
                now = self._endpoint.read_clock()
                outputs = [] if monitor.exaggerates_shaking else picker.process_block(block)
                if not outputs and self._can_defer(block, now):
                    deferred.append((block, now, picker.is_armed))
                    continue
                self._handle_deferred_blocks()
                if self._monitor_block(block, now, picker.is_armed):
                    for output in outputs:
                        if isinstance(output, Trigger):
                            record_pick(self._emit_pick(output))
                        else:
                            self._emit_update(output)
                            record_update(output)
                    record_block(block, now)
        finally:
            self._handle_deferred_blocks()

    async def report_earlier_boots_picks(self) -> None:
        """Wait until NTP has synchronized the clock, which shows their age, or until none can be fresh."""
        endpoint = self._endpoint
        for _ in range(round(PICK_AGE_S_MAX / _SYNCHRONIZATION_POLL_INTERVAL_S)):
            if self._environment.is_clock_synchronized():
                picks = self._recorder.recover_earlier_picks(now := endpoint.read_clock())
                # The network's time can be that of peers whose clocks stood still during the power cut.
                picks = [item for item in picks if now.wall - item.trigger.arrival_time <= PICK_AGE_S_MAX]
                endpoint.execute_effects(endpoint.node.restore_picks(picks, now))
                return
            await asyncio.sleep(_SYNCHRONIZATION_POLL_INTERVAL_S)

    async def run_checks(self) -> None:
        """The silence of a faulty or late station must be no evidence against a quake. A tilted one picks.

        A fresh pick counts all the same, so that a check that fails at every node cannot cost an alert.
        """
        interval_s = self.monitor.interval_s
        check_count = 1 if self._config is None else math.ceil(interval_s / _OBSERVER_CHECK_INTERVAL_S)
        for check_number in itertools.count(1):
            await asyncio.sleep(interval_s / check_count)
            self._handle_deferred_blocks()
            if check_number % check_count == 0:
                self.monitor.close_interval()
            self.monitor.check_silence(self._endpoint.read_clock())
            faults = [finding.name for finding in self.list_faults()]
            summary = {"state": self.monitor.state, "faults": ",".join(faults)}
            if summary != self._logged_summary:
                self._logged_summary = summary
                _logger.info("sensor state changed", extra=summary)
            is_healthy = set(faults) <= {"tilt"} and not self.is_cloned()
            is_late = is_healthy and self.monitor.state == "ok" and self.monitor.is_late(*self._read_clocks())
            self.is_late = is_late
            is_healthy &= self._config is None or self.monitor.would_pick_in_time(*self._read_clocks())
            has_fresh_pick = self._endpoint.read_clock().monotonic - self._pick_time < PICK_AGE_S_MAX
            is_running = self.monitor.state == "ok"
            self._set_sensing(is_running and is_healthy, is_running and (is_late or has_fresh_pick))

    def handle_siren_start(self, is_drill: bool) -> None:
        """A siren can shake its own sensor, and all sirens start together, as if at a quake's P wave."""
        if (artifacts := self._picker.artifact_filter) is not None:
            delay_s = self.measure_sample_delay_s() or 0.0
            artifacts.expect_siren(min(max(0.0, delay_s), PICK_AGE_S_MAX), is_drill)

    def list_faults(self) -> list[Finding]:
        return [finding for finding in self.monitor.list_findings(*self._read_clocks()) if finding.remedy]

    def measure_sample_delay_s(self) -> float | None:
        return self.monitor.measure_delay_s(*self._read_clocks()) if self.monitor.state == "ok" else None

    def get_network_time(self) -> float:
        now, host_error_s = self._read_clocks()
        return now.wall + host_error_s

    def get_sample_correction_s(self, now: Instant) -> float:
        """Return what the mesh would add to the time of a pick."""
        host_error_s = self._endpoint.node.compute_clock_offset_s(now) or 0.0
        is_wrong = abs(host_error_s) > CLOCK_TOLERANCE_S and self.monitor.is_host_time(now, host_error_s)
        return host_error_s if is_wrong else 0.0

    def is_cloned(self) -> bool:
        return self._endpoint.read_clock().monotonic - self._foreign_upload_time < _CLONE_TIMEOUT_S

    def record_foreign_upload(self) -> None:
        if not self.is_cloned():
            _logger.error("another machine uploads with this node's key")
        self._foreign_upload_time = self._endpoint.read_clock().monotonic

    def _can_defer(self, block: SampleBlock, now: Instant) -> bool:
        """Return whether the next block is expected within `_DEFERRED_S_MAX` of the oldest deferred one."""
        deferred = self._deferred_blocks
        age_s = now.monotonic - deferred[0][1].monotonic if deferred else 0.0
        return (
            age_s + len(block.vertical) / block.sample_rate_hz < _DEFERRED_S_MAX
            and len(deferred) < _DEFERRED_COUNT_MAX
            and self.monitor.state == "ok"
        )

    def _handle_deferred_blocks(self) -> None:
        for block, now, is_armed in self._deferred_blocks:
            if self._monitor_block(block, now, is_armed):
                self._record_block(block, now)
        self._deferred_blocks.clear()

    def _monitor_block(self, block: SampleBlock, now: Instant, is_armed: bool) -> bool:
        """Return whether the sensor is usable."""
        state = self.monitor.state
        self.monitor.add_block(block, now)
        if self.monitor.state != state and self._config is None:
            # The first block after an outage may be old, so the checks wait for the end of the interval.
            self._set_sensing(True)
        if self.monitor.exaggerates_shaking:
            return False
        self.monitor.record_picker_state(block, is_armed)
        return True

    def _read_clocks(self) -> tuple[Instant, float]:
        """Return the host's time, and how far it is behind the peers'."""
        now = self._endpoint.read_clock()
        return now, self._endpoint.node.compute_clock_offset_s(now) or 0.0

    def _set_sensing(self, is_sensing: bool, is_late: bool = False) -> None:
        endpoint, self._is_observer = self._endpoint, is_sensing
        endpoint.execute_effects(
            endpoint.node.set_sensing(is_sensing, endpoint.read_clock(), is_late and not is_sensing)
        )

    def _allocate_sequence(self, trigger: Trigger) -> int:
        """A file is read again at each boot, so its picks need the same numbers to be recognized."""
        if isinstance(self._config, MiniseedConfig):
            return int.from_bytes(hashlib.blake2b(msgspec.msgpack.encode(trigger)).digest()) % 2**53
        return self._recorder.allocate_sequence()

    def _emit_update(self, update: AmplitudeUpdate) -> None:
        endpoint = self._endpoint
        endpoint.execute_effects(endpoint.node.report_amplitude(update, endpoint.read_clock()))

    def _emit_pick(self, trigger: Trigger) -> SavedPick:
        # The pick leaves before the write, so a slow disk delays no alert. It counts as saved only after.
        sequence = self._allocate_sequence(trigger)
        now, host_error_s = self._read_clocks()
        is_host_time = self.monitor.is_host_time(now, host_error_s)
        pick, effects = self._endpoint.node.report_trigger(trigger, sequence, now, is_host_time)
        self._environment.observer.on_pick_emitted(pick)
        self._endpoint.execute_effects(effects)
        saved = SavedPick(pick, trigger, now)
        self._recorder.save_fresh_pick(saved, self._environment.is_clock_synchronized())
        self._pick_time = now.monotonic
        self._set_sensing(self._is_observer, is_late=True)
        return saved
