"""Publishes one area's alarm, and its cancellation, to an ntfy topic."""

from yarl import URL

from quakemesh.gateway.config import NtfyConfig
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.outputs.output import HttpOutput, HttpRequest, Message
from quakemesh.gateway.texts import describe_alert
from quakemesh.node.alarm import Alarm


class NtfyOutput(HttpOutput):
    def __init__(self, config: NtfyConfig) -> None:
        alarm = Alarm(config.latitude, config.longitude, config.alarm_intensity)
        super().__init__(f"ntfy {URL(config.url).origin()}", config, sends_versions=False, alarm=alarm)
        self._config = config
        self._authorization = {} if config.token is None else {"Authorization": f"Bearer {config.token}"}

    def _build_request(self, message: Message) -> HttpRequest:
        config, delivery = self._config, message.delivery
        wording = describe_alert(
            delivery.certificate.alert, config.language, (config.latitude, config.longitude)
        )
        headers = {"Title": wording.title, "Sequence-ID": delivery.warning_id}
        if message.action == "sound":
            # A cached alarm would sound hours later on a phone that was offline.
            headers |= {"Priority": "5", "Cache": "no"}
        return config.url, headers | self._authorization, wording.body.encode()

    def _build_notice_request(self, notice: Notice) -> HttpRequest:
        wording = notice.wordings[self._config.language]
        # Priority 2 has no sound or vibration, and 3 has those of any notification.
        headers = {"Title": wording.title, "Priority": "3" if notice.type == "operator" else "2"}
        return self._config.url, headers | self._authorization, wording.body.encode()
