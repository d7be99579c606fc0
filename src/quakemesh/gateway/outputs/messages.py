"""What an output sends: one of the warning policy's actions, or a notice for the operator."""

from dataclasses import dataclass
from typing import Any, Self

from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.frames import build_public_record
from quakemesh.gateway.notices import Notice, build_explanation_notice
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import Action


@dataclass(slots=True, eq=False)
class Message:
    """It replaces an unsent message with the same `key`. An explanation has both `action` and `notice`."""

    key: tuple[str, str]
    message_id: str
    action: Action | None = None
    notice: Notice | None = None
    attempt_count: int = 0

    @classmethod
    def from_action(cls, action: Action) -> Self:
        alert = action.version.alert
        if action.kind == "explain" and action.state.explanation is not None:
            notice = build_explanation_notice(action.state.explanation.explanation)
            return cls(("explain", action.warning_id), notice.message_id, action, notice)
        if action.kind == "report":
            message_id = f"version-{alert.event_id}-{alert.version}" + " live" * action.is_live
            return cls(("report", alert.event_id), message_id, action)
        version_id = "" if action.kind == "sound" else f"-{alert.event_id}-{alert.version}"
        return cls((action.kind, action.warning_id), action.kind + version_id, action)

    @property
    def is_alarm(self) -> bool:
        return self.key[0] == "sound"

    @property
    def is_live(self) -> bool:
        """Whether it is an alarm or a version that can still start one."""
        action = self.action
        return (
            self.notice is None
            and action is not None
            and action.state.is_live(action.version, get_uptime_s())
        )

    def compute_lifetime_s(self, network_time: float) -> float:
        """Return the time until the message is dropped. A late alarm would be a false one."""
        if self.notice is not None:
            return self.notice.deadline - network_time
        assert self.action is not None
        if self.is_alarm:
            return self.action.version.deadline - get_uptime_s()
        return self.action.version.alert.issued_time + REPLAY_DURATION_S - network_time

    def build_record(self) -> dict[str, Any]:
        if self.notice is not None:
            return self.notice.build_record() | (
                {"warning_id": self.action.warning_id} if self.action else {}
            )
        assert self.action is not None
        return build_public_record(self.action.version.alert, self.action.warning_id) | {"live": self.is_live}
