"""Posts every alert version, signed as the Standard Webhooks specification describes."""

import json
from datetime import UTC, datetime

from standardwebhooks import Webhook
from yarl import URL

from quakemesh.gateway.cap import CAP_CONTENT_TYPE, encode_cap_message
from quakemesh.gateway.config import WebhookConfig
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import HttpOutput, Message


class WebhookOutput(HttpOutput):
    def __init__(self, config: WebhookConfig) -> None:
        super().__init__(f"webhook {URL(config.url).origin()}", config, sends_versions=True)
        self._config = config
        self._signer = Webhook(config.secret)

    async def _send_alert(self, message: Message) -> None:
        if self._config.format == "cap":
            content_type = CAP_CONTENT_TYPE
            body = encode_cap_message(message.delivery, self._state, self._state.get_time())
        else:
            content_type, body = "application/json", json.dumps(self._build_record(message.delivery)).encode()
        alert = message.delivery.certificate.alert
        await self._post_signed_body(f"{alert.event_id}-{alert.version}", content_type, body)

    def _queue_notice(self, notice: Notice) -> None:
        if self._config.format == "json":
            super()._queue_notice(notice)

    async def _send_notice(self, notice: Notice) -> None:
        body = json.dumps(notice.build_record()).encode()
        await self._post_signed_body(notice.message_id, "application/json", body)

    async def _post_signed_body(self, message_id: str, content_type: str, body: bytes) -> None:
        now = datetime.now(UTC)
        headers = {
            "Content-Type": content_type,
            "Webhook-Id": message_id,
            "Webhook-Timestamp": str(int(now.timestamp())),
            "Webhook-Signature": self._signer.sign(message_id, now, body.decode()),
        }
        await self._send_request("POST", self._config.url, headers, body)
