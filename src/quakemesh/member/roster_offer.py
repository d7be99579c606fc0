"""Returns a roster to a server that was restored without it.

The exchange is that of `quakemesh.protocol.roster_transfer` with the roles reversed: the registrar answers
an offer with a request that the network's key has signed, or with nothing if it does not need the version.
"""

import asyncio
import contextlib
import glob
import logging
import random
import urllib.error
from functools import partial
from http import HTTPStatus
from pathlib import Path

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError, VerificationError
from quakemesh.http.client import send_request
from quakemesh.member.endpoint import MeshConfig
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.protocol.roster_transfer import LOST_ROSTER_PATH, ROSTER_BYTES_MAX, DeltaEncoder

_DELETE_TIMEOUT_S = 1.0
_OFFER_COUNT_MAX = 4

logger = logging.getLogger(__name__)


class RosterOfferQueue:
    """Holds rosters until the registrar has answered, even after their replacement or a restart."""

    def __init__(self, config: MeshConfig) -> None:
        self._config = config
        self._registrar_url = config.registrar_url
        self._retry_interval_s = config.roster_poll_interval_s
        self._rosters: dict[int, Roster] = {}
        self._is_pending = asyncio.Event()

    def compare_version(self, roster: Roster, published_version: int) -> None:
        if _may_be_lost(roster, published_version):
            self._queue_roster(roster)

    async def restore_offer(self) -> None:
        """Queue the rosters that `keep_replaced_roster` kept in earlier boots."""
        for path in await run_in_daemon_thread(partial(_list_offer_files, self._config)):
            with contextlib.suppress(InputError, OSError):
                self._queue_roster(
                    await run_in_daemon_thread(partial(read_roster, path, self._config.network_key))
                )

    async def send_offers(self) -> None:
        while await self._is_pending.wait():
            await asyncio.sleep(self._retry_interval_s * random.uniform(0, 0.1))
            await self.send_pending_offer()
            if self._is_pending.is_set():
                await asyncio.sleep(self._retry_interval_s)

    async def send_pending_offer(self) -> None:
        """Send the queued rosters until one fails. The registrar takes them only in ascending order."""
        while self._registrar_url is not None and self._rosters:
            roster = self._rosters[min(self._rosters)]
            try:
                await run_in_daemon_thread(partial(_offer_roster, self._registrar_url, roster))
            except (OSError, VerificationError) as error:
                logger.info("cannot offer a roster to the registrar", extra={"error": error})
                return
            self._rosters.pop(roster.version, None)
            with contextlib.suppress(OSError):
                async with asyncio.timeout(_DELETE_TIMEOUT_S):
                    await run_in_daemon_thread(_get_offer_file(self._config, roster.version).unlink)
        self._is_pending.clear()

    def _queue_roster(self, roster: Roster) -> None:
        if self._registrar_url:
            self._rosters[roster.version] = roster
            self._rosters = dict(sorted(self._rosters.items())[-_OFFER_COUNT_MAX:])
            self._is_pending.set()


def keep_replaced_roster(config: MeshConfig, current: Roster, published_version: int) -> None:
    """Link the roster file to a second name before its replacement, if the server may lack `current`."""
    if config.registrar_url and _may_be_lost(current, published_version):
        with contextlib.suppress(OSError, InputError):
            # The file is older than `current` if that is only in memory.
            version = read_roster(config.roster_file, config.network_key).version
            _get_offer_file(config, version).hardlink_to(config.roster_file.resolve())
            for path in _list_offer_files(config)[:-_OFFER_COUNT_MAX]:
                path.unlink()


def _may_be_lost(roster: Roster, published_version: int) -> bool:
    """A restored server is behind the rosters that it lacks, and then skips their versions."""
    return published_version - roster.version not in (0, 1)


def _get_offer_file(config: MeshConfig, version: int) -> Path:
    return config.roster_file.with_name(f"{config.roster_file.name}.{version:012}.offer")


def _list_offer_files(config: MeshConfig) -> list[Path]:
    """Return them in ascending order of version."""
    with contextlib.suppress(OSError):
        return sorted(config.roster_file.parent.glob(f"{glob.escape(config.roster_file.name)}.*.offer"))
    return []


def _offer_roster(registrar_url: str, roster: Roster) -> None:
    url = f"{registrar_url.rstrip('/')}{LOST_ROSTER_PATH}/{roster.version}"
    try:
        if request := send_request(url, response_bytes_max=ROSTER_BYTES_MAX):
            send_request(url, DeltaEncoder(roster).encode_delta(request))
    except urllib.error.HTTPError as error:
        if error.code not in (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND):
            raise
