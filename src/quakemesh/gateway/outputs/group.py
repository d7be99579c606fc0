"""All outputs of a gateway, as one consumer of its updates, and the file of what they have sent."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from yarl import URL

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import FeedState, PublishUpdate, Update
from quakemesh.gateway.outputs.corrections import CorrectionFetcher
from quakemesh.gateway.outputs.monitor import OutputMonitor
from quakemesh.gateway.outputs.mqtt import MqttOutput
from quakemesh.gateway.outputs.ntfy import NtfyOutput
from quakemesh.gateway.outputs.ntfy_server import NtfyServer
from quakemesh.gateway.outputs.output import Output, OutputContext
from quakemesh.gateway.outputs.status import OutputStatus
from quakemesh.gateway.outputs.webhook import WebhookOutput
from quakemesh.gateway.push.assignment import assign_ranges, plan_senders
from quakemesh.gateway.push.sender import build_loading_status
from quakemesh.gateway.worker_pool import Job, NtfyAreasJob, PushJob, WorkerPool
from quakemesh.member.warning_store import LOAD_TIMEOUT_S, StoredWarnings, WarningStore

_SPARE_THREAD_COUNT = 8
_WRITE_DELAY_S = 0.1


class StoredOutputs(StoredWarnings, kw_only=True):
    sent_keys: list[bytes] = []  # noqa: RUF012


class OutputGroup:
    """Its files' names start with that of `history_file`. Without one, it stores nothing.

    `state` must have applied each update before `publish_update` is called with it.
    """

    def __init__(
        self, config: GatewayConfig, state: FeedState, history_file: Path | None, publish: PublishUpdate
    ) -> None:
        self._config = config
        self._history_file = history_file
        self._publish = publish
        self._monitor = OutputMonitor(self._build_path("conditions"), publish)
        peer_urls = (*config.page.peer_urls, *(config.upstream.urls if config.upstream else ()))
        self._corrections = CorrectionFetcher(peer_urls, state, publish)
        self._context = OutputContext(state, publish, may_explain=self._corrections.may_explain)
        self._ntfy_servers: dict[URL, NtfyServer] = {}
        self._outputs = self._create_outputs()
        self._store = None
        if self._outputs and (path := self._build_path("outputs")) is not None:
            decode = msgspec.msgpack.Decoder(StoredOutputs).decode
            self._store = WarningStore(path, decode, self._restore_content, self._get_content, _WRITE_DELAY_S)
            self._context.mark_changed = self._store.mark_changed
        roles = assign_ranges(config)
        self._push_jobs = [
            PushJob(push, index, self._build_path(f"push-{index}.sqlite"), roles)
            for index, push in plan_senders(config).items()
        ]
        jobs: list[Job] = list(self._push_jobs)
        if config.ntfy_areas is not None:
            jobs.append(NtfyAreasJob(config.ntfy_areas, self._build_path("ntfy-areas")))
        self._pools = [WorkerPool(jobs, self._handle_report)] if jobs else []

    def publish_update(self, update: Update) -> None:
        if isinstance(update, OutputStatus):
            self._monitor.record_status(update)
        consumers: list[Output | WorkerPool] = [*self._pools, *self._outputs]
        for consumer in consumers:
            # As callbacks, so that an exception stops no other output.
            asyncio.get_running_loop().call_soon(consumer.publish_update, update)

    async def run(self) -> None:
        if self._config.mqtt:
            # aiomqtt connects in the default executor, where no broker may wait for another's thread.
            executor = ThreadPoolExecutor(len(self._config.mqtt) + _SPARE_THREAD_COUNT)
            asyncio.get_running_loop().set_default_executor(executor)
        for job in self._push_jobs:
            self._publish(build_loading_status(job.shard_index))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._monitor.run())
            tasks.create_task(self._corrections.run())
            for run in [pool.run for pool in self._pools] + [
                item.run for item in self._ntfy_servers.values()
            ]:
                tasks.create_task(run())
            if self._store is not None:
                tasks.create_task(self._store.run())
                await asyncio.gather(self._store.wait_until_loaded(), self._import_sent_file())
            for output in self._outputs:
                tasks.create_task(output.run())

    def _create_outputs(self) -> list[Output]:
        """A label has the table's name and its position among those of that name."""
        context, config, servers = self._context, self._config, self._ntfy_servers
        outputs: list[Output] = [
            *(
                WebhookOutput(context, f"webhook {n}", table)
                for n, table in enumerate(config.webhook, start=1)
            ),
            *(MqttOutput(context, f"mqtt {n}", table) for n, table in enumerate(config.mqtt, start=1)),
        ]
        for number, table in enumerate(config.ntfy, start=1):
            if (origin := table.topic_url.origin()) not in servers:
                servers[origin] = NtfyServer(f"server of ntfy {number}", self._publish)
            outputs.append(NtfyOutput(context, f"ntfy {number}", table, servers[origin]))
        return outputs

    def _build_path(self, suffix: str) -> Path | None:
        return self._history_file and self._history_file.with_name(f"{self._history_file.name}.{suffix}")

    def _handle_report(self, report: object) -> None:
        assert isinstance(report, OutputStatus)
        self._publish(report)

    def _get_content(self) -> StoredOutputs:
        applied = {output.storage_name: list(output.applied) for output in self._outputs}
        return StoredOutputs(applied=applied, sent_keys=list(self._context.sent_keys))

    def _restore_content(self, content: StoredOutputs) -> None:
        self._context.sent_keys.update(dict.fromkeys(content.sent_keys))
        for output in self._outputs:
            output.restore_records(content.applied.get(output.storage_name, []))

    async def _import_sent_file(self) -> None:
        """Earlier releases stored only keys."""
        path = self._build_path("sent")
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            async with asyncio.timeout(LOAD_TIMEOUT_S):
                data = await run_in_daemon_thread(path.read_bytes) if path else b""
            self._restore_content(StoredOutputs(sent_keys=msgspec.msgpack.decode(data, type=list[bytes])))
