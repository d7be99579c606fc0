"""Signs a drill or cancellation, and resends it until the gateways hold it."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.gateway.api import EPOCHS_PATH
from quakemesh.http.client import send_request
from quakemesh.protocol import orders
from quakemesh.protocol.alerts import Alert, Certificate, EpochChange
from quakemesh.protocol.certificates import has_authority, verify_certificate
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.orders import ORDER_AGE_S_MAX, ORDERS_PATH, OrderReceipt, OrderRequest
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.roster_transfer import ROSTER_BYTES_MAX, ROSTER_EPOCHS_PATH
from quakemesh.protocol.shadow_mode import is_shadow_alert
from quakemesh.seismology.types import Solution

_RESEND_INTERVAL_S = 0.25
# Another gateway may serve the other side of a partition.
_OTHER_GATEWAYS_TIMEOUT_S = 2.0
_RECEIPT_BYTES_MAX = 64 * 1024
_REQUEST_ERRORS = (OSError, VerificationError, msgspec.DecodeError)


class Order(NamedTuple):
    """A drill of `solution`, whose origin time is set at signing, or else a cancellation."""

    event_id: str
    solution: Solution | None = None
    site_ids: tuple[str, ...] = ()
    """If there are any, the drill sounds only there."""


class OrderResult(NamedTuple):
    alert: Alert
    can_warn: bool
    """Otherwise no gateway that holds the order may be connected to the sirens."""


class UnconfirmedOrderError(Exception):
    """No gateway has reported that it holds the order."""


class OrderSubmission:
    def __init__(
        self,
        key: SigningKey,
        roster: Roster,
        order: Order,
        gateway_urls: Sequence[str],
        catalog_url: str | None,
    ) -> None:
        self._key = key
        self._roster = roster
        self._order = order
        self._catalog_url = catalog_url
        self._outcomes: dict[str, OrderReceipt | str] = dict.fromkeys(gateway_urls, "no response")
        self._certificate: Certificate | None = None
        self._cancelled_version = 0
        self._deadline = math.inf

    async def execute(self, timeout_s: float) -> OrderResult:
        """Raise UnconfirmedOrderError if no gateway holds the order after `timeout_s`."""
        if self._order.solution is not None:
            # A late cancellation is still useful, but a drill must not sound after it was reported as failed.
            self._deadline = time.time() + timeout_s
        senders = [asyncio.create_task(self._send_until_confirmed(url)) for url in self._outcomes]
        tasks = [*senders, asyncio.create_task(self._sign_from_catalog())]
        try:
            if not (await asyncio.wait(senders, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                raise UnconfirmedOrderError(
                    f"event {self._order.event_id}: {self._describe_failure(timeout_s)}"
                )
            finished, _ = await asyncio.wait(senders, timeout=_OTHER_GATEWAYS_TIMEOUT_S)
            return max((sender.result() for sender in finished), key=lambda result: result.can_warn)
        finally:
            for task in tasks:
                task.cancel()

    async def _send_until_confirmed(self, url: str) -> OrderResult:
        while True:
            submitted = self._certificate
            try:
                receipt = await run_in_daemon_thread(partial(self._fetch_receipt, url, EPOCHS_PATH))
                self._outcomes[url] = receipt
                if (current := receipt.certificate) and self._is_carried_out(current):
                    if submitted is not None and submitted is self._certificate:
                        return OrderResult(current.alert, receipt.can_warn)
                    # Only this gateway's history may hold the earlier order, so it is submitted again.
                    self._certificate = self._certificate or current
                else:
                    self._sign_certificate(receipt)
            except _REQUEST_ERRORS as error:
                self._outcomes[url] = str(error)
            if submitted is self._certificate:
                await asyncio.sleep(_RESEND_INTERVAL_S)

    async def _sign_from_catalog(self) -> None:
        """A gateway holds only the latest events."""
        while self._catalog_url is not None and self._order.solution is None:
            await asyncio.sleep(_RESEND_INTERVAL_S)
            if self._certificate is None and self._list_receipts():
                with contextlib.suppress(*_REQUEST_ERRORS):
                    fetch_receipt = partial(self._fetch_receipt, self._catalog_url, ROSTER_EPOCHS_PATH)
                    self._sign_certificate(await run_in_daemon_thread(fetch_receipt))

    def _fetch_receipt(self, url: str, epochs_path: str) -> OrderReceipt:
        """Send the request. The certificate in the result is verified, so that no forged link gets signed."""
        url, event_id = url.rstrip("/"), self._order.event_id
        issued_time_ms = round(min(time.time(), self._deadline - ORDER_AGE_S_MAX) * 1000)
        request = orders.sign_order(self._key, OrderRequest(event_id, issued_time_ms, self._certificate))
        response = send_request(url + ORDERS_PATH, msgspec.msgpack.encode(request), _RECEIPT_BYTES_MAX)
        receipt = msgspec.json.decode(response, type=OrderReceipt)
        if not abs(offset_s := receipt.time - time.time()) <= ORDER_AGE_S_MAX:
            raise VerificationError(f"its time differs from this machine's by {offset_s:+.0f} s")
        if (certificate := receipt.certificate) is not None:
            if event_id not in certificate.alert.related_event_ids:
                raise VerificationError(
                    f"event {certificate.alert.event_id} does not list this ID; cancel it instead"
                )
            verify_certificate(self._fetch_chain(url + epochs_path, certificate), certificate)
        return receipt

    def _fetch_chain(self, url: str, certificate: Certificate) -> EpochChain:
        chain, queries = EpochChain(self._roster, keeps_history=True), set()
        epochs = [epoch for epoch in certificate.epochs if epoch.is_regular]
        while (epochs := [epoch for epoch in epochs if epoch not in chain]) and "rivals" not in queries:
            query = f"after={chain.find_known_number(epochs[0].number)}"
            queries.add(query := "rivals" if query in queries else query)
            response = send_request(f"{url}?{query}", None, ROSTER_BYTES_MAX)
            # Revoked voters may have signed the false alert that is to be cancelled.
            chain.restore_changes(decode_untrusted(response, list[EpochChange], "list of epoch changes"))
        return chain

    def _sign_certificate(self, receipt: OrderReceipt) -> None:
        """The time is the gateway's, so a wrong clock on this machine does not shorten a drill."""
        key, key_chain, (event_id, solution, site_ids) = self._key, self._roster.key_chain, self._order
        if solution is None and receipt.certificate is not None:
            self._sign_cancellation(receipt.certificate.alert, receipt.time)
        elif solution is not None and self._certificate is None:
            solution = replace(solution, origin_time=receipt.time)
            self._certificate = orders.sign_drill(key, key_chain, event_id, solution, receipt.time, site_ids)

    def _sign_cancellation(self, alert: Alert, now: float) -> None:
        """A cancellation repeats the area of `alert`, so it is signed again for a higher version."""
        if alert.version <= self._cancelled_version:
            return
        self._cancelled_version = alert.version
        if is_shadow_alert(self._roster, alert, now):
            # A stored alert of protocol 1 has no signed mode, but its cancellation has.
            roster_version = alert.shadow_roster_version or self._roster.version
            alert = replace(alert, is_shadow=True, shadow_roster_version=roster_version)
        version_min = 0 if self._certificate is None else self._certificate.alert.version
        self._certificate = orders.sign_cancellation(
            self._key, self._roster.key_chain, alert, now, version_min
        )

    def _is_carried_out(self, certificate: Certificate) -> bool:
        if self._order.solution is not None:
            return certificate.alert.drill
        return certificate.alert.status == "cancelled" and has_authority(self._roster, certificate)

    def _list_receipts(self) -> list[OrderReceipt]:
        return [outcome for outcome in self._outcomes.values() if isinstance(outcome, OrderReceipt)]

    def _describe_failure(self, timeout_s: float) -> str:
        if not self._list_receipts():
            errors = "; ".join(f"{url}: {outcome}" for url, outcome in self._outcomes.items())
            return f"no gateway accepted the order ({errors})"
        if self._certificate is None:
            return "no recent event has this ID"
        return f"no gateway delivered the signed order within {timeout_s:g} s; see the gateways' logs"
