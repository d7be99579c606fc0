"""Records the files that a release stores, and what that release reads from them, in an archive.

It runs a pilot of real processes with the release's own code and test harness. In a checkout of the release:

    PYTHONPATH=. ./run python PATH/TO/record_files.py OUTPUT.tar.xz

This version is for 0.3.0. The commit that added an earlier archive has the version that made it.
The keys in the archive belong to that pilot alone.
"""

import asyncio
import hashlib
import json
import re
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import aiohttp
from nacl.signing import SigningKey

from quakemesh.administration.join.applications import Submission
from quakemesh.member.address_store import read_peer_addresses
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.node.pick_log import PickLog
from quakemesh.upgrade.repository import sign_release
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, Organizer
from support.administration.pilot import Pilot
from support.catalog.commands import run_quakemesh
from support.ports import find_free_port
from support.waiting import wait_until

GATEWAY_TOKEN = "gateway-token-of-the-pilot"
EVENTS_PATH = "/v1/events?include_drills=true&include_merged=true"
WAVEFORMS_PATH = "/fdsnws/dataselect/1/query?start=2020-01-01&end=2100-01-01"


class SirenPilot(Pilot):
    async def start_nodes(self, node_ids):
        roster = self.organizer.read_roster()
        for node_id in node_ids:
            if node_id != roster.get_node_id(roster.initial_epoch.members[0]):  # Samples do not compress.
                path = self.organizer.root / node_id / "node.toml"
                path.write_text("records_waveforms = false\n" + path.read_text())
            append_text(self.organizer.root / node_id / "node.toml", '[siren]\ncommand = ["true"]\n')
        await super().start_nodes(node_ids)


def append_text(path, text):
    path.write_text(path.read_text() + text)


def run_catalog_command(organizer, *arguments):
    return run_quakemesh("catalog", *arguments, "--config", organizer.directory / "catalog.toml")


async def send_request(organizer, path, token="", method="GET", body=None):
    url, headers = organizer.network.settings.catalog_url + path, {"Authorization": f"Bearer {token}"}
    async with aiohttp.request(method, url, headers=headers, data=body, raise_for_status=True) as response:
        return await response.read()


async def record_shadow_quake(organizer, pilot):
    """Return its event ID."""
    organizer.run_command("mode", "shadow", standard_input="y\n")
    organizer.run_command("publish")
    await pilot.wait_for_roster([*NODE_IDS[:7], "gateway"])
    pilot.origin_time = time.time()
    await asyncio.sleep(120)
    organizer.run_command("mode", "live", standard_input="y\n")
    organizer.run_command("publish")
    await pilot.wait_for_roster([*NODE_IDS[:7], "gateway"])
    return json.loads(await send_request(organizer, EVENTS_PATH))["events"][0]["event_id"]


async def operate_network(organizer, pilot):
    """Cause every kind of stored record, and return the ID of a committee member."""
    await pilot.play_quake()
    await pilot.send_order("cancel", (await pilot.send_drill()).stdout.split()[1])
    await asyncio.sleep(20)  # The last versions and the associators' snapshots follow the alert.
    await send_request(organizer, f"/v1/push-subscriptions/{'a' * 32}", GATEWAY_TOKEN, "PUT", b"{}")
    roster = organizer.read_roster()
    member_id, peer_id, *_, revoked_id = map(roster.get_node_id, roster.initial_epoch.members)
    await pilot.stop_processes([revoked_id])

    async def has_epoch_change():
        return len(await send_request(organizer, "/v1/roster/epochs")) > 1

    await wait_until(has_epoch_change, 600)
    organizer.run_command("revoke", revoked_id)
    # A node stores only those addresses of its peers that differ from the roster's.
    organizer.run_command("set-address", peer_id, f"127.0.0.1:{find_free_port()}")
    organizer.run_command("quarantine", member_id.replace("home", "site"))
    await asyncio.to_thread(organizer.rotate_key, "rotation.backup")

    async def is_reviewed():
        await asyncio.sleep(1)
        return b"quakemesh_catalog_review_windows 0.0" in await send_request(organizer, "/metrics")

    await wait_until(is_reviewed, 600)
    await wait_until((organizer.root / member_id / "member.peers.json").exists)
    return member_id


