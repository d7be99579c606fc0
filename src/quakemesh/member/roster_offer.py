"""Returns a roster to a server that was restored without it.

The exchange is that of `quakemesh.protocol.roster_transfer` with the roles reversed: the registrar answers
an offer with a request that the network's key has signed, or with nothing if it does not need the version.
"""

import asyncio
import logging
import random
import urllib.error
from functools import partial
from http import HTTPStatus

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.http.client import send_request
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.roster_transfer import LOST_ROSTER_PATH, ROSTER_BYTES_MAX, DeltaEncoder

logger = logging.getLogger(__name__)


class RosterOfferQueue:
    """Holds one roster in memory until the registrar has answered, even after its replacement."""

    def __init__(self, registrar_url: str | None, retry_interval_s: float) -> None:
        self._registrar_url = registrar_url
        self._retry_interval_s = retry_interval_s
        self._roster: Roster | None = None
        self._is_pending = asyncio.Event()

    def compare_version(self, roster: Roster, published_version: int) -> None:
        """A restored server is behind the rosters that it lacks, and then skips their versions."""
        if self._registrar_url and self._roster is None and published_version - roster.version not in (0, 1):
            self._roster = roster
            self._is_pending.set()

    async def send_offers(self) -> None:
        while await self._is_pending.wait():
            await asyncio.sleep(self._retry_interval_s * random.uniform(0, 0.1))
            await self.send_pending_offer()
            if self._is_pending.is_set():
                await asyncio.sleep(self._retry_interval_s)

    async def send_pending_offer(self) -> None:
        if self._registrar_url is None or self._roster is None:
            return
        try:
            await run_in_daemon_thread(partial(_offer_roster, self._registrar_url, self._roster))
        except (OSError, VerificationError) as error:
            logger.info("cannot offer a roster to the registrar", extra={"error": error})
        else:
            self._roster = None
            self._is_pending.clear()


def _offer_roster(registrar_url: str, roster: Roster) -> None:
    url = f"{registrar_url.rstrip('/')}{LOST_ROSTER_PATH}/{roster.version}"
    try:
        if request := send_request(url, response_bytes_max=ROSTER_BYTES_MAX):
            send_request(url, DeltaEncoder(roster).encode_delta(request))
    except urllib.error.HTTPError as error:
        if error.code not in (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND):
            raise
