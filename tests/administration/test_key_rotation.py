import shutil

import pytest

from quakemesh.administration.network import Network
from quakemesh.errors import InputError
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT


@pytest.fixture
def first_roster(organizer):
    organizer.register_members(*NODE_IDS[:2])
    return organizer.publish_roster()


def test_only_the_backup_with_the_new_key_can_be_restored(organizer, first_roster):
    old_backup, roster_copy = organizer.root / "old.backup", organizer.root / "roster.bin"
    organizer.run_command("backup", old_backup, standard_input=PASSPHRASE_INPUT)
    old_key = (organizer.directory / "network.key").read_bytes()
    organizer.invite_member("home-7")

    assert "Unused codes cancelled: 1." in organizer.rotate_key("new.backup")

    assert not any(old_key in path.read_bytes() for path in organizer.directory.iterdir())
    shutil.copy(organizer.network.roster_file, roster_copy)
    shutil.rmtree(organizer.directory)
    with pytest.raises(InputError, match="holds a retired key"):
        organizer.restore_backup(old_backup, roster_copy)
    organizer.restore_backup(organizer.root / "new.backup", roster_copy)
    assert "Members: 2 enrolled, 6 new" in organizer.run_command("list")
    organizer.register_members("home-2")
    roster = organizer.publish_roster()
    assert roster.version in range(1_001_001, 1_002_001)
    assert roster.network_key == first_roster.current_key
    assert roster.current_key.hex() in (organizer.root / "home-2/node.toml").read_text()
    assert f"rotate the key to {roster.current_key.hex()}" in organizer.run_command("history")


@pytest.mark.parametrize(
    ("file_name", "standard_input", "expected_message"),
    [("missing/new.backup", PASSPHRASE_INPUT, "No such file"), ("new.backup", "short\n" * 2, "at least 12")],
)
def test_key_is_not_rotated_without_a_backup(
    organizer, first_roster, file_name, standard_input, expected_message
):
    with pytest.raises(InputError, match=expected_message):
        organizer.run_command("rotate-key", organizer.root / file_name, standard_input=standard_input)
    assert bytes(organizer.network.read_signing_key().verify_key) == first_roster.current_key


@pytest.mark.parametrize("is_roster_written", [False, True])
def test_interrupted_rotation_loses_no_key(organizer, first_roster, monkeypatch, is_roster_written):
    write_roster = Network.write_roster

    def fail_after_write(network, content):
        if is_roster_written:
            write_roster(network, content)
        raise RuntimeError("power cut")

    with monkeypatch.context() as patch:
        patch.setattr(Network, "write_roster", fail_after_write)
        for attempt in range(2):
            with pytest.raises(RuntimeError, match="power cut"):
                organizer.rotate_key(f"{attempt}.backup")
    organizer.register_members("home-2")
    assert len(organizer.publish_roster().key_chain.rotations) == 2 * is_roster_written

    organizer.invite_member("home-7")
    organizer.rotate_key("last.backup", "--keep-codes")
    assert len(organizer.read_roster().key_chain.rotations) == 2 * is_roster_written + 1
    assert "1 invited" in organizer.run_command("list")


def test_rotation_that_cannot_publish_keeps_the_codes(organizer):
    organizer.register_members(*NODE_IDS[:6])
    organizer.publish_roster()
    organizer.invite_member("home-7")
    organizer.run_command("revoke", "home-0")
    with pytest.raises(InputError, match="start the catalog"):
        organizer.rotate_key("new.backup")
    assert "1 invited" in organizer.run_command("list")
