"""Connects the parts of a node: sensor, picker, mesh, pick log, forwarder and siren."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import quakemesh
from quakemesh.errors import InputError
from quakemesh.http.client import send_request
from quakemesh.member.endpoint import MeshEndpoint, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.member.uploader import Uploader
from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node.activity_log import ActivityLog
from quakemesh.node.config import NodeConfig
from quakemesh.node.deferred_log import DeferredLog
from quakemesh.node.fault_timer import FaultTimer
from quakemesh.node.forwarder import UploadSchedule, run_forwarder
from quakemesh.node.measurement_collector import MeasurementCollector
from quakemesh.node.peak_uploader import PeakUploader
from quakemesh.node.pick_copies import PickCopies
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.node.pick_log import PickLog
from quakemesh.node.recorder import Recorder, open_recorder
from quakemesh.node.revoked_backlog import save_upload_identity
from quakemesh.node.save_schedule import SaveSchedule
from quakemesh.node.sensing import Sensing
from quakemesh.node.siren import Siren
from quakemesh.node.upload_slot import UploadSlot
from quakemesh.node.waveform_service import WaveformService
from quakemesh.protocol.health import NOISE_M_S2_LIMIT, UPSTREAM_PEER_COUNT_MAX, Health
from quakemesh.protocol.upload import Receipt
from quakemesh.protocol.wire import PROTOCOL_VERSION
from quakemesh.seismology.types import AmplitudeUpdate, SampleBlock
from quakemesh.service import open_task_group
from quakemesh.side_jobs import log_exception, run_with_restart
from quakemesh.warning.state import WarningState

_DEFAULT_ENVIRONMENT = Environment()
_UNTRUSTED_POLL_INTERVAL_S = 10.0
_FAULT_POLL_INTERVAL_S = 5.0

_logger = logging.getLogger(__name__)


class NodeRuntime:
    endpoint: MeshEndpoint
    sensing: Sensing

    def __init__(self, config: NodeConfig, environment: Environment, recorder: Recorder) -> None:
        self.config = config
        self.recorder = recorder
        self._environment = environment
        self.siren: Siren | None = None
        self.is_revoked = False
        """From the catalog's receipts, because a revoked node cannot download the roster that says so."""
        self._start_time = time.monotonic()
        self._upload_slot = UploadSlot()
        self._fault_timer = FaultTimer()
        self.activity_log = ActivityLog(config.data_directory)
        self.waveforms = WaveformService(config.data_directory)
        self.pick_copies = PickCopies(PickCopyFiles(config.data_directory), self.is_catalog_busy)
        self.peak_uploader = PeakUploader(recorder.save_report)
        self.alert_log = DeferredLog(_logger)
        self.save_schedule = SaveSchedule(self._request_saves)
        self.measurements = MeasurementCollector(recorder.save_measurements, self.save_schedule.get_hold_s)

    def attach_endpoint(self, endpoint: MeshEndpoint, siren: Siren | None) -> None:
        self.endpoint = endpoint
        self.sensing = Sensing(self.config.sensor, endpoint, self.recorder, self._environment)
        member = endpoint.node.roster.get_member(endpoint.node.node_index)
        if member.is_gateway:
            raise InputError(
                f"{self.config.mesh.key_file}: the key belongs to gateway {member.station.node_id}"
            )
        if siren is not None:
            self.siren, siren.is_catching_up = siren, lambda: not endpoint.node.has_synchronized_events
            siren.set_station(member.station)
            siren.receipts.get_network_time = self.sensing.get_network_time
            siren.receipts.on_receipt = self.recorder.save_report
            siren.on_start = self.sensing.handle_siren_start
            endpoint.node.set_alarm_intensity(siren.alarm_intensity)
            endpoint.execute_effects(
                endpoint.node.restore_warnings(siren.list_states(), endpoint.read_clock())
            )
        _logger.info(
            "node started",
            extra={"node_id": member.station.node_id, "roster_version": endpoint.node.roster.version},
        )

    def get_health(self) -> Health:
        node, rest_state = self.endpoint.node, self.sensing.monitor.rest_state
        return Health(
            clock_offset_s=node.clock_offset_s,
            sensor_state=self.sensing.monitor.state,
            reachable_peer_count=node.count_reachable_peers(),
            is_committee_reachable=node.has_regular_majority(),
            upstream_peers=node.list_upstream_peers()[:UPSTREAM_PEER_COUNT_MAX],
            roster_version=node.roster.version,
            release=quakemesh.__version__,
            sensor_faults={item.name: item.measurement for item in self.sensing.list_faults()},
            fault_age_s=self._update_fault_age_s(),
            noise_m_s2=None if rest_state is None else min(NOISE_M_S2_LIMIT, max(rest_state.noise)),
            has_siren=self.siren is not None,
            siren_failure=None if self.siren is None else self.siren.failure,
            is_cloned=self.sensing.is_cloned(),
            uptime_s=int(time.monotonic() - self._start_time),
            activity=self.activity_log.activity,
            protocol_version=PROTOCOL_VERSION,
            is_late=self.sensing.is_late,
            siren_intensity=None if self.siren is None else self.siren.alarm_intensity,
            siren_receipts=() if self.siren is None else self.siren.receipts.list_receipts(),
        )

    def handle_receipt(self, receipt: Receipt) -> None:
        self.is_revoked = receipt.is_revoked
        self.endpoint.node.set_revoked(receipt.is_revoked)

    async def request_refill(self) -> None:
        """Upload the recordings and the copies of picks again, to a catalog that was restored."""
        await self.waveforms.request_refill()
        await self.pick_copies.request_refill()

    def get_slot_delay_s(self) -> float:
        return self._upload_slot.get_delay_s(len(self.endpoint.node.roster), self.save_schedule.get_hold_s())

    def extend_to_slot(self, delay_s: float) -> float:
        return self._upload_slot.extend_delay(len(self.endpoint.node.roster), delay_s)

    def is_catalog_busy(self) -> bool:
        """Return whether recordings and copies must yield to a new warning, or to the network's picks."""
        is_held = self.save_schedule.get_hold_s() > 0
        return is_held or self._upload_slot.is_network_uploading(len(self.endpoint.node.roster))

    def handle_effects(self, effects: Effects) -> None:
        if self.siren is not None:
            for state in effects.warnings:
                node = self.endpoint.node
                self.siren.set_station(node.roster.get_member(node.node_index).station)
                self.siren.handle_state(state)
        for delivery in effects.deliveries:
            with log_exception("cannot record an alert"):
                self._record_delivery(delivery)
        for state in effects.warnings:
            self._record_undelivered_warning(state)
        if effects.epoch_changes:
            self.recorder.discard_epoch_changes(self.endpoint.node.chain.discarded_number)
        for change in effects.epoch_changes:
            self.recorder.save_epoch_change(change)
        for certificate in effects.certificates_to_upload:
            self.recorder.save_certificate(certificate)
        for snapshot in effects.liveness_snapshots:
            self.recorder.save_snapshot(snapshot)
        for pick in effects.peer_picks:
            self.pick_copies.add_pick(pick, self.endpoint.node.roster, self.endpoint.node.node_index)
        self._upload_slot.handle_effects(effects)

    def record_block(self, block: SampleBlock, now: Instant) -> None:
        with log_exception("cannot record samples"):
            self.save_schedule.add_block(block, lambda: self.endpoint.read_clock().monotonic - now.monotonic)
            if self.config.records_waveforms:
                correction_s = self.sensing.get_sample_correction_s(now)
                host_offset_s = now.wall - now.monotonic
                network_offset_s = host_offset_s + (self.endpoint.node.compute_clock_offset_s(now) or 0.0)
                self.waveforms.buffer.add_block(block, correction_s, host_offset_s, network_offset_s)

    def record_update(self, update: AmplitudeUpdate) -> None:
        self.measurements.add_update(update)
        if not self.save_schedule.get_hold_s():
            with log_exception("cannot save an amplitude update"):
                self.recorder.save_update(update)

    async def watch_sensor_faults(self) -> None:
        while True:
            await asyncio.sleep(_FAULT_POLL_INTERVAL_S)
            self._update_fault_age_s()

    def _update_fault_age_s(self) -> int | None:
        names, is_checked = (
            [item.name for item in self.sensing.list_faults()],
            self.sensing.monitor.rest_state is not None,
        )
        return self._fault_timer.update_age_s(names, is_checked, time.monotonic())

    async def record_untrusted_alerts(self) -> None:
        """A member that has missed an emergency alert never trusts it, but its sensor has the quake."""
        while True:
            await asyncio.sleep(_UNTRUSTED_POLL_INTERVAL_S)
            for version in self.endpoint.node.list_untrusted_versions():
                self._record_undelivered_warning(WarningState(version.alert.event_id, (version,)))

    def _record_undelivered_warning(self, state: WarningState) -> None:
        with log_exception("cannot record an alert"):
            node = self.endpoint.node
            station = node.roster.get_member(node.node_index).station
            self.waveforms.handle_undelivered_warning(state, station, self.sensing.get_network_time())

    def _record_delivery(self, delivery: Delivery) -> None:
        node, alert = self.endpoint.node, delivery.certificate.alert
        # Only the updates of a warning that is already logged wait.
        is_update = alert.status == "active" and self.save_schedule.has_warning(delivery.warning_id)
        log_delay_s = self.save_schedule.get_hold_s() if is_update else 0.0
        self.save_schedule.handle_warning(delivery.warning_id)
        self.peak_uploader.handle_delivery(delivery)
        self.waveforms.handle_delivery(delivery, node.roster.get_member(node.node_index).station)
        if alert.status == "active" and self.endpoint.read_clock().monotonic <= delivery.deadline:
            self.activity_log.add_warning(delivery.warning_id, self.sensing.get_network_time())
        self.alert_log.add_info(
            "received an alert",
            {
                "event_id": alert.event_id,
                "version": alert.version,
                "status": alert.status,
                "magnitude": round(alert.solution.magnitude, 1),
                "drill": alert.drill,
                "warning_id": delivery.warning_id,
            },
            log_delay_s,
        )

    def _request_saves(self) -> None:
        self.waveforms.request_save()
        self.measurements.save_open_picks()
        self.activity_log.request_save()
        self.pick_copies.request_save()


