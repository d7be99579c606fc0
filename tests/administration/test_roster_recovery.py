"""A roster that only an offline member had when the restored server published."""

import asyncio
import contextlib
import random
import shutil
import time
import zlib
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from nacl.public import SealedBox
from nacl.signing import VerifyKey

from quakemesh.administration import committee
from quakemesh.administration.registrar import run_registrar
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.server import run_catalog
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.config import GatewayConfig
from quakemesh.http.client import send_request
from quakemesh.member.endpoint import open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.member.roster_offer import RosterOfferQueue
from quakemesh.member.roster_sync import run_roster_sync
from quakemesh.node.config import NodeConfig
from quakemesh.protocol.epoch_keys import build_key_ids, get_appointed_key_ids
from quakemesh.protocol.picks import sign_pick
from quakemesh.protocol.roster import read_roster
from quakemesh.protocol.roster_transfer import LOST_ROSTER_PATH, RosterBlocks
from quakemesh.seismology.types import Trigger
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, run_server
from support.catalog.network import Network
from support.ports import find_free_port
from support.waiting import wait_until
from tests.catalog.nodes import deliver_picks

POSITION = ("--latitude=37.8", "--longitude=-122.2", "--elevation-m=0")


@pytest.fixture
def restore_server(organizer):
    """Returns a function that leaves the last roster only with the given members."""
    backup_file, roster_file = organizer.root / "network.backup", organizer.root / "old-roster.bin"
    organizer.register_members(*NODE_IDS[:6])
    roster_file.write_bytes(organizer.publish_roster().data)
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)

    def restore_server(*node_ids, resets_committee=True):
        organizer.publish_roster(*["--reset-committee"] * resets_committee)
        for node_id in node_ids:
            shutil.copy(organizer.network.roster_file, organizer.root / node_id)
        shutil.rmtree(organizer.directory)
        organizer.restore_backup(backup_file, roster_file)

    return restore_server


@contextlib.asynccontextmanager
async def run_services(organizer):
    network, config = organizer.network, read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    async with (
        run_server(run_catalog(config), network.settings.catalog_url),
        run_server(run_registrar(network), network.settings.registrar.url),
    ):
        yield


@contextlib.asynccontextmanager
async def run_member(organizer, node_id):
    """Yields the mesh node and its synchronization task. The server has no address for this member."""
    config = read_toml(organizer.root / node_id / "node.toml", NodeConfig)
    mesh_config = replace(config.mesh, host="127.0.0.1", port=0, roster_poll_interval_s=0.1)
    without_probes = replace(mesh_config, registrar_url=None)
    async with open_endpoint(without_probes, Environment(), lambda _effects: None) as endpoint:
        task = asyncio.create_task(run_roster_sync(mesh_config, config.catalog_url, endpoint))
        try:
            yield endpoint.node, task
        finally:
            task.cancel()
            await asyncio.wait([task])


async def test_revocation_and_move_return_with_the_only_member_that_has_them(organizer, restore_server):
    organizer.run_command("revoke", "home-5")
    for node_id in ("home-1", "home-2"):
        organizer.run_command("move", node_id, "--site=school", *POSITION)
    organizer.run_command("mode", "shadow", "--yes")
    restore_server("home-0")
    organizer.run_command("move", "home-2", "--site=library", *POSITION)
    organizer.run_command("revoke", "home-4")
    organizer.publish_roster("--reset-committee")
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        await wait_until(lambda: node.roster.is_revoked(4) and node.roster.is_revoked(5))
    assert [node.roster.get_member(index).station.site_id for index in (1, 2)] == ["school", "library"]
    assert not node.roster.is_shadow_mode


async def test_every_change_returns_before_the_first_publication(organizer, restore_server):
    organizer.run_command("mode", "shadow", "--yes")
    restore_server("home-0")
    async with run_services(organizer), run_member(organizer, "home-0"):
        await wait_until(lambda: organizer.read_roster().is_shadow_mode)
    assert organizer.publish_roster("--reset-committee").is_shadow_mode


async def test_unknown_member_gets_its_unused_index_back(organizer, restore_server):
    organizer.register_members("home-6")
    restore_server("home-6")
    version = organizer.publish_roster("--reset-committee").version
    async with run_services(organizer), run_member(organizer, "home-6") as (node, task):
        await wait_until(lambda: node.roster.version > version)
        assert node.roster.get_node_id(node.node_index) == "home-6" and not task.done()


