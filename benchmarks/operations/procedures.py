"""What an organizer does, by the steps of docs/membership.md, catalog.md and operate.md."""

import asyncio
import math
import shutil
import signal
import time
import tomllib
from contextlib import asynccontextmanager

import tomli_w

from benchmarks.operations.catalog_state import ARCHIVE_DIRECTORY_NAME
from benchmarks.operations.faults import kill_machines
from benchmarks.operations.record import Placement, read_alerts
from quakemesh.catalog.client import fetch_events, fetch_picks
from quakemesh.simulation.checker.history import Exemption, Outage
from support.pilot.machine import PilotError

_PASSPHRASE_INPUT = "the passphrase of a trial\n" * 2


def choose_nodes(pilot, node_count):
    """Return nodes that are neither killed nor paused."""
    return pilot.random.sample([node for node in pilot.list_machines("node") if node.process], node_count)


async def enroll_nodes(pilot, node_count=2):
    nodes = await pilot.import_nodes(node_count)
    await pilot.enroll_machines(nodes)
    await _start_new_nodes(pilot, nodes)


async def register_node(pilot):
    [node] = await pilot.import_nodes(1)
    public_key = (await pilot.run_command("keygen", machine=node)).strip()
    options = ("--address", f"127.0.0.1:{node.port}", "--output", node.directory)
    await pilot.run_command("network", "register", node.name, public_key, *options)
    pilot.configure_member(node)
    await _start_new_nodes(pilot, [node])


async def _start_new_nodes(pilot, nodes):
    await pilot.run_command("network", "publish")
    await pilot.start_machines(nodes)
    pilot.record.exemptions += [Exemption(node.name, -math.inf, time.time(), True) for node in nodes]


@asynccontextmanager
async def announce_move(pilot, node, position):
    """Publish the new position on entry. The host carries the node there on exit."""
    station, start_time = pilot.world.get_station(position, node.name), time.time()
    options = (
        f"--site={station.site_id}",
        f"--latitude={station.latitude}",
        f"--longitude={station.longitude}",
        f"--elevation-m={station.elevation_m}",
    )
    await pilot.run_command("network", "move", node.name, *options)
    await pilot.run_command("network", "publish")
    yield
    async with kill_machines(pilot, [node], signal.SIGTERM):
        placements = pilot.record.placements[node.name]
        placements.append(Placement(f"{node.name}/{len(placements)}", position, time.time()))
    pilot.record.exemptions.append(Exemption(node.name, start_time, time.time()))


async def move_node(pilot):
    async with announce_move(pilot, *choose_nodes(pilot, 1), pilot.world.free_positions.pop()):
        await asyncio.sleep(pilot.random.uniform(0, 10))


async def change_address(pilot):
    """Every loopback address reaches the same socket."""
    gateway = pilot.random.choice(pilot.list_machines("gateway"))
    address = f"127.0.0.{pilot.random.randint(2, 254)}:{gateway.port}"
    await pilot.run_command("network", "set-address", gateway.name, address)
    await pilot.run_command("network", "publish")


async def replace_node(pilot):
    [node] = choose_nodes(pilot, 1)
    await pilot.stop_machines([node], signal.SIGKILL)
    successor = pilot.add_node(pilot.record.placements[node.name][-1].position)
    await _remove_nodes(pilot, [node], "replace", node.name, successor.name)
    await pilot.enroll_machines([successor])
    await _start_new_nodes(pilot, [successor])


async def revoke_nodes(pilot, nodes=None):
    """A node that is running continues to run."""
    nodes = nodes or choose_nodes(pilot, 1)
    await _remove_nodes(pilot, nodes, "revoke", *(node.name for node in nodes))
    await pilot.run_command("network", "publish")
    pilot.record.exclusions += [Exemption(node.name, time.time(), math.inf) for node in nodes]


async def _remove_nodes(pilot, nodes, *arguments):
    for node in nodes:
        pilot.removed_machines.add(node)
        pilot.record.revocation_times[node.name] = time.time()
        pilot.record.outages.append(Outage(node.name, "offline", time.time(), math.inf))
    await pilot.run_command("network", *arguments)


async def quarantine_sites(pilot):
    site_ids = sorted({pilot.get_station(node).site_id for node in choose_nodes(pilot, 3)})
    node_ids = [
        node.name for node in pilot.list_machines("node") if pilot.get_station(node).site_id in site_ids
    ]
    start_time = time.time()
    await pilot.run_command("network", "quarantine", *site_ids, "--reason", "road works")
    await pilot.run_command("network", "publish")
    publication_time = time.time()
    await pilot.wait_for_quakes(3)
    pilot.record.exclusions += [Exemption(node_id, publication_time, time.time()) for node_id in node_ids]
    await pilot.run_command("network", "release", *site_ids)
    await pilot.run_command("network", "publish")
    pilot.record.exemptions += [Exemption(node_id, start_time, time.time()) for node_id in node_ids]


