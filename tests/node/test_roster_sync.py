import asyncio
import contextlib
import os
import threading
import urllib.error
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.catalog.roster_file import RosterFile
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.member import roster_sync
from quakemesh.member.endpoint import MeshConfig, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.member.roster_sync import ensure_roster, run_roster_sync, supply_roster
from quakemesh.protocol.catalog_key_file import add_catalog_key
from quakemesh.protocol.keys import read_signing_key, write_signing_key
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_transfer import (
    ROSTER_PATH,
    ROSTER_VERSION_PATH,
    DeltaEncoder,
    decode_delta,
    encode_roster_request,
)
from quakemesh.service import open_task_group
from quakemesh.simulation.city import generate_city
from support.catalog.network import Network
from support.waiting import cancel_task, wait_until
from tests.protocol.rotation import sign_rotated_roster


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


@pytest.fixture
def config(network, tmp_path):
    directory = tmp_path / "member"
    directory.mkdir()
    write_signing_key(directory / "member.key", network.keys[0])
    return MeshConfig(network.config.network_key, directory / "roster.bin", directory / "member.key")


def download_roster(config, catalog_url, current):
    blocks = roster_sync._fetch_blocks(read_signing_key(config.key_file), catalog_url, current)
    return roster_sync._store_roster(config, blocks, current)


@contextlib.asynccontextmanager
async def follow_rosters(config, catalog_url, unsaved_roster=None):
    config = replace(config, host="127.0.0.1", port=0, roster_poll_interval_s=0.05)
    environment = supply_roster(Environment(wrap_send=lambda _send: lambda _datagram: None), unsaved_roster)
    async with open_endpoint(config, environment, lambda _effects: None) as endpoint:
        task = asyncio.create_task(
            run_roster_sync(config, catalog_url, endpoint, is_roster_saved=unsaved_roster is None)
        )
        yield endpoint
        await cancel_task(task)


async def test_new_member_waits_for_the_catalog_and_then_follows_each_version(network, config):
    first_download = asyncio.create_task(ensure_roster(config, network.url))
    await asyncio.sleep(0.1)
    assert not first_download.done()
    async with network.serve_catalog(), asyncio.timeout(60):
        await first_download
        assert config.roster_file.read_bytes() == network.config.roster_file.read_bytes()
        async with follow_rosters(config, network.url) as endpoint:
            network.members[7] = replace(network.members[7], is_revoked=True)
            network.write_roster()
            await wait_until(lambda: endpoint.node.roster.is_revoked(7))
    assert config.roster_file.read_bytes() == network.config.roster_file.read_bytes()
    assert config.roster_file.stat().st_mode & 0o077 == 0


async def test_failed_poll_is_retried_with_backoff(config, monkeypatch):
    updater = roster_sync._RosterUpdater(config, Mock(**{"node.roster.gateway_indexes": ()}), True)
    outcomes = [*[OSError] * 7, None, OSError, asyncio.CancelledError]
    monkeypatch.setattr(updater, "_poll_catalog", AsyncMock(side_effect=outcomes))
    monkeypatch.setattr(roster_sync, "asyncio", Mock(sleep=(sleep := AsyncMock())))
    with pytest.raises(asyncio.CancelledError):
        await updater.follow_catalog("", Mock())
    delays_s = [call.args[0] for call in sleep.call_args_list[1:]]
    assert delays_s == pytest.approx([10, 20, 40, 80, 160, 300, 300, 300, 10], rel=0.21)


@pytest.mark.parametrize("is_disk_ok", [True, False])
async def test_member_follows_a_peer_without_the_catalog(network, config, monkeypatch, is_disk_ok):
    config.roster_file.write_bytes(first_content := bytes(network.roster.data))
    network.write_roster()
    if not is_disk_ok:
        monkeypatch.setattr(roster_sync, "stage_replacement", Mock(side_effect=OSError("read-only")))
    async with follow_rosters(config, None) as endpoint:
        await endpoint.received_rosters.put([bytes(network.roster.data)[:-1] + b"forged"])
        await endpoint.received_rosters.put([bytes(network.roster.data)])
        await wait_until(lambda: endpoint.node.roster.version == 2)
    assert config.roster_file.read_bytes() == (bytes(network.roster.data) if is_disk_ok else first_content)


