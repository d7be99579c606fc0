"""What runs in a child: the product's own node, gateway, catalog or subscriber client.

The HTTP libraries are imported after the fork, so that the nodes do not inherit them.
"""

import asyncio
import contextlib
import encodings.idna  # noqa: F401 - otherwise every child imports it at its first upload.
import logging
import time

import msgspec
import numpy as np

from quakemesh.catalog.client import fetch_events
from quakemesh.member.endpoint import MeshConfig
from quakemesh.member.memory import configure_collector
from quakemesh.node.config import NodeConfig
from quakemesh.node.pick_log import PickLog
from quakemesh.node.runtime import run_node
from quakemesh.node.siren import SirenConfig
from quakemesh.protocol.catalog_key_file import add_catalog_key
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.types import Trigger
from quakemesh.service import run_service
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import format_url
from quakemesh.simulation.cluster.disk import KEY_FILE_NAME, FaultyDisk
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.instrumentation import Instrumentation
from quakemesh.simulation.cluster.priorities import apply_niceness, combine_niceness
from quakemesh.simulation.cluster.record_files import LOG_FILE_NAME, RECORDS_FILE_NAME
from quakemesh.simulation.cluster.sensor import Sensor
from quakemesh.simulation.cluster.tracer import Tracer
from quakemesh.simulation.cluster.warm_up import warm_up_process
from quakemesh.simulation.scenario import OfflineFault

_BACKLOG_AGE_S_MIN = 60.0
_LISTEN_POLL_INTERVAL_S = 0.1
_EVENT_POLL_INTERVAL_S = 1.0
# Short enough for the demo's power cut to show on the map.
_DEMO_HEALTH_INTERVAL_S = 10.0
_DEMO_OFFLINE_TIMEOUT_S = 14.0
# Appends a `records.Sounded` of the member $0 to the file $1.
_SIREN_SCRIPT = r'''printf '["Sounded",%s,%s,"%s"]\n' "$0" "$(date +%s.%N)" "$QUAKEMESH_EVENT_ID" >> "$1"'''


class _FailureHandler(logging.Handler):
    """Reports every logged exception to the supervisor, which fails the run."""

    def __init__(self, host: Host, member: int) -> None:
        super().__init__()
        self._pipe, self._member = host.pipe, member

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info:
            message = f"{record.getMessage()[:100]}: {record.exc_info[1]!r}"[:500]
            self._pipe.write_record(records.Failure(self._member, time.time(), message))


def run_members(host: Host, members: list[int]) -> None:
    plan = host.plan
    log_handler = logging.FileHandler(host.options.output_directory / LOG_FILE_NAME, delay=True)
    log_format = "%(asctime)s %(member)s %(levelname)s %(name)s %(message)s"
    log_handler.setFormatter(logging.Formatter(log_format, defaults={"member": plan.member_ids[members[0]]}))
    logging.basicConfig(
        level=logging.WARNING, handlers=[log_handler, _FailureHandler(host, members[0])], force=True
    )
    runners = {
        "gateway": _run_gateway,
        "catalog": _run_catalog,
        "subscriber": _run_subscriber,
        "residents": _run_residents,
        "chained_gateway": _run_chained_gateway,
    }
    run_member = runners.get(plan.roles[members[0]], _run_node)

    apply_niceness(combine_niceness(host.niceness[members[0]], len(members)))
    if members[0] < plan.node_count:
        configure_collector()
        if time.time() < host.state.start_time:
            warm_up_process(host, members[0])

    async def run_all() -> None:
        async with asyncio.TaskGroup() as tasks:
            for member in members:
                tasks.create_task(run_member(host, member))

    run_service(run_all())


def _prepare_mesh_config(host: Host, member: int) -> MeshConfig:
    key_file = host.get_member_directory(member) / KEY_FILE_NAME
    key_file.parent.mkdir(exist_ok=True)
    key_file.unlink(missing_ok=True)
    write_signing_key(key_file, host.plan.derive_key(member))
    listen_host = host.get_listen_host(host.addresses.mesh[member][0])
    return MeshConfig(host.plan.network_key.hex(), host.roster_file, key_file, listen_host)


def _build_siren_config(host: Host, member: int) -> SirenConfig:
    records_file = host.options.output_directory / RECORDS_FILE_NAME
    return SirenConfig(("sh", "-c", _SIREN_SCRIPT, str(member), str(records_file)), alarm_intensity=1)


