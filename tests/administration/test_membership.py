import os
import re
import shutil

import numpy as np
import pytest

from quakemesh.administration import membership, network
from quakemesh.administration.registrar import run_registrar
from quakemesh.catalog.config import CatalogConfig
from quakemesh.errors import InputError
from quakemesh.formats.stations_csv import read_stations, write_stations
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.config import GatewayConfig
from quakemesh.node.config import NodeConfig
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import MEMBER_COUNT_MAX
from quakemesh.protocol.roster_transfer import ROSTER_BYTES_MAX
from quakemesh.seismology.coverage import CoverageModel
from quakemesh.seismology.types import Station, StationTable
from support.administration.organizer import MEMBERS_CSV, NODE_IDS, PASSPHRASE_INPUT, run_command, run_server
from support.protocol.signing import build_members, sign_roster

MOVE_OPTIONS = ("--site", "school", "--latitude", "37.5", "--longitude", "-122.5", "--elevation-m", "3")


def test_starter_files_are_valid_and_match_the_roster(organizer):
    organizer.run_command("add-gateway", "gateway-1", "127.0.0.1:9471")
    organizer.register_members("home-2", "gateway-1")
    roster = organizer.publish_roster()

    catalog = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    node = read_toml(organizer.root / "home-2/node.toml", NodeConfig)
    gateway = read_toml(organizer.root / "gateway-1/gateway.toml", GatewayConfig)

    assert (
        catalog.network_key == node.mesh.network_key == gateway.mesh.network_key == roster.network_key.hex()
    )
    assert node.catalog_url == gateway.catalog_url == f"http://127.0.0.1:{catalog.port}"
    assert roster.get_public_key(0) == bytes(read_signing_key(node.mesh.key_file).verify_key)
    assert roster.get_member(0).station == Station("home-2", "site-2", 37.80, -122.24, 20)
    assert (roster.gateway_indexes, roster.get_address(1)) == ([1], ("127.0.0.1", gateway.mesh.port))
    assert not any(path.stat().st_mode & 0o007 for path in organizer.directory.iterdir())


def test_later_versions_keep_indexes_and_the_initial_epoch(organizer):
    organizer.register_members("home-5", "home-6", *NODE_IDS[:2])
    first = organizer.publish_roster()
    assert organizer.publish_roster().version == 1
    organizer.register_members(*NODE_IDS[2:5])
    organizer.run_command("move", "home-5", *MOVE_OPTIONS)

    second = organizer.publish_roster()

    assert (second.version, second.initial_epoch) == (2, first.initial_epoch)
    assert [second.get_node_id(index) for index in range(7)] == ["home-5", "home-6", *NODE_IDS[:5]]
    assert second.get_member(0).station == Station("home-5", "school", 37.5, -122.5, 0)
    assert first.get_member(0).station.site_id == "site-5", "a running node's memory map must not change"


def test_roster_has_rounded_positions(organizer):
    organizer.register_members("home-0")
    position = ("--latitude", "37.812345", "--longitude", "-122.234567", "--elevation-m", "23.4")
    organizer.run_command("move", "home-0", "--site", "school", *position)
    assert organizer.publish_roster().get_member(0).station == Station(
        "home-0", "school", 37.812, -122.235, 20
    )


def test_outdated_spreadsheet_undoes_neither_a_move_nor_a_replacement(organizer):
    organizer.run_command("move", "home-0", *MOVE_OPTIONS)
    organizer.run_command("replace", "home-1", "home-1b")

    output = organizer.import_members(MEMBERS_CSV + "=new;site-9;37,9;-122,3;0\n")

    assert "Members added: 1\n" in output
    assert "were not changed: home-0\n" in output
    assert "9 new, 1 revoked" in organizer.run_command("list", "--output", organizer.root / "list.csv")
    sites = {station.node_id: station.site_id for station in read_stations(organizer.root / "list.csv")}
    assert (sites["home-0"], sites["home-1b"], sites["=new"]) == ("school", "site-1", "site-9")


