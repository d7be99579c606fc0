"""Publishes one area's alarm, and its cancellation, to an ntfy topic."""

from collections.abc import Mapping

from yarl import URL

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.outputs.output import HttpOutput, Message
from quakemesh.gateway.texts import describe_alert
from quakemesh.node.alarm import Alarm


class NtfyOutput(HttpOutput):
    def __init__(self, config: NtfyConfig) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity)
        super().__init__(f"ntfy {URL(config.url).origin()}", sends_versions=False, alarm=alarm)
        self._config = config

    def _build_request(self, message: Message) -> tuple[str, Mapping[str, str], bytes]:
        config, delivery = self._config, message.delivery
        wording = describe_alert(
            delivery.certificate.alert, config.language, (config.latitude, config.longitude)
        )
        headers = {"Title": wording.title, "Sequence-ID": delivery.warning_id}
        if message.action == "sound":
            # A cached alarm would sound hours later on a phone that was offline.
            headers |= {"Priority": "5", "Cache": "no"}
        if config.token is not None:
            headers["Authorization"] = f"Bearer {config.token}"
        return config.url, headers, wording.body.encode()
