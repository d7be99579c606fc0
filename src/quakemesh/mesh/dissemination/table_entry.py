"""A stored certificate, with what this node has done with it."""

import math
from dataclasses import dataclass, field

from quakemesh.mesh.clock import Clock
from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.protocol.messages import Role


@dataclass(slots=True)
class TableEntry:
    certificate: Certificate
    is_trusted: bool
    warning_id: str | None = None
    received_time: float = 0.0
    announced_time: float = 0.0
    has_authority: bool = True
    """False once its signers are revoked: receivers with that roster need the alert issued again."""
    is_from_replica: bool = False
    """A holder of a role above this member has acted on this emergency certificate."""
    is_vouched_by_replica: bool = False
    """That holder trusts it."""
    announcing_associator: int | None = None
    """The latest peer that sent it to this member as to an aggregator."""
    forwarding_time: float = math.inf
    """When this aggregator passes it on, even if it is still untrusted."""
    is_district_sparse: bool = False
    """So few nodes of this district are left that this member may probe the committee itself."""
    escalated_roles: set[Role] = field(default_factory=set)
    """The roles above this member whose substitutes it has been handed to."""
    deadline: float = -math.inf
    """When the alert expires on the monotonic clock. It is -inf while the age is unknown."""
    has_reused_time: bool = False
    """The network time has stepped back over this expired alert, so a new quake can get the same time."""
    is_first_delivery: bool = False
    is_delivery_pending: bool = False
    awaits_catch_up: bool = False
    """The delivery is pending because an earlier process may have delivered a higher version."""
    requested_roles: set[Role] = field(default_factory=set)
    distributed_roles: set[Role] = field(default_factory=set)

    @property
    def alert(self) -> Alert:
        return self.certificate.alert

    @property
    def is_emergency(self) -> bool:
        return self.certificate.epoch.emergency

    def can_start_warning(self, clock: Clock) -> bool:
        return self.alert.status == "active" and clock.monotonic <= self.deadline
