"""Keeps a member's roster and its file current, with the versions that peers and the catalog supply."""

import asyncio
import logging
import random
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.http.client import send_request
from quakemesh.member.endpoint import MeshConfig, MeshEndpoint
from quakemesh.member.memory import release_free_memory
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.protocol.roster_transfer import (
    ROSTER_BYTES_MAX,
    ROSTER_PATH,
    ROSTER_VERSION_PATH,
    Block,
    decode_delta,
    encode_roster_request,
)

RecordPoll = Callable[[Exception | None], None]
"""Gets the error of each request to the catalog, or None after a success."""

# Gateways are few, and they pass a new key to the committee, which needs it for the operator's orders.
_GATEWAY_POLL_INTERVAL_S_MAX = 5.0
_RETRY_DELAY_S_MIN = 1.0
_RETRY_DELAY_S_MAX = 30.0
_DOWNLOAD_ERRORS = (OSError, InputError, VerificationError, msgspec.DecodeError)

logger = logging.getLogger(__name__)


async def ensure_roster(
    config: MeshConfig, catalog_url: str, record_poll: RecordPoll = lambda _error: None
) -> None:
    """Return once `config.roster_file` is valid. A new member waits here until a roster includes it."""
    download = partial(download_roster, config, catalog_url, None)
    if config.roster_file.exists():
        try:
            read_roster(config.roster_file, config.network_key)
        except InputError as file_error:
            # A download repairs a damaged file, but no number of retries repairs a wrong network_key.
            try:
                await run_in_daemon_thread(download)
            except _DOWNLOAD_ERRORS as error:
                raise file_error from error
        return
    delay_s = _RETRY_DELAY_S_MIN
    while True:
        try:
            await run_in_daemon_thread(download)
            record_poll(None)
            return
        except _DOWNLOAD_ERRORS as error:
            record_poll(error)
            logger.info(
                "waiting for a roster that includes this member", extra={"url": catalog_url, "error": error}
            )
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, _RETRY_DELAY_S_MAX)


async def run_roster_sync(
    config: MeshConfig,
    catalog_url: str | None,
    endpoint: MeshEndpoint,
    record_poll: RecordPoll = lambda _error: None,
) -> None:
    """Switch `endpoint` to each later roster from a peer or the catalog, until cancelled."""
    updater = _RosterUpdater(config, endpoint)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(updater.follow_peers())
        tasks.create_task(updater.release_replaced_rosters())
        if catalog_url is not None:
            tasks.create_task(updater.follow_catalog(catalog_url, record_poll))


class _RosterUpdater:
    def __init__(self, config: MeshConfig, endpoint: MeshEndpoint) -> None:
        self._config = config
        self._endpoint = endpoint
        self._lock = asyncio.Lock()
        self._is_replaced = asyncio.Event()

    async def follow_peers(self) -> None:
        while True:
            try:
                await self._install_roster(await self._endpoint.received_rosters.get())
            except _DOWNLOAD_ERRORS as error:
                logger.warning("refused a peer's roster", extra={"error": error})

    async def follow_catalog(self, catalog_url: str, record_poll: RecordPoll) -> None:
        node, interval_s = self._endpoint.node, self._config.roster_poll_interval_s
        if node.node_index in node.roster.gateway_indexes:
            interval_s = min(interval_s, _GATEWAY_POLL_INTERVAL_S_MAX)
        # The delays are random because the end of a power cut starts thousands of nodes together.
        await asyncio.sleep(interval_s * random.uniform(0, 0.1))
        while True:
            try:
                await self._poll_catalog(catalog_url)
            except _DOWNLOAD_ERRORS as error:
                record_poll(error)
                logger.warning("cannot update the roster", extra={"url": catalog_url, "error": error})
            else:
                record_poll(None)
            await asyncio.sleep(interval_s * random.uniform(0.8, 1))

    async def release_replaced_rosters(self) -> None:
        """Reference cycles keep a replaced roster alive. Members must not all stall to collect it."""
        while await self._is_replaced.wait():
            await asyncio.sleep(self._config.roster_poll_interval_s * random.uniform(0, 0.1))
            self._is_replaced.clear()
            release_free_memory()

    async def _poll_catalog(self, catalog_url: str) -> None:
        response = await run_in_daemon_thread(
            partial(send_request, catalog_url.rstrip("/") + ROSTER_VERSION_PATH)
        )
        current = self._endpoint.node.roster
        if msgspec.json.decode(response, type=int) > current.version:
            await self._install_roster(
                await run_in_daemon_thread(lambda: list(_fetch_blocks(self._config, catalog_url, current)))
            )

    async def _install_roster(self, blocks: list[Block]) -> None:
        async with self._lock:
            previous = self._endpoint.node.roster
            if b"".join(blocks[-2:]).endswith(previous.signature):
                return  # A peer and the catalog have supplied the same version.
            roster = await run_in_daemon_thread(partial(self._load_roster, blocks, previous))
            # Computed in advance, because it would stall the event loop.
            await run_in_daemon_thread(lambda: roster.topology)
            roster.release_pages()
            self._endpoint.replace_roster(roster)
        previous.release_pages()
        self._is_replaced.set()
        logger.info("updated the roster", extra={"roster_version": roster.version})

    def _load_roster(self, blocks: list[Block], current: Roster) -> Roster:
        try:
            return _store_roster(self._config, blocks, current)
        except OSError as error:
            # A node with a failed disk must still follow its peers, or it would stop sounding alerts.
            logger.error("keeping the roster in memory", extra={"error": error})
        roster = Roster(b"".join(blocks), current.current_key)
        current.verify_successor(roster)
        return roster


def download_roster(config: MeshConfig, catalog_url: str, current: Roster | None) -> Roster:
    return _store_roster(config, _fetch_blocks(config, catalog_url, current), current)


def _fetch_blocks(config: MeshConfig, catalog_url: str, current: Roster | None) -> Iterator[Block]:
    key = read_signing_key(config.key_file)
    url = catalog_url.rstrip("/") + ROSTER_PATH
    return decode_delta(
        key, current, send_request(url, encode_roster_request(key, current), ROSTER_BYTES_MAX)
    )


def _store_roster(config: MeshConfig, blocks: Iterable[Block], current: Roster | None) -> Roster:
    """Replace `config.roster_file` with `blocks`, only if those are genuine and newer than `current`."""
    with stage_replacement(config.roster_file, mode=0o600) as temporary_path:
        with temporary_path.open("wb") as temporary_file:
            temporary_file.writelines(blocks)
        if current is not None:
            current.release_pages()  # Verification reads all of the successor.
        roster = read_roster(temporary_path, config.network_key)
        if current is not None:
            current.verify_successor(roster)
    return roster
