"""The file of a gateway's warnings and explanations."""

from pathlib import Path

import msgspec

from quakemesh.gateway.cap_log import CapHistory
from quakemesh.gateway.feed import FeedState, PublishUpdate, ShadowWarning
from quakemesh.member.warning_store import StoredDelivery, StoredWarnings, WarningStore
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.warning.state import WarningState

_WRITE_DELAY_S = 0.2


class History(StoredWarnings, kw_only=True, omit_defaults=True):
    shadow_states: list[WarningState] = msgspec.field(default_factory=list)
    cap: CapHistory = CapHistory()
    notice: SignedExplanation | None = None


class _WithheldAlert(msgspec.Struct):
    certificate: Certificate


_EarlierHistory = tuple[list[StoredDelivery], list[SignedExplanation], list[_WithheldAlert]]


def decode_history(data: bytes) -> History:
    """The file of an earlier release gives one state for each version."""
    content = msgspec.msgpack.decode(data, type=History | _EarlierHistory)
    if isinstance(content, History):
        return content
    deliveries, explanations, withheld = content
    states = [delivery.build_state() for delivery in deliveries]
    newest_states = {event_id: state for state in states for event_id in state.event_ids}
    states += [
        msgspec.structs.replace(newest_states[signed.explanation.event_id], explanation=signed)
        for signed in explanations
        if signed.explanation.event_id in newest_states
    ]
    withheld_deliveries = (
        StoredDelivery(item.certificate, item.certificate.alert.event_id) for item in withheld
    )
    return History(states=states, shadow_states=[item.build_state() for item in withheld_deliveries])


def create_history_store(
    path: Path, state: FeedState, restore_update: PublishUpdate
) -> WarningStore[History]:
    def restore_history(history: History) -> None:
        restore_update(history.cap)
        for warning in history.shadow_states:
            restore_update(ShadowWarning(warning))
        for warning in history.states:
            restore_update(warning)
        if history.notice is not None:
            restore_update(history.notice)

    def build_history() -> History:
        return History(
            states=[warning.clear_deadlines() for warning in state.warnings],
            shadow_states=[warning.clear_deadlines() for warning in state.shadow_warnings],
            cap=state.cap_log.export_history(),
            notice=state.notice,
        )

    return WarningStore(path, decode_history, restore_history, build_history, _WRITE_DELAY_S)
