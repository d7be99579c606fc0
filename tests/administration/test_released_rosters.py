"""The rosters of earlier releases stay valid, and a publication replaces those of an earlier format."""

import tarfile
from pathlib import Path

import msgspec
import pytest

from quakemesh.administration.network import Network
from quakemesh.administration.positions import round_position
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.roster_header import FORMAT_VERSION, decode_header
from support.administration.organizer import run_command
from support.protocol.signing import INITIAL_EPOCH, build_members, sign_roster

ARCHIVES = sorted((Path(__file__).parents[1] / "released").glob("*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_released_roster_serves_subscribers_until_a_publication_replaces_it(archive_path, tmp_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path, filter="data")
    network = Network(tmp_path / "network")
    released = network.read_roster()
    directory = KeyDirectory.from_bytes(released.export_key_directory(), released.network_key)
    assert (len(directory), directory.initial_epoch) == (len(released), released.initial_epoch)
    run_command("network", "publish", "--directory", network.directory)
    roster = network.read_roster()
    is_outdated = decode_header(memoryview(released.data))[0].format_version < FORMAT_VERSION
    assert (roster.version > released.version) is is_outdated
    assert KeyDirectory.from_bytes(roster.export_key_directory(), roster.network_key).node_ids == []
    for index in range(len(released)):
        assert roster.get_member(index).station == round_position(released.get_member(index).station)
    assert "Nothing has changed" in run_command("network", "publish", "--directory", network.directory)


def test_gateway_that_is_not_upgraded_yet_can_export_the_keys_of_a_new_roster():
    roster = sign_roster(build_members(), root_epochs=(INITIAL_EPOCH,))
    header, _ = decode_header(memoryview(roster.data))
    keys = [roster.get_public_key(index) for index in range(len(roster))]
    fields = (1, INITIAL_EPOCH, [], keys, (), roster.key_chain, (INITIAL_EPOCH,))
    assert header.is_upgrade_finished
    KeyDirectory.from_bytes(
        msgspec.msgpack.encode((fields, header.key_directory_signature)), roster.network_key
    )