def test_invalid_row_rejects_the_whole_import(organizer):
    with pytest.raises(InputError, match=r"members\.csv, row 13: node_id is 'x+'; expected 1 to 48 bytes"):
        organizer.import_members(MEMBERS_CSV + f"valid;a;1;2;3\n{'x' * 49};b;1;2;3\n")
    assert "Members: 8 new" in organizer.run_command("list")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("create", "--server", "localhost"), "already exists"),
        (("create", "--server", "http://localhost"), "expected only a host name"),
        (("publish",), "at least one sensor"),
        (("revoke", "home-0", "nobody"), "no member has node_id 'nobody'"),
        (("replace", "home-0", "home-1"), "'home-1' is already in use"),
        (("move", "home-0", *MOVE_OPTIONS, "--latitude", "nan"), "latitude is nan"),
        (("add-gateway", "gateway-1", "127.0.0.1"), "expected HOST:PORT"),
        (("register", "home-0", "xyz", "--output", "unused"), "64 hexadecimal digits"),
        (("register", "home-0", "00" * 32, "--output", "unused"), "not an Ed25519 public key"),
        (("invite", "--output", "members.csv"), "already exists"),
        (("invite", "--output", "missing/codes.csv"), "No such file or directory"),
        (("cancel", "no such ID", "--yes"), "expected up to 16 letters and digits"),
        (("cancel", "abc", "--yes"), "no gateway"),
        (("explain", "abc", "It was thunder.", "--yes"), "expected en= or es="),
        (("explain", "abc", "en=" + "x" * 501, "--yes"), "has 501 characters"),
    ],
)
def test_refused_command_changes_nothing(organizer, monkeypatch, arguments, expected_message):
    monkeypatch.chdir(organizer.root)
    expected_files = {path: path.read_bytes() for path in organizer.root.rglob("*.*")}
    with pytest.raises(InputError, match=expected_message):
        organizer.run_command(*arguments)
    assert {path: path.read_bytes() for path in organizer.root.rglob("*.*")} == expected_files


def test_publication_refuses_a_roster_or_registry_that_went_back_in_time(organizer):
    network = organizer.network
    organizer.register_members("home-0")
    organizer.publish_roster()
    old_files = {path: path.read_bytes() for path in (network.roster_file, network.registry_file)}
    organizer.register_members("home-1")
    organizer.publish_roster()
    for (path, old_content), message in zip(
        old_files.items(), ("older than version 2", "registry is older"), strict=True
    ):
        content = path.read_bytes()
        path.write_bytes(old_content)
        organizer.run_command("move", "home-0", *MOVE_OPTIONS)
        with pytest.raises(InputError, match=message):
            organizer.publish_roster()
        path.write_bytes(content)


def test_restored_backup_continues_from_the_newest_roster(organizer):
    backup_file, roster_copy = organizer.root / "network.backup", organizer.root / "roster.bin"
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    assert (organizer.directory / "network.key").read_bytes().strip() not in backup_file.read_bytes()
    organizer.register_members("home-4", "home-3")
    roster_copy.write_bytes(organizer.publish_roster().data)
    shutil.rmtree(organizer.directory)

    with pytest.raises(InputError, match="passphrase is wrong"):
        organizer.run_command("restore", backup_file, "--roster", roster_copy, standard_input="wrong\n")
    organizer.run_command("restore", backup_file, "--roster", roster_copy, standard_input=PASSPHRASE_INPUT)
    organizer.register_members("home-0")
    roster = organizer.publish_roster()

    assert roster.version in range(1001, 2001)
    assert [roster.get_node_id(index) for index in range(len(roster))] == ["home-4", "home-3", "home-0"]


async def test_restore_revives_no_code_that_was_cancelled_after_the_backup(organizer):
    backup_file, roster_copy = organizer.root / "network.backup", organizer.root / "roster.bin"
    organizer.register_members("home-0")
    roster_copy.write_bytes(organizer.publish_roster().data)
    lost_code = organizer.invite_member("home-1")
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.invite_member("home-1")
    shutil.rmtree(organizer.directory)
    organizer.restore_backup(backup_file, roster_copy)

    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        with pytest.raises(InputError, match="the code is unknown"):
            await organizer.enroll_machine("stranger", lost_code)
        assert "home-1" in await organizer.enroll_machine("home-1", organizer.invite_member("home-1"))


