"""The subscriber client. It trusts the network key for content, and the gateways only for the time."""

import ssl
from collections.abc import AsyncGenerator, Callable, Sequence
from dataclasses import dataclass
from typing import Any

from quakemesh.gateway.feed import Update
from quakemesh.gateway.frames import build_delivery_record
from quakemesh.gateway.subscription import Subscription
from quakemesh.gateway.trust import TrustStore
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.explanations import Explanation, SignedExplanation


@dataclass(frozen=True, slots=True)
class ReceivedAlert:
    """`record` is the public JSON object, built from the verified `certificate`.

    `warning_id` is equal for all versions and event IDs of one quake: sound at most once for each. If
    `is_live` is False, the alert is expired, merged or cancelled, and only updates an earlier warning.
    """

    record: dict[str, Any]
    received_time: float
    warning_id: str
    is_live: bool
    certificate: Certificate


async def subscribe(
    urls: str | Sequence[str],
    network_key: str | None = None,
    *,
    on_connected: Callable[[str], object] = lambda _url: None,
    on_explanation: Callable[[Explanation], object] = lambda _explanation: None,
    position: tuple[float, float] | None = None,
    ssl_context: ssl.SSLContext | None = None,
    resumes_warnings: bool = False,
) -> AsyncGenerator[ReceivedAlert, None]:
    """Hold a stream to each gateway in `urls`, and yield each verified version once, in increasing order.

    `on_connected` gets a gateway's URL whenever its stream is open and the keys are loaded. `position`
    (latitude, longitude) is rounded to about 5 km and sets the subscriber's order in the gateway's fan-out.
    `on_explanation` gets each verified explanation from the operator once.
    With `resumes_warnings`, a warning that began before the call has its cancellation yielded too, unless
    that is over 15 minutes older than the call: the caller's previous process may have sounded it.
    Raises InputError if an argument is invalid or every gateway belongs to another network.
    """

    def handle_update(update: Update) -> None:
        if isinstance(update, SignedExplanation):
            on_explanation(update.explanation)

    trust = TrustStore(network_key)
    subscription = Subscription(
        [urls] if isinstance(urls, str) else urls,
        trust,
        on_connected,
        position,
        ssl_context,
        handle_update,
        resumes_warnings=resumes_warnings,
    )
    async with subscription:
        while True:
            delivery, received_time = await subscription.receive_delivery()
            record = build_delivery_record(delivery)
            is_live = delivery.certificate.alert.status == "active" and not delivery.is_expired
            yield ReceivedAlert(record, received_time, delivery.warning_id, is_live, delivery.certificate)
