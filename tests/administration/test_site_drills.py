"""A drill of chosen sites, and a notice, on a running network of real processes."""

import json
import time

import msgspec
import pytest

from quakemesh.administration.orders import build_site_drill
from quakemesh.errors import InputError
from quakemesh.http.client import send_request
from quakemesh.protocol.orders import sign_drill
from quakemesh.protocol.site_drills import SITE_COUNT_MAX
from quakemesh.warning.policy import Position
from quakemesh.warning.state import AlertVersion
from support.administration.organizer import NODE_IDS
from support.administration.pilot import Pilot
from support.gateway.network import Network
from support.waiting import wait_until


class SirenPilot(Pilot):
    """Each siren logs its drills, and has the lowest threshold."""

    async def enroll_nodes(self, node_ids):
        await super().enroll_nodes(node_ids)
        variables = "$QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL $QUAKEMESH_MAGNITUDE"
        commands = [
            json.dumps(["sh", "-c", f"echo {action} {variables} >> siren.log"])
            for action in ("sound", "cancel")
        ]
        for node_id in node_ids:
            (self.organizer.root / node_id / "siren.log").touch()
            with (self.organizer.root / node_id / "node.toml").open("a") as config_file:
                config_file.write(
                    "[siren]\nalarm_intensity = 1\ncommand = {}\ncancel_command = {}\n".format(*commands)
                )

    def read_siren_logs(self):
        return [
            (self.organizer.root / node_id / "siren.log").read_text().splitlines() for node_id in NODE_IDS[:5]
        ]


async def test_drill_sounds_only_at_its_sites_and_reaches_no_subscriber(organizer):
    pilot = SirenPilot(organizer)
    try:
        await pilot.start(NODE_IDS[:5])
        drill = await pilot.send_order("drill", "--site", "site-1", "--site", " site-3")
        assert drill.returncode == 0, drill.stderr
        event_id = drill.stdout.split()[1]
        await wait_until(lambda: sum(map(len, pilot.read_siren_logs())) >= 2)
        assert (await pilot.send_order("cancel", event_id)).returncode == 0
        await wait_until(lambda: sum(map(len, pilot.read_siren_logs())) >= 4)
        # Every node then has a later drill, so it has had its chance to sound the first.
        later_id = (await pilot.send_drill()).stdout.split()[1]
        await wait_until(
            lambda: all(f"sound {later_id} 1" in " ".join(lines) for lines in pilot.read_siren_logs())
        )
        expected_lines = [f"sound {event_id} 1 6.0", f"cancel {event_id} 1 6.0"]
        assert [lines[:-1] for lines in pilot.read_siren_logs()] == [
            [],
            expected_lines,
            [],
            expected_lines,
            [],
        ]
        feed = send_request(f"{pilot.gateway_url}/v1/cap").decode()
        assert later_id in feed and event_id not in feed
        output = organizer.run_command(
            "notice", "en=The drill is over.", "--gateway", pilot.gateway_url, "--yes"
        )
        assert "1 of 1 gateways accepted the notice" in output
        assert f"order drill {event_id} at site-1, site-3" in organizer.run_command("history")
    finally:
        await pilot.stop()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("--site", "Site_1"), "no active node at site 'Site_1'; did you mean 'site-1'"),
        (("--site", "site-7"), "no active node at site 'site-7'"),
        (("--site", "site-1", "--latitude", "37.8"), "either --latitude and --longitude, or --site"),
        ((), "either --latitude and --longitude, or --site"),
    ],
)
def test_invalid_drill_is_refused(organizer, arguments, message):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    with pytest.raises(InputError, match=message):
        organizer.run_command("drill", *arguments, "--yes")


def test_largest_drill_is_smaller_than_a_quake_and_names_no_site():
    network, site_ids = Network(), [f"school-{index}" for index in range(SITE_COUNT_MAX)]
    order = build_site_drill(network.roster, ["home-0"], depth_km=10.0, magnitude=6.0)
    drill = sign_drill(
        network.signing_key, network.roster.key_chain, order.event_id, order.solution, time.time(), site_ids
    )
    data = msgspec.msgpack.encode(drill)
    assert (
        len(data) < len(msgspec.msgpack.encode(network.issue_alert().certificate)) and b"school" not in data
    )
    positions = [Position(0, 0, alarm_intensity=10, site_id=site_id) for site_id in (*site_ids, "home-0", "")]
    assert [position.is_reached(AlertVersion(drill)) for position in positions] == [
        *len(site_ids) * [True],
        False,
        False,
    ]
