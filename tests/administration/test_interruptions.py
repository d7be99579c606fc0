"""Every command that writes keys or rosters is interrupted at each step, and then repeated."""

import errno
import itertools
import os
import shutil

import pytest
from nacl.signing import SigningKey

from quakemesh.administration.network import Network
from quakemesh.administration.registry import open_registry
from quakemesh.errors import InputError
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT
from support.commands import run_command


@pytest.fixture(params=["kill", "full disk"])
def interrupt_each_step(request, tmp_path, tmp_path_factory, monkeypatch):
    """Return a generator that leaves `tmp_path` as each interruption of a command would."""

    def copy_files():
        return shutil.copytree(tmp_path, tmp_path_factory.mktemp("snapshot"), dirs_exist_ok=True)

    def restore_files(snapshot):
        shutil.rmtree(tmp_path)
        shutil.copytree(snapshot, tmp_path)

    def run_until_step(command, step_index):
        steps, snapshots = itertools.count(), []

        def wrap_function(function):
            def run_step(*arguments):
                if next(steps) == step_index:
                    snapshots.append(copy_files())
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                return function(*arguments)

            return run_step

        with monkeypatch.context() as patch:
            for name in ("fsync", "replace"):
                patch.setattr(os, name, wrap_function(getattr(os, name)))
            try:
                command()
            except InputError as error:
                assert "No space left" in str(error)
        if snapshots and request.param == "kill":
            restore_files(snapshots[0])
        return bool(snapshots)

    def generate_states(command):
        initial_files = copy_files()
        for step_index in itertools.count():
            restore_files(initial_files)
            if not run_until_step(command, step_index):
                break
            yield
        assert step_index > 0

    return generate_states


def repeat_command(command):
    """An interruption after the last write leaves a complete network, which is not overwritten."""
    try:
        command()
    except InputError as error:
        assert "network.toml already exists" in str(error)


def test_key_generation_can_be_repeated(tmp_path, interrupt_each_step):
    def generate_key():
        return run_command("keygen", "--directory", tmp_path / "member")

    for _ in interrupt_each_step(generate_key):
        assert generate_key() == generate_key()


def test_creation_can_be_repeated(tmp_path, interrupt_each_step):
    def create_network():
        run_command("network", "create", "--server", "127.0.0.1", "--directory", tmp_path / "network")

    for _ in interrupt_each_step(create_network):
        repeat_command(create_network)
        network = Network(tmp_path / "network")
        assert bytes(network.read_signing_key().verify_key).hex() == network.settings.network_key
        assert network.settings.network_key in (network.directory / "catalog.toml").read_text()


def test_restore_keeps_its_input_and_can_be_repeated(organizer, interrupt_each_step):
    backup_file, roster_file = organizer.root / "network.backup", organizer.network.roster_file
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.register_members(NODE_IDS[5])
    content = bytes(organizer.publish_roster().data)
    shutil.rmtree(organizer.directory)
    organizer.directory.mkdir()
    roster_file.write_bytes(content)

    def restore_network():
        organizer.restore_backup(backup_file, roster_file)

    for _ in interrupt_each_step(restore_network):
        assert roster_file.read_bytes() == content
        repeat_command(restore_network)
        assert "6 enrolled" in organizer.run_command("list")


def test_rotation_always_leaves_a_restorable_backup(organizer, interrupt_each_step):
    organizer.register_members(*NODE_IDS[:5])
    first_key = organizer.publish_roster().current_key
    organizer.invite_member(NODE_IDS[5])
    backup_file = organizer.root / "new.backup"

    for _ in interrupt_each_step(lambda: organizer.rotate_key(backup_file.name)):
        current_key = organizer.read_roster().current_key
        if current_key != first_key:
            assert backup_file.exists()
            assert "invited" not in organizer.run_command("list")
            assert f"rotate the key to {current_key.hex()}" in organizer.run_command("history")
        if backup_file.exists():
            roster_copy = shutil.copy(organizer.network.roster_file, organizer.root)
            shutil.rmtree(organizer.directory)
            organizer.restore_backup(backup_file, roster_copy)
            assert bytes(organizer.network.read_signing_key().verify_key) == current_key


def test_history_lists_every_roster_that_was_written(organizer, interrupt_each_step):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    for _ in interrupt_each_step(lambda: organizer.run_command("publish", "--reset-committee")):
        history = organizer.run_command("history")
        assert history.count("publish roster version") == organizer.read_roster().version


@pytest.mark.parametrize("command", ["invite", "register"])
def test_output_file_is_removed_if_the_registry_cannot_commit(organizer, monkeypatch, command):
    public_key = bytes(SigningKey.generate().verify_key).hex()
    arguments = (
        command,
        "home-0",
        *[public_key] * (command == "register"),
        "--output",
        organizer.root / "out",
    )
    monkeypatch.setattr("quakemesh.administration.registry._LOCK_TIMEOUT_S", 0.01)
    with open_registry(organizer.network.registry_file, "reader", is_read_only=True) as registry:
        registry.count_entries()
        with pytest.raises(InputError, match="locked"):
            organizer.run_command(*arguments)
    assert not [path for path in organizer.root.glob("out*") if path.is_file() or any(path.iterdir())]
    organizer.run_command(*arguments)
