"""The order in which a busy member handles datagrams, and the reverse of that in which it drops them.

A quake's reports can queue for seconds. A certificate or a vote overtakes everything. Next come probes and
acknowledgements, whose delay would start a failover that adds to the load, and then the proposals.
"""

from enum import IntEnum

from quakemesh.protocol import messages, wire


class Priority(IntEnum):
    WARNING = 0
    LIVENESS = 1
    PROPOSAL = 2
    REPORT = 3


_MESSAGE_TYPES = {
    Priority.WARNING: (
        messages.Announcement,
        messages.TrustNotice,
        messages.Prepare,
        messages.Promise,
        messages.Accept,
        messages.Accepted,
        messages.Reject,
    ),
    Priority.PROPOSAL: (messages.Proposal, messages.ShakingReport),
    Priority.REPORT: (
        messages.PickReport,
        messages.Summary,
        messages.Poll,
        messages.Heartbeat,
        messages.Inventory,
        messages.TrustQuery,
    ),
}
_TAG_PRIORITIES: dict[object, Priority] = {
    message_type.__struct_config__.tag: priority
    for priority, message_types in _MESSAGE_TYPES.items()
    for message_type in message_types
}


def get_priority(payload: bytes) -> Priority:
    return _TAG_PRIORITIES.get(wire.peek_carried_tag(payload), Priority.LIVENESS)
