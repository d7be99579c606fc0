"""What outputs send besides alerts: explanations and notices for residents, and problems for the operator."""

from dataclasses import dataclass
from typing import Any, Literal

import msgspec

from quakemesh.formats.timestamps import format_time
from quakemesh.gateway.texts import Wording, load_locales
from quakemesh.protocol.explanations import Explanation

# Short, because a gateway that restarts gets the explanation again, and would send it again.
_EXPLANATION_TIMEOUT_S = 900.0
_OPERATOR_TIMEOUT_S = 24 * 3600.0


class OperatorNotice(msgspec.Struct, frozen=True):
    """The condition named `key` has started or stopped failing, at Unix time `time`."""

    key: str
    title: str
    body: str
    is_failure: bool
    time: float


@dataclass(frozen=True, slots=True)
class Notice:
    """A message that sounds no alarm. It replaces an unsent one with the same `type` and `key`."""

    type: Literal["explanation", "notice", "operator"]
    key: str
    issued_time: float
    deadline: float
    fields: dict[str, Any]
    wordings: dict[str, Wording]
    """By language."""

    @property
    def message_id(self) -> str:
        return f"{self.type}-{self.key}-{round(self.issued_time * 1000)}"

    def build_record(self) -> dict[str, Any]:
        return {"type": self.type, "live": False, "issued_time": format_time(self.issued_time)} | self.fields


def build_explanation_notice(explanation: Explanation) -> Notice:
    title_key = "organizer_notice_title" if explanation.is_notice else "explanation_title"
    wordings = {
        language: Wording(texts[title_key], "", explanation.get_text(language))
        for language, texts in load_locales().items()
    }
    event_id, issued_time = explanation.event_id, explanation.issued_time
    deadline, fields = issued_time + _EXPLANATION_TIMEOUT_S, {"texts": explanation.texts}
    if explanation.is_notice:
        return Notice("notice", event_id, issued_time, deadline, fields, wordings)
    return Notice("explanation", event_id, issued_time, deadline, {"event_id": event_id, **fields}, wordings)


def build_operator_notice(notice: OperatorNotice) -> Notice:
    wordings = dict.fromkeys(load_locales(), Wording(notice.title, "", notice.body))
    fields = {"key": notice.key, "failing": notice.is_failure, "title": notice.title, "body": notice.body}
    return Notice("operator", notice.key, notice.time, notice.time + _OPERATOR_TIMEOUT_S, fields, wordings)
