"""Passphrase-encrypted backups of the network directory."""

from pathlib import Path

import msgspec
import nacl.utils
from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox
from nacl.signing import SigningKey

from quakemesh.administration.invitations import cancel_unused_codes
from quakemesh.administration.network import (
    FILE_NAMES,
    KEY_FILE_NAME,
    ROSTER_FILE_NAME,
    Network,
    stage_network,
)
from quakemesh.administration.roster_adoption import adopt_roster, record_restored_state
from quakemesh.administration.roster_query import fetch_newest_roster, select_signing_key
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.keys import encode_signing_key
from quakemesh.protocol.roster import Roster, read_roster

_MAGIC = b"QMBACKUP1"
PASSPHRASE_LENGTH_MIN = 12
_PENDING_KEY_NAME = "pending key"


class _File(msgspec.Struct, frozen=True):
    content: bytes
    mode: int


def write_backup(
    network: Network, path: Path, passphrase: str, pending_key: SigningKey | None = None
) -> None:
    """With the `pending_key` of a rotation, the backup is valid whether or not that is completed."""
    if len(passphrase) < PASSPHRASE_LENGTH_MIN:
        raise InputError(f"the passphrase must have at least {PASSPHRASE_LENGTH_MIN} characters")
    salt = nacl.utils.random(argon2id.SALTBYTES)
    box = _derive_box(passphrase, salt)
    network.log_urgent_action("back up the network")
    with network.open_registry() as registry:
        files = {
            source.name: _File(
                # Opening the database as a file would release this process's POSIX locks on it.
                registry.serialize() if source == network.registry_file else source.read_bytes(),
                source.stat().st_mode,
            )
            for source in (network.directory / name for name in FILE_NAMES)
            if source.exists()
        }
        # After an interrupted rotation the current key has another file name.
        files[KEY_FILE_NAME] = _File(encode_signing_key(network.read_signing_key()), 0o600)
        if pending_key is not None:
            files[_PENDING_KEY_NAME] = _File(encode_signing_key(pending_key), 0o600)
        replace_file(path, _MAGIC + salt + box.encrypt(msgspec.msgpack.encode(files)), mode=0o600)


def restore_backup(
    path: Path, passphrase: str, roster_file: Path | None, directory: Path, keeps_codes: bool
) -> Network:
    """Recreate the network in `directory`, and add the changes published since, from the newest roster.

    Without them the next publication would reuse version numbers and indexes, and undo revocations.
    No roster shows which codes were cancelled or used since, so all are cancelled unless `keeps_codes`.
    """
    files = _read_backup(path, passphrase)
    keys = [
        SigningKey(bytes.fromhex(files[name].content.decode("utf-8-sig")))
        for name in (KEY_FILE_NAME, _PENDING_KEY_NAME)
        if name in files
    ]
    with stage_network(directory, keeps_roster=True) as staging_directory:
        for name in files.keys() & FILE_NAMES:
            replace_file(staging_directory / name, files[name].content, files[name].mode)
        network = Network(staging_directory)
        paths = [path for path in (directory / ROSTER_FILE_NAME, network.roster_file) if path.exists()]
        paths += [roster_file] if roster_file else []
        with network.open_registry() as registry:
            if paths:
                roster = _find_newest_roster(network, paths, keys)
                record_restored_state(registry, roster)
                if roster.version > registry.get_published_version():
                    adopt_roster(registry, roster)
                    registry.record_publication(roster.version, roster.current_key)
                    network.replace_signing_key(
                        select_signing_key(roster.key_chain, keys), bytes(roster.data)
                    )
            registry.log_action(f"restore a backup with roster version {registry.get_published_version()}")
            if not keeps_codes:
                cancel_unused_codes(registry)
    return Network(directory)


def _find_newest_roster(network: Network, paths: list[Path], keys: list[SigningKey]) -> Roster:
    try:
        rosters = [read_roster(path, network.settings.network_key) for path in paths]
        newest = max(rosters, key=lambda roster: roster.version)
        for roster in rosters:
            roster.key_chain.verify_successor(newest.key_chain)
    except (InputError, VerificationError) as error:
        raise InputError(f"{error}; copy the newest roster.bin from a running node or gateway") from error
    return fetch_newest_roster(newest, keys, network.settings.catalog_url)


def _read_backup(path: Path, passphrase: str) -> dict[str, _File]:
    with path.open("rb") as backup_file:
        if backup_file.read(len(_MAGIC)) != _MAGIC:
            raise InputError(f"{path} was not written by `quakemesh network backup`")
        try:
            plaintext = _derive_box(passphrase, backup_file.read(argon2id.SALTBYTES)).decrypt(
                backup_file.read()
            )
        except CryptoError as error:
            raise InputError(f"{path}: the passphrase is wrong or the file is damaged") from error
    return msgspec.msgpack.decode(plaintext, type=dict[str, _File])


def _derive_box(passphrase: str, salt: bytes) -> SecretBox:
    limits = (argon2id.OPSLIMIT_MODERATE, argon2id.MEMLIMIT_MODERATE)
    return SecretBox(argon2id.kdf(SecretBox.KEY_SIZE, passphrase.encode(), salt, *limits))
