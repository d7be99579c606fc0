import subprocess
import sys

import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.keys import read_signing_key, write_signing_key
from quakemesh.protocol.roster import GATEWAY_COUNT_MAX, Roster, read_roster
from support.administration.later_release import extend_roster
from support.protocol.signing import (
    NETWORK_KEY,
    NETWORK_SIGNING_KEY,
    build_member,
    build_members,
    derive_key,
    sign_roster,
)

OTHER_NETWORK_KEY = bytes(derive_key(99).verify_key)


def test_members_survive_a_round_trip_through_a_file(tmp_path):
    members = [
        *build_members(6, revoked={5}),
        replace(build_member(6, site_id="École n° 3"), is_quarantined=True),
        replace(build_member(7), address=None, is_reachable=False),
        build_member(8, is_gateway=True),
    ]
    (tmp_path / "roster").write_bytes(sign_roster(members, version=7).data)
    roster = read_roster(tmp_path / "roster", NETWORK_KEY.hex())
    assert [roster.get_member(index) for index in range(len(roster))] == members
    assert roster.version == 7
    assert roster.sensor_indexes.tolist() == [0, 1, 2, 3, 4, 6, 7]
    assert roster.gateway_indexes == [8]
    assert list(filter(roster.is_quarantined, range(10))) == roster.quarantined_indexes.tolist() == [6]
    assert roster.is_reachable.tolist() == [index != 7 for index in range(9)]
    assert roster.find_index_by_id("node-6") == roster.find_index_by_key(members[6].public_key) == 6
    assert roster.find_index_by_id("node") is None
    assert roster.find_index_by_key(OTHER_NETWORK_KEY) is None


def test_ipv6_addresses_are_stored_only_in_a_roster_that_has_some():
    members = build_members()
    ipv4_roster = sign_roster(members)
    members[1] = replace(members[1], ipv6_address=("2001:2::100", 7))
    members[2] = replace(members[2], address=("2001:2::2", 8), is_reachable=False)
    roster = sign_roster(members)
    assert list(map(roster.get_member, range(12))) == members
    assert list(filter(roster.is_ipv6_only, range(12))) == [2]
    assert ipv4_roster.ids_offset - ipv4_roster.records_offset == 12 * 72


def test_fields_of_a_later_release_are_ignored():
    roster = sign_roster(build_members(revoked={5}))
    extended = Roster(extend_roster(roster, NETWORK_SIGNING_KEY), NETWORK_KEY)
    assert list(map(extended.get_member, range(len(extended)))) == build_members(revoked={5})
    assert extended.detector_settings == roster.detector_settings
    assert extended.topology.committee_ranking == roster.topology.committee_ranking
    assert extended.export_key_directory() == roster.export_key_directory()


def test_every_changed_byte_and_every_truncation_is_rejected():
    data = sign_roster(build_members(5)).data
    for offset in range(len(data)):
        for damaged in (data[:offset], data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]):
            with pytest.raises(VerificationError):
                Roster(damaged, NETWORK_KEY)


@pytest.mark.parametrize("content", [None, b"", b"node_id,site_id\n"], ids=["missing", "empty", "csv"])
def test_unreadable_roster_file_is_named_in_the_error(tmp_path, content):
    if content is not None:
        (tmp_path / "members").write_bytes(content)
    with pytest.raises(InputError, match="members: "):
        read_roster(tmp_path / "members", NETWORK_KEY.hex())


@pytest.mark.parametrize("network_key", [OTHER_NETWORK_KEY.hex(), "abcd", "not hexadecimal"])
def test_wrong_network_key_is_named_in_the_error(tmp_path, network_key):
    (tmp_path / "roster").write_bytes(sign_roster(build_members()).data)
    with pytest.raises(InputError, match=network_key):
        read_roster(tmp_path / "roster", network_key)


@pytest.mark.parametrize(
    ("members", "expected_message"),
    [
        ([], "at least one sensor"),
        ([build_member(0, is_gateway=True), build_member(1, is_revoked=True)], "at least one sensor"),
        ([build_member(0), build_member(0)], "'node-0' occurs 2 times"),
        ([build_member(0), replace(build_member(0), station=build_member(1).station)], "shares its public"),
        ([build_member(0, site_id="é" * 25)], "must have 1 to 48 bytes"),
        ([build_member(index, is_gateway=index > 0) for index in range(GATEWAY_COUNT_MAX + 2)], "gateways"),
    ],
)
def test_invalid_members_are_rejected(members, expected_message):
    with pytest.raises(InputError, match=expected_message):
        sign_roster(members)


@pytest.mark.parametrize("node_index", [-1, 7, 12], ids=["negative", "revoked", "unknown"])
def test_only_current_members_have_a_public_key(node_index):
    roster = sign_roster(build_members(12, revoked={7}))
    for keys in (roster, KeyDirectory.from_bytes(roster.export_key_directory(), NETWORK_KEY)):
        assert keys.get_public_key(11) == bytes(derive_key(11).verify_key)
        with pytest.raises(VerificationError):
            keys.get_public_key(node_index)


def test_key_directory_does_not_depend_on_positions_sites_or_addresses():
    moved_members = [replace(build_member(index, 1.0, 2.0, "school"), address=None) for index in range(12)]
    expected = sign_roster(build_members(12)).export_key_directory()
    assert sign_roster(moved_members).export_key_directory() == expected


def test_key_directory_with_a_substituted_key_is_rejected():
    data = sign_roster(build_members()).export_key_directory()
    with pytest.raises(VerificationError):
        KeyDirectory.from_bytes(data.replace(bytes(derive_key(3).verify_key), OTHER_NETWORK_KEY), NETWORK_KEY)


def test_key_file_is_private_and_is_never_overwritten(tmp_path):
    path = tmp_path / "node.key"
    write_signing_key(path, derive_key(1))
    with pytest.raises(FileExistsError):
        write_signing_key(path, derive_key(2))
    assert read_signing_key(path) == derive_key(1)
    assert path.stat().st_mode & 0o077 == 0


def test_loaded_roster_is_unaffected_by_a_copy_over_its_file(tmp_path):
    members, path = build_members(6), tmp_path / "roster"
    path.write_bytes(sign_roster(members).data)
    roster = read_roster(path, NETWORK_KEY.hex())
    path.write_bytes(bytes(len(roster.data)))
    assert list(map(roster.get_member, range(6))) == members


def test_failed_write_leaves_no_key_file(tmp_path):
    script = (
        "import pathlib, resource, sys; from nacl.signing import SigningKey;"
        "from quakemesh.protocol.keys import write_signing_key;"
        "resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0));"
        "write_signing_key(pathlib.Path(sys.argv[1]), SigningKey.generate())"
    )
    result = subprocess.run([sys.executable, "-c", script, tmp_path / "key"], capture_output=True, text=True)
    assert "File too large" in result.stderr
    assert list(tmp_path.iterdir()) == []
