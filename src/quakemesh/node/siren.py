"""Derives a siren's desired state from the warnings. It needs no gateway."""

import asyncio
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from cachetools import FIFOCache
from msgspec.structs import replace

from quakemesh.formats.timestamps import format_time
from quakemesh.member.warning_store import WarningStore
from quakemesh.node.process_info import read_process_identity
from quakemesh.node.siren_config import SirenConfig as SirenConfig
from quakemesh.node.siren_config import build_commands
from quakemesh.node.siren_driver import DesiredState, Request, Run, SirenDriver
from quakemesh.node.siren_history import FILE_NAME, RECEIVER_NAME, SirenHistory, decode_history
from quakemesh.node.siren_receipts import SirenReceipts
from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import Station
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import ALARM_DURATION_S, Action, Position
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import WARNING_COUNT_MAX, AppliedTable, WarningTable

_POLL_INTERVAL_S = 0.05
_START_MARGIN_S = 0.25
"""The clock that dated an alert's picks may have been this slow."""
_CATCH_UP_S_MIN, _CATCH_UP_S_MAX = 2.0, 30.0
_STORED_WARNING_COUNT = 16
_APPLIED_EVENT_COUNT_MAX = 512


class _Alarm(NamedTuple):
    """An open warning that has sounded, or may have before a restart. `start_time` is an uptime."""

    alert: Alert
    start_time: float


class _Cancellation(NamedTuple):
    action: Action
    request: Request
    received_time: float
    predates_boot: bool


