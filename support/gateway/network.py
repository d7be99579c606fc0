"""A network whose keys the test holds, and real gateways that serve what the test publishes."""

import asyncio
import contextlib
import json
import math
import time
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from nacl.signing import SigningKey

from quakemesh.gateway.api import Coverage
from quakemesh.gateway.client import subscribe
from quakemesh.gateway.config import GatewayConfig, UpstreamConfig
from quakemesh.gateway.feed import StatusUpdate
from quakemesh.gateway.outputs.group import StoredOutputs
from quakemesh.gateway.server import serve_source
from quakemesh.gateway.sources import Source, build_keys_update
from quakemesh.gateway.subscription import read_events
from quakemesh.member.environment import Environment, Observer
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.alerts import Alert, Epoch
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from quakemesh.protocol.explanations import Explanation, sign_explanation
from quakemesh.protocol.issues import add_earlier_issues
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.protocol.versions import compute_next_version
from quakemesh.seismology.alarm_area import merge_areas
from quakemesh.seismology.types import Station
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion, WarningState
from support.ports import find_free_port
from support.protocol.signing import (
    build_solution,
    sign_certificate,
    sign_epoch_change,
    sign_evidence,
)
from support.waiting import TIMEOUT_S, cancel_task, wait_until

LATITUDE, LONGITUDE = 37.8, -122.2
WEBHOOK_SECRET = "whsec_" + 32 * "A"


def build_state(delivery):
    return WarningState(delivery.warning_id, (AlertVersion(delivery.certificate, delivery.deadline),))


def build_past_delivery(certificate, warning_id):
    """Its age is unknown, as after a restart."""
    return Delivery(certificate, warning_id, -math.inf)


class Network:
    def __init__(self):
        self.clock_offset_s, self.newest_alerts = 0.0, {}
        self.signing_key = SigningKey.generate()
        self.network_key = bytes(self.signing_key.verify_key).hex()
        self.keys, self.members, self.epoch_changes, self.versions = [], [], [], {}
        self.initial_epoch = self.epoch = Epoch(0, (0, 1, 2, 3, 4))
        for _ in range(6):
            self.add_member()

    def add_member(self):
        index = len(self.members)
        self.keys.append(SigningKey.generate())
        station = Station(f"node-{index}", f"home-{index}", 37.81234 + 0.01 * index, -122.23456, 0.0)
        self.members.append(Member(station, bytes(self.keys[-1].verify_key), ("127.9.8.7", 4000 + index)))
        data = build_roster(self.signing_key, self.members, len(self.members), self.initial_epoch)
        self.roster = Roster(data, bytes.fromhex(self.network_key))

    def reset_committee(self):
        """The committee of `epoch` has not learned of it, and still issues the alerts."""
        root, version = Epoch(EPOCHS_PER_ROOT, (1, 2, 3, 4, 5)), self.roster.version + 1
        data = build_roster(
            self.signing_key, self.members, version, root, root_epochs=(self.initial_epoch, root)
        )
        self.roster = Roster(data, bytes.fromhex(self.network_key))

    def change_epoch(self, members):
        successor = Epoch(self.epoch.number + 1, members)
        self.epoch_changes.append(sign_epoch_change(self.epoch, successor, get_key=self.keys.__getitem__))
        self.epoch = successor

    def explain_alert(self, event_id="a", age_s=0.0, **texts):
        issued_time_ms = round((time.time() - age_s) * 1000)
        return sign_explanation(self.signing_key, Explanation(event_id, issued_time_ms, texts))

    def issue_alert(
        self,
        event_id="a",
        *,
        status="active",
        age_s=0.0,
        warning_id=None,
        drill=False,
        is_shadow=False,
        merged_into=None,
        linked_event_ids=(),
        alarm_area=None,
        clock_step_count=0,
        **solution_fields,
    ):
        """Return the `Delivery` of the next version of `event_id`, whose picks are `age_s` old."""
        now = time.time() + self.clock_offset_s
        solution = build_solution(now - age_s - 1, latitude=LATITUDE, longitude=LONGITUDE)
        solution = msgspec.structs.replace(solution, **solution_fields)
        get_key = self.keys.__getitem__
        evidence = sign_evidence(range(len(self.keys))[-4:], now - age_s, get_key)
        version = self.versions[event_id] = compute_next_version(self.versions.get(event_id, 0), status)
        alert = Alert(
            event_id,
            version,
            status,
            round(now * 1000),
            solution,
            evidence,
            linked_event_ids,
            merged_into,
            drill,
            alarm_area=alarm_area,
            clock_step_count=clock_step_count,
        )
        # As the committee does, each version covers the areas of the earlier ones, and names them.
        previous = self.newest_alerts.get(event_id)
        alert = self.newest_alerts[event_id] = msgspec.structs.replace(
            add_earlier_issues(alert, previous),
            alarm_area=merge_areas(alert.get_alarm_area(), previous.alarm_area if previous else b""),
            is_shadow=is_shadow,
        )
        certificate = sign_certificate(alert, self.epoch, get_key=get_key)
        return Delivery(certificate, warning_id or event_id, get_uptime_s() + alert.expiry_time - now)


