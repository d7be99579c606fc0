"""What a node needs to report a pick again after a restart of its process."""

from msgspec import Struct
from msgspec.structs import replace

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S, Instant
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.types import AmplitudeUpdate, Trigger

SAVED_PICK_COUNT_MAX = 3
"""An aggregator keeps no more picks of one node."""


class SavedPick(Struct, frozen=True):
    """`emitted` has the host's clocks, and so is valid only until the host reboots."""

    pick: Pick
    trigger: Trigger
    emitted: Instant
    update: AmplitudeUpdate | None = None
    """The latest one. Without it, a burst of noise that the detector has refused looks like a new onset."""

    def apply_update(self, update: AmplitudeUpdate) -> "SavedPick":
        return replace(self, update=update) if update.arrival_time == self.trigger.arrival_time else self

    def has_known_age(self, now: Instant) -> bool:
        """Return False if the wall clock has stepped since, which could make an old pick look fresh."""
        step_s = (now.wall - now.monotonic) - (self.emitted.wall - self.emitted.monotonic)
        return abs(step_s) <= CLOCK_TOLERANCE_S