class Siren:
    """`run` must be running. `is_catching_up` tells whether peers have alerts that the node lacks."""

    def __init__(self, config: SirenConfig, data_directory: Path) -> None:
        commands = build_commands(config, data_directory)
        self.is_catching_up: Callable[[], bool] = lambda: False
        self.on_start: Callable[[bool], None] = lambda _is_drill: None
        """Called just before each start of `command`."""
        self.store = WarningStore(
            data_directory / FILE_NAME,
            decode_history,
            self._restore_history,
            self._build_history,
        )
        self.receipts = SirenReceipts(self.store.mark_changed)
        self._config, self._has_built_in_outputs = config, commands.is_exclusive
        self._driver = SirenDriver(commands, config.timeout_s, lambda is_drill: self.on_start(is_drill))
        self._boot_time = get_uptime_s()
        self._position: Position | None = None
        self._warnings, self._applied = WarningTable(), AppliedTable(_APPLIED_EVENT_COUNT_MAX)
        self._alarms: FIFOCache[str, _Alarm] = FIFOCache(WARNING_COUNT_MAX)
        self._cancellations: FIFOCache[str, _Cancellation] = FIFOCache(WARNING_COUNT_MAX)
        self._latest_alarm: Request | None = None
        self._unconfirmed_runs: FIFOCache[str, Run] = FIFOCache(WARNING_COUNT_MAX)
        self._has_work = asyncio.Event()

    @property
    def failure(self) -> str | None:
        return self._driver.failure

    @property
    def is_idle(self) -> bool:
        return self._driver.is_idle and not self._cancellations

    @property
    def alarm_intensity(self) -> float:
        return self._config.alarm_intensity

    def list_states(self) -> list[WarningState]:
        return list(self._warnings)

    def set_station(self, station: Station) -> None:
        self._position = Position(
            station.latitude, station.longitude, self._config.alarm_intensity, site_id=station.site_id
        )
        for state in self._warnings:  # The history is loaded before the position is known.
            if reaching := list(filter(self._position.is_reached, state.list_open_versions())):
                self._alarms.setdefault(state.warning_id, _Alarm(reaching[0].alert, -math.inf))

    def handle_state(self, state: WarningState) -> None:
        """An alarm's command starts before this returns."""
        if (merged := self._warnings.add_state(state, get_uptime_s())) is not None:
            self._reconcile_warning(merged)

    async def run_test(self) -> None:
        """Run the command as for a drill, and update `failure`."""
        variables = _format_variables("test", True, 0.0, self._config.alarm_intensity, time.time())
        self._latest_alarm = Request("test", variables)
        self._drive_siren()
        run = self._driver.last_alarm
        while run is not None and not run.has_exited:
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.store.run())
            try:
                self._drive_siren()
                while await self._has_work.wait():
                    await asyncio.sleep(_POLL_INTERVAL_S)
                    self._drive_siren()
            finally:
                for _ in range(round(1 / _POLL_INTERVAL_S)):
                    self._driver.stop_running_commands()
                    if not self._driver.is_idle:
                        await asyncio.sleep(_POLL_INTERVAL_S)

    def _reconcile_warning(self, state: WarningState) -> None:
        if (position := self._position) is None:
            return
        now, previous_alarm = get_uptime_s(), self._latest_alarm
        # A merge renames a warning.
        known = [self._alarms.pop(event_id) for event_id in state.event_ids if event_id in self._alarms]
        start_time = max((alarm.start_time for alarm in known), default=-math.inf)
        pending = [self._cancellations.pop(key) for key in state.event_ids if key in self._cancellations]
        for action in self._applied.plan_actions(state, position, now + _START_MARGIN_S):
            if action.kind == "cancel":
                predates_boot = start_time < self._boot_time and self._began_before_boot(action.version)
                if pending or predates_boot or self._applied.get_state(state.event_ids).alarm is not None:
                    cancellation = _Cancellation(action, self._build_request(action), now, predates_boot)
                    self._cancellations[state.warning_id] = (pending or [cancellation])[0]
                    continue
            elif action.kind == "sound":
                self._latest_alarm, start_time = self._build_request(action), now
            elif action.kind != "update":
                continue
            self._applied.record_action(action)
            self.store.mark_changed()
        if reaching := list(filter(position.is_reached, state.list_open_versions())):
            # After a power cut, only the ID that was issued since has a known age.
            version = next((item for item in reaching if item.deadline > -math.inf), reaching[0])
            if start_time < self._boot_time and self._began_before_boot(version):
                start_time = min(self._boot_time, _convert_to_uptime(version, version.alert.issued_time))
            self._alarms[state.warning_id] = _Alarm(version.alert, start_time)
            if self._applied.get_state(state.event_ids).alarm is None:
                self.receipts.record_miss(state.warning_id)
        self._drive_siren()
        if self._latest_alarm is not None and self._latest_alarm is not previous_alarm:
            run = self._driver.last_alarm
            # A drill does not start during a real alarm of the built-in outputs.
            has_started = run is not None and run.request is self._latest_alarm
            self.receipts.record_start(self._latest_alarm, run if has_started else None)

    def _drive_siren(self) -> None:
        driver, failure = self._driver, self._driver.failure
        cancellations = list(self._cancellations.values())
        # One run of `cancel_command` serves all cancellations, so it waits for the last to be due.
        on_until = max(map(self._compute_release_time, cancellations), default=-math.inf)
        request = cancellations[-1].request if cancellations else None
        cancelled_ids = frozenset(key for item in cancellations for key in item.action.state.event_ids)
        has_later_warning = bool(cancellations) and any(
            all(
                alert.solution.origin_time > item.action.version.alert.solution.origin_time
                for item in cancellations
            )
            for alert, _ in self._alarms.values()
        )
        driver.apply_state(
            DesiredState(self._latest_alarm, on_until, request, cancelled_ids, has_later_warning)
        )
        if request is not None and driver.finished_cancellation is request:
            # Only now, so that the next boot repeats a command that was interrupted.
            for cancellation in cancellations:
                self._applied.record_action(cancellation.action)
            self._cancellations.clear()
            self.store.mark_changed()
        if (run := driver.last_alarm) is not None and not run.has_taken_effect:
            self._unconfirmed_runs[run.request.warning_id] = run
        for warning_id in [key for key, item in self._unconfirmed_runs.items() if item.has_taken_effect]:
            del self._unconfirmed_runs[warning_id]
            self.store.mark_changed()
        self.receipts.check_commands()
        if driver.failure != failure:
            self.store.mark_changed()
        (self._has_work.clear if self.is_idle else self._has_work.set)()

    def _compute_release_time(self, cancellation: _Cancellation) -> float:
        """Return the uptime until which other warnings need the siren, which they all share."""
        cancelled, release_time = cancellation.action.version.alert, -math.inf
        if cancellation.predates_boot:
            # The alert of another alarm of that boot may still be on its way.
            is_incomplete = self.is_catching_up()
            release_time = cancellation.received_time + (
                _CATCH_UP_S_MAX if is_incomplete else _CATCH_UP_S_MIN
            )
        if self._has_built_in_outputs:
            # They latch nothing. A later alarm's playback stands in for the real ones that it has replaced.
            start_times = [alarm.start_time for alarm in self._alarms.values() if not alarm.alert.drill]
            return max(release_time, max(start_times, default=-math.inf) + self._config.duration_s)
        has_sounded = bool(self._applied.get_state(cancellation.action.state.event_ids).warning_id)
        running_ids = {
            run.request.variables["QUAKEMESH_EVENT_ID"] for run in self._driver.runs if not run.has_exited
        }
        for warning_id, (alert, start_time) in self._alarms.items():
            # A command that has exited may have latched the siren, until a later false alarm takes it over.
            is_earlier = alert.solution.origin_time < cancelled.solution.origin_time
            is_running = not running_ids.isdisjoint({warning_id, *alert.related_event_ids})
            duration_s = self._config.timeout_s
            if has_sounded and is_earlier and not cancelled.drill and not is_running:
                duration_s = min(duration_s, ALARM_DURATION_S)
            is_later = start_time >= cancellation.received_time or alert.issued_time > cancelled.issued_time
            if is_later or not alert.drill:
                release_time = max(release_time, start_time + duration_s)
            if cancellation.predates_boot and start_time == -math.inf and not (is_earlier or alert.drill):
                # If all peers have restarted too, none knows the age of this alarm, which may still be live.
                release_time = max(release_time, cancellation.received_time + ALARM_DURATION_S)
        return release_time

    def _began_before_boot(self, version: AlertVersion) -> bool:
        return _convert_to_uptime(version, version.alert.solution.origin_time) < self._boot_time

    def _build_request(self, action: Action) -> Request:
        assert self._position is not None
        alert = action.version.alert
        arrival_time = predict_shaking(alert.solution, *self._position[:2]).s_arrival_time
        variables = _format_variables(
            alert.event_id, alert.drill, alert.solution.magnitude, action.intensity, arrival_time
        )
        return Request(action.warning_id, variables, action.version.deadline if action.is_live else math.inf)

    def _build_history(self) -> SirenHistory:
        states = [state for state in self._warnings if self._applied.get_state(state.event_ids).alarm]
        return SirenHistory(
            states=[state.clear_deadlines() for state in states[-_STORED_WARNING_COUNT:]],
            applied={RECEIVER_NAME: list(self._applied)},
            failure=self.failure,
            receipts=self.receipts.list_receipts(),
            starting_processes={
                warning_id: (run.process.pid, read_process_identity(run.process.pid))
                for warning_id, run in self._unconfirmed_runs.items()
            },
        )

    def _restore_history(self, history: SirenHistory) -> None:
        if self._driver.last_alarm is None:
            self._driver.failure = history.failure
        self.receipts.restore_receipts(history.receipts)
        interrupted_ids = {
            warning_id
            for warning_id, (process_id, identity) in history.starting_processes.items()
            if identity is None or identity != read_process_identity(process_id)
        }
        for applied in history.applied.get(RECEIVER_NAME, ()):
            if applied.warning_id in interrupted_ids and applied.alarm and not applied.alarm.is_cancelled:
                applied = replace(applied, alarm=None)
            self._applied.add_states([applied])
        if history.starting_processes:
            self.store.mark_changed()  # The next boot must not mistake a later exit for an interruption.
        for state in history.states:
            self._warnings.add_state(state, get_uptime_s())
        for state in list(self._warnings):
            self._reconcile_warning(state)


def _convert_to_uptime(version: AlertVersion, network_time: float) -> float:
    """Return -inf if the age of `version` is unknown."""
    return version.deadline + network_time - version.alert.expiry_time


def _format_variables(
    event_id: str, is_drill: bool, magnitude: float, intensity: float, s_arrival_time: float
) -> dict[str, str]:
    return {
        "QUAKEMESH_EVENT_ID": event_id,
        "QUAKEMESH_DRILL": "1" if is_drill else "0",
        "QUAKEMESH_MAGNITUDE": f"{magnitude:.1f}",
        "QUAKEMESH_INTENSITY": f"{intensity:.1f}",
        "QUAKEMESH_S_ARRIVAL_TIME": format_time(s_arrival_time),
    }