@pytest.mark.parametrize("fault", ["hung", "failed"])
async def test_rosters_apply_during_a_disk_fault_and_the_latest_is_saved_after_it(
    network, config, monkeypatch, fault
):
    config.roster_file.write_bytes(network.roster.data)
    is_recovered = threading.Event()

    def sync_file(_descriptor):
        if not is_recovered.wait(600 if fault == "hung" else 0):
            raise OSError("I/O error")

    rosters = [build_roster(network.signing_key, network.members, version) for version in (2, 3)]
    monkeypatch.setattr(os, "fsync", sync_file)
    monkeypatch.setattr(roster_sync, "_SAVE_RETRY_INTERVAL_S", 0.01)
    async with follow_rosters(config, None) as endpoint:
        for data in rosters:
            await endpoint.received_rosters.put([data])
        await wait_until(lambda: endpoint.node.roster.version == 3)
        is_recovered.set()
        await wait_until(lambda: config.roster_file.read_bytes() == rosters[-1])


@pytest.mark.parametrize("is_disk_ok", [True, False])
async def test_older_foreign_and_forked_rosters_are_refused_on_any_disk(
    network, config, monkeypatch, caplog, is_disk_ok
):
    keys = [network.signing_key, *(SigningKey.generate() for _ in range(5))]
    config.roster_file.write_bytes((current := sign_rotated_roster(network.members, keys[:3])).data)
    fork = sign_rotated_roster(network.members, [keys[0], *keys[3:]])
    if not is_disk_ok:
        monkeypatch.setattr(roster_sync, "stage_replacement", Mock(side_effect=OSError("read-only")))
    async with follow_rosters(config, None) as endpoint:
        for data in (network.roster.data, build_roster(keys[5], network.members, 99), fork.data):
            await endpoint.received_rosters.put([bytes(data)])
        await wait_until(lambda: caplog.text.count("refused a peer's roster") == 3)
        assert endpoint.node.roster.digest == current.digest
    assert config.roster_file.read_bytes() == current.data


async def test_damaged_file_on_an_unwritable_disk_is_replaced_in_memory(network, config, monkeypatch):
    config.roster_file.write_bytes(b"damaged")
    monkeypatch.setattr(roster_sync, "_SAVE_RETRY_INTERVAL_S", 0.01)
    async with network.serve_catalog():
        with monkeypatch.context() as patch:
            patch.setattr(roster_sync, "stage_replacement", Mock(side_effect=OSError("read-only")))
            roster = await ensure_roster(config, network.url)
    async with follow_rosters(config, None, roster) as endpoint:
        assert endpoint.node.roster.version == 1
        await wait_until(lambda: config.roster_file.read_bytes() == network.roster.data[:])


async def test_periodic_job_of_the_endpoint_restarts_after_an_exception(network, config, monkeypatch):
    config.roster_file.write_bytes(network.roster.data)
    monkeypatch.setattr("quakemesh.side_jobs.RESTART_DELAY_S", 0.01)
    find_address = Mock(side_effect=[ValueError, None])
    monkeypatch.setattr("quakemesh.member.address_store._find_local_address", find_address)
    async with follow_rosters(config, None):
        await wait_until(lambda: find_address.call_count == 2)


async def test_damaged_file_is_an_error_offline_and_is_repaired_online(network, config):
    config.roster_file.write_bytes(network.config.roster_file.read_bytes()[:-100])
    with pytest.raises(InputError, match="invalid roster signature"):
        await ensure_roster(config, network.url)
    async with network.serve_catalog():
        await ensure_roster(config, network.url)
    await ensure_roster(config, network.url)
    assert config.roster_file.read_bytes() == network.config.roster_file.read_bytes()


async def test_older_or_foreign_roster_does_not_replace_the_file(network, config):
    newer = Roster(build_roster(network.signing_key, network.members, 5), network.roster.network_key)
    config.roster_file.write_bytes(newer.data)
    foreign_config = replace(config, network_key=bytes(SigningKey.generate().verify_key).hex())
    async with network.serve_catalog():
        with pytest.raises(VerificationError, match="expected more than 5"):
            await asyncio.to_thread(download_roster, config, network.url, newer)
        with pytest.raises(InputError, match="invalid roster signature"):
            await asyncio.to_thread(download_roster, foreign_config, network.url, None)
    assert config.roster_file.read_bytes() == newer.data
    assert set(config.roster_file.parent.iterdir()) == {config.roster_file, config.key_file}


