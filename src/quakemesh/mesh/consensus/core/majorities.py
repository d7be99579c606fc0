"""When votes amount to a decision."""

from collections.abc import Collection

from quakemesh.protocol.alerts import Epoch


def is_decided(epoch: Epoch, voters: Collection[int]) -> bool:
    """A regular epoch decides by majority, and an emergency epoch unanimously.

    Emergency epochs are chosen without agreement, so their majorities need not intersect. With unanimity,
    one shared member is enough to keep two of them from deciding different IDs.
    """
    vote_count = sum(member in voters for member in epoch.members)
    return vote_count >= (len(epoch.members) if epoch.emergency else epoch.majority)


def may_replace_member(confirmations: Collection[bool]) -> bool:
    """`confirmations` has one item for each witness. Those that confirm the epoch learn of its successor."""
    return 2 * sum(confirmations) >= len(confirmations)


def has_caught_up(confirmations: Collection[bool]) -> bool:
    """Return whether the confirming witnesses overlap every half, with a margin for lost disks."""
    return 3 * sum(confirmations) > 2 * len(confirmations)


def is_known_to_every_majority(epoch: Epoch, confirming_count: int) -> bool:
    """Return whether each majority of `epoch` has two of the confirming members.

    If one loses its disk, the other knows of a successor, so no witness is needed.
    """
    return confirming_count + epoch.majority - len(epoch.members) >= 2
