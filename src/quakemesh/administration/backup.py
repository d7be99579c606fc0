"""Passphrase-encrypted backups of the network directory."""

from pathlib import Path

import msgspec
import nacl.utils
from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import SecretBox
from nacl.signing import SigningKey

from quakemesh.administration.invitations import cancel_unused_codes
from quakemesh.administration.network import FILE_NAMES, KEY_FILE_NAME, Network, prepare_directory
from quakemesh.administration.publication import round_position
from quakemesh.administration.registry import Entry, Registry
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.keys import encode_signing_key
from quakemesh.protocol.roster import Roster, read_roster

_MAGIC = b"QMBACKUP1"
PASSPHRASE_LENGTH_MIN = 12


class _File(msgspec.Struct, frozen=True):
    content: bytes
    mode: int


def write_backup(network: Network, path: Path, passphrase: str) -> None:
    if len(passphrase) < PASSPHRASE_LENGTH_MIN:
        raise InputError(f"the passphrase must have at least {PASSPHRASE_LENGTH_MIN} characters")
    salt = nacl.utils.random(argon2id.SALTBYTES)
    box = _derive_box(passphrase, salt)
    with network.open_registry() as registry:
        registry.log_action("back up the network")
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
        replace_file(path, _MAGIC + salt + box.encrypt(msgspec.msgpack.encode(files)), mode=0o600)


def restore_backup(
    path: Path, passphrase: str, roster_file: Path, directory: Path, keeps_codes: bool
) -> Network:
    """Recreate the network in `directory`, and add the changes published since, from `roster_file`.

    Without them the next publication would reuse version numbers and indexes, and undo revocations.
    No roster shows which codes were cancelled or used since, so all are cancelled unless `keeps_codes`.
    """
    files = _read_backup(path, passphrase)
    key = SigningKey(bytes.fromhex(files[KEY_FILE_NAME].content.decode("utf-8-sig")))
    try:
        roster = read_roster(roster_file, bytes(key.verify_key).hex())
    except InputError as error:
        raise InputError(f"{error}; copy the newest roster.bin from a running node or gateway") from error
    if roster.current_key != bytes(key.verify_key):
        raise InputError(
            f"{path} holds a retired key; use the backup that the last `rotate-key` wrote, or a later one"
        )
    prepare_directory(directory, roster_file)
    for name in files.keys() & FILE_NAMES:
        replace_file(directory / name, files[name].content, files[name].mode)
    network = Network(directory)
    with network.open_registry() as registry:
        if roster.version > registry.get_published_version():
            _adopt_roster(registry, roster)
            network.write_roster(bytes(roster.data))
        registry.log_action(f"restore a backup with roster version {registry.get_published_version()}")
        if not keeps_codes:
            cancel_unused_codes(registry)
    return network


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


def _adopt_roster(registry: Registry, roster: Roster) -> None:
    for node_index in range(len(roster)):
        member = roster.get_member(node_index)
        known = registry.find_by_id(member.station.node_id)
        if known is not None and round_position(known.station) == member.station:
            member = msgspec.structs.replace(member, station=known.station)
        entry = msgspec.convert(member, Entry, from_attributes=True)
        registry.save_entry(msgspec.structs.replace(entry, node_index=node_index))
    registry.save_quarantined_sites(
        {roster.get_member(node_index).station.site_id for node_index in roster.quarantined_indexes}
    )
    registry.save_detector_settings(roster.detector_settings)
    registry.save_shadow_mode(roster.is_shadow_mode)
    registry.record_publication(roster.version, roster.current_key)
