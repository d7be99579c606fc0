"""A group of subscribers in one process, and the chained gateway that serves it."""

import asyncio
import base64
import datetime
import gc
import itertools
import math
import random
import time
from collections import Counter, defaultdict
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from quakemesh.gateway.api import Area
from quakemesh.gateway.config import DomainConfig, GatewayConfig, PageConfig, TlsConfig, UpstreamConfig
from quakemesh.gateway.partners import assign_partners
from quakemesh.gateway.server import run_gateway
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.types import BoolArray, FloatArray
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.compaction import pack_rows
from quakemesh.simulation.cluster.gateway_choice import Gateway
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.instrumentation import Instrumentation
from quakemesh.simulation.cluster.page_connection import AlertHandler
from quakemesh.simulation.cluster.page_streams import PageStreams
from quakemesh.simulation.cluster.record_files import RECORDS_FILE_NAME
from quakemesh.simulation.faults import get_failure_domain
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

_POLL_INTERVAL_S = 1.0
# By then, most alarms of the quake that caused a read have been delivered.
_DECODE_DELAY_S = 4.0
_DECODE_BATCH_SIZE = 100


class _PackedAlert(NamedTuple):
    """The fields of a stream's `packed` format that decide where the resident page sounds."""

    event_id: str
    version: int
    status: str
    alarm_area: bytes

    def apply_page_rule(self, positions: FloatArray) -> BoolArray:
        intensities = compute_area_intensity(self.alarm_area, positions[:, 0], positions[:, 1])
        return (intensities >= DEFAULT_ALARM_INTENSITY) & (self.status == "active")


@lru_cache(maxsize=256)
def _decode_alert(data: bytes) -> _PackedAlert:
    event_id, version, status, *_, alarm_area, _profile = msgspec.json.decode(data)
    return _PackedAlert(event_id, version, status, base64.b64decode(alarm_area))


class ResidentGroup:
    def __init__(self, host: Host, member: int) -> None:
        plan = host.plan
        self._host = host
        self._member = member
        homes = [plan.world.stations[plan.get_home_node(item)] for item in plan.resident_groups[member]]
        self._positions = np.array([(home.latitude, home.longitude) for home in homes])
        self._receipt_times: defaultdict[bytes, dict[int, float]] = defaultdict(dict)
        self._regression_counts: Counter[bytes] = Counter()
        self._page_versions: defaultdict[str, list[int]] = defaultdict(lambda: [-1] * len(homes))
        self._streams = PageStreams(plan.scenario.residents.tls)
        self._is_warned: defaultdict[str, BoolArray] = defaultdict(lambda: np.zeros(len(homes), np.bool_))
        self._is_alarmed = self._is_warned.copy()

    async def run_clients(self) -> None:
        host, streams = self._host, self._streams
        gc.disable()  # A collection would count as latency.
        partners = assign_partners([domain.urls for domain in _list_domains(host)])
        members = dict.fromkeys(host.plan.list_chained_gateways(self._member))
        gateways = (_describe_gateway(host, member) for member in members)
        own_gateway, *other_gateways = (item._replace(partners=partners[item.url]) for item in gateways)
        for index, position in enumerate(self._positions.tolist()):
            # A group consists of the pages whose random ranking begins with its gateway.
            ranking = [own_gateway, *random.sample(other_gateways, len(other_gateways))]
            streams.add_page(ranking, Area.from_position(*position), partial(self._create_handler, index))
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(streams.run())
                tasks.create_task(self._record_periodically())
                while streams.open_count < streams.stream_count:
                    await asyncio.sleep(_POLL_INTERVAL_S)
                host.pipe.write_record(records.Ready(self._member, time.time()))
        finally:
            while streams.decode_next_read(math.inf):
                pass
            self._record_receipts()

    def _create_handler(self, index: int) -> AlertHandler:
        return partial(self._add_receipt, index, {})

    def _add_receipt(
        self, index: int, stream_versions: dict[str, int], data: bytes, read_time: float
    ) -> None:
        """Versions must increase on one connection. The page ignores an older one from another."""
        alert = _decode_alert(data)
        page_versions = self._page_versions[alert.event_id]
        if alert.version <= stream_versions.get(alert.event_id, -1):
            self._regression_counts[data] += 1
        elif alert.version > page_versions[index]:
            page_versions[index], self._receipt_times[data][index] = alert.version, read_time
        stream_versions[alert.event_id] = alert.version

    async def _record_periodically(self) -> None:
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            end_time = time.time() - _DECODE_DELAY_S
            for read_count in itertools.count(1):
                if not self._streams.decode_next_read(end_time):
                    break
                if read_count % _DECODE_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            self._record_receipts()

    def _record_receipts(self) -> None:
        deliveries = [
            self._build_record(data, self._receipt_times[data])
            for data in sorted(self._receipt_times, key=lambda data: _decode_alert(data).version)
        ]
        regressions = [
            records.GroupRegressed(self._member, time.time(), alert.event_id, alert.version, count)
            for data, count in self._regression_counts.items()
            for alert in [_decode_alert(data)]
        ]
        self._receipt_times.clear()
        self._regression_counts.clear()
        # These records are too long for an atomic write to the pipe.
        with (self._host.options.output_directory / RECORDS_FILE_NAME).open("ab", buffering=0) as file:
            file.write(records.ENCODER.encode_lines([*deliveries, *regressions]))

    def _build_record(self, data: bytes, receipt_times: dict[int, float]) -> records.GroupDelivered:
        alert = _decode_alert(data)
        indexes, times = np.array(list(receipt_times)), np.array(list(receipt_times.values()))
        is_warned, is_alarmed = self._is_warned[alert.event_id], self._is_alarmed[alert.event_id]
        is_alarm = alert.apply_page_rule(self._positions[indexes]) & ~is_alarmed[indexes]
        is_recorded = is_alarm | ~is_warned[indexes] | (self._member == self._host.plan.listed_group)
        is_warned[indexes] = is_alarmed[indexes[is_alarm]] = True
        rows = np.column_stack([indexes, np.round(1000 * times), is_alarm])[is_recorded]
        return records.GroupDelivered(
            self._member, times.item(0), alert.event_id, alert.version, pack_rows(rows)
        )


