"""Every kind of receiver, behind two gateways and a chained one, compared with a model.

ntfy, Mosquitto and Chromium are real. The test takes the place of the mesh, and each step waits for the
effects of the one before. QUAKEMESH_SEQUENCE_SEEDS=FIRST:END selects other seeds.
"""

import asyncio
import json
import os
import secrets
import shutil
import signal
import time
from collections import Counter, defaultdict
from unittest import mock

import aiohttp
import aiomqtt
import msgspec
import pytest
from lxml import etree

from quakemesh.gateway import server, subscription
from quakemesh.gateway.config import (
    GatewayConfig,
    MqttConfig,
    NtfyConfig,
    PageConfig,
    UpstreamConfig,
    WebhookConfig,
)
from quakemesh.gateway.feed import StatusUpdate
from quakemesh.gateway.outputs import claims, group
from quakemesh.gateway.outputs.output import Output
from quakemesh.gateway.push import notifications
from quakemesh.gateway.push.sender import PushSender
from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion
from quakemesh.warning.tables import WarningTable
from support.browser import open_page
from support.gateway.network import LATITUDE, LONGITUDE, WEBHOOK_SECRET
from support.gateway.push_devices import Device, create_push_setup
from support.gateway.sequences import GATEWAY_INDEXES, Model, generate_steps
from support.ports import find_free_port
from support.waiting import cancel_task, wait_for_port, wait_until

SEEDS = range(*map(int, os.environ.get("QUAKEMESH_SEQUENCE_SEEDS", "0:8").split(":")))
POSITION = (LATITUDE + 0.1, LONGITUDE)
LIFETIME_S = 300
"""Of a live version: longer than a sequence takes, so that only the step "expire" ends it."""
TOPICS = ("shared", "chained")

PREPARE_PAGE = """
localStorage.position = JSON.stringify({ latitude: %f, longitude: %f });
Object.assign(window, { alarms: new Set(), stepMs: 0 });
const [{ now }, { setItem }] = [Date, Storage.prototype];
Date.now = () => now() + stepMs;
Storage.prototype.setItem = function (key, value) {
  for (const { alerts, alarmTime, isPresumedDuplicate } of key === "warnings" ? JSON.parse(value) : []) {
    if (alarmTime && !isPresumedDuplicate) alarms.add(`${alerts[0].event_id[0]} ${alarmTime}`);
  }
  setItem.call(this, key, value);
};
"""
LIST_PAGE_STATUSES = """async () => {
  const { getLatestAlert } = await import("./policy.js");
  return JSON.parse(localStorage.warnings).map(getLatestAlert).map((item) => [item.event_id, item.status]);
}"""
DELIVER_PUSH = """async (data) => {
  let shown;
  self.titles ??= {};
  registration.showNotification = async (title, { tag, silent }) => {
    [titles[tag], shown] = [title, [tag, Boolean(silent)]];
  };
  registration.getNotifications = async () =>
    Object.keys(titles).map((tag) => ({ tag, close: () => delete titles[tag] }));
  const event = new PushEvent("push", { data });
  await new Promise((waitUntil) => dispatchEvent(Object.assign(event, { waitUntil })));
  return shown;
}"""


class LocalPushSender(PushSender):
    """Takes the place of the child process, whose start would take most of the test's time."""

    def __init__(self, jobs, report_status):
        super().__init__(jobs[0].config, 0, jobs[0].shard_file, report_status)
        self._sender_id = secrets.token_hex(4)

    def _start_notification(self, *arguments):
        with mock.patch.object(notifications, "_SENDER_ID", self._sender_id):
            super()._start_notification(*arguments)

    async def run(self):
        await super().run(lambda: None)


async def wait_for_value(get_value, expected):
    async def has_value():
        values.append(await get_value())
        await asyncio.sleep(0 if values[-1] == expected else 0.1)
        return values[-1] == expected

    values = []
    try:
        await wait_until(has_value)
    except AssertionError:
        assert values[-1] == expected
        raise


