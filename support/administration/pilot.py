"""A pilot network of real processes, set up with only the documented commands and the generated files."""

import asyncio
import contextlib
import itertools
import json
import math
import subprocess
import sys
import time

import numpy as np
from prometheus_client.utils import floatToGoString

from quakemesh.http.client import send_request
from quakemesh.seismology.geometry import compute_distance_km
from support.administration.organizer import is_healthy
from support.ports import find_free_port
from support.seismology.signals import Signal
from support.waiting import wait_until

COMMAND = (sys.executable, "-m", "quakemesh")

_SAMPLE_RATE_HZ = 100
_BLOCK_S = 0.25
_WARM_UP_S = 5.0
_SENSOR_TABLE = f'[sensor]\nkind = "stdin"\nsample_rate_hz = {_SAMPLE_RATE_HZ}\ncounts_per_m_s2 = 1\n'


class Pilot:
    def __init__(self, organizer):
        self.roster_poll_interval_s = 1
        self.organizer = organizer
        self._http_ports = {"gateway": find_free_port()}
        self.gateway_url = f"http://127.0.0.1:{self._http_ports['gateway']}"
        self._processes, self._sensors = {}, {}
        self._origin_time = math.inf

    async def start(self, node_ids):
        """Return once every node has a sensor and peers."""
        organizer, settings = self.organizer, self.organizer.network.settings
        await self._start_process("registrar", organizer.directory, *COMMAND, "network", "serve")
        await wait_until(lambda: is_healthy(settings.registrar.url))
        organizer.run_command("add-gateway", "gateway", f"127.0.0.1:{find_free_port()}")
        await organizer.enroll_machine("gateway", organizer.invite_member("gateway"))
        listener = f"port = {self._http_ports['gateway']}\nworker_count = 1"
        self._edit_config("gateway/gateway.toml", "port = 8470", listener)
        await self.enroll_nodes(node_ids)
        await self._start_process("catalog", organizer.directory, *COMMAND, "catalog")
        await wait_until(lambda: is_healthy(settings.catalog_url))
        await self._start_process("gateway", organizer.root / "gateway", *COMMAND, "gateway")
        await self.start_nodes(node_ids)
        await wait_until(lambda: is_healthy(self.gateway_url))

    async def enroll_nodes(self, node_ids):
        organizer = self.organizer
        for node_id in node_ids:
            await organizer.enroll_machine(
                node_id, organizer.invite_member(node_id), "--port", find_free_port()
            )
            self.configure_node(node_id)
        await wait_until(lambda: "to publish" not in organizer.run_command("list"))

    def configure_node(self, node_id):
        port = self._http_ports[node_id] = find_free_port()
        self._edit_config(
            f"{node_id}/node.toml", "# [sensor]\n", f"{_SENSOR_TABLE}[monitoring]\nport = {port}\n"
        )

    async def stop(self):
        await self.stop_processes(list(self._processes))

    async def start_subscriber(self):
        arguments = (
            "subscribe",
            self.gateway_url,
            "--network-key",
            self.organizer.network.settings.network_key,
        )
        with (self.organizer.root / "alerts.jsonl").open("w") as alerts_file:
            await self._start_process(
                "subscriber", self.organizer.root, *COMMAND, *arguments, stdout=alerts_file
            )

    async def start_nodes(self, node_ids, command=COMMAND):
        for node_id in node_ids:
            await self._start_process(node_id, self.organizer.root / node_id, *command, "node")
            self._sensors[node_id] = asyncio.create_task(self._write_samples(node_id))
        for node_id in node_ids:
            await self.wait_for_metric(node_id, 'problem{check="sensor"} 0.0')
            await self.wait_for_metric(node_id, 'problem{check="peers"} 0.0')

    async def stop_processes(self, names):
        for name in names:
            if name in self._sensors:
                self._sensors.pop(name).cancel()
            with contextlib.suppress(ProcessLookupError):
                self._processes[name].terminate()
        for name in names:
            await self._processes.pop(name).wait()

    async def wait_for_metric(self, member_id, expected_text):
        async def has_metric():
            await asyncio.sleep(0.1)
            with contextlib.suppress(OSError):
                url = f"http://127.0.0.1:{self._http_ports[member_id]}/metrics"
                return f"{expected_text}\n".encode() in await asyncio.to_thread(
                    send_request, url, None, 2**20
                )

        await wait_until(has_metric)

    async def wait_for_roster(self, member_ids):
        version = floatToGoString(self.organizer.read_roster().version)
        for member_id in member_ids:
            await self.wait_for_metric(member_id, f"_roster_version {version}")

    async def send_order(self, *arguments, timeout_s=60, directory=None):
        command = [
            *COMMAND,
            "network",
            *arguments,
            "--yes",
            "--gateway",
            self.gateway_url,
            f"--timeout={timeout_s}",
        ]
        return await asyncio.to_thread(
            subprocess.run, command, cwd=directory or self.organizer.directory, capture_output=True, text=True
        )

    async def send_drill(self, **options):
        return await self.send_order("drill", "--latitude", "37.8", "--longitude", "-122.2", **options)

    async def play_quake(self):
        """Return the subscriber's first alert."""
        known_ids = {alert["event_id"] for alert in self.list_quake_alerts()}
        self._origin_time = time.time()
        alerts = await wait_until(
            lambda: [alert for alert in self.list_quake_alerts() if alert["event_id"] not in known_ids]
        )
        return alerts[0]

    def list_quake_alerts(self):
        *lines, _ = (self.organizer.root / "alerts.jsonl").read_text().split("\n")
        return [alert for alert in map(json.loads, lines) if not alert["drill"]]

    def _edit_config(self, file_name, old_text, new_text):
        path = self.organizer.root / file_name
        text = path.read_text().replace(
            "[mesh]\n", f"[mesh]\nroster_poll_interval_s = {self.roster_poll_interval_s}\n"
        )
        path.write_text(text.replace(old_text, new_text))

    async def _start_process(self, name, directory, *command, **options):
        self._processes[name] = await asyncio.create_subprocess_exec(
            *command, cwd=directory, stdin=subprocess.PIPE, **options
        )

    async def _write_samples(self, node_id):
        roster, stream = self.organizer.read_roster(), self._processes[node_id].stdin
        node_index = roster.find_index_by_id(node_id)
        station, rng = roster.get_member(node_index).station, np.random.default_rng(node_index)
        travel_time_s = (
            math.hypot(compute_distance_km(station.latitude, station.longitude, 37.81, -122.18), 6) / 6
        )
        for start_time in itertools.count(time.time() - _WARM_UP_S, _BLOCK_S):
            await asyncio.sleep(start_time + _BLOCK_S - time.time())
            signal = Signal(_BLOCK_S, _SAMPLE_RATE_HZ, rng).add_wave(
                self._origin_time + travel_time_s - start_time, 1.0
            )
            rows = zip(start_time + signal.times, *signal.samples, strict=True)
            stream.write("".join("{:.3f} {:.5f} {:.5f} {:.5f}\n".format(*row) for row in rows).encode())