async def test_catalog_refuses_everyone_but_current_members(network, config):
    async def has_second_version():
        return await network.fetch_json(ROSTER_VERSION_PATH) == 2

    request, _ = msgspec.msgpack.decode(encode_roster_request(network.keys[1], None))
    unsigned_body = msgspec.msgpack.encode((request, bytes(64)))
    async with network.serve_catalog():
        for body in (b"", unsigned_body, encode_roster_request(SigningKey.generate(), None)):
            assert (await network.send_request(ROSTER_PATH, body))[0] == 403
        network.members[0] = replace(network.members[0], is_revoked=True)
        network.write_roster()
        await wait_until(has_second_version)
        with pytest.raises(urllib.error.HTTPError, match="revoked"):
            await asyncio.to_thread(download_roster, config, network.url, None)


def test_response_is_readable_only_by_the_requesting_member(network):
    delta = DeltaEncoder(network.roster).encode_delta(encode_roster_request(network.keys[0], None))
    assert b"".join(decode_delta(network.keys[0], None, delta)) == network.roster.data[:]
    with pytest.raises(VerificationError):
        list(decode_delta(network.keys[1], None, delta))


def test_move_costs_a_few_blocks_even_when_the_header_grows(tmp_path):
    network = Network(tmp_path, generate_city(3000, "citywide", seed=1).stations)
    members, key = network.members, network.keys[0]
    members[3] = replace(members[3], station=replace(members[3].station, site_id=members[-1].station.site_id))
    successor = Roster(build_roster(network.signing_key, members, 300), network.roster.network_key)
    assert successor.records_offset != network.roster.records_offset

    request = encode_roster_request(key, network.roster)
    delta = DeltaEncoder(successor).encode_delta(request)

    assert b"".join(decode_delta(key, network.roster, delta)) == successor.data
    assert len(request) + len(delta) < len(successor.data) / 40


async def test_offline_member_follows_two_rotations_and_nobody_follows_a_fork(network, config):
    keys = [network.signing_key, *(SigningKey.generate() for _ in range(5))]
    rotated = sign_rotated_roster(network.members, keys[:3])
    fork = sign_rotated_roster(network.members, [keys[0], *keys[3:]])
    for key in keys:
        add_catalog_key(network.config.roster_file.parent, key)
    catalog_file = RosterFile(network.config)

    replace_file(network.config.roster_file, rotated.data, 0o600)
    assert catalog_file.reload_roster().current_key == rotated.current_key
    async with network.serve_catalog():
        roster = await asyncio.to_thread(download_roster, config, network.url, network.roster)

    replace_file(network.config.roster_file, fork.data, 0o600)
    assert catalog_file.reload_roster().current_key == rotated.current_key
    async with network.serve_catalog():
        with pytest.raises(VerificationError, match="appointed by a retired key"):
            await asyncio.to_thread(download_roster, config, network.url, roster)
    assert config.roster_file.read_bytes() == rotated.data


async def test_member_that_followed_a_fork_recovers_when_it_is_given_the_new_key(network, config):
    keys = [SigningKey.generate() for _ in range(2)]
    rotated, fork = (sign_rotated_roster(network.members, [network.signing_key, key]) for key in keys)
    add_catalog_key(network.config.roster_file.parent, keys[0])
    replace_file(network.config.roster_file, rotated.data, 0o600)
    config.roster_file.write_bytes(fork.data)
    async with network.serve_catalog():
        await ensure_roster(replace(config, network_key=rotated.current_key.hex()), network.url)
    assert config.roster_file.read_bytes() == rotated.data


async def test_input_error_of_a_nested_task_group_ends_the_service_without_a_traceback():
    """A gateway runs the roster's synchronization in a group of its own."""

    async def raise_input_error():
        raise InputError("this member has another index")

    async def run_nested_group():
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(raise_input_error())

    with pytest.raises(InputError, match="another index"):
        async with open_task_group() as tasks:
            tasks.create_task(run_nested_group())