async def record_files(root):
    organizer = Organizer(root)
    append_text(organizer.directory / "catalog.toml", f'gateway_token = "{GATEWAY_TOKEN}"\n')
    pilot = SirenPilot(organizer)
    try:
        await pilot.start(NODE_IDS[:7])
        await pilot.start_subscriber()
        shadow_id = await record_shadow_quake(organizer, pilot)
        member_id = await operate_network(organizer, pilot)
        await wait_until(lambda: len(list((root / member_id).rglob("*.delivered"))) == 2, 600)
        (wheel_file := root / "quakemesh-90.0-py3-none-any.whl").touch()
        sign_release(
            organizer.directory / "catalog/releases", [SigningKey.generate()], wheel_file, wheel_file
        )
        run_catalog_command(organizer, "start-rollout", "90.0")
        run_catalog_command(organizer, "roll-back")
        token = run_catalog_command(organizer, "add-operator", "operator")
        events = json.loads(await send_request(organizer, EVENTS_PATH))["events"]
        paths = [EVENTS_PATH, "/v1/picks", *(f"/v1/events/{event['event_id']}" for event in events)]
        paths += [f"/v1/events/{event['event_id']}/delivery" for event in events]
        map_paths = [
            f"/v1/events/{item['event_id']}/shaking?detailed=true" for item in events if not item["drill"]
        ]
        maps = {path: json.loads(await send_request(organizer, path, token)) for path in map_paths}
        responses = {path: json.loads(await send_request(organizer, path, token)) for path in paths}
        waveforms = await send_request(organizer, WAVEFORMS_PATH, token)
    finally:
        await pilot.stop()
    code = organizer.invite_member(NODE_IDS[7])
    with organizer.network.open_registry("registrar") as registry:
        application_id = registry.applications.add_submission(
            Submission("Host", "host@example.org", 37.8, -122.2)
        )
    copy_directories = [root / name / "data" for name in NODE_IDS[:7] if name != member_id]
    copy_directory = next(path for path in copy_directories if (path / "pick-copies").exists())
    (copies := PickCopyFiles(copy_directory.rename(root / "aggregator"))).mark_all_pending()
    run_catalog_command(organizer, "backup", root / "catalog.backup")
    organizer.run_command("backup", root / "network.backup", standard_input=PASSPHRASE_INPUT)
    organizer.run_command("list", "--output", root / "listed.csv")
    log = PickLog((root / member_id).rename(root / "node") / "data")
    batch, changes = log.read_batch(None), log.read_epoch_changes()
    log.close()
    expected = {
        "operator_token": token,
        "responses": responses,
        "measured_cells": {
            path: [cell for cell in item["areas"] if cell["site_count"]] for path, item in maps.items()
        },
        "application_id": application_id,
        "copied_sequences": [pick.sequence for pick in copies.read_batch(2**20).picks],
        "shadow_ids": [shadow_id],
        "waveforms_sha256": hashlib.sha256(waveforms).hexdigest(),
        "unused_code": code,
        "history": organizer.run_command("history"),
        "node_id": member_id,
        "sequences": [pick.sequence for pick in batch.picks],
        "versions": [[item.alert.event_id, item.alert.version] for item in batch.certificates],
        "peer_addresses": read_peer_addresses(root / "node/member.peers.json"),
        "epoch_numbers": [change.successor.number for change in changes],
    }
    (root / "expected.json").write_text(json.dumps(expected, indent=1))


def omit_logs(member):
    return None if re.fullmatch(r"\w+/\w+\.(log|out)", member.name) else member


def main():
    names = (
        "network",
        "node",
        "aggregator",
        "gateway",
        "catalog.backup",
        "network.backup",
        "listed.csv",
        "expected.json",
    )
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(record_files(Path(directory)))
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for name in names:
                archive.add(Path(directory, name), name, filter=omit_logs)


if __name__ == "__main__":
    main()
