"""The network directory: the signing key, the settings, the member registry and the published roster."""

import contextlib
import getpass
import logging
import os
import shutil
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from nacl.signing import SigningKey

from quakemesh.administration.join.config import JoinConfig
from quakemesh.administration.push_credentials import PUSH_KEY_FILE_NAME, generate_push_credentials
from quakemesh.administration.registry import Action, Registry, create_registry, open_registry
from quakemesh.administration.starter_files import write_starter_file
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import lock_directory, move_file, replace_file
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.catalog_key_file import CATALOG_KEY_FILE_NAME, add_catalog_key
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.keys import encode_signing_key, read_signing_key, write_signing_key
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.protocol.roster_transfer import ROSTER_BYTES_MAX

SETTINGS_FILE_NAME = "network.toml"
KEY_FILE_NAME = "network.key"
REGISTRY_FILE_NAME = "members.sqlite"
ROSTER_FILE_NAME = "roster.bin"
CATALOG_FILE_NAME = "catalog.toml"
FILE_NAMES = (
    SETTINGS_FILE_NAME,
    KEY_FILE_NAME,
    REGISTRY_FILE_NAME,
    ROSTER_FILE_NAME,
    CATALOG_FILE_NAME,
    CATALOG_KEY_FILE_NAME,
    PUSH_KEY_FILE_NAME,
)
LOCAL_HOSTS = ("localhost", "127.0.0.1")

_NEXT_KEY_FILE_NAME = "network.next.key"
_STAGING_DIRECTORY_NAME = ".new-network"

logger = logging.getLogger(__name__)


class RegistrarConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`url` is how members reach the registrar; `host` and `port` are what it binds."""

    url: str
    host: str
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    publication_interval_s: Annotated[float, msgspec.Meta(gt=0)]


class NetworkSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    network_key: str
    catalog_url: str
    registrar: RegistrarConfig
    gateway_urls: tuple[str, ...] = ()
    join: JoinConfig | None = None


class Network:
    def __init__(self, directory: Path) -> None:
        if not (directory / SETTINGS_FILE_NAME).exists():
            raise InputError(
                f"{directory.resolve()} has no {SETTINGS_FILE_NAME}: pass the network's --directory, "
                "or run `quakemesh network create`"
            )
        if os.geteuid() == 0 and (directory / SETTINGS_FILE_NAME).stat().st_uid != 0:
            raise InputError(
                f"run this command as the owner of {directory.resolve()}, with `sudo -u`: "
                "the services could not read the files that root writes"
            )
        self.directory = directory
        self.reload_settings()
        self.roster_file = directory / ROSTER_FILE_NAME
        self.registry_file = directory / REGISTRY_FILE_NAME
        self._read_cached_roster = lru_cache(maxsize=1)(lambda _inode, _modified_time: self.read_roster())

    def reload_settings(self) -> None:
        self.settings = read_toml(self.directory / SETTINGS_FILE_NAME, NetworkSettings)

    @contextlib.contextmanager
    def open_registry(self, actor: str | None = None) -> Iterator[Registry]:
        """`actor` is the name for the action log, by default that of the person who runs this process."""
        with open_registry(self.registry_file, actor or get_login_name()) as registry:
            # Only the commands that need the roster report a missing or damaged one.
            with contextlib.suppress(InputError, OSError):
                status = self.roster_file.stat()
                roster = self._read_cached_roster(status.st_ino, status.st_mtime_ns)
                self._record_interrupted_publication(registry, roster)
            yield registry

    def log_urgent_action(self, description: str) -> None:
        """Log an action that must go ahead even if the registry cannot be written."""
        try:
            with self.open_registry() as registry:
                registry.log_action(description)
        except InputError as error:
            logger.warning("the history will lack %r: %s", description, error)

    def _record_interrupted_publication(self, registry: Registry, roster: Roster) -> None:
        """The roster file is replaced before the registry commits."""
        if roster.version > registry.get_published_version() and roster.version >= registry.get_version_min():
            registry.record_publication(roster.version, roster.current_key, has_changes=True)
            description = describe_publication(roster.version, roster.key_chain)
            registry.save_action(Action(self.roster_file.stat().st_mtime, "(interrupted)", description))

    def write_roster(self, content: bytes) -> None:
        if len(content) > ROSTER_BYTES_MAX:
            raise InputError(
                f"the roster has {len(content):,} bytes; members download at most {ROSTER_BYTES_MAX:,}"
            )
        add_catalog_key(self.directory, self.read_signing_key())
        # The catalog may run as another user of the same group.
        replace_file(self.roster_file, content, mode=0o640)

    def read_roster(self) -> Roster:
        if not self.roster_file.exists():
            raise InputError(f"{self.roster_file} does not exist: no roster has been published yet")
        return read_roster(self.roster_file, self.settings.network_key)

    def read_signing_key(self) -> SigningKey:
        return read_signing_key(self._find_key_file())

    def replace_signing_key(self, new_key: SigningKey, roster_content: bytes) -> None:
        """Writing the roster commits the rotation. Both keys exist then, so a power cut loses neither."""
        key_file, next_key_file = self.directory / KEY_FILE_NAME, self.directory / _NEXT_KEY_FILE_NAME
        move_file(self._find_key_file(), key_file)  # Completes an interrupted rotation.
        replace_file(next_key_file, encode_signing_key(new_key), mode=0o600)
        add_catalog_key(self.directory, new_key)
        self.write_roster(roster_content)
        move_file(next_key_file, key_file)

    def _find_key_file(self) -> Path:
        """Return the file that holds the roster's current key."""
        has_roster = self.roster_file.exists()
        public_key = self.read_roster().current_key.hex() if has_roster else self.settings.network_key.lower()
        key_file, next_key_file = self.directory / KEY_FILE_NAME, self.directory / _NEXT_KEY_FILE_NAME
        for path in (next_key_file, key_file) if next_key_file.exists() else (key_file,):
            if bytes(read_signing_key(path).verify_key).hex() == public_key:
                return path
        raise InputError(
            f"{key_file} is not the private key of network key {public_key}; "
            f"if the key was rotated, it or {self.roster_file} is out of date"
        )


