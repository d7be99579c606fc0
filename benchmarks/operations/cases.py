"""The trials. Each is a coroutine function of a running pilot, under which quakes occur throughout."""

import asyncio
import contextlib
import itertools
import json
import logging
import signal
import time
from functools import partial

from benchmarks.operations import procedures
from benchmarks.operations.faults import kill_machines, partition_network, pause_machines, withhold_roster
from benchmarks.operations.procedures import choose_nodes, restart_machines
from benchmarks.operations.record import ROSTER_SPREAD_S, count_epoch_changes
from quakemesh.seismology.types import PICK_AGE_S_MAX
from support.waiting import poll_until

_SWARM_DURATION_S = 440.0
_PARTITION_DURATION_S = 360.0
_OPERATION_GAP_S_MAX = 9.0
_REPLACEMENT_TIMEOUT_S = 330.0
_TOLERATED_FAILURE_COUNT = 2

_logger = logging.getLogger(__name__)


async def run_smoke_test(pilot):
    await procedures.enroll_nodes(pilot, 1)
    await restart_machines(pilot, [pilot.catalog, *choose_nodes(pilot, 1)])


async def reset_healthy_committee(pilot):
    """The gateways download the reset first, and then the nodes do."""
    for late_kind in ("node", "gateway"):
        async with withhold_roster(pilot, pilot.list_machines(late_kind)):
            await procedures.reset_committee(pilot)
            await pilot.wait_for_quakes(4)
        await pilot.wait_for_quakes(2)
    await procedures.send_drill(pilot)


async def reset_lost_committee(pilot):
    lost_nodes = (await pilot.find_committee())[:3]
    await pilot.stop_machines(lost_nodes, signal.SIGKILL)
    await pilot.wait_for_quakes(2)
    async with withhold_roster(pilot, choose_nodes(pilot, 10)):
        await procedures.revoke_nodes(pilot, lost_nodes)
        await procedures.reset_committee(pilot)
        await pilot.wait_for_quakes(3)
    await pilot.wait_for_quakes(3)
    await procedures.send_drill(pilot)


async def enroll_before_switch(pilot):
    async with withhold_roster(pilot, pilot.list_machines("node", "gateway")):
        await procedures.enroll_nodes(pilot, 5)
        await pilot.wait_for_quakes(6)
        await procedures.send_drill(pilot)


async def restart_before_switch(pilot):
    async with withhold_roster(pilot, pilot.list_machines("gateway")):
        await procedures.enroll_nodes(pilot, 5)
        await pilot.wait_for_quakes(2)
        await restart_machines(pilot, pilot.list_machines("node"))
        await pilot.wait_for_quakes(8)


async def move_nearest_node(pilot):
    """The moved node is nearest to the epicenters, and only the catalog knows of the move."""
    [node] = choose_nodes(pilot, 1)
    pilot.world.epicenter_position = pilot.record.placements[node.name][-1].position
    async with (
        withhold_roster(pilot, pilot.list_machines("node", "gateway")),
        procedures.announce_move(pilot, node, pilot.world.remote_position),
    ):
        await pilot.wait_for_quakes(8)
    await pilot.wait_for_quakes(2)


async def restore_after_revocation(pilot):
    async with procedures.roll_back_catalog(pilot):
        await pilot.wait_for_quakes(2)
        leader, *_, member = await pilot.find_committee()
        async with kill_machines(pilot, [member]):
            await poll_until(partial(count_epoch_changes, leader), "a new epoch", _REPLACEMENT_TIMEOUT_S)
        await pilot.wait_for_quakes(1)
        await procedures.revoke_nodes(pilot, [leader])
        await pilot.wait_for_quakes(2)


async def partition_during_swarm(pilot):
    async with partition_network(pilot, choose_nodes(pilot, 11)):
        await asyncio.sleep(_PARTITION_DURATION_S)


async def go_live(pilot):
    """The mode changes between quakes, so that each quake is clearly in one mode."""
    async with pilot.quiet_period:
        await pilot.run_command("network", "mode", "shadow", "--yes")
        await pilot.run_command("network", "publish")
        await asyncio.sleep(ROSTER_SPREAD_S)
        start_time = time.time()
    await pilot.wait_for_quakes(3)
    await procedures.send_drill(pilot)
    async with pilot.quiet_period:
        pilot.record.shadow_interval = (start_time, time.time())
        await asyncio.sleep(PICK_AGE_S_MAX)
        await pilot.run_command("catalog", "go-live-report", "go-live.html", "--cells=1")
        await pilot.run_command("network", "mode", "live", "--yes")
        await pilot.run_command("network", "publish")
        await asyncio.sleep(ROSTER_SPREAD_S)
    await pilot.wait_for_quakes(2)


