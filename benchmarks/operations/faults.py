"""Faults, as context managers that record when they applied."""

import logging
import signal
import time
from contextlib import ExitStack, asynccontextmanager

from quakemesh.simulation.checker.history import CATALOG_ID, Outage, Partition

_logger = logging.getLogger(__name__)


@asynccontextmanager
async def kill_machines(pilot, machines, signal_number=signal.SIGKILL):
    await pilot.stop_machines(machines, signal_number)
    yield
    await pilot.start_machines(machines)


@asynccontextmanager
async def pause_machines(pilot, machines):
    _logger.info("pause %s", [machine.name for machine in machines])
    start_time = time.time()
    with ExitStack() as stack:
        for machine in machines:
            stack.enter_context(machine.pause_process())
        yield
    pilot.record.outages += [Outage(machine.name, "pause", start_time, time.time()) for machine in machines]
    _logger.info("resumed")


@asynccontextmanager
async def withhold_roster(pilot, machines):
    """Cut `machines` off from the catalog alone, so that they get a new roster only from their peers."""
    _logger.info("withhold the roster from %s", [machine.name for machine in machines])
    start_time, members = time.time(), pilot.list_machines("node", "gateway")
    with pilot.firewall.block_traffic(machines, [pilot.catalog]):
        yield
    if set(machines) >= set(members):
        pilot.record.roster_outages.append(Outage(CATALOG_ID, "offline", start_time, time.time()))
    _logger.info("released the roster")


@asynccontextmanager
async def partition_network(pilot, nodes):
    """Cut `nodes`, the last gateway and its subscriber off from all other existing machines."""
    gateway = pilot.list_machines("gateway")[-1]
    group = [*nodes, gateway, pilot.subscribers[gateway]]
    member_ids, start_time = [machine.name for machine in group], time.time()
    _logger.info("partition %s", member_ids)
    with pilot.firewall.block_traffic(group, set(pilot.machines) - set(group)):
        yield
        heal_time = time.time()
    # Traffic resumes at an unknown instant of the second interval.
    pilot.record.partitions += [
        Partition([member_ids], *times) for times in ((start_time, heal_time), (heal_time, time.time()))
    ]
    _logger.info("healed")
