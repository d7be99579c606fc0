"""`network restore` with a roster that is out of date, or without one."""

import asyncio
import contextlib
import random
import shutil

import pytest
from msgspec.structs import replace

from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.member.endpoint import open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.node.config import NodeConfig
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, run_server
from support.ports import find_free_port
from support.waiting import wait_until


@pytest.fixture
def old_files(organizer):
    """A backup and a roster with six members. Only home-0 has an address."""
    backup_file, roster_file = organizer.root / "network.backup", organizer.root / "old-roster.bin"
    organizer.register_members(*NODE_IDS[:6])
    organizer.run_command("set-address", "home-0", f"127.0.0.1:{find_free_port()}")
    roster_file.write_bytes(organizer.publish_roster().data)
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    return backup_file, roster_file


def delete_server(organizer):
    """Return the path of the only copy of the last roster, which is that of home-0."""
    roster_file = shutil.copy(organizer.network.roster_file, organizer.root / "home-0")
    shutil.rmtree(organizer.directory)
    return roster_file


def run_member(organizer):
    config = read_toml(organizer.root / "home-0/node.toml", NodeConfig).mesh
    config = replace(config, host="127.0.0.1", port=None, registrar_url=None)
    return open_endpoint(config, Environment(), lambda _effects: None)


@pytest.mark.parametrize("is_member_online_at_restore", [True, False])
async def test_newer_roster_of_a_member_is_adopted(organizer, old_files, is_member_online_at_restore):
    organizer.run_command("revoke", "home-5")
    organizer.register_members("home-6")
    organizer.run_command("quarantine", "site-1")
    lost_roster = organizer.publish_roster("--reset-committee")
    delete_server(organizer)

    async with contextlib.AsyncExitStack() as stack:
        if is_member_online_at_restore:
            await stack.enter_async_context(run_member(organizer))
        await asyncio.to_thread(organizer.restore_backup, *old_files)
        if not is_member_online_at_restore:
            await stack.enter_async_context(run_member(organizer))
        organizer.register_members("home-7")
        organizer.run_command("quarantine", "site-2")
        organizer.run_command("mode", "shadow", "--yes")
        roster = await asyncio.to_thread(organizer.publish_roster)

    assert roster.version > lost_roster.version
    assert list(map(roster.get_node_id, range(len(roster)))) == NODE_IDS
    assert roster.is_revoked(5) and roster.is_shadow_mode
    assert roster.quarantined_indexes.tolist() == [1, 2]
    assert roster.initial_epoch == lost_roster.initial_epoch


@pytest.mark.parametrize("has_pending_change", [True, False])
def test_roster_that_is_copied_in_after_the_restore_is_merged(organizer, old_files, has_pending_change):
    organizer.run_command("set-address", "home-1", f"127.0.0.1:{find_free_port()}")
    organizer.run_command("mode", "shadow", "--yes")
    lost_roster = organizer.publish_roster()
    newest_file = delete_server(organizer)
    organizer.restore_backup(*old_files)
    shutil.copy(newest_file, organizer.directory)
    if not has_pending_change:
        organizer.publish_roster()
        assert "Shadow mode" in organizer.run_command("list")
    position = ("--latitude=37.8", "--longitude=-122.2", "--elevation-m=0")
    organizer.run_command("move", "home-1", "--site", "school", *position)
    roster = organizer.publish_roster()
    assert roster.is_shadow_mode and roster.get_address(1) == lost_roster.get_address(1)
    assert roster.get_member(1).station.site_id == "school"
    assert "interrupted" not in organizer.run_command("history")


def test_only_changes_after_the_restore_override_a_later_roster(organizer, old_files):
    def move_node(node_id, site_id):
        position = ("--latitude=37.8", "--longitude=-122.2", "--elevation-m=0")
        organizer.run_command("move", node_id, "--site", site_id, *position)

    move_node("home-1", "mistake")
    organizer.run_command("backup", backup_file := organizer.root / "later", standard_input=PASSPHRASE_INPUT)
    move_node("home-1", "school")
    organizer.register_members("home-6")
    organizer.publish_roster()
    newest_file = delete_server(organizer)
    organizer.restore_backup(backup_file, old_files[1])
    move_node("home-6", "school")
    shutil.copy(newest_file, organizer.directory)
    roster = organizer.publish_roster()
    assert [roster.get_member(index).station.site_id for index in (1, 6)] == ["school"] * 2