async def change_settings(pilot):
    settings = tomllib.loads(await pilot.run_command("network", "settings"))
    settings["magnitude_min"] = round(pilot.random.uniform(1.5, 2.2), 3)
    settings_file = _build_path(pilot, "settings.toml")
    settings_file.write_text(tomli_w.dumps(settings))
    await pilot.run_command("network", "apply-settings", settings_file)
    await pilot.run_command("network", "publish")


async def rotate_key(pilot):
    backup_file = _build_path(pilot, "network.backup")
    await pilot.run_command("network", "rotate-key", backup_file, standard_input=_PASSPHRASE_INPUT)


async def reset_committee(pilot):
    await pilot.run_command("network", "publish", "--reset-committee")


async def restore_registry(pilot):
    """Lose the signing key and the registry after a publication that the backup lacks."""
    backup_file, server_directory = _build_path(pilot, "network.backup"), pilot.registrar.directory
    await pilot.run_command("network", "backup", backup_file, standard_input=_PASSPHRASE_INPUT)
    await change_settings(pilot)
    expected_settings = await pilot.run_command("network", "settings")
    async with kill_machines(pilot, [pilot.registrar, pilot.catalog]):
        lost_directory = server_directory.rename(_build_path(pilot, "lost-server"))
        server_directory.mkdir()
        arguments = ("restore", backup_file, "--roster", lost_directory / "roster.bin")
        await pilot.run_command("network", *arguments, standard_input=_PASSPHRASE_INPUT)
        for path in (lost_directory / "catalog", *lost_directory.glob("*.log")):
            shutil.move(path, server_directory)
    if await pilot.run_command("network", "settings") != expected_settings:
        raise PilotError("`network restore` lost the settings that were published after the backup")


@asynccontextmanager
async def roll_back_catalog(pilot):
    """Back the catalog up on entry. Lose its database on exit, and restore that backup."""
    backup_file = _build_path(pilot, "catalog.sqlite")
    await pilot.run_command("catalog", "backup", backup_file)
    yield
    async with kill_machines(pilot, [pilot.catalog]):
        for path in pilot.catalog.directory.glob("catalog/catalog.sqlite*"):
            path.unlink()
        await pilot.run_command("catalog", "restore", backup_file)
    await replace_operator(pilot)


async def restore_catalog(pilot):
    async with roll_back_catalog(pilot):
        await pilot.wait_for_quakes(2)


async def archive_picks(pilot):
    """Only the picks of earlier days are archived, so the command runs with its clock a day ahead."""
    arguments = ("archive", pilot.directory / ARCHIVE_DIRECTORY_NAME, "--keep-days=0")
    await pilot.run_command("catalog", *arguments, prefix=("faketime", "--exclude-monotonic", "tomorrow"))


async def replace_operator(pilot):
    old_token, new_name = pilot.operator_token, f"operator-{len(pilot.record.commands)}"
    for name in (await pilot.run_command("catalog", "list-operators")).split():
        await pilot.run_command("catalog", "revoke-operator", name)
    pilot.operator_token = (await pilot.run_command("catalog", "add-operator", new_name)).strip()
    try:
        await asyncio.to_thread(list, fetch_picks(pilot.catalog.url, old_token))
    except OSError:
        return
    raise PilotError("a revoked operator can still read picks")


async def read_reports(pilot):
    members_file = _build_path(pilot, "members.csv")
    await pilot.run_command("network", "list", "--output", members_file)
    await pilot.run_command("network", "history")
    await pilot.run_command("catalog", "history")
    events = await asyncio.to_thread(fetch_events, pilot.catalog.url)
    event_id = pilot.random.choice([event["event_id"] for event in events if not event["drill"]])
    await pilot.run_command("catalog", "export-event", event_id, _build_path(pilot, "export"))


async def send_drill(pilot):
    station = pilot.get_station(*choose_nodes(pilot, 1))
    await _send_order(pilot, "drill", f"--latitude={station.latitude}", f"--longitude={station.longitude}")


async def cancel_alert(pilot):
    """Cancel and explain one of the last six events, which are up to a minute old."""
    alerts = {alert["event_id"]: alert for alert in read_alerts(pilot.list_machines("subscribe")[0])}
    active = [alert for alert in alerts.values() if alert["status"] == "active" and not alert["drill"]]
    event_id = pilot.random.choice(active[-6:])["event_id"]
    pilot.record.cancelled_event_ids.append(event_id)
    await _send_order(pilot, "cancel", event_id)
    await _send_order(pilot, "explain", event_id, "en=It was thunder.")


async def _send_order(pilot, *arguments):
    options = [f"--gateway={gateway.url}" for gateway in pilot.list_machines("gateway") if gateway.process]
    await pilot.run_command("network", *arguments, "--yes", *options, is_required=False)


async def restart_machines(pilot, machines, signal_number=signal.SIGKILL):
    """The machines return with `pilot.command`."""
    async with kill_machines(pilot, machines, signal_number):
        for machine in machines:
            machine.command = pilot.command


def _build_path(pilot, name):
    return pilot.directory / f"{len(pilot.record.commands)}-{name}"
