"""The updates that flow from a gateway's source to its workers, and the state that they add up to."""

import time
from collections.abc import Callable

import msgspec

from quakemesh.gateway.api import Coverage
from quakemesh.gateway.cap_log import CapHistory, CapLog
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.outputs.status import OutputStatus
from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.orders import SignedOrder
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.protocol.site_drills import is_site_drill
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState
from quakemesh.warning.tables import WarningTable

STATUS_INTERVAL_S = 1.0
STATUS_TIMEOUT_S = 10.0


def _get_boot_time() -> float:
    return time.time() - get_uptime_s()


class KeysUpdate(msgspec.Struct, frozen=True):
    network_key: bytes
    roster_version: int
    signed_directory: bytes
    current_key: bytes
    """Signs orders. It differs from `network_key` after a rotation."""
    initial_epoch_number: int


class EpochsUpdate(msgspec.Struct, frozen=True):
    """The whole chain. `rival_changes` are those of the branches that it does not follow."""

    changes: tuple[EpochChange, ...]
    rival_changes: tuple[EpochChange, ...] = ()


class StatusUpdate(msgspec.Struct, frozen=True):
    can_warn: bool
    clock_offset_s: float = 0.0
    """The network's time minus the host's."""
    is_shadow_mode: bool = False
    coverage: Coverage | None = None
    boot_time: float = msgspec.field(default_factory=_get_boot_time)
    """By the host's clock when `clock_offset_s` was measured. It shows any later step of that clock."""


class LoadUpdate(msgspec.Struct, frozen=True):
    """The sum over all workers, so that any of them can answer for the whole gateway."""

    stream_count: int


class PartnersUpdate(msgspec.Struct, frozen=True):
    down_urls: frozenset[str]


class DrainUpdate(msgspec.Struct, frozen=True):
    """Pages must move to other gateways within `duration_s`."""

    duration_s: int


class SilentTestState(msgspec.Struct, frozen=True):
    """The latest test has either a `latency_s` or a `failure`. `success_time` is that of the last to pass."""

    interval_s: float
    attempt_time: float
    success_time: float | None
    latency_s: float | None
    failure: str | None


class ShadowWarning(msgspec.Struct, frozen=True):
    """A quake that began in shadow mode, or a drill of chosen sites. Only the operator's orders see it."""

    state: WarningState


_QuietUpdate = (
    SignedExplanation | SilentTestProof | SilentTestState | OperatorNotice | ShadowWarning | CapHistory
)
_GatewayUpdate = LoadUpdate | PartnersUpdate | DrainUpdate | OutputStatus
Update = KeysUpdate | EpochsUpdate | StatusUpdate | _GatewayUpdate | WarningState | _QuietUpdate
PublishUpdate = Callable[[Update], None]
SubmitOrder = Callable[[SignedOrder | SignedExplanation | OutputStatus], None]
"""The only traffic in the other direction: the operator's orders and explanations, and outputs' problems."""


class FeedState:
    def __init__(self, get_wall_time: Callable[[], float] = time.time) -> None:
        self._get_wall_time = get_wall_time
        self.status = StatusUpdate(can_warn=False)
        self.keys: KeysUpdate | None = None
        self.load: LoadUpdate | None = None
        self.partners: PartnersUpdate | None = None
        self.drain: DrainUpdate | None = None
        self.silent_test: SilentTestState | None = None
        self.epoch_changes: tuple[EpochChange, ...] = ()
        self.rival_changes: tuple[EpochChange, ...] = ()
        self.warnings, self.shadow_warnings = WarningTable(), WarningTable()
        self.cap_log = CapLog()
        self.notice: SignedExplanation | None = None
        self.output_problems: dict[str, OutputStatus] = {}
        self._can_warn_until = 0.0

    @property
    def can_warn(self) -> bool:
        """False also when the source has stalled, so that its workers do not look healthy."""
        return time.monotonic() < self._can_warn_until

    @property
    def network_key(self) -> str:
        return self.keys.network_key.hex() if self.keys else ""

    @property
    def roster_version(self) -> int:
        return self.keys.roster_version if self.keys else 0

    @property
    def epoch_number(self) -> int:
        last_number = self.epoch_changes[-1].successor.number if self.epoch_changes else 0
        return max(last_number, self.keys.initial_epoch_number if self.keys else 0)

    def get_time(self) -> float:
        """Return the network's Unix time, which decides expiry even if the host's clock is wrong."""
        offset_s = self.status.clock_offset_s + self.status.boot_time - _get_boot_time()
        return self._get_wall_time() + (offset_s if abs(offset_s) > CLOCK_TOLERANCE_S else 0.0)

    def has_live_alert(self) -> bool:
        now = get_uptime_s()
        return any(version.is_live(now) for warning in self.warnings for version in warning.versions)

    def apply_update(self, update: Update) -> None:
        match update:
            case KeysUpdate():
                self.keys = update
            case EpochsUpdate():
                self.epoch_changes, self.rival_changes = update.changes, update.rival_changes
            case StatusUpdate():
                self._can_warn_until = time.monotonic() + STATUS_TIMEOUT_S if update.can_warn else 0.0
                self.status = update
            case LoadUpdate():
                self.load = update
            case PartnersUpdate():
                self.partners = update
            case DrainUpdate():
                self.drain = update
            case SilentTestState():
                self.silent_test = update
            case OutputStatus(problem=None):
                self.output_problems.pop(update.name, None)
            case OutputStatus():
                self.output_problems[update.name] = update
            case SignedExplanation():
                self.notice = update  # `merge_update` puts any other into its warning.
            case CapHistory():
                self.cap_log.add_history(update)
            case ShadowWarning():
                self.shadow_warnings.set_state(update.state, get_uptime_s())
            case WarningState():
                self.warnings.set_state(update, get_uptime_s())
                self.cap_log.add_state(update, get_uptime_s())

    def merge_update(self, update: Update) -> Update | None:
        """Return what to pass to `apply_update` for an update of the source, which can repeat or lag."""
        now = get_uptime_s()
        match update:
            case SignedExplanation() if update.explanation.is_notice:
                return update if update.replaces(self.notice) else None
            case WarningState() if is_site_drill(update.versions[0].alert):
                return self.merge_update(ShadowWarning(update))
            case SignedExplanation():
                known = self.warnings.get_state(update.explanation.event_id)
                is_new = update.replaces(None if known is None else known.explanation)
                return self.warnings.add_explanation(update, now) if is_new else None
            case WarningState() if not update.is_shadow or any(
                map(self.warnings.get_state, update.event_ids)
            ):
                return self.warnings.add_state(update, now)
            case (WarningState() as state) | ShadowWarning(state):
                merged = self.shadow_warnings.add_state(state, now)
                return merged and ShadowWarning(merged)
        return update

    def build_snapshot(self) -> list[Update]:
        """Return the updates that bring an empty `FeedState` to this state."""
        return [
            *(
                update
                for update in (self.keys, self.silent_test, self.partners, self.drain, self.notice)
                if update is not None
            ),
            EpochsUpdate(self.epoch_changes, self.rival_changes),
            msgspec.structs.replace(self.status, can_warn=self.can_warn),
            *self.output_problems.values(),
            self.cap_log.export_history(),
            *self.warnings,
            *map(ShadowWarning, self.shadow_warnings),
        ]
