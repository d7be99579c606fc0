"""A pilot network of real processes, set up with only the documented commands and the generated files."""

import contextlib
import json
import subprocess
import sys

import pytest

from quakemesh.node.http_request import send_request
from tests.administration.organizer import NODE_IDS, is_healthy
from tests.ports import find_free_port
from tests.waiting import wait_until

COMMAND = (sys.executable, "-m", "quakemesh")


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as stack:

        def start_process(directory, *arguments):
            process = stack.enter_context(subprocess.Popen([*COMMAND, *arguments], cwd=directory))
            stack.callback(process.kill)

        yield start_process


async def start_pilot(organizer, start_process):
    """Return the gateway's URL once it can warn."""

    async def is_published():
        return organizer.network.roster_file.exists()

    start_process(organizer.directory, "network", "serve")
    await wait_until(lambda: is_healthy(organizer.network.settings.registrar.url))
    organizer.run_command("add-gateway", "gateway", f"127.0.0.1:{find_free_port()}")
    await organizer.enroll_machine("gateway", organizer.invite_member("gateway"))
    config_file, http_port = organizer.root / "gateway/gateway.toml", find_free_port()
    config_file.write_text(
        config_file.read_text().replace("port = 8470", f"port = {http_port}\nworker_count = 1")
    )
    for node_id in NODE_IDS[:5]:
        await organizer.enroll_machine(node_id, organizer.invite_member(node_id), "--port", find_free_port())
    await wait_until(is_published)
    start_process(organizer.directory, "catalog")
    start_process(organizer.root / "gateway", "gateway")
    for node_id in NODE_IDS[:5]:
        start_process(organizer.root / node_id, "node")
    gateway_url = f"http://127.0.0.1:{http_port}"
    await wait_until(lambda: is_healthy(gateway_url))
    return gateway_url


async def test_enrolled_network_issues_a_drill_and_cancels_it(organizer, start_process):
    gateway_url = await start_pilot(organizer, start_process)

    def send_order(*arguments, timeout_s=60):
        command = [
            *COMMAND,
            "network",
            *arguments,
            "--yes",
            "--gateway",
            gateway_url,
            f"--timeout={timeout_s}",
        ]
        return subprocess.run(command, cwd=organizer.directory, capture_output=True, text=True)

    drill = send_order("drill", "--latitude", "37.8", "--longitude", "-122.2")
    assert drill.returncode == 0, drill.stderr
    event_id = drill.stdout.split()[1]
    unknown = send_order("cancel", "unknown", timeout_s=1)
    assert (unknown.returncode, "no confirmation within 1 s" in unknown.stderr) == (1, True)
    cancellation = send_order("cancel", event_id)
    assert cancellation.returncode == 0, cancellation.stderr

    async def fetch_cancelled_events():
        url = f"{organizer.network.settings.catalog_url}/v1/events?include_drills=true"
        return [event for event in json.loads(send_request(url))["events"] if event["status"] == "cancelled"]

    (event,) = await wait_until(fetch_cancelled_events)
    assert (event["event_id"], event["drill"]) == (event_id, True)
    assert f"order cancellation {event_id}" in organizer.run_command("history")
