"""All outputs of a gateway, as one consumer of its updates."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import PublishUpdate, Update
from quakemesh.gateway.outputs.monitor import OutputMonitor
from quakemesh.gateway.outputs.mqtt import MqttOutput
from quakemesh.gateway.outputs.ntfy import create_ntfy_outputs
from quakemesh.gateway.outputs.output import Output
from quakemesh.gateway.outputs.status import OutputStatus
from quakemesh.gateway.outputs.webhook import WebhookOutput
from quakemesh.gateway.push.sender import build_loading_status
from quakemesh.gateway.sent_log import SentLog
from quakemesh.gateway.worker_pool import PushJob, WorkerPool

_SPARE_THREAD_COUNT = 8


class OutputGroup:
    """Its files' names start with that of `history_file`. Without one, it stores nothing."""

    def __init__(self, config: GatewayConfig, history_file: Path | None, publish: PublishUpdate) -> None:
        def build_path(suffix: str) -> Path | None:
            return history_file and history_file.with_name(f"{history_file.name}.{suffix}")

        self._publish = publish
        self._broker_count = len(config.mqtt)
        self._monitor = OutputMonitor(build_path("conditions"), publish)
        self._outputs: list[Output] = []
        for table_name, outputs in (
            ("webhook", map(WebhookOutput, config.webhook)),
            ("ntfy", create_ntfy_outputs(config.ntfy)),
            ("mqtt", map(MqttOutput, config.mqtt)),
        ):
            for number, output in enumerate(outputs, start=1):
                output.label, output.report_status = f"{table_name} {number}", publish
                self._outputs.append(output)
        self._push_jobs: list[PushJob] = []
        self._consumers: list[Output | WorkerPool] = [*self._outputs]
        if (push := config.push) is not None:
            indexes = range(push.shard_count) if push.shard_indexes is None else push.shard_indexes
            self._push_jobs = [PushJob(push, index, build_path(f"push-{index}.sqlite")) for index in indexes]
            self._consumers.append(WorkerPool(self._push_jobs, self._handle_report))

    def _handle_report(self, report: object) -> None:
        assert isinstance(report, OutputStatus)
        self._publish(report)

    def share_sent_log(self, sent_log: SentLog) -> None:
        for output in self._outputs:
            output.sent_log = sent_log

    def publish_update(self, update: Update) -> None:
        if isinstance(update, OutputStatus):
            self._monitor.record_status(update)
        for consumer in self._consumers:
            # As callbacks, so that an exception stops no other output.
            asyncio.get_running_loop().call_soon(consumer.publish_update, update)

    async def run(self) -> None:
        if self._broker_count:
            # aiomqtt connects in the default executor, where no broker may wait for another's thread.
            executor = ThreadPoolExecutor(self._broker_count + _SPARE_THREAD_COUNT)
            asyncio.get_running_loop().set_default_executor(executor)
        for job in self._push_jobs:
            self._publish(build_loading_status(job.shard_index))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._monitor.run())
            for consumer in self._consumers:
                tasks.create_task(consumer.run())