class System:
    """The `system` fixture sets the other attributes."""

    def __init__(self, network):
        self.network, self.model, self.outputs = network, Model(), set()
        self.certificates, self.notifications, self.mqtt_records = {}, [], defaultdict(list)
        self._start_time = time.time() + network.clock_offset_s - 100
        self._tables = {index: WarningTable() for index in GATEWAY_INDEXES}
        """Those of the running gateways."""

    async def start_chained_gateway(self):
        self.chained_task = asyncio.create_task(server.run_gateway(self.chained_config))
        await wait_for_port(self.chained_config.port)

    async def run_step(self, step):
        self.model.apply_step(step)
        if step.version is not None:
            self._issue_version(step.version)
        await self._apply_fault(step.action, step.gateway_index)
        for index in GATEWAY_INDEXES:
            self._feed_gateway(index)
        if step.action == "stall_and_issue":
            await asyncio.sleep(0.3)
            self._signal_servers(signal.SIGCONT)
            self.webhook.is_responsive.set()
        await self.wait_until_idle()
        await self.wait_for_alarms()

    async def wait_for_alarms(self):
        await wait_for_value(self.list_alarms, dict.fromkeys(await self.list_alarms(), self.model.alarms))
        await self.wait_until_idle()

    async def wait_until_idle(self):
        """A request that is under way at a restart may be repeated."""

        def is_idle():
            return not any(output._queue for output in self.outputs)

        for _ in range(2):
            await asyncio.sleep(0.02)
            await wait_until(is_idle)

    async def list_alarms(self):
        """Return the quake of each alarm, by receiver."""
        while self.push_service.requests:
            message = self.device.receive_request(self.push_service.requests.pop(0))
            self.notifications.append(await self.worker.evaluate(DELIVER_PUSH, json.dumps(message)))
        event_ids = {
            "client": {
                item.warning_id
                for item in self.client.alerts
                if item.is_live and max(zone["intensities"][0] for zone in item.record["alarm_area"]) > 6
            },
            "page": await self.page.evaluate("[...alarms]"),
            "push": [tag for tag, is_silent in self.notifications if not is_silent],
        } | await self.list_topic_ids(is_cancellation=False)
        return {name: sorted(event_id[0] for event_id in ids) for name, ids in event_ids.items()}

    async def list_topic_ids(self, is_cancellation):
        event_ids = {}
        for topic in TOPICS:
            async with aiohttp.request("GET", f"{self.ntfy_url}/{topic}/json?poll=1") as response:
                events = [json.loads(line) async for line in response.content]
            event_ids[f"ntfy {topic}"] = [
                event["sequence_id"]
                for event in events
                if ("cancelled" in event.get("title", "") if is_cancellation else event.get("priority") == 5)
            ]
            event_ids[f"MQTT {topic}"] = [
                record["event_id"]
                for record in await self.list_mqtt_records(f"{topic}/alarm")
                if (record["event_type"] == "cancelled") == is_cancellation
            ]
        return event_ids

    async def list_mqtt_records(self, topic):
        while len(self.mqtt_reader.messages):
            message = await anext(self.mqtt_reader.messages)
            self.mqtt_records[str(message.topic)].append(json.loads(message.payload))
        return self.mqtt_records[topic]

    def list_bodies(self, path):
        return [request.body for request in self.webhook.requests if request.path == path]

    def _issue_version(self, version):
        self.certificates[version.event_id] = self.network.issue_alert(
            version.event_id,
            status=version.status,
            age_s=60 if version.is_late else 30 - LIFETIME_S,
            drill=version.is_drill,
            merged_into=version.linked_id if version.status == "merged" else None,
            linked_event_ids=(version.linked_id,) if version.linked_id else (),
            magnitude=6.0 if version.is_strong else 2.0,
            origin_time=self._start_time + 5 * int(version.event_id[0]),
            separation_ms=5000,
        ).certificate

    async def _apply_fault(self, action, index):
        gateway = self.gateways[index]
        if action in ("stop", "restart", "slow_boot") and self._tables.pop(index, None):
            await gateway.stop()
        if action in ("resume", "restart", "slow_boot") and index not in self._tables:
            self._tables[index] = WarningTable()
            gateway.can_warn = False
            gateway.clock_offset_s = self.network.clock_offset_s - 600 * (action == "slow_boot")
            await self._start_and_restore(gateway)
            await asyncio.sleep(0.6 * (action == "slow_boot"))
            gateway.can_warn = True
        elif action == "restart_chained":
            await cancel_task(self.chained_task)
            await asyncio.sleep(0.05)
            await self.start_chained_gateway()
        elif action == "step_phone":
            await self.page.evaluate(f"stepMs += {(-1) ** index * 3_600_000}")
        elif action == "expire":
            self.network.clock_offset_s += LIFETIME_S + 10
        elif action == "stall_and_issue":
            self._signal_servers(signal.SIGSTOP)
            self.webhook.is_responsive.clear()

    async def _start_and_restore(self, gateway):
        """Reading the history takes less than joining a mesh."""
        await gateway.start()
        await asyncio.sleep(0.2)

    def _signal_servers(self, signal_number):
        for process in self.server_processes:
            process.send_signal(signal_number)

    def _feed_gateway(self, index):
        """Do what `MeshSource` does with the certificates that its member holds."""
        gateway, now = self.gateways[index], time.time() + self.network.clock_offset_s
        if index in self._tables:
            gateway.clock_offset_s = self.network.clock_offset_s
            gateway.publish(StatusUpdate(True, gateway.clock_offset_s))
        for event_id in self.model.list_visible_ids(index):
            certificate = self.certificates[event_id]
            version = AlertVersion(certificate, get_uptime_s() + certificate.alert.expiry_time - now)
            if (state := self._tables[index].add_version(version, get_uptime_s())) is not None:
                gateway.publish(state)


