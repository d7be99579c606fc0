"""Publications that depend on the committee's history in the catalog."""

import asyncio
import contextlib

import msgspec
import pytest

from quakemesh.administration.publication import publish_roster
from quakemesh.administration.registrar import run_registrar
from quakemesh.catalog import schema
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import insert_epoch_change
from quakemesh.catalog.server import run_catalog
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.member.endpoint import open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.node.config import NodeConfig
from quakemesh.protocol.alerts import Epoch, EpochChange
from quakemesh.protocol.epoch_chain import CHECKPOINT_INTERVAL, EpochChain
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import build_roster
from quakemesh.protocol.votes import sign_vote
from support.administration.organizer import NODE_IDS, run_server
from support.ports import find_free_port
from support.protocol.signing import BALLOT, build_epoch_history, sign_epoch_change
from support.waiting import wait_until


@pytest.fixture
async def changes(organizer):
    """A running catalog with three epoch changes, signed by the nodes 0, then 1 and 2, then 4 and 5."""
    organizer.register_members(*NODE_IDS)
    members, epoch = list(map(organizer.publish_roster().get_member, range(len(NODE_IDS)))), Epoch(0, (0,))
    organizer.network.write_roster(build_roster(organizer.network.read_signing_key(), members, 1, epoch))
    keys = [read_signing_key(organizer.root / node_id / "member.key") for node_id in NODE_IDS]
    config, changes = read_toml(organizer.directory / "catalog.toml", CatalogConfig), []
    with open_database(config) as database:
        for successor in (Epoch(1, (1, 2, 3)), Epoch(2, (4, 5, 6)), Epoch(3, (5, 6, 7))):
            votes = tuple(
                sign_vote(keys[index], index, epoch, BALLOT, successor)
                for index in epoch.members[: epoch.majority]
            )
            changes.append(EpochChange(successor, BALLOT, votes))
            database.write(insert_epoch_change, changes[-1])
            epoch = successor
    async with run_server(run_catalog(config), organizer.network.settings.catalog_url):
        yield changes


@contextlib.asynccontextmanager
async def run_members(organizer, stored_changes):
    """Give addresses to the nodes that are the keys of `stored_changes`, and run those with any changes."""
    for node_id in stored_changes:
        organizer.run_command("set-address", node_id, f"127.0.0.1:{find_free_port()}")
    with organizer.network.open_registry() as registry:
        publish_roster(organizer.network, registry)
    async with contextlib.AsyncExitStack() as stack:
        for node_id in filter(stored_changes.get, stored_changes):
            config = read_toml(organizer.root / node_id / "node.toml", NodeConfig).mesh
            config = msgspec.structs.replace(config, host="127.0.0.1", port=None, registrar_url=None)
            config.roster_file.write_bytes(organizer.read_roster().data)
            endpoint = open_endpoint(config, Environment(), lambda _effects: None, stored_changes[node_id])
            await stack.enter_async_context(endpoint)
        yield


@pytest.mark.parametrize(("node_ids", "expected_number"), [(["home-1", "home-2"], 2), (["home-7"], 0)])
async def test_epoch_chain_still_verifies_after_a_revocation(organizer, changes, node_ids, expected_number):
    async with run_members(organizer, {"home-0": changes}):
        organizer.run_command("revoke", *node_ids)
        roster = await asyncio.to_thread(organizer.publish_roster)

    chain = EpochChain(roster)
    for change in changes:
        chain.add_change(change)

    assert (roster.initial_epoch.number, chain.current.number) == (expected_number, 3)
    assert len(roster.sensor_indexes) == len(NODE_IDS) - len(node_ids)


async def test_reset_appoints_the_best_ranked_members_after_the_latest_epoch(organizer, changes):
    organizer.run_command("revoke", *NODE_IDS[5:])
    roster = await asyncio.to_thread(organizer.publish_roster, "--reset-committee")
    assert (roster.initial_epoch.number, sorted(roster.initial_epoch.members)) == (1_000_000, [0, 1, 2, 3, 4])
    assert [epoch.number for epoch in roster.root_epochs] == [0, 1_000_000]


def test_reset_prefers_other_nodes_to_the_silent_members_of_the_failed_committee(organizer):
    """Nodes behind a router never answer the server."""
    organizer.register_members(*NODE_IDS)
    failed_members = set(organizer.publish_roster().initial_epoch.members)
    members = set(organizer.publish_roster("--reset-committee").initial_epoch.members)
    assert members > set(range(len(NODE_IDS))) - failed_members


@pytest.mark.parametrize("first_count", [1, 2, 3])
def test_committee_of_an_early_publication_is_replaced(organizer, first_count):
    for node_ids in (NODE_IDS[:first_count], NODE_IDS[first_count:]):
        organizer.register_members(*node_ids)
        roster = organizer.publish_roster()
    assert len(roster.initial_epoch.members) == 5