def test_history_names_the_person_behind_sudo(organizer, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "treasurer")
    organizer.run_command("revoke", "home-3")
    assert organizer.run_command("history").endswith("Z  treasurer  revoke home-3\n")


def test_coverage_preview_names_the_members_without_a_quorum(tmp_path):
    path = tmp_path / "members.csv"
    path.write_text(MEMBERS_CSV + "farm;farm;38,5;-122,2;0\n")
    output = run_command("network", "coverage", path)
    assert "Covered: 8 of 9 members" in output
    assert output.endswith("within 7.5 km): 1 of 9 members\n  farm\n")


def test_coverage_preview_agrees_with_a_test_at_every_member(tmp_path):
    rng = np.random.default_rng(1)
    villages = [
        rng.normal(rng.uniform(37, 39, 2), rng.choice([0.002, 0.03]), (size, 2)) for size in range(1, 30)
    ]
    stations = [
        Station(f"n{index}", f"s{index}", *position, 0)
        for index, position in enumerate(np.vstack(villages).tolist())
    ]
    write_stations(tmp_path / "members.csv", stations)
    model = CoverageModel(StationTable.from_stations(stations), np.arange(len(stations)))
    levels = [model.classify_position(station.latitude, station.longitude) for station in stations]
    expected_counts = [levels.count(level) for level in ("full", "reduced", "none")]
    output = run_command("network", "coverage", tmp_path / "members.csv")
    assert all(expected_counts)
    assert list(map(int, re.findall(r"(\d+) of \d+ members", output))) == expected_counts


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_is_refused_in_the_directory_of_a_service_user(organizer):
    os.chown(organizer.directory / "network.toml", 1, 1)
    with pytest.raises(InputError, match="run this command as the owner"):
        organizer.run_command("publish")


def test_loopback_address_is_refused_in_a_network_of_several_machines(tmp_path):
    options = ("--directory", tmp_path / "network")
    run_command("network", "create", "--server", "quake.example.org", *options)
    with pytest.raises(InputError, match="resolves to 127"):
        run_command("network", "add-gateway", "gateway-1", "localhost:8471", *options)


def test_another_spelling_of_a_node_id_is_refused(organizer):
    with pytest.raises(InputError, match="expected the spelling 'home-1'"):
        organizer.run_command("replace", "home-0", "home-1 ")


def test_mode_is_that_of_the_published_roster(organizer):
    organizer.register_members(*NODE_IDS)
    organizer.publish_roster()
    organizer.run_command("mode", "shadow", "--yes")
    assert organizer.run_command("mode").startswith("Live mode")


def test_member_beyond_the_limit_is_refused_and_blocks_no_publication(organizer, monkeypatch):
    monkeypatch.setattr(membership, "MEMBER_COUNT_MAX", 5)
    with pytest.raises(InputError, match="has 5 members"):
        organizer.register_members(*NODE_IDS)
    assert len(organizer.publish_roster()) == 5


def test_roster_that_members_cannot_download_is_not_published(organizer, monkeypatch):
    organizer.register_members(*NODE_IDS[:5])
    monkeypatch.setattr(network, "ROSTER_BYTES_MAX", len(organizer.publish_roster().data))
    organizer.register_members(NODE_IDS[5])
    with pytest.raises(InputError, match="members download at most"):
        organizer.publish_roster()
    assert "Roster version: 1, with changes to publish" in organizer.run_command("list")


def test_download_limit_holds_the_largest_roster():
    small, large = (len(sign_roster(build_members(count)).data) for count in (10, 20))
    assert (large - small) / 10 * MEMBER_COUNT_MAX + 15 * 2**20 < ROSTER_BYTES_MAX