_Job = Callable[[], Awaitable[None]]
NodeService = Callable[[NodeRuntime], Coroutine[Any, Any, None]]


async def run_node(
    config: NodeConfig,
    blocks: AsyncIterator[SampleBlock] | None,
    environment: Environment = _DEFAULT_ENVIRONMENT,
    services: Sequence[NodeService] = (),
    open_pick_log: Callable[[Path], PickLog] = PickLog,
) -> None:
    """Run a node, and each of `services` beside it, until cancelled. The end of `blocks` does not stop it."""
    async with contextlib.AsyncExitStack() as stack:
        # The two reads overlap, so an unresponsive disk costs one timeout and not the sum.
        siren_tasks = await stack.enter_async_context(open_task_group())
        siren = Siren(config.siren, config.data_directory) if config.siren else None
        if siren is not None:
            siren_tasks.create_task(siren.run())
        history_task = siren_tasks.create_task(siren.store.wait_until_loaded()) if siren else None
        recorder = await stack.enter_async_context(
            open_recorder(config.data_directory, environment.observer.on_pick_saved, open_pick_log)
        )
        if history_task is not None:
            await history_task
        runtime = NodeRuntime(config, environment, recorder)
        stack.callback(runtime.measurements.close)
        stack.callback(runtime.alert_log.flush)
        endpoint = await stack.enter_async_context(
            open_endpoint(config.mesh, environment, runtime.handle_effects, recorder.epoch_changes)
        )
        runtime.attach_endpoint(endpoint, siren)
        endpoint.execute_effects(
            endpoint.node.restore_certificates(recorder.stored_certificates, endpoint.read_clock())
        )
        environment.observer.on_ready()
        sensing, get_hold_s = runtime.sensing, runtime.save_schedule.get_hold_s
        if blocks is None or config.sensor is not None:
            # Before the first heartbeat, because the picker is not ready until its warm-up has ended.
            endpoint.execute_effects(endpoint.node.set_sensing(False, endpoint.read_clock()))
        endpoint.execute_effects(endpoint.node.restore_picks(recorder.fresh_picks, endpoint.read_clock()))
        jobs: list[_Job] = [
            sensing.report_earlier_boots_picks,
            sensing.run_checks,
            partial(runtime.activity_log.run_writer, sensing.get_network_time, get_hold_s),
            partial(runtime.pick_copies.run_writer, sensing.get_network_time),
            partial(
                runtime.waveforms.run_capture,
                sensing.get_network_time,
                get_hold_s,
                environment.is_clock_synchronized,
            ),
            runtime.record_untrusted_alerts,
            runtime.watch_sensor_faults,
            runtime.save_schedule.run_saves,
        ]
        if config.catalog_url is not None:
            jobs += _create_upload_jobs(runtime, config.catalog_url, environment)
        coroutines = [*(service(runtime) for service in services), *map(run_with_restart, jobs)]
        if blocks is not None:
            callbacks = runtime.record_block, runtime.record_update, runtime.measurements.add_pick
            coroutines.append(sensing.process_samples(blocks, *callbacks))
        async with open_task_group() as tasks:
            for coroutine in coroutines:
                tasks.create_task(coroutine)


