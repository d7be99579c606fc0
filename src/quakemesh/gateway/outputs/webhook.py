"""Posts every alert version, signed as the Standard Webhooks specification describes."""

import json
from collections.abc import Mapping
from datetime import UTC, datetime

from standardwebhooks import Webhook
from yarl import URL

from quakemesh.gateway.cap import CAP_CONTENT_TYPE, encode_cap_message
from quakemesh.gateway.config import WebhookConfig
from quakemesh.gateway.outputs.output import HttpOutput, Message


class WebhookOutput(HttpOutput):
    def __init__(self, config: WebhookConfig) -> None:
        super().__init__(f"webhook {URL(config.url).origin()}", sends_versions=True)
        self._config = config
        self._signer = Webhook(config.secret)

    def _build_request(self, message: Message) -> tuple[str, Mapping[str, str], bytes]:
        if self._config.format == "cap":
            content_type, body = CAP_CONTENT_TYPE, encode_cap_message(message.delivery, self._state)
        else:
            content_type, body = "application/json", json.dumps(self._build_record(message.delivery)).encode()
        alert, now = message.delivery.certificate.alert, datetime.now(UTC)
        message_id = f"{alert.event_id}-{alert.version}"
        headers = {
            "Content-Type": content_type,
            "Webhook-Id": message_id,
            "Webhook-Timestamp": str(int(now.timestamp())),
            "Webhook-Signature": self._signer.sign(message_id, now, body.decode()),
        }
        return self._config.url, headers, body
