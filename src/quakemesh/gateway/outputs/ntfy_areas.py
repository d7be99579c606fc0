"""Publishes to one ntfy topic for each covered area and language.

It runs in a process of its own, since a city has hundreds of topics, and the streams must not wait for them.
"""

import asyncio
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import numpy as np

from quakemesh.gateway.api import REPLAY_DURATION_S, Area, Coverage, compute_area_radius_km
from quakemesh.gateway.config import NtfyAreasConfig
from quakemesh.gateway.feed import StatusUpdate, Update
from quakemesh.gateway.outputs.messages import Message
from quakemesh.gateway.outputs.ntfy import NtfyOutput
from quakemesh.gateway.outputs.ntfy_server import NtfyServer
from quakemesh.gateway.outputs.output import OutputContext
from quakemesh.gateway.outputs.status import OutputStatus, ReportStatus
from quakemesh.member.warning_store import StoredWarnings, WarningStore
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import ALARM_DURATION_S
from quakemesh.warning.state import WarningState

AREA_COUNT_MAX = 1000
"""About 24,000 km²."""

_LABEL = "ntfy_areas"
_SERVER_LABEL = "server"
_WRITE_DELAY_S = 0.5


class _StoredAreas(StoredWarnings, kw_only=True):
    areas: list[Area] = []  # noqa: RUF012
    """Phones keep their topics, so an area stays when the roster no longer covers it."""
    sent_keys: list[bytes] = []  # noqa: RUF012


def format_topic_suffix(area: Area, language: str) -> str:
    """The page's `phone.js` computes the same."""
    latitude, longitude = (round(100 * degrees) for degrees in area.center)
    return f"{language}-{abs(latitude)}{'ns'[latitude < 0]}-{abs(longitude)}{'ew'[longitude < 0]}"


def list_covered_areas(coverage: Coverage) -> list[Area]:
    """Return them as if all sensors worked."""
    center = Area.from_position(coverage.latitude, coverage.longitude)
    return [
        Area(center.latitude_index + row, center.longitude_index + column)
        for row, first, last in (*(coverage.rows or ()), *coverage.lost_rows)
        for column in range(first, last + 1)
    ]


class _AreaOutput(NtfyOutput):
    def _accepts_message(self, message: Message) -> bool:
        """An explanation concerns only the areas that its warning has reached or alarmed."""
        assert message.action is not None and self._position is not None
        state = message.action.state
        is_relevant = (
            message.notice is None
            or self.applied.get_state(state.event_ids).alarm is not None
            or any(map(self._position.is_reached, state.versions))
        )
        return is_relevant and super()._accepts_message(message)


class AreaPublisher:
    """Keeps its areas, and what it has sent to them, in `record_file`, if there is one."""

    def __init__(
        self, config: NtfyAreasConfig, record_file: Path | None, report_status: ReportStatus
    ) -> None:
        self._config = config
        self._report_status = report_status
        self._problems: dict[str, str] = {}
        self._reported_status: OutputStatus | None = None
        self._context = OutputContext(report_status=self._record_status)
        self._server = NtfyServer(_SERVER_LABEL, self._record_status, config.build_topic("gateways"))
        self._outputs: dict[Area, list[_AreaOutput]] = {}
        self._coverage: Coverage | None = None
        self._tasks: asyncio.TaskGroup | None = None
        self._store = None
        if record_file is not None:
            decode = msgspec.msgpack.Decoder(_StoredAreas).decode
            self._store = WarningStore(
                record_file, decode, self._restore_content, self._get_content, _WRITE_DELAY_S
            )
            self._context.mark_changed = self._store.mark_changed

    def publish_update(self, update: Update) -> None:
        self._context.state.apply_update(update)
        if isinstance(update, WarningState) and self._is_obsolete(update):
            return
        if isinstance(update, StatusUpdate) and update.coverage not in (None, self._coverage):
            assert update.coverage is not None
            self._coverage = update.coverage
            self._add_areas(list_covered_areas(update.coverage))
        areas = list(self._outputs)
        if isinstance(update, WarningState) and areas:
            # The outputs send in the order in which they have planned, so the S wave's order decides.
            solution, centers = update.latest.alert.solution, np.transpose([area.center for area in areas])
            distances_km = compute_distance_km(solution.latitude, solution.longitude, *centers)
            areas = [areas[index] for index in np.argsort(distances_km)]
        for area in areas:
            for output in self._outputs[area]:
                output.publish_update(update)

    async def run(self, on_ready: Callable[[], object]) -> None:
        """Publish until cancelled."""
        on_ready()
        async with asyncio.TaskGroup() as tasks:
            if self._store is not None:
                tasks.create_task(self._store.run())
                await self._store.wait_until_loaded()
            tasks.create_task(self._server.run())
            self._tasks = tasks
            for output in self._list_outputs():
                tasks.create_task(output.run())

    def _is_obsolete(self, warning: WarningState) -> bool:
        """Such a warning causes no message. Planning a whole history for each topic takes seconds."""
        age_s = self._context.state.get_time() - max(item.alert.issued_time for item in warning.versions)
        age_s_max = REPLAY_DURATION_S if warning.list_cancellations() else 2 * ALARM_DURATION_S
        is_live = any(item.is_live(get_uptime_s()) for item in warning.versions)
        return warning.explanation is None and age_s > age_s_max and not is_live

    def _list_outputs(self) -> list[_AreaOutput]:
        return [output for outputs in self._outputs.values() for output in outputs]

    def _add_areas(self, areas: Iterable[Area]) -> None:
        state = self._context.state
        updates: list[Update] = [item for item in state.warnings if not self._is_obsolete(item)]
        updates += filter(None, [state.notice])
        for area in (area for area in areas if area not in self._outputs):
            if len(self._outputs) >= AREA_COUNT_MAX:
                return self._record_status(OutputStatus("areas", f"only {AREA_COUNT_MAX} areas have a topic"))
            self._outputs[area] = [
                self._create_output(area, language, updates) for language in set(self._config.languages)
            ]
            self._context.mark_changed()

    def _create_output(self, area: Area, language: str, updates: list[Update]) -> _AreaOutput:
        topic = self._config.build_topic(suffix := format_topic_suffix(area, language), language, area.center)
        output = _AreaOutput(
            self._context, f"topic {suffix}", topic, self._server, compute_area_radius_km(area.center[0])
        )
        for update in updates:
            output.publish_update(update)
        if self._tasks is not None:
            self._tasks.create_task(output.run())
        return output

    def _record_status(self, status: OutputStatus) -> None:
        """Report the oldest problem of a topic for all, since a failure of the server affects every one."""
        if status.problem is None:
            self._problems.pop(status.name, None)
        else:
            self._problems[status.name] = status.problem
        other_problems = (problem for name, problem in self._problems.items() if name != _SERVER_LABEL)
        problems = filter(None, (self._problems.get(_SERVER_LABEL), next(other_problems, None)))
        summary = OutputStatus(_LABEL, "; ".join(problems) or None)
        if summary != self._reported_status:
            self._reported_status = summary
            self._report_status(summary)

    def _get_content(self) -> _StoredAreas:
        applied = {
            output.storage_name: states for output in self._list_outputs() if (states := list(output.applied))
        }
        return _StoredAreas(
            applied=applied, areas=list(self._outputs), sent_keys=list(self._context.sent_keys)
        )

    def _restore_content(self, content: _StoredAreas) -> None:
        self._context.sent_keys.update(dict.fromkeys(content.sent_keys))
        self._add_areas(content.areas)
        for output in self._list_outputs():
            output.restore_records(content.applied.get(output.storage_name, []))
