"""A subscription, with all that can be prepared before there is a message for it."""

import sys
from collections.abc import Mapping

from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.push.encryption import MessageKey, derive_message_key
from quakemesh.gateway.push.subscriptions import PushSubscription, find_push_service
from quakemesh.gateway.texts import validate_language

_PREPARED_KEY_COUNT = 2  # For an alarm, and for its cancellation or the next alarm.


class Recipient:
    __slots__ = ("_keys", "origin", "subscription")

    def __init__(self, config: PushConfig, subscription: PushSubscription) -> None:
        """Raises ValueError if `subscription` is invalid."""
        validate_language(subscription.language)
        self.subscription = subscription
        self.origin = sys.intern(find_push_service(config, subscription.endpoint))
        self._keys = [self._derive_key()]

    @property
    def needs_key(self) -> bool:
        return len(self._keys) < _PREPARED_KEY_COUNT

    def prepare_key(self) -> None:
        self._keys.append(self._derive_key())

    def encrypt_payload(self, payloads: Mapping[str, bytes]) -> bytes:
        """`payloads` has one for each language."""
        key = self._keys.pop() if self._keys else self._derive_key()
        return key.encrypt_payload(payloads[self.subscription.language])

    def _derive_key(self) -> MessageKey:
        return derive_message_key(self.subscription.p256dh, self.subscription.auth)