async def test_member_whose_index_was_reused_restarts_with_another(organizer, restore_server):
    organizer.register_members("home-6")
    restore_server("home-6")
    organizer.register_members("home-7")
    organizer.publish_roster("--reset-committee")
    async with run_services(organizer):
        async with run_member(organizer, "home-6") as (_, task):
            with pytest.raises(InputError, match="index 7 instead of 6"):
                await asyncio.wait_for(task, 30)
        async with run_member(organizer, "home-6") as (node, _):
            assert (node.node_index, node.roster.get_node_id(6)) == (7, "home-7")
    assert organizer.publish_roster("--reset-committee").timeline.former_indexes == ((7, 6),)


@pytest.mark.parametrize("seeds", [(0, 1), (1, 0)])
async def test_roster_of_an_earlier_restore_is_recovered(organizer, restore_server, seeds):
    random.seed(seeds[0])
    restore_server()
    organizer.run_command("revoke", "home-5")
    organizer.publish_roster("--reset-committee")
    random.seed(seeds[1])
    restore_server("home-0")
    organizer.run_command("revoke", "home-4")
    organizer.publish_roster("--reset-committee")
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        await wait_until(lambda: node.roster.is_revoked(4) and node.roster.is_revoked(5))


async def test_picks_saved_under_a_former_index_reach_the_catalog(tmp_path):
    async with (network := Network(tmp_path)).serve_catalog():
        picks = [
            sign_pick(network.keys[0], 1, sequence, Trigger(time.time(), 0.1, 0.9)) for sequence in (1, 2)
        ]
        await deliver_picks(network.create_uploader(0), tmp_path / "node", [*picks, network.build_pick(2)])
        assert await network.fetch_pick_keys() == [
            (network.roster.get_node_id(0), 1),
            (network.roster.get_node_id(0), 2),
        ]


async def test_roster_of_a_retired_key_is_refused(organizer, restore_server):
    organizer.run_command("revoke", "home-5")
    lost_roster = organizer.publish_roster("--reset-committee")
    restore_server()
    await asyncio.to_thread(organizer.rotate_key, "new.backup")
    current = organizer.read_roster()
    blocks = [zlib.compress(block) for block in RosterBlocks(lost_roster).blocks]
    body = SealedBox(VerifyKey(current.current_key).to_curve25519_public_key()).encrypt(
        msgspec.msgpack.encode(blocks)
    )
    url = f"{organizer.network.settings.registrar.url}{LOST_ROSTER_PATH}/{current.version + 1}"
    async with run_services(organizer):
        with pytest.raises(OSError, match="not signed with the current key"):
            await asyncio.to_thread(send_request, url, body)
    assert "revoked" not in organizer.run_command("list")


async def test_lost_committee_resets_are_vouched_for_and_superseded(organizer, restore_server):
    organizer.publish_roster("--reset-committee")
    restore_server("home-0")
    organizer.register_members("home-6")
    organizer.publish_roster()
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        lost_epochs = node.roster.root_epochs
        await wait_until(lambda: node.roster.initial_epoch.number > lost_epochs[-1].number)
    assert set(lost_epochs) < set(node.roster.root_epochs)
    assert node.chain.current == node.roster.initial_epoch
    organizer.register_members("home-7")
    assert organizer.publish_roster().initial_epoch == node.roster.initial_epoch


async def test_recovery_keeps_the_keys_that_a_lost_reset_appointed(organizer, restore_server):
    organizer.register_members("home-6")
    organizer.run_command("revoke", "home-0", "home-1")
    lost_roster = organizer.publish_roster("--reset-committee")
    assert 6 in (epoch := lost_roster.initial_epoch).members
    restore_server("home-6")
    organizer.register_members("home-7")
    organizer.publish_roster()
    async with run_services(organizer), run_member(organizer, "home-6") as (_, task):
        with pytest.raises(InputError, match="index 7 instead of 6"):
            await asyncio.wait_for(task, 30)
    roster = organizer.network.read_roster()
    assert (
        get_appointed_key_ids(roster)[epoch]
        == build_key_ids(lost_roster, epoch)
        != build_key_ids(roster, epoch)
    )