def _create_upload_jobs(runtime: NodeRuntime, catalog_url: str, environment: Environment) -> list[_Job]:
    node, post = runtime.endpoint.node, environment.wrap_post(send_request)
    uploader = Uploader(catalog_url, node.node_index, node.key, lambda: node.roster.catalog_key, post)
    forwarder = partial(
        run_forwarder,
        runtime.recorder,
        uploader,
        runtime.get_health,
        UploadSchedule(health_interval_s=runtime.config.health_interval_s),
        runtime.get_slot_delay_s,
        runtime.sensing.record_foreign_upload,
        runtime.request_refill,
        runtime.handle_receipt,
        runtime.pick_copies,
        runtime.extend_to_slot,
    )
    identity = node.node_index, node.roster.catalog_key
    jobs: list[_Job] = [forwarder, partial(save_upload_identity, runtime.config.data_directory, identity)]
    peaks, get_time = runtime.peak_uploader, runtime.sensing.get_network_time
    jobs += [
        partial(peaks.run_collection, node.list_district_records, get_time, runtime.save_schedule.get_hold_s),
        partial(peaks.run_uploads, uploader, get_time),
    ]
    if not runtime.config.records_waveforms:
        return jobs

    async def must_yield() -> bool:
        return runtime.is_catalog_busy() or bool(await runtime.recorder.poll_backlog())

    advance_cursor = runtime.recorder.advance_cursor
    return [
        *jobs,
        partial(
            runtime.waveforms.run_uploads, uploader, lambda: len(node.roster), advance_cursor, must_yield
        ),
    ]
