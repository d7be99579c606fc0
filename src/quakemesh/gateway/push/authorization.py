"""The credential with which a gateway reads and changes the subscriptions in the catalog."""

import asyncio
import logging
import math
import time

import aiohttp
from nacl.secret import SecretBox
from nacl.signing import SigningKey

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError
from quakemesh.gateway.config import PushConfig
from quakemesh.member.endpoint import MeshConfig
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import read_roster
from quakemesh.protocol.token_encryption import create_authorization, create_member_authorization

_RELOAD_INTERVAL_S = 600.0
"""The catalog keeps its earlier keys, so a request need not wait for the one that a rotation has added."""

_logger = logging.getLogger(__name__)


class Authorizer:
    def __init__(self, config: PushConfig) -> None:
        self._config = config
        self._keys: tuple[SigningKey, bytes] | None = None
        """The member's key and the catalog's."""
        self._load_task: asyncio.Task[None] | None = None
        self._load_time = -math.inf

    async def create_header(self, method: str, path: str) -> tuple[str, SecretBox]:
        """Return what `create_authorization` does. Only the first call waits for the disk."""
        if (mesh := self._config.mesh) is None:
            return create_authorization(self._config.catalog_token, method, path, time.time())
        is_due = time.monotonic() >= self._load_time + _RELOAD_INTERVAL_S
        if self._load_task is None or (is_due and self._load_task.done()):
            self._load_task = asyncio.create_task(self._load_keys(mesh))
        if self._keys is None:
            await asyncio.shield(self._load_task)
        if self._keys is None:
            raise aiohttp.ClientError(f"cannot read {mesh.key_file} or {mesh.roster_file}")
        return create_member_authorization(*self._keys, method, path, time.time())

    async def _load_keys(self, mesh: MeshConfig) -> None:
        try:
            self._keys = await run_in_daemon_thread(lambda: _read_keys(mesh))
            self._load_time = time.monotonic()
        except InputError as error:
            _logger.warning("cannot read the keys for the push subscriptions: %s", error)


def _read_keys(mesh: MeshConfig) -> tuple[SigningKey, bytes]:
    catalog_key = read_roster(mesh.roster_file, mesh.network_key).catalog_key
    if catalog_key is None:
        raise InputError(f"{mesh.roster_file} names no key of the catalog")
    return read_signing_key(mesh.key_file), catalog_key