class Gateway(Source, Observer):
    """A gateway whose source is the test: `publish` passes any update on, unverified."""

    def __init__(self, network, is_shadow_mode=False, history_file=None, **config_fields):
        self.network, self.history_file = network, history_file
        defaults = {"port": find_free_port(), "upstream": UpstreamConfig((), network.network_key)}
        self.config = GatewayConfig(**defaults | config_fields)
        self.url = f"{'https' if self.config.tls else 'http'}://127.0.0.1:{self.config.port}"
        self.can_warn, self.is_shadow_mode = True, is_shadow_mode
        self.clock_offset_s = network.clock_offset_s
        self.orders, self.coverage = [], Coverage(LATITUDE, LONGITUDE, 100)

    async def start(self):
        self._ready = asyncio.get_running_loop().create_future()
        self.must_drain, environment = asyncio.Event(), Environment(observer=self)
        self._task = asyncio.create_task(serve_source(self.config, self, environment, self.must_drain))
        done, _ = await asyncio.wait([self._ready, self._task], return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()

    async def stop(self):
        await cancel_task(self._task)

    @property
    def has_stopped(self):
        return self._task.done()

    async def wait_for_storage(self, text, sent_count):
        """Wait until `history_file` contains `text`, and the outputs have stored `sent_count` messages."""

        def count_sent_messages():
            path = Path(f"{self.history_file}.outputs")
            content = (
                msgspec.msgpack.decode(path.read_bytes(), type=StoredOutputs)
                if path.exists()
                else StoredOutputs()
            )
            states = [state for states in content.applied.values() for state in states]
            return len(content.sent_keys) + sum(
                len(state.reports) + bool(state.alarm) + any(state.explanation) for state in states
            )

        await wait_until(
            lambda: self.history_file.exists() and text.encode() in self.history_file.read_bytes()
        )
        await wait_until(lambda: count_sent_messages() >= sent_count)

    def on_ready(self):
        self._ready.set_result(None)

    def submit_order(self, order):
        self.orders.append(order)

    async def run(self, publish):
        self.publish = lambda update: publish(build_state(update) if isinstance(update, Delivery) else update)
        publish(build_keys_update(self.network.roster))
        while True:
            publish(StatusUpdate(self.can_warn, self.clock_offset_s, self.is_shadow_mode, self.coverage))
            await asyncio.sleep(0.05)


class Client:
    """Collects what `subscribe` yields."""

    def __init__(self, urls, network_key, **options):
        self.alerts, self.connected_urls, options = [], [], {"state_file": None} | options
        self.task = asyncio.create_task(self._collect_alerts(urls, network_key, options))

    async def wait_for_alerts(self, count):
        await wait_until(lambda: len(self.alerts) >= count)
        return [alert.certificate for alert in self.alerts]

    async def _collect_alerts(self, urls, network_key, options):
        async for alert in subscribe(urls, network_key, on_connected=self.connected_urls.append, **options):
            self.alerts.append(alert)


class Receiver:
    """An HTTP server that records posts. It answers with each of `statuses` in turn, then with 201."""

    def __init__(self, statuses):
        self.requests, self.response_headers = [], {}
        self.is_responsive = asyncio.Event()
        self.is_responsive.set()
        self._statuses = iter(statuses)
        self.server = RawTestServer(self._handle_request)

    @property
    def url(self):
        return f"http://127.0.0.1:{self.server.port}"

    async def wait_for_requests(self, count):
        await wait_until(lambda: len(self.requests) >= count)
        return self.requests

    async def _handle_request(self, request):
        if request.method != "POST":
            return web.Response(status=405)
        self.requests.append(
            SimpleNamespace(
                path=request.path,
                headers=request.headers,
                body=await request.read(),
                time=time.monotonic(),
                is_open=lambda: request.transport is not None,
            )
        )
        await self.is_responsive.wait()
        return web.Response(status=next(self._statuses, 201), headers=self.response_headers)


@contextlib.asynccontextmanager
async def open_stream(url, query=""):
    """Yield a function that returns the next event other than a heartbeat, as its type and JSON value."""
    async with aiohttp.request("GET", f"{url}/v1/alerts{query}", raise_for_status=True) as response:
        events = read_events(response.content)

        async def read_alert():
            async with asyncio.timeout(TIMEOUT_S):
                async for event_type, data in events:
                    if event_type != "status":
                        return event_type, json.loads(data)

        yield read_alert
