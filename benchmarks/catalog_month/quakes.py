"""Uploads every node's P and S picks and measurements for a series of quakes, and reports the picks' delay.

A real forwarder needs threads and a disk, so 38,000 do not fit on one core. These clients keep its schedule
and its one connection per upload.
"""

import asyncio
import bisect
import contextlib
import gc
import re
import time
from collections import Counter

import numpy as np

from quakemesh.formats.timestamps import format_time
from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node.forwarder import UploadSchedule
from quakemesh.node.measurement_collector import SAVE_DELAY_S
from quakemesh.node.upload_slot import UploadSlot
from quakemesh.protocol.health import Health
from quakemesh.protocol.upload import UPLOAD_PATH, UPLOADS, Cursor, Upload
from quakemesh.protocol.upload_encryption import decrypt_response, encrypt_request
from quakemesh.protocol.upload_measurements import ROW_BYTES, Measurements
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times, draw_quake

QUAKE_INTERVAL_RANGE_S = (20, 35)
_REQUEST_TIMEOUT_S = 15
_DRAIN_TIMEOUT_S = 150
_CONNECTION_COUNT_MAX = 16_000
_SIGNING_S_PER_PICK = 60e-6
_HEALTH = Health(0.01, "ok", 3, None, 1, True, 0)
_MEASURED_ROWS = bytes(12 * ROW_BYTES)
_SCHEDULE = UploadSchedule()


async def measure_quakes(network, city, catalog_process, quake_count, has_slots, seed):
    pick_count = 2 * quake_count * len(city.stations)
    start_time = time.time() + pick_count * _SIGNING_S_PER_PICK + 2
    intervals_s = np.random.default_rng(seed).uniform(*QUAKE_INTERVAL_RANGE_S, quake_count - 1)
    origin_times = (start_time + np.cumsum([0, *intervals_s])).tolist()
    arrival_times = [
        compute_times(city, draw_quake(city, seed + index, origin_time))
        for index, origin_time in enumerate(origin_times)
        for compute_times in (compute_p_arrival_times, compute_s_arrival_times)
    ]
    node_picks = [
        [network.build_pick(index, item, round(item * 1e6)) for item in times]
        for index, times in enumerate(np.sort(arrival_times, axis=0).T.tolist())
    ]
    gc.disable()  # A collection traverses every client, which makes the clients the bottleneck.
    uploader, start_cpu_s = _Uploader(network, has_slots), _measure_cpu_s(catalog_process)
    uploads = asyncio.gather(*(uploader.upload_picks(*item) for item in enumerate(node_picks)))
    status_durations_s = []
    while not uploads.done():
        request_time = time.time()
        assert request_time < origin_times[-1] + _DRAIN_TIMEOUT_S, f"stored {len(uploader.delays_s)} picks"
        await network.fetch_json("/console/status")
        status_durations_s.append(time.time() - request_time)
        await asyncio.wait([uploads], timeout=0.5)
    await uploads
    cpu_s = _measure_cpu_s(catalog_process) - start_cpu_s
    expected_keys = network.get_pick_keys(pick for picks in node_picks for pick in picks)
    assert await network.fetch_pick_keys(start_time=format_time(start_time)) == expected_keys
    p50, p99, maximum = np.percentile(uploader.delays_s, (50, 99, 100))
    print(
        f"{pick_count} picks, arrival to receipt: p50 {p50:.1f} s, p99 {p99:.1f} s, max {maximum:.1f} s; "
        f"CPU per quake of the main process and its child {(cpu_s / quake_count).round(1)} s; "
        f"responses {dict(uploader.status_counts)}; "
        f"/console/status: p50 {np.median(status_durations_s):.2f} s, max {max(status_durations_s):.2f} s"
    )


def _measure_cpu_s(process):
    children = [item for item in process.children() if "review" not in item.cmdline()[-1]]
    return np.array([sum(sum(item.cpu_times()[:2]) for item in group) for group in ([process], children)])


class _Uploader:
    def __init__(self, network, has_slots):
        self._effects = Effects(deliveries=[Delivery(network.build_certificate("e1"), "e1")] * has_slots)
        self._network = network
        self._connections = asyncio.Semaphore(_CONNECTION_COUNT_MAX)
        self.delays_s = []
        self.status_counts = Counter()

    async def upload_picks(self, node_index, picks):
        entries = sorted(
            (
                (pick.arrival_time + delay_s, bool(delay_s), pick)
                for pick in picks
                for delay_s in (0, SAVE_DELAY_S)
            ),
            key=lambda entry: entry[0],
        )
        cursor, times = Cursor(), [entry[0] for entry in entries]
        slot = UploadSlot()
        while (start := cursor.entry_id or 0) < len(entries):
            await asyncio.sleep(max(0, times[start] - time.time()) + _SCHEDULE.draw_pick_delay())
            slot.handle_effects(self._effects)
            await asyncio.sleep(slot.get_delay_s(len(self._network.roster)))
            first_attempt_time = time.time()
            while True:
                end = bisect.bisect(times, time.time())
                new_picks = [pick for _, is_measured, pick in entries[start:end] if not is_measured]
                measurements = [
                    Measurements(pick.sequence, pick.arrival_time_ms, _MEASURED_ROWS)
                    for _, is_measured, pick in entries[start:end]
                    if is_measured
                ]
                upload = Upload(cursor, end, new_picks, health=_HEALTH, measurements=measurements)
                plaintext = UPLOADS.encode_request(self._network.keys[node_index], node_index, upload)
                request, box = encrypt_request(self._network.roster.catalog_key, plaintext)
                head, body = await self._post_body(request)
                self.status_counts[status := head[9:12].decode() or "none"] += 1
                if status == "200":
                    break
                retry_after_s = sum(map(int, re.findall(rb"Retry-After: (\d+)", head)))
                await asyncio.sleep(
                    _SCHEDULE.draw_retry_delay(time.time() - first_attempt_time, retry_after_s)
                )
            cursor = UPLOADS.decode_response(decrypt_response(box, body)).cursor
            self.delays_s += [
                time.time() - item
                for item, is_measured, _ in entries[start : cursor.entry_id]
                if not is_measured
            ]

    async def _post_body(self, body):
        """Return the head and body of the response, which are empty if the request failed."""
        head = f"POST {UPLOAD_PATH} HTTP/1.1\r\nHost: catalog\r\nConnection: close"
        request = _Request(f"{head}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        loop, port = asyncio.get_running_loop(), self._network.config.port
        try:
            async with self._connections, asyncio.timeout(_REQUEST_TIMEOUT_S):
                transport, _ = await loop.create_connection(lambda: request, "127.0.0.1", port)
                with contextlib.closing(transport):
                    return (await request.response).partition(b"\r\n\r\n")[::2]
        except (OSError, asyncio.CancelledError):  # uvloop raises the latter if a new connection is reset.
            return b"", b""


class _Request(asyncio.Protocol):
    def __init__(self, data):
        self._data, self._received = data, b""
        self.response = asyncio.get_running_loop().create_future()

    def connection_made(self, transport):
        transport.write(self._data)

    def data_received(self, data):
        self._received += data

    def connection_lost(self, error):
        if not self.response.done():
            self.response.set_result(b"" if error else self._received)