async def test_resets_before_and_after_a_restore_have_different_numbers(organizer, restore_server):
    restore_server("home-0")
    lost_epoch = read_roster(
        organizer.root / "home-0/roster.bin", organizer.network.settings.network_key
    ).initial_epoch
    assert organizer.publish_roster("--reset-committee").initial_epoch.number > lost_epoch.number


def test_reset_after_a_second_restore_outranks_that_after_the_first(organizer, restore_server, monkeypatch):
    numbers = []
    for day, skipped_count in enumerate((1999, 1000)):
        monkeypatch.setattr(committee, "_SKIPPED_ROOT_COUNTS", [skipped_count])
        monkeypatch.setattr(
            committee, "time", SimpleNamespace(time=partial(float, time.time() + day * 86_400))
        )
        restore_server(resets_committee=False)
        numbers.append(organizer.publish_roster("--reset-committee").initial_epoch.number)
    assert numbers[0] < numbers[1]


async def test_committee_is_reset_once_after_a_member_changes_its_index(organizer, restore_server):
    organizer.register_members("home-6")
    restore_server("home-6", resets_committee=False)
    organizer.register_members("home-7")
    old_epoch = organizer.publish_roster().initial_epoch
    async with run_services(organizer), run_member(organizer, "home-6") as (_, task):
        with pytest.raises(InputError, match="index 7 instead of 6"):
            await asyncio.wait_for(task, 30)
    assert (new_epoch := organizer.read_roster().initial_epoch).number > old_epoch.number
    organizer.run_command("quarantine", "site-1")
    assert organizer.publish_roster().initial_epoch == new_epoch


async def test_reset_prefers_the_members_that_answer(organizer):
    organizer.register_members(*NODE_IDS)
    for node_id in NODE_IDS:
        organizer.run_command("set-address", node_id, f"127.0.0.1:{find_free_port()}")
    roster = organizer.publish_roster()
    running_indexes = roster.topology.committee_ranking[3:]
    async with contextlib.AsyncExitStack() as stack:
        for node_id in map(roster.get_node_id, running_indexes):
            shutil.copy(organizer.network.roster_file, organizer.root / node_id)
            config = read_toml(organizer.root / node_id / "node.toml", NodeConfig).mesh
            config = replace(config, port=None, registrar_url=None)
            await stack.enter_async_context(open_endpoint(config, Environment(), lambda _effects: None))
        roster = await asyncio.to_thread(organizer.publish_roster, "--reset-committee")
    assert roster.initial_epoch.members == tuple(running_indexes)


async def test_last_lost_mode_prevails_after_an_earlier_one_was_recovered(organizer, restore_server):
    organizer.run_command("mode", "shadow", "--yes")
    (organizer.root / "old-roster.bin").write_bytes(organizer.publish_roster().data)
    organizer.run_command("mode", "live", "--yes")
    (organizer.root / "home-1/roster.bin").write_bytes(organizer.publish_roster().data)
    organizer.run_command("mode", "shadow", "--yes")
    organizer.run_command("revoke", "home-5")
    restore_server("home-0")
    organizer.publish_roster("--reset-committee")
    async with run_services(organizer), run_member(organizer, "home-1"):
        await wait_until(lambda: not organizer.read_roster().is_shadow_mode)
    assert (await publish_and_recover(organizer)).is_shadow_mode
    assert "changed members: home-5; switch to shadow mode" in organizer.run_command("history")


async def test_gateway_offers_its_roster(organizer, restore_server):
    organizer.run_command("add-gateway", "gateway-1", f"127.0.0.1:{find_free_port()}")
    organizer.register_members("gateway-1")
    organizer.run_command("revoke", "home-5")
    restore_server("gateway-1")
    organizer.publish_roster("--reset-committee")
    config = read_toml(organizer.root / "gateway-1/gateway.toml", GatewayConfig)
    mesh_config = replace(config.mesh, roster_poll_interval_s=0.1)
    async with (
        run_services(organizer),
        open_endpoint(mesh_config, Environment(), lambda _effects: None) as endpoint,
    ):
        task = asyncio.create_task(run_roster_sync(mesh_config, config.catalog_url, endpoint))
        try:
            await wait_until(lambda: organizer.read_roster().is_revoked(5))
        finally:
            task.cancel()