def test_revocation_stays_pending_while_the_catalog_is_down(organizer):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    organizer.run_command("revoke", "home-0")
    with pytest.raises(InputError, match="start the catalog and publish again"):
        organizer.publish_roster()
    assert "Roster version: 1, with changes to publish" in organizer.run_command("list")


async def test_fresh_verifier_reaches_the_committee_if_the_catalog_lacks_a_change_of_revoked_voters(
    organizer,
):
    organizer.register_members(*NODE_IDS)
    running_chain = EpochChain(organizer.publish_roster())
    epoch = running_chain.current
    keys = [read_signing_key(organizer.root / node_id / "member.key") for node_id in NODE_IDS]
    change = sign_epoch_change(epoch, Epoch(1, epoch.members[:4]), get_key=keys.__getitem__)
    running_chain.add_change(change)
    organizer.run_command("revoke", *(NODE_IDS[node_index] for node_index in epoch.members[:2]))
    config = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    async with run_server(run_catalog(config), organizer.network.settings.catalog_url):
        roster = await asyncio.to_thread(organizer.publish_roster)

    running_chain.replace_keys(roster)
    fresh_chain = EpochChain(roster)
    fresh_chain.add_change(change)

    assert fresh_chain.current == running_chain.current
    assert fresh_chain.current.members[:3] == epoch.members[2:]


async def test_revocation_that_no_member_answers_resets_the_committee(organizer, changes):
    with open_database(read_toml(organizer.directory / "catalog.toml", CatalogConfig)) as database:
        database.write(lambda connection: connection.execute(schema.epoch_changes.delete()).rowcount)
    running_chain = EpochChain(organizer.read_roster())
    running_chain.restore_changes(changes)
    organizer.run_command("revoke", "home-1", "home-2")
    fresh_chain = EpochChain(roster := await asyncio.to_thread(organizer.publish_roster))

    running_chain.replace_keys(roster)
    for change in changes:
        fresh_chain.add_change(change)
    assert fresh_chain.current == running_chain.current == roster.initial_epoch


async def test_revocation_uses_the_changes_that_only_a_member_has(organizer, changes):
    with open_database(read_toml(organizer.directory / "catalog.toml", CatalogConfig)) as database:
        database.write(lambda connection: connection.execute(schema.epoch_changes.delete()).rowcount)
    keys = [read_signing_key(organizer.root / node_id / "member.key") for node_id in NODE_IDS]
    for number in range(4, 9):
        successor = Epoch(number, (1, 2, 3) if number == 7 else (5, 6, 7))
        changes.append(sign_epoch_change(changes[-1].successor, successor, get_key=keys.__getitem__))
    async with run_members(organizer, {"home-0": changes, "home-3": []}):
        organizer.run_command("revoke", "home-1", "home-2")
        chain = EpochChain(await asyncio.to_thread(organizer.publish_roster))

    for change in changes:
        chain.add_change(change)
    assert chain.current == changes[-1].successor


def extend_history(organizer, changes, spare, is_in_catalog):
    """Return `changes` and further ones, up to five after the second checkpoint."""
    keys = [read_signing_key(organizer.root / node_id / "member.key") for node_id in NODE_IDS]
    epoch = Epoch(4, (0, 1, 2, 3, 4))
    later_changes = [
        sign_epoch_change(changes[-1].successor, epoch, get_key=keys.__getitem__),
        *build_epoch_history(epoch, spare, 2 * CHECKPOINT_INTERVAL + 1, keys.__getitem__),
    ]
    with open_database(read_toml(organizer.directory / "catalog.toml", CatalogConfig)) as database:
        for change in later_changes if is_in_catalog else ():
            database.write(insert_epoch_change, change)
    return changes + later_changes


@pytest.mark.parametrize("has_forged_branch", [False, True])
async def test_registrar_appoints_the_checkpoints_that_the_members_confirm(
    organizer, changes, has_forged_branch
):
    history = extend_history(organizer, changes, 5, is_in_catalog=True)
    extend_history(organizer, changes, 6, is_in_catalog=has_forged_branch)
    network = organizer.network
    async with (
        run_members(organizer, {"home-0": history}),
        run_server(run_registrar(network), network.settings.registrar.url),
    ):
        await wait_until(lambda: organizer.read_roster().initial_epoch.number > CHECKPOINT_INTERVAL)
    checkpoints = [history[count * CHECKPOINT_INTERVAL - 1].successor for count in (1, 2)]
    roster = organizer.read_roster()
    assert (roster.root_epochs[1:], roster.initial_epoch) == (tuple(checkpoints), checkpoints[-1])


async def test_branch_that_only_the_catalog_has_gets_no_checkpoint(organizer, changes):
    history = extend_history(organizer, changes, 5, is_in_catalog=False)
    extend_history(organizer, changes, 6, is_in_catalog=True)
    async with run_members(organizer, {"home-0": history}):
        roster = await asyncio.to_thread(organizer.publish_roster)
    # Both branches have the same members at the first checkpoint.
    assert roster.root_epochs[1:] == (history[CHECKPOINT_INTERVAL - 1].successor,)
