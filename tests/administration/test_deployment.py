"""The organizer's work on a running network of real processes."""

import asyncio
import json
import shutil
import sys

import pytest

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import find_event
from quakemesh.formats.toml_file import read_toml
from quakemesh.http.client import send_request
from quakemesh.protocol.roster import Roster, build_roster
from support.administration import later_release
from support.administration.organizer import NODE_IDS
from support.administration.pilot import Pilot
from support.waiting import wait_until


@pytest.fixture
async def pilot(organizer):
    pilot = Pilot(organizer)
    yield pilot
    await pilot.stop()


async def test_enrolled_network_issues_a_drill_and_cancels_it(organizer, pilot):
    await pilot.start(NODE_IDS[:5])

    drill = await pilot.send_drill()
    assert drill.returncode == 0, drill.stderr
    event_id = drill.stdout.split()[1]
    unknown = await pilot.send_order("cancel", "unknown", timeout_s=3)
    assert (unknown.returncode, "no recent event has this ID" in unknown.stderr) == (1, True)
    cancellation = await pilot.send_order("cancel", event_id)
    assert cancellation.returncode == 0, cancellation.stderr

    async def fetch_cancelled_events():
        url = f"{organizer.network.settings.catalog_url}/v1/events?include_drills=true"
        return [event for event in json.loads(send_request(url))["events"] if event["status"] == "cancelled"]

    (event,) = await wait_until(fetch_cancelled_events)
    assert (event["event_id"], event["drill"]) == (event_id, True)
    assert f"order cancellation {event_id}" in organizer.run_command("history")
    texts = ("en=It was a drill.", "ES=Fue un simulacro.")
    output = organizer.run_command("explain", event_id, *texts, "--gateway", pilot.gateway_url, "--yes")
    assert "1 of 1 gateways accepted" in output


async def test_order_succeeds_directly_after_a_key_rotation(organizer, pilot):
    pilot.roster_poll_interval_s = 3600
    await pilot.start(NODE_IDS[:5])

    await asyncio.to_thread(organizer.rotate_key, "new.backup")
    drill = await pilot.send_drill()

    assert drill.returncode == 0, drill.stderr


async def test_running_and_offline_members_follow_enrollments_a_rotation_and_a_quarantine(organizer, pilot):
    await pilot.start(NODE_IDS[2:])
    await pilot.start_subscriber()
    await pilot.enroll_nodes(NODE_IDS[:2])
    await pilot.start_nodes(NODE_IDS[:2])
    old_directory = shutil.copytree(
        organizer.directory, organizer.root / "old", ignore=shutil.ignore_patterns("catalog")
    )
    await pilot.stop_processes(NODE_IDS[:1])

    organizer.run_command("quarantine", "site-3")
    await asyncio.to_thread(organizer.rotate_key, "new.backup")
    await pilot.wait_for_roster(["gateway", *NODE_IDS[1:]])
    await pilot.start_nodes(NODE_IDS[:1])
    await pilot.wait_for_roster(NODE_IDS[:1])

    assert "invalid order signature" in (await pilot.send_drill(directory=old_directory, timeout_s=5)).stderr
    drill = await pilot.send_drill()
    assert drill.returncode == 0, drill.stderr
    alert = await pilot.play_quake()
    assert alert["evidence"] == []
    # home-3 is one of the two nodes nearest to the epicenter.
    with open_database(read_toml(organizer.directory / "catalog.toml", CatalogConfig)) as database:
        event = await wait_until(lambda: database.read(find_event, alert["event_id"]))
    node_ids = {organizer.read_roster().get_node_id(pick.node_index) for pick in event.alert.evidence}
    assert len(node_ids - {"home-3"}) == len(node_ids) >= 4
    await pilot.wait_for_metric("home-3", "picks_total 1.0")


async def test_network_alerts_while_its_nodes_are_upgraded_in_pairs(organizer, pilot):
    await pilot.start(NODE_IDS)
    await pilot.start_subscriber()
    roster, key = organizer.read_roster(), organizer.network.read_signing_key()
    members = list(map(roster.get_member, range(len(roster))))
    successor = Roster(
        build_roster(key, members, roster.version + 1, roster.initial_epoch), roster.network_key
    )
    organizer.network.write_roster(later_release.extend_roster(successor, key))
    await pilot.wait_for_roster(["gateway", *NODE_IDS])

    for offset in range(0, len(NODE_IDS), 2):
        node_ids = NODE_IDS[offset : offset + 2]
        await pilot.stop_processes(node_ids)
        if offset == 4:
            await pilot.play_quake()
        drill = await pilot.send_drill()
        assert drill.returncode == 0, drill.stderr
        await pilot.start_nodes(node_ids, (sys.executable, later_release.__file__))

    assert len({alert["event_id"] for alert in pilot.list_quake_alerts()}) == 1
    assert {"Ack", "Heartbeat", "PickReport"} <= {path.stem for path in organizer.root.glob("*/*.extended")}
