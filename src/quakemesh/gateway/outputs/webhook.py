"""Posts every alert version, signed as the Standard Webhooks specification describes."""

import json
from datetime import UTC, datetime

from standardwebhooks import Webhook
from yarl import URL

from quakemesh.gateway.cap import CAP_CONTENT_TYPE, encode_cap_message
from quakemesh.gateway.config import WebhookConfig
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import HttpOutput, HttpRequest, Message


class WebhookOutput(HttpOutput):
    def __init__(self, config: WebhookConfig) -> None:
        super().__init__(f"webhook {URL(config.url).origin()}", config, sends_versions=True)
        self._config = config
        self._signer = Webhook(config.secret)

    def _build_request(self, message: Message) -> HttpRequest:
        if self._config.format == "cap":
            content_type, body = CAP_CONTENT_TYPE, encode_cap_message(message.delivery, self._state)
        else:
            content_type, body = "application/json", json.dumps(self._build_record(message.delivery)).encode()
        alert = message.delivery.certificate.alert
        return self._sign_request(f"{alert.event_id}-{alert.version}", content_type, body)

    def _queue_notice(self, notice: Notice) -> None:
        if self._config.format == "json":
            super()._queue_notice(notice)

    def _build_notice_request(self, notice: Notice) -> HttpRequest:
        message_id = f"{notice.type}-{notice.key}-{round(notice.issued_time * 1000)}"
        return self._sign_request(message_id, "application/json", json.dumps(notice.build_record()).encode())

    def _sign_request(self, message_id: str, content_type: str, body: bytes) -> HttpRequest:
        now = datetime.now(UTC)
        headers = {
            "Content-Type": content_type,
            "Webhook-Id": message_id,
            "Webhook-Timestamp": str(int(now.timestamp())),
            "Webhook-Signature": self._signer.sign(message_id, now, body.decode()),
        }
        return self._config.url, headers, body
