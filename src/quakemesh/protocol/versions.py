"""Alert version numbers.

In decimal, a version is: one digit for the status, four for the revision, and nine for the issuer.

- The status comes first, so a merge outranks every update and a cancellation outranks both, even when
  they were issued on different sides of a partition. Receivers only ever keep the highest number.
- The issuer digits are a hash of the epoch and ballot, so two leaders that cannot reach each other do
  not give one number to two contents.
"""

import hashlib

import msgspec

from quakemesh.protocol.alerts import Ballot, Epoch, LinkBatch, Status

_ISSUER_COUNT = 10**9
_REVISION_COUNT = 10**4
_SKIPPED_REVISION_COUNT = 100
_SKIPPING_REVISION_MAX = 2000
_STATUSES: tuple[Status, ...] = ("active", "merged", "cancelled")


def compute_issuer_id(*issuer: Epoch | Ballot | LinkBatch | int) -> int:
    """`issuer` is an epoch and a ballot, or a batch of links and the version to which it applies."""
    digest = hashlib.blake2b(msgspec.msgpack.encode(issuer), digest_size=8).digest()
    return int.from_bytes(digest) % _ISSUER_COUNT


def compute_next_version(
    previous_version: int, status: Status, issuer_id: int = 0, adds_links: bool = False
) -> int:
    """Return the version that follows `previous_version`, which is 0 for a new event.

    A version that `adds_links` skips ahead, so that it outranks updates from another side of a partition
    that its issuer has not seen.
    """
    revision = max(previous_version // _ISSUER_COUNT, _STATUSES.index(status) * _REVISION_COUNT) + 1
    if adds_links and revision % _REVISION_COUNT < _SKIPPING_REVISION_MAX:
        revision += _SKIPPED_REVISION_COUNT
    return revision * _ISSUER_COUNT + issuer_id


def get_revision(version: int) -> int:
    return version // _ISSUER_COUNT % _REVISION_COUNT


def get_version_status(version: int) -> Status | None:
    rank = version // _ISSUER_COUNT // _REVISION_COUNT
    return _STATUSES[rank] if rank < len(_STATUSES) else None


def is_valid_version(version: int, status: Status, emergency: bool) -> bool:
    """An emergency epoch has only the lower half of the revisions, so a regular one can always follow it."""
    revision = get_revision(version)
    return get_version_status(version) == status and (not emergency or revision < _REVISION_COUNT // 2)