def describe_publication(version: int, key_chain: KeyChain) -> str:
    if key_chain.rotations and version == key_chain.roster_versions.start:
        return f"rotate the key to {key_chain.current_key.hex()} in roster version {version}"
    return f"publish roster version {version}"


def get_login_name() -> str:
    """Under sudo, return the name of the person who ran it."""
    return os.environ.get("SUDO_USER") or getpass.getuser()


def create_network(directory: Path, server: str, catalog_port: int, registrar_port: int) -> Network:
    """Create a network whose catalog and registrar run on `server`, a host name or an IPv4 address."""
    if urlsplit(f"//{server}".replace("[", "").replace("]", "")).hostname != server.lower() or " " in server:
        raise InputError(f"server is {server!r}; expected only a host name, such as quake.example.org")
    if catalog_port == registrar_port:
        raise InputError(f"the catalog and the registrar cannot share port {catalog_port}")
    with stage_network(directory) as staging_directory:
        _write_new_network(staging_directory, server, catalog_port, registrar_port)
    return Network(directory)


def _write_new_network(directory: Path, server: str, catalog_port: int, registrar_port: int) -> None:
    key = SigningKey.generate()
    write_signing_key(directory / KEY_FILE_NAME, key)
    create_registry(directory / REGISTRY_FILE_NAME)
    network_key = bytes(key.verify_key).hex()
    host = "127.0.0.1" if server in LOCAL_HOSTS else "0.0.0.0"
    generate_push_credentials(directory)
    write_starter_file(directory / CATALOG_FILE_NAME, network_key=network_key, host=host, port=catalog_port)
    write_starter_file(
        directory / SETTINGS_FILE_NAME,
        network_key=network_key,
        catalog_url=f"http://{server}:{catalog_port}",
        registrar_url=f"http://{server}:{registrar_port}",
        host=host,
        port=registrar_port,
    )


@contextlib.contextmanager
def stage_network(directory: Path, keeps_roster: bool = False) -> Iterator[Path]:
    """Yield an empty directory, whose files become the network in `directory` unless the block raises.

    Refuses a `directory` with any file of a network, except a roster if `keeps_roster`. The settings are
    moved last, so while they are staged, the other files are those of an interrupted attempt.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    staging_directory = directory / _STAGING_DIRECTORY_NAME
    paths = [directory / name for name in FILE_NAMES if name != ROSTER_FILE_NAME]
    with lock_directory(directory):
        if (staging_directory / SETTINGS_FILE_NAME).exists() and not (
            directory / SETTINGS_FILE_NAME
        ).exists():
            for path in paths:
                path.unlink(missing_ok=True)
        shutil.rmtree(staging_directory, ignore_errors=True)
        for path in paths if keeps_roster else (*paths, directory / ROSTER_FILE_NAME):
            if path.exists():
                raise InputError(f"{path} already exists; choose another --directory")
        staging_directory.mkdir(mode=0o700)
        try:
            yield staging_directory
        except BaseException:
            shutil.rmtree(staging_directory)
            raise
        for name in sorted(FILE_NAMES, key=lambda name: name == SETTINGS_FILE_NAME):
            if (staging_directory / name).exists():
                move_file(staging_directory / name, directory / name)
        shutil.rmtree(staging_directory)