async def _run_node(host: Host, member: int) -> None:
    instrumentation = Instrumentation(host, member)
    config = NodeConfig(
        _prepare_mesh_config(host, member),
        host.get_member_directory(member),
        format_url(host.addresses.catalog),
        siren=_build_siren_config(host, member) if host.plan.scenario.sirens else None,
    )
    if host.options.is_interactive:
        config = msgspec.structs.replace(config, health_interval_s=_DEMO_HEALTH_INTERVAL_S)
    if time.time() < host.state.start_time:
        # Creating the log here keeps its writes out of the boot, when all nodes compete for the disk.
        PickLog(config.data_directory).close()
        for fault in host.plan.faults[: len(host.plan.scenario.faults)]:
            if (
                isinstance(fault.spec, OfflineFault)
                and fault.spec.backlog_pick_count
                and member in fault.members
            ):
                _write_backlog(host, member, fault.spec, instrumentation)
    sensor = Sensor(host, member)
    await sensor.prefetch_blocks()
    await host.state.boot_allowed.wait()
    environment = Tracer(host, member, sensor).wrap_environment(instrumentation.build_environment())
    if any(board.disk or board.fsync_ms for board in host.plan.scenario.boards):
        FaultyDisk(member, host.state).mount(config.data_directory)
    await run_node(config, sensor.stream_blocks(), environment, open_pick_log=instrumentation.open_pick_log)


def _write_backlog(host: Host, member: int, spec: OfflineFault, instrumentation: Instrumentation) -> None:
    random = np.random.default_rng([host.plan.settings.seed, member])
    ages_s = _BACKLOG_AGE_S_MIN + random.uniform(0, spec.backlog_hours * 3600, spec.backlog_pick_count)
    triggers = [
        Trigger(arrival_time, random.uniform(0.01, 0.2), random.uniform(0.2, 1.0))
        for arrival_time in np.sort(time.time() - ages_s).tolist()
    ]
    key, log = host.plan.derive_key(member), PickLog(host.get_member_directory(member))
    picks = [sign_pick(key, member, log.allocate_sequence(), trigger) for trigger in triggers]
    log.append_picks(picks)
    log.close()
    for pick in picks:
        instrumentation.on_pick_emitted(pick)
        instrumentation.on_pick_saved(pick)


async def _run_gateway(host: Host, member: int) -> None:
    from quakemesh.gateway.config import GatewayConfig, SilentTestConfig
    from quakemesh.gateway.server import run_gateway

    advertised_host, port = host.addresses.gateways[member]
    config = GatewayConfig(_prepare_mesh_config(host, member), host.get_listen_host(advertised_host), port)
    if host.options.is_interactive:
        config = msgspec.structs.replace(
            config,
            catalog_url=format_url(host.addresses.catalog),
            silent_test=SilentTestConfig(_DEMO_HEALTH_INTERVAL_S),
        )
    await host.state.boot_allowed.wait()
    await run_gateway(config, Instrumentation(host, member).build_environment())


async def _run_catalog(host: Host, member: int) -> None:
    from quakemesh.catalog.config import CatalogConfig
    from quakemesh.catalog.server import run_catalog
    from quakemesh.simulation.cluster.control_routes import build_control_routes

    add_catalog_key(host.roster_file.parent, host.plan.derive_key("network"))
    advertised_host, port = host.addresses.catalog
    config = CatalogConfig(
        network_key=host.plan.network_key.hex(),
        roster_file=host.roster_file,
        data_directory=host.get_member_directory(member),
        host=host.get_listen_host(advertised_host),
        port=port,
        operator_token=host.operator_token,
    )
    if host.options.is_interactive:
        config = msgspec.structs.replace(config, offline_timeout_s=_DEMO_OFFLINE_TIMEOUT_S)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(
            run_catalog(config, build_control_routes(host) if host.options.is_interactive else ())
        )
        await _wait_for_listener(advertised_host, port)
        host.pipe.write_record(records.Ready(member, time.time()))
        await _record_catalog_merges(host, member)


async def _record_catalog_merges(host: Host, member: int) -> None:
    recorded_ids: set[str] = set()
    while True:
        await asyncio.sleep(_EVENT_POLL_INTERVAL_S)
        with contextlib.suppress(OSError):
            events = await asyncio.to_thread(fetch_events, format_url(host.addresses.catalog))
            inactive_ids = {event["event_id"] for event in events if event["status"] != "active"}
            for event_id in inactive_ids - recorded_ids:
                host.pipe.write_record(records.CatalogMerge(member, time.time(), event_id))
            recorded_ids = inactive_ids


async def _wait_for_listener(host: str, port: int) -> None:
    while True:
        try:
            _, writer = await asyncio.open_connection(host, port)
        except OSError:
            await asyncio.sleep(_LISTEN_POLL_INTERVAL_S)
        else:
            writer.close()
            return


async def _run_subscriber(host: Host, member: int) -> None:
    from quakemesh.simulation.cluster.subscriber import Subscriber

    await Subscriber(host, member).run_client()


async def _run_residents(host: Host, member: int) -> None:
    from quakemesh.simulation.cluster.residents import ResidentGroup

    for gateway in host.plan.list_chained_gateways(member):
        await _wait_for_listener(*host.addresses.gateways[gateway])
    await ResidentGroup(host, member).run_clients()


async def _run_chained_gateway(host: Host, member: int) -> None:
    from quakemesh.simulation.cluster.residents import run_chained_gateway

    await run_chained_gateway(host, member)
