"""A subscriber. The first one is also the operator who cancels events."""

import asyncio
import contextlib
import math
import time

from quakemesh.administration.order_submission import Order, OrderSubmission, UnconfirmedOrderError
from quakemesh.gateway.client import subscribe
from quakemesh.mesh.effects import Delivery
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.instrumentation import AlarmRecorder, record_receipt

_RESEND_INTERVAL_S = 2.0


class Subscriber:
    def __init__(self, host: Host, member: int) -> None:
        self._host = host
        self._member = member
        self._urls = host.list_gateway_urls(member)
        self._first_event_id: asyncio.Future[str] = asyncio.Future()
        self._has_seen_cancellation = False

    async def run_client(self) -> None:
        plan = self._host.plan
        await self._host.state.boot_allowed.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._record_alerts())
            if plan.scenario.cancel_at_s is not None and self._member == plan.subscribers[0]:
                tasks.create_task(self._cancel_first_event(plan.scenario.cancel_at_s))

    def _record_connection(self, _url: str) -> None:
        self._host.pipe.write_record(records.Ready(self._member, time.time()))

    async def _record_alerts(self) -> None:
        host, member = self._host, self._member
        alarm_recorder = AlarmRecorder(host, member)
        async for alert in subscribe(
            self._urls, host.plan.network_key.hex(), on_connected=self._record_connection, state_file=None
        ):
            record_receipt(host, member, alert.received_time, alert.certificate, alert.warning_id)
            host.pipe.write_record(records.AlertLine(member, alert.received_time, alert.record))
            delivery = Delivery(alert.certificate, alert.warning_id, math.inf if alert.is_live else -math.inf)
            alarm_recorder.handle_delivery(delivery, alert.received_time)
            self._has_seen_cancellation |= alert.certificate.alert.status == "cancelled"
            if not self._first_event_id.done():
                self._first_event_id.set_result(alert.certificate.alert.event_id)

    async def _cancel_first_event(self, at_s: float) -> None:
        await asyncio.sleep(await self._host.state.wait_for_start_time() + at_s - time.time())
        event_id = await self._first_event_id
        self._host.pipe.write_record(records.CancelOrdered(self._member, time.time(), event_id))
        plan = self._host.plan
        submission = OrderSubmission(
            plan.derive_key("network"), plan.roster, Order(event_id), self._urls, None
        )
        while not self._has_seen_cancellation:
            with contextlib.suppress(UnconfirmedOrderError):
                await submission.execute(_RESEND_INTERVAL_S)
            await asyncio.sleep(_RESEND_INTERVAL_S)