def _describe_gateway(host: Host, member: int) -> Gateway:
    scheme, address = "https" if host.plan.scenario.residents.tls else "http", host.addresses.gateways[member]
    return Gateway(address, str(get_failure_domain(member)), "{}://{}:{}".format(scheme, *address))


def _list_domains(host: Host) -> tuple[DomainConfig, ...]:
    urls = defaultdict(list)
    for member in host.plan.chained_gateways:
        urls[str(get_failure_domain(member))].append(_describe_gateway(host, member).url)
    return tuple(DomainConfig(name, tuple(items)) for name, items in urls.items())


def _build_page_config(host: Host, member: int) -> PageConfig:
    return PageConfig(domain=_list_domains(host), gateway_url=_describe_gateway(host, member).url)


async def run_chained_gateway(host: Host, member: int) -> None:
    advertised_host, port = host.addresses.gateways[member]
    spec = host.plan.scenario.residents
    config = GatewayConfig(
        host=host.get_listen_host(advertised_host),
        port=port,
        upstream=UpstreamConfig(tuple(host.list_gateway_urls(member)), host.plan.network_key.hex()),
        tls=_write_certificate(host.data_directory / f"gateway-{member}.pem") if spec.tls else None,
        page=_build_page_config(host, member) if spec.backup_streams else PageConfig(),
    )
    if spec.writes_per_s_max is not None:
        config = msgspec.structs.replace(config, writes_per_s_max=spec.writes_per_s_max)
    await run_gateway(config, Instrumentation(host, member).build_environment())


def _write_certificate(path: Path) -> TlsConfig:
    """Write a self-signed certificate and its key."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=gateway.test")
    now, encoding = datetime.datetime.now(datetime.UTC), serialization.Encoding.PEM
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + datetime.timedelta(days=30))
    path.write_bytes(
        key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        + builder.sign(key, hashes.SHA256()).public_bytes(encoding)
    )
    return TlsConfig(path, path)
