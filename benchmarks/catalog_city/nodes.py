"""The product's forwarders and upload slots, on logs in memory, so that one core can run a city's nodes."""

import asyncio
import contextlib
import time
import urllib.error
from collections import Counter
from functools import partial
from types import SimpleNamespace

from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node.forwarder import run_forwarder
from quakemesh.node.pick_log import Batch
from quakemesh.node.save_schedule import HOLD_S
from quakemesh.node.upload_slot import UploadSlot
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX, Activity, Health
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import INITIAL_RECEIPT, RECORD_COUNT_MAX, LivenessSnapshot, select_endpoint
from quakemesh.protocol.upload_encryption import decrypt_response, encrypt_request, encrypt_response
from quakemesh.protocol.upload_measurements import MeasuredPick

_TIMEOUT_S = 15.0


class _Exchange(asyncio.Protocol):
    def __init__(self):
        self.response, self._parts = asyncio.get_running_loop().create_future(), []

    def data_received(self, data):
        self._parts.append(data)

    def connection_lost(self, exc):
        if not self.response.done():
            self.response.set_result(b"".join(self._parts))


class Client:
    """All requests share one key pair. The catalog still makes a key exchange for each."""

    def __init__(self, network):
        self.network, self.outcomes = network, Counter()
        self._header, self._box = encrypt_request(network.roster.catalog_key, b"")
        self._header = self._header[: -len(encrypt_response(self._box, b""))]

    async def send_request(self, endpoint, node_index, message):
        plaintext = endpoint.encode_request(self.network.keys[node_index], node_index, message)
        body = self._header + self._box.encrypt(b"\x00" + plaintext)
        try:
            response = await self._post_body(endpoint.path, body)
        except OSError as error:
            self.outcomes[endpoint.name, getattr(error, "code", type(error).__name__)] += 1
            raise
        self.outcomes[endpoint.name, 200] += 1
        return endpoint.decode_response(decrypt_response(self._box, response))

    async def _post_body(self, path, body):
        loop, port = asyncio.get_running_loop(), self.network.config.port
        async with asyncio.timeout(_TIMEOUT_S):
            transport, exchange = await loop.create_connection(_Exchange, "127.0.0.1", port)
            with contextlib.closing(transport):
                head = f"POST {path} HTTP/1.1\r\nHost: catalog\r\nContent-Length: {len(body)}\r\n\r\n"
                transport.write(head.encode() + body)
                head, _, content = (await exchange.response).partition(b"\r\n\r\n")
        if not head:
            raise ConnectionResetError
        if (status := int(head[9:12])) != 200:
            headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n")[1:])
            raise urllib.error.HTTPError(path, status, "", headers, None)
        return content


class Node:
    """It is the `Recorder` of its forwarder. `save_times` has the time at which each pick was saved."""

    epoch_changes, is_disk_ok, is_unresponsive = (), True, False

    def __init__(self, client, node_index, online_time=0.0):
        self.entry_saved, self.save_times = asyncio.Event(), {}
        self._client, self._node_index, self._online_time = client, node_index, online_time
        self._entries, self._warnings, self._slot = [], (), UploadSlot()
        self._start_time, self._hold_end_time = time.monotonic(), 0.0

    async def run_uploads(self):
        uploader = SimpleNamespace(catalog_url=self._client.network.url, send_upload=self._send_upload)
        await run_forwarder(
            self,
            uploader,
            self._get_health,
            get_slot_delay_s=self._get_slot_delay_s,
            extend_to_slot=partial(self._slot.extend_delay, len(self._client.network.roster)),
        )

    def add_entry(self, entry):
        self._entries.append(entry)
        self.entry_saved.set()
        if isinstance(entry, Pick):
            self.save_times[entry.sequence] = time.time()
        elif isinstance(entry, Certificate):
            self._slot.handle_effects(Effects(certificates_to_upload=[entry]))

    def add_warning(self, certificate):
        event_id, self._hold_end_time = certificate.alert.event_id, time.monotonic() + HOLD_S
        self._slot.handle_effects(Effects(deliveries=[Delivery(certificate, event_id)]))
        self._warnings = (*self._warnings, (event_id, round(1000 * time.time())))[-ACTIVITY_ENTRY_COUNT_MAX:]

    async def count_backlog(self):
        return len(self._entries)

    async def read_batch(self, after_entry_id, _byte_count_max):
        entries = self._entries[after_entry_id or 0 :][:RECORD_COUNT_MAX]
        picks, certificates, snapshots, measured_picks = (
            tuple(entry for entry in entries if isinstance(entry, kind))
            for kind in (Pick, Certificate, LivenessSnapshot, MeasuredPick)
        )
        end = (after_entry_id or 0) + len(entries)
        return Batch(end, picks, certificates, len(self._entries) - end, snapshots, 0, measured_picks)

    async def read_receipt(self):
        return INITIAL_RECEIPT

    async def save_receipt(self, receipt):
        pass

    async def _send_upload(self, upload):
        if time.time() < self._online_time:
            raise ConnectionRefusedError
        return await self._client.send_request(select_endpoint(upload), self._node_index, upload)

    def _get_slot_delay_s(self):
        hold_s = max(0.0, self._hold_end_time - time.monotonic())
        return self._slot.get_delay_s(len(self._client.network.roster), hold_s)

    def _get_health(self):
        uptime_s, activity = int(time.monotonic() - self._start_time), Activity((), self._warnings)
        return Health(0.01, "ok", 3, None, 1, True, 0, (1, 2, 3), uptime_s=uptime_s, activity=activity)
