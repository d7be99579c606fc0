"""The files that each release stored open whole. `record_files.py` made the archives."""

import asyncio
import contextlib
import csv
import hashlib
import json
import tarfile
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import pytest
from msgspec.structs import replace

from quakemesh.administration import invitations
from quakemesh.administration.network import Network
from quakemesh.administration.registrar import run_registrar
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import open_database
from quakemesh.catalog.rollout import select_withdrawn_releases
from quakemesh.catalog.server import run_catalog
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.config import GatewayConfig
from quakemesh.http.client import send_request
from quakemesh.member.address_store import read_peer_addresses
from quakemesh.member.uploader import Uploader
from quakemesh.node.config import NodeConfig
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.node.pick_log import PickLog
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.siren_history import FILE_NAME, RECEIVER_NAME, decode_history
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import read_roster
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, run_command, run_server
from support.catalog.commands import run_catalog_command
from support.ports import find_free_port
from support.waiting import wait_until
from tests.catalog.conftest import database_url, postgresql_server  # noqa: F401
from tests.catalog.nodes import start_node

GATEWAY_TOKEN = "gateway-token-of-the-pilot"
EVENTS_PATH = "/v1/events?include_drills=true&include_merged=true"
WAVEFORMS_PATH = "/fdsnws/dataselect/1/query?start=2020-01-01&end=2100-01-01"


