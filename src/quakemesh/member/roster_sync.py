"""Keeps a member's roster and its file current, with the versions that peers and the catalog supply."""

import asyncio
import contextlib
import dataclasses
import logging
import random
import urllib.error
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import msgspec
from nacl.signing import SigningKey

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import replace_file, stage_replacement
from quakemesh.http.client import send_request
from quakemesh.member.endpoint import MeshConfig, MeshEndpoint
from quakemesh.member.environment import Environment
from quakemesh.member.memory import release_free_memory
from quakemesh.member.roster_offer import RosterOfferQueue, keep_replaced_roster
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
from quakemesh.service import open_task_group

RecordPoll = Callable[[Exception | None], None]
"""Gets the error of each request to the catalog, or None after a success."""

# Gateways are few, and they pass a new key to the committee, which needs it for the operator's orders.
_GATEWAY_POLL_INTERVAL_S_MAX = 5.0
_RETRY_DELAY_S_MIN = 1.0
_RETRY_DELAY_S_MAX = 30.0
_POLL_RETRY_DELAY_S_MIN = 10.0
_STORE_TIMEOUT_S = 1.0
_SAVE_RETRY_INTERVAL_S = 5.0
_DOWNLOAD_ERRORS = (OSError, InputError, VerificationError, msgspec.DecodeError)

_ResultT = TypeVar("_ResultT")

logger = logging.getLogger(__name__)


async def ensure_roster(
    config: MeshConfig,
    catalog_url: str,
    record_poll: RecordPoll = lambda _error: None,
    on_refused: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
) -> Roster | None:
    """Return None once `config.roster_file` is valid, or the downloaded roster if the disk cannot store it.

    A new member waits here until a roster includes it. `on_refused` runs after each refused download.
    """
    if config.roster_file.exists():
        try:
            read_roster(config.roster_file, config.network_key)
        except InputError as file_error:
            # A download repairs a damaged file, but no number of retries repairs a wrong network_key.
            try:
                return await _download_first_roster(config, catalog_url)
            except _DOWNLOAD_ERRORS as error:
                if is_refusal(error):
                    await on_refused()
                raise file_error from error
        return None
    delay_s = _RETRY_DELAY_S_MIN
    while True:
        try:
            unsaved_roster = await _download_first_roster(config, catalog_url)
            record_poll(None)
            return unsaved_roster
        except _DOWNLOAD_ERRORS as error:
            record_poll(error)
            logger.info(
                "waiting for a roster that includes this member", extra={"url": catalog_url, "error": error}
            )
            if is_refusal(error):
                await on_refused()
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, _RETRY_DELAY_S_MAX)


def is_refusal(error: Exception | None) -> bool:
    """The catalog refuses its roster to a revoked or unknown key. A web filter can send the same status."""
    return isinstance(error, urllib.error.HTTPError) and error.code == HTTPStatus.FORBIDDEN


def supply_roster(environment: Environment, unsaved_roster: Roster | None) -> Environment:
    """Return an environment in which `open_endpoint` uses the result of `ensure_roster`."""
    if unsaved_roster is None:
        return environment
    return dataclasses.replace(environment, read_roster=lambda _path, _network_key: unsaved_roster)


async def run_roster_sync(
    config: MeshConfig,
    catalog_url: str | None,
    endpoint: MeshEndpoint,
    record_poll: RecordPoll = lambda _error: None,
    is_roster_saved: bool = True,
) -> None:
    """Switch `endpoint` to each later roster from a peer or the catalog, until cancelled.

    Raises InputError if a roster gives this member another index, which needs a restart.
    """
    updater = _RosterUpdater(config, endpoint, is_roster_saved)
    async with open_task_group() as tasks:
        tasks.create_task(updater.offers.restore_offer())
        tasks.create_task(updater.offers.send_offers())
        tasks.create_task(updater.follow_peers())
        tasks.create_task(updater.save_rosters())
        tasks.create_task(updater.release_replaced_rosters())
        if catalog_url is not None:
            tasks.create_task(updater.follow_catalog(catalog_url, record_poll))
        raise await updater.fatal_errors.get()