@pytest.fixture
async def system(
    seed,
    network,
    start_gateway,
    start_receiver,
    start_program,
    connect_client,
    exit_stack,
    tmp_path,
    monkeypatch,
):
    async def run_output(output, run=Output.run):
        system.outputs.add(output)
        try:
            await run(output)
        finally:
            system.outputs.remove(output)

    def build_outputs(name, topic):
        urls = {body_format: f"{system.webhook.url}/{name}/{body_format}" for body_format in ("json", "cap")}
        return {
            "webhook": tuple(WebhookConfig(url, WEBHOOK_SECRET, key) for key, url in urls.items()),
            "ntfy": (NtfyConfig(f"{system.ntfy_url}/{topic}", *POSITION),),
            "mqtt": (MqttConfig("127.0.0.1", *POSITION, port=mqtt_port, topic=topic),),
        }

    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    monkeypatch.setattr(Output, "run", run_output)
    monkeypatch.setattr(group, "WorkerPool", LocalPushSender)
    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 3.0)
    monkeypatch.setattr(subscription, "_RETRY_DELAY_S_MAX", 0.5)
    network.clock_offset_s = (0, 3600, -3600)[seed % 3]
    system, mqtt_port, ntfy_port = System(network), find_free_port(), find_free_port()
    system.ntfy_url = f"http://127.0.0.1:{ntfy_port}"
    system.server_processes = [
        await start_program(mqtt_port, "mosquitto", "-p", str(mqtt_port)),
        await start_program(
            *(ntfy_port, "ntfy", "serve", "--listen-http", f"127.0.0.1:{ntfy_port}"),
            *("--cache-file", tmp_path / "cache.db", "--cache-startup-queries", "pragma journal_mode = WAL;"),
            *("--visitor-request-limit-exempt-hosts", "127.0.0.1"),
        ),
    ]
    system.mqtt_reader = await exit_stack.enter_async_context(aiomqtt.Client("127.0.0.1", mqtt_port))
    await system.mqtt_reader.subscribe([("+/alarm", 1), ("+/alerts", 1)])
    system.webhook, system.push_service = await start_receiver(), await start_receiver()
    catalog, push = create_push_setup(tmp_path, system.push_service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    system.device = Device(system.push_service.url, POSITION[0])
    await SubscriptionStore(push).save_subscription(
        msgspec.convert(system.device.subscription, PushSubscription)
    )

    system.gateways = []
    for index in GATEWAY_INDEXES:
        page_config = PageConfig(backup_urls=tuple(gateway.url for gateway in system.gateways))
        options = {"history_file": tmp_path / f"history{index}", "push": push, "page": page_config}
        system.gateways.append(await start_gateway(**options, **build_outputs(index, "shared")))
    urls = tuple(gateway.url for gateway in system.gateways)
    upstream = UpstreamConfig(urls, network.network_key, tmp_path / "history-chained")
    system.chained_config = GatewayConfig(
        port=find_free_port(), upstream=upstream, **build_outputs("chained", "chained")
    )
    await system.start_chained_gateway()
    exit_stack.push_async_callback(lambda: cancel_task(system.chained_task))
    system.client = await connect_client(*urls)

    page = system.page = await exit_stack.enter_async_context(open_page())
    await page.add_init_script(PREPARE_PAGE % POSITION)
    await page.goto(urls[-1])
    await page.evaluate("navigator.serviceWorker.ready")
    (system.worker,) = await wait_until(lambda: page.context.service_workers)
    await system.wait_until_idle()
    return system


async def check_versions(system):
    """Each receiver of versions ends with the newest of each ID, and the page with each quake's survivor."""

    async def list_versions():
        records = {
            name: map(json.loads, system.list_bodies(f"/{name}/json"))
            for name in (*GATEWAY_INDEXES, "chained")
        }
        records |= {f"MQTT {topic}": await system.list_mqtt_records(f"{topic}/alerts") for topic in TOPICS}
        return {
            name: {item["event_id"]: item["version"] for item in items} for name, items in records.items()
        }

    async def list_client_versions():
        records = (alert.record for alert in system.client.alerts)
        return {item["event_id"]: item["version"] for item in records if item["event_id"] in alarm_ids}

    async def list_page_statuses():
        return sorted(await system.page.evaluate(LIST_PAGE_STATUSES))

    versions = {event_id: certificate.alert.version for event_id, certificate in system.certificates.items()}
    survivors = sorted(
        [key, item.status] for key, item in system.model.newest.items() if item.status != "merged"
    )
    alarm_ids = {event_id for event_id, _ in survivors if event_id[0] in system.model.alarms}
    await wait_for_value(list_versions, dict.fromkeys(await list_versions(), versions))
    await wait_for_value(list_client_versions, {event_id: versions[event_id] for event_id in alarm_ids})
    await wait_for_value(list_page_statuses, survivors)


async def check_cancellations(system):
    """Each cancelled alarm is replaced. A quake that was strong but late may be cancelled too."""

    async def list_open_alarms():
        await system.list_alarms()
        alarms, cancellations = await system.list_topic_ids(False), await system.list_topic_ids(True)
        titles = await system.worker.evaluate("self.titles ?? {}")
        open_alarms = {"push": {tag[0] for tag, title in titles.items() if "cancelled" not in title}}
        for name, event_ids in cancellations.items():
            # ntfy replaces by the exact ID.
            length = 2 if name.startswith("ntfy") else 1
            cancelled_ids = [event_id[:length] for event_id in event_ids]
            open_alarms[name] = {item[0] for item in alarms[name] if item[:length] not in cancelled_ids}
        return open_alarms

    model = system.model
    expected = set(model.alarms) - model.cancelled_quakes
    await wait_for_value(list_open_alarms, dict.fromkeys(await list_open_alarms(), expected))
    for name, event_ids in (await system.list_topic_ids(is_cancellation=True)).items():
        quakes = Counter(event_id[0] for event_id in event_ids)
        assert quakes <= Counter(model.cancelled_quakes & model.strong_quakes), name


def check_cap_messages(system):
    """A receiver that follows `references` has no message of a cancelled quake left, and one of any other."""
    expected = {event_id[0] for event_id in system.model.newest} - system.model.cancelled_quakes
    for name in (*GATEWAY_INDEXES, "chained"):
        current_ids, replaced_ids = set(), set()
        for root in map(etree.fromstring, system.list_bodies(f"/{name}/cap")):
            replaced_ids |= {item.split(",")[1] for item in root.findtext("{*}references", "").split()}
            if root.findtext("{*}msgType") != "Cancel":
                current_ids.add(root.findtext("{*}identifier"))
        remaining_ids = sorted(current_ids - replaced_ids)
        assert [identifier[0] for identifier in remaining_ids] == sorted(expected), (name, remaining_ids)


@pytest.mark.parametrize("seed", SEEDS)
async def test_every_receiver_agrees_with_the_model(system, seed):
    for step in generate_steps(seed):
        print(step)
        await system.run_step(step)
    await check_versions(system)
    await system.wait_until_idle()
    await check_cancellations(system)
    check_cap_messages(system)
    await system.wait_for_alarms()
