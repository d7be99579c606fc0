"""Keeps a member's roster file current. See `quakemesh.protocol.roster_transfer` for the protocol."""

import asyncio
import logging
import random
import time
from collections.abc import Callable
from functools import partial

import msgspec

from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.node.daemon_thread import run_in_daemon_thread
from quakemesh.node.endpoint import MeshConfig
from quakemesh.node.http_request import send_request
from quakemesh.node.memory import release_free_memory
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.protocol.roster_transfer import (
    ROSTER_BYTES_MAX,
    ROSTER_PATH,
    ROSTER_VERSION_PATH,
    decode_delta,
    encode_roster_request,
)

RecordPoll = Callable[[Exception | None], None]
"""Gets the error of each request to the catalog, or None after a success."""

_SPREAD_POLL_COUNT = 1.1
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
    catalog_url: str,
    roster: Roster,
    on_new_roster: Callable[[Roster], None],
    record_poll: RecordPoll = lambda _error: None,
) -> None:
    """Pass each verified successor of `roster` to `on_new_roster`, until cancelled."""
    # The delays are random because the end of a power cut starts thousands of nodes together.
    await asyncio.sleep(config.roster_poll_interval_s * random.uniform(0, 0.1))
    async with asyncio.TaskGroup() as switches:
        while True:
            try:
                successor = await run_in_daemon_thread(partial(_poll_catalog, config, catalog_url, roster))
            except _DOWNLOAD_ERRORS as error:
                record_poll(error)
                logger.warning("cannot update the roster", extra={"url": catalog_url, "error": error})
            else:
                record_poll(None)
                if successor is not None:
                    switches.create_task(
                        _switch_roster(roster, successor, config.roster_poll_interval_s, on_new_roster)
                    )
                    roster = successor
            await asyncio.sleep(config.roster_poll_interval_s * random.uniform(0.8, 1))


async def _switch_roster(
    previous: Roster, roster: Roster, poll_interval_s: float, on_new_roster: Callable[[Roster], None]
) -> None:
    """Switch to a new layout when every member has had time to download it, so that all switch together.

    A member with the old layout rejects evidence from a new node, and would miss the alert.
    """
    spread_s = _SPREAD_POLL_COUNT * poll_interval_s
    # The upper bound holds for a host whose clock is far behind.
    delay_s = min(max(0.0, roster.layout_time + spread_s - time.time()), spread_s)
    deadline = time.monotonic() + delay_s
    logger.info("downloaded a roster", extra={"roster_version": roster.version, "delay_s": round(delay_s)})
    # Computed in advance, because it would stall every member at the same time.
    await run_in_daemon_thread(lambda: roster.topology)
    roster.release_pages()
    await asyncio.sleep(deadline - time.monotonic())
    previous.release_pages()
    on_new_roster(roster)
    previous.release_pages()  # The switch has compared the addresses of both versions.
    del previous
    logger.info("updated the roster", extra={"roster_version": roster.version})
    await asyncio.sleep(poll_interval_s * random.uniform(0, 0.1))
    # Reference cycles keep the old topology alive.
    release_free_memory()


def download_roster(config: MeshConfig, catalog_url: str, current: Roster | None) -> Roster:
    """Replace `config.roster_file` with the catalog's, only if that is genuine and newer than `current`."""
    key = read_signing_key(config.key_file)
    url = catalog_url.rstrip("/") + ROSTER_PATH
    delta = send_request(url, encode_roster_request(key, current), ROSTER_BYTES_MAX)
    with stage_replacement(config.roster_file, mode=0o600) as temporary_path:
        with temporary_path.open("wb") as temporary_file:
            temporary_file.writelines(decode_delta(key, current, delta))
        if current is not None:
            current.release_pages()  # Verification reads all of the successor.
        roster = read_roster(temporary_path, config.network_key)
        if current is not None:
            _verify_successor(current, roster)
    return roster


def _verify_successor(current: Roster, successor: Roster) -> None:
    current.key_chain.verify_successor(successor.key_chain)
    if successor.version <= current.version:
        raise VerificationError(f"received version {successor.version}; expected more than {current.version}")


def _poll_catalog(config: MeshConfig, catalog_url: str, current: Roster) -> Roster | None:
    version = msgspec.json.decode(send_request(catalog_url.rstrip("/") + ROSTER_VERSION_PATH), type=int)
    return download_roster(config, catalog_url, current) if version > current.version else None