class _RosterUpdater:
    def __init__(self, config: MeshConfig, endpoint: MeshEndpoint, is_roster_saved: bool) -> None:
        self.offers = RosterOfferQueue(config)
        self.fatal_errors: asyncio.Queue[InputError] = asyncio.Queue()
        self._config = config
        self._endpoint = endpoint
        self._lock = asyncio.Lock()
        self._is_replaced = asyncio.Event()
        self._is_unsaved = asyncio.Event()
        if not is_roster_saved:
            self._is_unsaved.set()
        self._write: asyncio.Task[object] | None = None
        """There is one write at a time, so that a delayed one cannot replace a later roster."""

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
        retry_delay_s = 0.0
        while True:
            try:
                await self._poll_catalog(catalog_url)
            except _DOWNLOAD_ERRORS as error:
                record_poll(error)
                logger.warning("cannot update the roster", extra={"url": catalog_url, "error": error})
                retry_delay_s = min(max(2 * retry_delay_s, _POLL_RETRY_DELAY_S_MIN), interval_s)
            else:
                record_poll(None)
                retry_delay_s = 0.0
            await asyncio.sleep((retry_delay_s or interval_s) * random.uniform(0.8, 1))

    async def release_replaced_rosters(self) -> None:
        """Reference cycles keep a replaced roster alive. Members must not all stall to collect it."""
        while await self._is_replaced.wait():
            await asyncio.sleep(self._config.roster_poll_interval_s * random.uniform(0, 0.1))
            self._is_replaced.clear()
            release_free_memory()

    async def save_rosters(self) -> None:
        """Write a roster that is only in memory as soon as the disk allows it."""
        while await self._is_unsaved.wait():
            await asyncio.sleep(_SAVE_RETRY_INTERVAL_S)
            if self._lock.locked():
                continue  # The file may already hold the next roster.
            roster = self._endpoint.node.roster
            write = self._start_write(
                partial(replace_file, self._config.roster_file, bytes(roster.data), 0o600)
            )
            with contextlib.suppress(OSError):
                if write is not None:
                    await write
                    if roster is self._endpoint.node.roster:
                        self._is_unsaved.clear()
            del roster  # This frame would keep it in memory after its replacement.

    def _start_write(self, function: Callable[[], _ResultT]) -> asyncio.Task[_ResultT] | None:
        """Return None while an earlier write is blocked."""
        if self._write is not None:
            return None
        self._write = write = asyncio.create_task(run_in_daemon_thread(function))
        write.add_done_callback(self._finish_write)
        return write

    def _finish_write(self, write: asyncio.Task[_ResultT]) -> None:
        self._write = None
        if not write.cancelled():
            write.exception()  # Nobody awaits a write that has timed out.

    async def _poll_catalog(self, catalog_url: str) -> None:
        response = await run_in_daemon_thread(
            partial(send_request, catalog_url.rstrip("/") + ROSTER_VERSION_PATH)
        )
        current, key = self._endpoint.node.roster, self._endpoint.node.key
        self.offers.compare_version(current, version := msgspec.json.decode(response, type=int))
        if version > current.version:
            await self._install_roster(
                await run_in_daemon_thread(lambda: list(_fetch_blocks(key, catalog_url, current)))
            )

    async def _install_roster(self, blocks: list[Block]) -> None:
        async with self._lock:
            previous = self._endpoint.node.roster
            if b"".join(blocks[-2:]).endswith(previous.signature):
                return  # A peer and the catalog have supplied the same version.
            roster, is_saved = await self._load_roster(blocks, previous)
            self.offers.compare_version(previous, roster.version)
            node = self._endpoint.node
            if (node_index := roster.find_index_by_key(bytes(node.key.verify_key))) != node.node_index:
                message = (
                    f"roster version {roster.version} of a restored server gives this member "
                    f"index {node_index} instead of {node.node_index}; start it again"
                )
                await self.offers.send_pending_offer()
                self.fatal_errors.put_nowait(InputError(message))
                return
            # Computed in advance, because it would stall the event loop.
            await run_in_daemon_thread(lambda: roster.topology)
            roster.release_pages()
            self._endpoint.replace_roster(roster)
            if not is_saved:
                self._is_unsaved.set()
        previous.release_pages()
        self._is_replaced.set()
        logger.info("updated the roster", extra={"roster_version": roster.version})

    async def _load_roster(self, blocks: list[Block], current: Roster) -> tuple[Roster, bool]:
        """Return the verified roster, and whether it is saved.

        A member whose disk fails or hangs must still follow its peers, or it would stop sounding alerts.
        """
        cause: object = "an earlier write has not ended"
        if (write := self._start_write(partial(_store_roster, self._config, blocks, current))) is not None:
            try:
                return await asyncio.wait_for(asyncio.shield(write), _STORE_TIMEOUT_S), True
            except (OSError, InputError) as error:
                cause = repr(error)
        roster = await run_in_daemon_thread(partial(_verify_blocks, self._config, blocks, current))
        logger.warning("keeping the roster in memory until it is saved", extra={"error": cause})
        return roster, False


async def _download_first_roster(config: MeshConfig, catalog_url: str) -> Roster | None:
    """Return the roster only if it could not be saved."""
    key = read_signing_key(config.key_file)
    blocks = await run_in_daemon_thread(lambda: list(_fetch_blocks(key, catalog_url, None)))
    try:
        await run_in_daemon_thread(partial(_store_roster, config, blocks, None))
    except OSError as error:
        logger.warning("keeping the roster in memory until it is saved", extra={"error": error})
        return await run_in_daemon_thread(partial(_verify_blocks, config, blocks, None))
    return None


def _verify_blocks(config: MeshConfig, blocks: list[Block], current: Roster | None) -> Roster:
    try:
        roster = Roster(b"".join(blocks), bytes.fromhex(config.network_key))
    except ValueError as error:
        raise VerificationError(str(error)) from error
    if current is not None:
        current.verify_successor(roster)
    return roster


def _fetch_blocks(key: SigningKey, catalog_url: str, current: Roster | None) -> Iterator[Block]:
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
            keep_replaced_roster(config, current, roster.version)
    return roster