async def test_member_offers_its_roster_before_it_restarts(organizer, restore_server, monkeypatch):
    organizer.register_members("home-6")
    (organizer.root / "home-0/roster.bin").write_bytes(organizer.publish_roster().data)
    organizer.run_command("revoke", "home-5")
    restore_server("home-6")
    organizer.register_members("home-7")
    organizer.publish_roster()
    async with run_services(organizer):
        async with run_member(organizer, "home-0") as (node, _):
            await wait_until(lambda: len(node.roster) == 8)
        monkeypatch.setattr(RosterOfferQueue, "send_offers", lambda _self: asyncio.sleep(3600))
        async with run_member(organizer, "home-6") as (_, task):
            with pytest.raises(InputError, match="index 7 instead of 6"):
                await asyncio.wait_for(task, 30)
    assert "1 revoked" in organizer.run_command("list")


async def test_offer_survives_a_restart_before_the_registrar_answers(organizer, restore_server):
    organizer.run_command("revoke", "home-5")
    restore_server("home-0")
    version = organizer.publish_roster("--reset-committee").version
    config = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    async with (
        run_server(run_catalog(config), organizer.network.settings.catalog_url),
        run_member(organizer, "home-0") as (node, _),
    ):
        await wait_until(lambda: node.roster.version == version)
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        await wait_until(lambda: node.roster.is_revoked(5))
        await wait_until(lambda: not list((organizer.root / "home-0").glob("*.offer")))


async def test_unanswered_offer_does_not_displace_a_later_one(organizer, restore_server):
    async def update_without_registrar(version):
        config = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
        async with (
            run_server(run_catalog(config), organizer.network.settings.catalog_url),
            run_member(organizer, "home-0") as (node, _),
        ):
            await wait_until(lambda: node.roster.version == version)

    shutil.copy(organizer.network.roster_file, organizer.root / "home-0")
    organizer.publish_roster("--reset-committee")
    organizer.run_command("revoke", "home-5")
    await update_without_registrar(organizer.publish_roster("--reset-committee").version)
    restore_server()
    await update_without_registrar(organizer.publish_roster("--reset-committee").version)
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        await wait_until(lambda: node.roster.is_revoked(5))


async def publish_and_recover(organizer):
    """Return the first roster that follows the return of home-0, whose lost roster revokes home-5."""
    organizer.publish_roster("--reset-committee")
    async with run_services(organizer), run_member(organizer, "home-0") as (node, _):
        await wait_until(lambda: node.roster.version > 1000 and node.roster.is_revoked(5))
    return node.roster


async def test_quarantine_and_settings_return_after_the_first_publication(organizer, restore_server):
    settings_file = organizer.root / "settings.toml"
    settings_file.write_text("evidence_margin = 2\nstrong_shaking_m_s2 = 0.2")
    organizer.run_command("apply-settings", settings_file)
    organizer.run_command("quarantine", "site-1")
    organizer.run_command("revoke", "home-5")
    restore_server("home-0")
    settings_file.write_text("evidence_margin = 1")
    organizer.run_command("apply-settings", settings_file)
    roster = await publish_and_recover(organizer)
    assert roster.is_quarantined(1)
    assert (roster.detector_settings.evidence_margin, roster.detector_settings.strong_shaking_m_s2) == (
        1,
        0.2,
    )


@pytest.mark.parametrize("is_shadow_mode_selected", [False, True])
async def test_switch_to_live_mode_returns_unless_overruled(
    organizer, restore_server, is_shadow_mode_selected
):
    organizer.run_command("mode", "shadow", "--yes")
    (organizer.root / "old-roster.bin").write_bytes(organizer.publish_roster().data)
    organizer.run_command("mode", "live", "--yes")
    organizer.run_command("revoke", "home-5")
    restore_server("home-0")
    if is_shadow_mode_selected:
        organizer.run_command("mode", "shadow", "--yes")
    assert (await publish_and_recover(organizer)).is_shadow_mode == is_shadow_mode_selected


async def test_late_changes_that_would_stop_all_warnings_are_only_listed(organizer, restore_server):
    organizer.run_command("quarantine", "site-1", "site-2", "--yes")
    organizer.run_command("mode", "shadow", "--yes")
    organizer.run_command("revoke", "home-5")
    restore_server("home-0")
    roster = await publish_and_recover(organizer)
    assert not (roster.is_shadow_mode or roster.quarantined_site_ids)
    assert "not repeated: quarantine site-1, site-2; shadow mode" in organizer.run_command("history")