def test_registry_is_not_locked_during_a_query(organizer, old_files, monkeypatch):
    def enroll_during_query(roster, *_arguments):
        organizer.register_members("home-6")
        return roster

    delete_server(organizer)
    organizer.restore_backup(*old_files)
    monkeypatch.setattr("quakemesh.administration.publication.fetch_newest_roster", enroll_during_query)
    assert len(organizer.publish_roster("--reset-committee")) == 7


async def test_registrar_catches_up_without_a_pending_change(organizer, old_files):
    organizer.register_members("home-6")
    lost_version = organizer.publish_roster().version
    delete_server(organizer)
    organizer.restore_backup(*old_files)
    network = organizer.network
    async with run_member(organizer), run_server(run_registrar(network), network.settings.registrar.url):
        await wait_until(lambda: organizer.read_roster().version == lost_version)


def test_version_is_not_reused_if_no_member_answers(organizer, old_files):
    lost_version = organizer.publish_roster("--reset-committee").version
    delete_server(organizer)
    organizer.restore_backup(*old_files)
    organizer.run_command("mode", "shadow", "--yes")
    assert organizer.publish_roster().version > lost_version


def test_two_restores_from_one_roster_use_different_versions(organizer, old_files):
    versions = set()
    for seed in range(2):
        random.seed(seed)
        shutil.rmtree(organizer.directory)
        organizer.restore_backup(*old_files)
        versions.add(organizer.publish_roster("--reset-committee").version)
    assert len(versions) == 2


async def test_retired_key_is_refused_despite_a_roster_from_before_the_rotation(organizer, old_files):
    organizer.rotate_key("new.backup")
    delete_server(organizer)
    async with run_member(organizer) as endpoint:
        with pytest.raises(InputError, match="holds a retired key"):
            await asyncio.to_thread(organizer.restore_backup, *old_files)
        assert endpoint.node.counters["sent.BlockFragment"] == 0


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_quarantine_of_a_site_without_an_active_node_is_restored(organizer, old_files, is_in_backup):
    backup_file, _ = old_files
    organizer.run_command("quarantine", "site-5")
    if is_in_backup:
        backup_file.unlink()
        organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.run_command("replace", "home-5", "successor")
    organizer.publish_roster("--reset-committee")
    organizer.restore_backup(backup_file, delete_server(organizer))
    organizer.run_command("replace", "home-5", "successor")
    assert "1 quarantined" in organizer.run_command("list")


def test_backup_is_restored_before_the_first_roster(organizer):
    backup_file = organizer.root / "network.backup"
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    shutil.rmtree(organizer.directory)
    with pytest.raises(InputError, match="--no-roster"):
        organizer.run_command("restore", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.run_command("restore", backup_file, "--no-roster", standard_input=PASSPHRASE_INPUT)
    organizer.register_members(*NODE_IDS)
    assert len(organizer.publish_roster()) == len(NODE_IDS)


def test_move_of_a_member_that_was_imported_again_is_kept(organizer, old_files):
    row = "node_id,site_id,latitude,longitude,elevation_m\nlate,shop,37.81,-122.21,0\n"
    organizer.import_members(row)
    organizer.register_members("late")
    organizer.publish_roster()
    newest_file = delete_server(organizer)
    organizer.restore_backup(*old_files)
    organizer.import_members(row)
    organizer.run_command(
        "move", "late", "--site=school", "--latitude=37.8", "--longitude=-122.2", "--elevation-m=0"
    )
    shutil.copy(newest_file, organizer.directory)
    assert organizer.publish_roster().get_member(6).station.site_id == "school"


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_revoked_gateway_is_replaced_with_a_gateway(organizer, old_files, is_in_backup):
    backup_file, _ = old_files
    organizer.run_command("add-gateway", "gateway", f"127.0.0.1:{find_free_port()}")
    organizer.register_members("gateway")
    if is_in_backup:
        backup_file.unlink()
        organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.run_command("revoke", "gateway")
    organizer.publish_roster()
    organizer.restore_backup(backup_file, delete_server(organizer))
    organizer.run_command("replace", "gateway", "successor")
    organizer.register_members("successor")
    assert organizer.publish_roster().get_member(7).is_gateway


def test_roster_lists_its_recent_changes_of_quarantines_and_settings(organizer, old_files):
    (settings_file := organizer.root / "settings.toml").write_text("evidence_margin = 2.0")
    organizer.run_command("quarantine", "site-5")
    organizer.publish_roster()
    organizer.run_command("apply-settings", settings_file)
    organizer.publish_roster()
    organizer.register_members(NODE_IDS[6])
    changes = organizer.publish_roster().timeline.detection_changes
    assert [change[1:] for change in changes] == [(("site-5",), {}), ((), {"evidence_margin": 0.0})]