@pytest.fixture(params=["0.1.0", "0.2.0", "07bd3b8", "0.3.0"])
def expected(tmp_path, request):
    """Unpack the files in `tmp_path`, and return what the release read from them."""
    with tarfile.open(Path(__file__).with_name(f"{request.param}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text())


def read_catalog_config(directory, **fields):
    return replace(read_toml(directory / "catalog.toml", CatalogConfig), port=find_free_port(), **fields)


@contextlib.asynccontextmanager
async def serve_catalog(config):
    """Yield a function that returns the JSON at a path, or None."""

    async def fetch_json(path, token):
        async with aiohttp.request(
            "GET", url + path, headers={"Authorization": f"Bearer {token}"}
        ) as response:
            return await response.json() if response.ok else None

    async with run_server(run_catalog(config), url := f"http://127.0.0.1:{config.port}"):
        yield fetch_json


def assert_contains(actual, expected):
    """Later releases may add fields."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            assert_contains(actual[name], value)
    elif isinstance(expected, list):
        for pair in zip(actual, expected, strict=True):
            assert_contains(*pair)
    else:
        assert actual == expected


async def assert_catalog_is_whole(config, expected, output_directory, rollout_state="stopped"):
    async with serve_catalog(config) as fetch_json:
        for path, response in expected["responses"].items():
            assert_contains(await fetch_json(path, expected["operator_token"]), response)
        for path, cells in expected.get("measured_cells", {}).items():
            areas = (await fetch_json(path, expected["operator_token"]))["areas"]
            names = ("latitude", "longitude", "site_count", "measured_peak")
            expected_cells = [{name: cell[name] for name in names} for cell in cells]
            assert_contains([cell for cell in areas if cell["site_count"]], expected_cells)
        assert await fetch_json("/v1/push-subscriptions", GATEWAY_TOKEN) == [["a" * 32, "{}"]]
        events = (await fetch_json(EVENTS_PATH, expected["operator_token"]))["events"]
        assert [event["event_id"] for event in events if event["shadow_mode"]] == expected.get(
            "shadow_ids", []
        )
        if "waveforms_sha256" in expected:  # Recordings and rollouts came with release 0.2.0.
            url, token = f"http://127.0.0.1:{config.port}{WAVEFORMS_PATH}", expected["operator_token"]
            waveforms = await asyncio.to_thread(send_request, url, None, 2**20, token=token)
            assert hashlib.sha256(waveforms).hexdigest() == expected["waveforms_sha256"]
            assert run_catalog_command(config, "rollout-status") == f"Release 90.0: {rollout_state}"
            with open_database(config) as database:
                assert database.read(select_withdrawn_releases) == {"90.0"}
    quake = next(event for event in expected["responses"][EVENTS_PATH]["events"] if not event["drill"])
    run_catalog_command(config, "export-event", quake["event_id"], output_directory)
    assert quake["event_id"] in (output_directory / "issued.jsonl").read_text()


async def test_catalog_is_migrated_in_place(expected, tmp_path):
    await assert_catalog_is_whole(read_catalog_config(tmp_path / "network"), expected, tmp_path / "export")


async def test_catalog_backup_is_restored(expected, tmp_path, database_url):  # noqa: F811
    config = read_catalog_config(
        tmp_path / "network", data_directory=tmp_path / "new", database_url=database_url
    )
    run_catalog_command(config, "restore", tmp_path / "catalog.backup", "--keep-operators")
    rollout_state = "paused by a restore; run `start-rollout` or `roll-back`"
    await assert_catalog_is_whole(config, expected, tmp_path / "export", rollout_state)


@pytest.mark.parametrize("directory_name", ["network", "restored"])
async def test_registry_and_its_backup_keep_members_history_and_codes(
    expected, tmp_path, directory_name, monkeypatch
):
    recording_time = (tmp_path / "expected.json").stat().st_mtime  # The code expires after 30 days.
    monkeypatch.setattr(invitations, "time", SimpleNamespace(time=lambda: recording_time))
    options = ("--directory", tmp_path / directory_name)
    if directory_name == "restored":
        arguments = ("restore", tmp_path / "network.backup", "--roster", tmp_path / "node/roster.bin")
        run_command("network", *arguments, "--keep-codes", *options, standard_input=PASSPHRASE_INPUT)
    assert run_command("network", "history", *options).startswith(expected["history"])
    run_command("network", "list", "--output", tmp_path / "now.csv", *options)
    assert_contains(
        *(
            list(csv.DictReader((tmp_path / name).read_text().splitlines()))
            for name in ("now.csv", "listed.csv")
        )
    )
    network, port = Network(tmp_path / directory_name), find_free_port()
    if "application_id" in expected:
        with network.open_registry("registrar") as registry:
            assert registry.applications.find_by_id(expected["application_id"]).submission.name == "Host"
    network.settings = replace(network.settings, registrar=replace(network.settings.registrar, port=port))
    async with run_server(run_registrar(network), url := f"http://127.0.0.1:{port}"):
        await wait_until(lambda: network.read_roster().catalog_key)
        arguments = (url, expected["unused_code"], "--directory", tmp_path / "newcomer")
        assert NODE_IDS[7] in await asyncio.to_thread(run_command, "enroll", *arguments)


async def test_members_read_their_settings_roster_peers_and_siren_history(expected, tmp_path):
    node = read_toml(tmp_path / "node/node.toml", NodeConfig)
    gateway = read_toml(tmp_path / "gateway/gateway.toml", GatewayConfig)
    for mesh, member_id in ((node.mesh, expected["node_id"]), (gateway.mesh, "gateway")):
        roster, key = read_roster(mesh.roster_file, mesh.network_key), read_signing_key(mesh.key_file)
        assert roster.get_node_id(roster.find_index_by_key(bytes(key.verify_key))) == member_id
        assert (len(roster), len(roster.sensor_indexes), len(roster.quarantined_indexes)) == (8, 6, 1)
    addresses = {int(peer): tuple(address) for peer, address in expected["peer_addresses"].items()}
    assert read_peer_addresses(node.mesh.peers_file) == addresses != {}
    history = decode_history((node.data_directory / FILE_NAME).read_bytes())
    sounded_ids = {state.warning_id for state in history.applied[RECEIVER_NAME] if state.alarm}
    assert sounded_ids == {state.warning_id for state in history.states}
    assert sounded_ids == {event_id for event_id, _ in expected["versions"]} - {
        *expected.get("shadow_ids", ())
    }


async def test_pick_log_refills_an_empty_catalog(expected, tmp_path):
    with contextlib.closing(PickLog(tmp_path / "node/data")) as log:
        batch, changes = log.read_batch(None), log.read_epoch_changes()
        assert (log.count_backlog(), log.read_receipt().cursor.entry_id) == (0, batch.last_entry_id)
    assert [change.successor.number for change in changes] == expected["epoch_numbers"]
    run_command("network", "publish", "--directory", tmp_path / "network")
    roster, token = Network(tmp_path / "network").read_roster(), expected["operator_token"]
    config = read_catalog_config(tmp_path / "network", data_directory=tmp_path / "new", operator_token=token)
    identity = (roster.find_index_by_id(expected["node_id"]), read_signing_key(tmp_path / "node/member.key"))
    uploader = Uploader(f"http://127.0.0.1:{config.port}", *identity, lambda: roster.catalog_key)

    async def fetch_sequences():
        return [pick["sequence"] for pick in (await fetch_json("/v1/picks", token))["picks"]]

    async with serve_catalog(config) as fetch_json, start_node(uploader, tmp_path / "node/data"):
        assert await wait_until(fetch_sequences) == expected["sequences"]
        for event_id, version in expected["versions"]:
            event = await fetch_json(f"/v1/events/{event_id}", token)
            assert version in [item["version"] for item in event["versions"]]


@pytest.mark.parametrize("expected", ["0.2.0", "07bd3b8", "0.3.0"], indirect=True)
def test_node_reads_its_recordings(expected, tmp_path):
    files = RecordingFiles(tmp_path / "node/data")
    files.mark_all_pending()
    durations_s = {
        event_id: round(sum(segment.duration_s for segment in files.read_recording(event_id).segments))
        for event_id in files.list_pending_ids()
    }
    events = expected["responses"][EVENTS_PATH]["events"]
    assert durations_s.keys() == {event["event_id"] for event in events if not event["drill"]}
    assert min(durations_s.values()) >= 75


@pytest.mark.parametrize("expected", ["0.3.0"], indirect=True)
def test_aggregator_reads_its_copies_of_picks(expected, tmp_path):
    picks = PickCopyFiles(tmp_path / "aggregator").read_batch(2**20).picks
    assert [pick.sequence for pick in picks] == expected["copied_sequences"] != []