async def order_without_committee(pilot):
    """The whole committee is killed, and later a majority of it is cut off."""
    await pilot.wait_for_quakes(1)
    for create_fault, count in ((kill_machines, 5), (partition_network, 3)):
        async with create_fault(pilot, (await pilot.find_committee())[:count]):
            await procedures.cancel_alert(pilot)
            await procedures.send_drill(pilot)
            await pilot.wait_for_quakes(2)
        await pilot.wait_for_quakes(1)


def _can_warn(gateway):
    return json.loads(gateway.fetch_text("/health"))["can_warn"]


async def upgrade_release(pilot):
    """The pilot was deployed with a release of the previous protocol version. Follow CHANGELOG.md."""
    gateways = pilot.list_machines("gateway")
    await restart_machines(pilot, [pilot.registrar, pilot.catalog], signal.SIGTERM)
    await procedures.change_settings(pilot)
    await pilot.wait_for_quakes(2)
    async with kill_machines(pilot, [pilot.catalog], signal.SIGTERM):
        await pilot.wait_for_quakes(2)  # The nodes keep these picks through their upgrade.
        async with pilot.quiet_period:
            await asyncio.sleep(PICK_AGE_S_MAX)
            start_time = time.time()
            await restart_machines(pilot, pilot.list_machines("node", "gateway", "subscribe"), signal.SIGTERM)
            for gateway in gateways:
                await poll_until(partial(_can_warn, gateway), f"can_warn of {gateway.name}")
            _logger.info("the network could not warn for %.1f s", time.time() - start_time)
        await pilot.wait_for_quakes(2)
    await procedures.send_drill(pilot)
    await pilot.run_command("network", "publish")
    pilot.upgrade_time = time.time()
    await procedures.enroll_nodes(pilot)
    await pilot.wait_for_quakes(3)
    await procedures.cancel_alert(pilot)


async def _restart_servers(pilot):
    await restart_machines(pilot, [pilot.registrar, pilot.catalog])


async def _restart_subscriber(pilot):
    await restart_machines(pilot, [pilot.random.choice(pilot.list_machines("subscribe"))])


async def _restart_nodes(pilot):
    await restart_machines(pilot, [node for node in pilot.list_machines("node") if node.process])


_ENROLLMENTS = (procedures.enroll_nodes, procedures.register_node, procedures.replace_node)
_OPERATIONS = (
    procedures.send_drill,
    procedures.cancel_alert,
    *_ENROLLMENTS,
    procedures.move_node,
    procedures.change_address,
    procedures.revoke_nodes,
    procedures.quarantine_sites,
    procedures.change_settings,
    procedures.rotate_key,
    procedures.reset_committee,
    procedures.restore_registry,
    procedures.restore_catalog,
    procedures.archive_picks,
    procedures.replace_operator,
    procedures.read_reports,
    _restart_servers,
    _restart_subscriber,
    _restart_nodes,
)


async def mix_operations(pilot):
    """Run the operations in random order, each under a random fault, for the length of a swarm."""
    for operation in itertools.cycle(pilot.random.sample(_OPERATIONS, len(_OPERATIONS))):
        if time.time() > pilot.world.true_quakes[0].origin_time + _SWARM_DURATION_S:
            return
        await asyncio.sleep(pilot.random.uniform(0, _OPERATION_GAP_S_MAX))
        async with await _draw_fault(pilot, operation):
            await operation(pilot)
            await pilot.wait_for_quakes(1)


async def _draw_fault(pilot, operation):
    rng, members = pilot.random, pilot.list_machines("node", "gateway")
    committee = await pilot.find_committee()
    survivors = [node for node in committee if node in members]
    failure_count = max(0, _TOLERATED_FAILURE_COUNT - len(committee) + len(survivors))
    stop_machines = rng.choice([kill_machines, pause_machines])
    faults = [
        contextlib.nullcontext(),
        withhold_roster(pilot, rng.sample(members, len(members) // 2)),
        withhold_roster(pilot, pilot.list_machines(rng.choice(["node", "gateway"]))),
        stop_machines(pilot, survivors[:failure_count]),
        stop_machines(pilot, [rng.choice(pilot.list_machines("gateway"))]),
        stop_machines(pilot, choose_nodes(pilot, 6)),
    ]
    if operation not in _ENROLLMENTS:  # A new node would bridge a partition.
        faults.append(partition_network(pilot, choose_nodes(pilot, rng.choice([3, 8, 12]))))
    return rng.choice(faults)


CASES = {
    "mixed": mix_operations,
    "long-partition": partition_during_swarm,
    "upgrade": upgrade_release,
    "restore-after-revocation": restore_after_revocation,
    "reset-healthy-committee": reset_healthy_committee,
    "reset-lost-committee": reset_lost_committee,
    "orders-without-committee": order_without_committee,
    "enroll-before-switch": enroll_before_switch,
    "restart-before-switch": restart_before_switch,
    "move-nearest-node": move_nearest_node,
    "shadow-mode": go_live,
    "smoke": run_smoke_test,
}
