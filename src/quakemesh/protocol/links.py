"""One certificate that links the IDs of many expired quakes.

A receiver derives the linked version of an ID from the version that it holds, its *base*. The result has the
base's votes and a `LinkProof`, so a subscriber or the catalog verifies it without any other state.
"""

import hashlib

import msgspec
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Alert, Certificate, LinkBatch, LinkCertificate, LinkProof, Status
from quakemesh.protocol.issues import add_earlier_issues
from quakemesh.protocol.versions import compute_issuer_id, compute_next_version

BATCH_EVENT_COUNT_MAX = 60
"""With three votes, this many IDs fit a datagram."""


def compute_batch_id(batch: LinkBatch) -> str:
    """Return the name of `batch` in an archive's pages. No event ID begins with its first character."""
    return "z" + hashlib.blake2b(msgspec.msgpack.encode(batch), digest_size=7).hexdigest()


def verify_batch(batch: LinkBatch) -> None:
    event_ids = [event_id for group in batch.groups for event_id in group]
    if not len(set(event_ids)) == len(event_ids) <= BATCH_EVENT_COUNT_MAX:
        raise VerificationError(f"a batch repeats an ID, or has more than {BATCH_EVENT_COUNT_MAX}")


def can_link(alert: Alert, now: float) -> bool:
    """Return whether `alert` can be a base. Any other version needs a certificate of its own."""
    return alert.status == "active" and not (alert.drill or alert.linked_event_ids or alert.is_live(now))


def apply_links(base: Certificate, links: LinkCertificate) -> Certificate:
    """Return the linked version of `base`, or `base` itself if `links` does not apply to it."""
    alert, batch = base.alert, links.batch
    group = next((group for group in batch.groups if alert.event_id in group), None)
    if group is None or not can_link(alert, batch.issued_time_ms / 1000):
        return base
    survivor_id = min(group)
    status: Status = "active" if alert.event_id == survivor_id else "merged"
    other_ids = tuple(sorted(set(group) - {alert.event_id}))
    # Each base and batch gives another content, and so needs another number. A larger group outranks a
    # smaller one, and a linked version with its own certificate skips more revisions than any group.
    version, issuer_id = alert.version, compute_issuer_id(batch, alert.version)
    for _ in other_ids:
        version = compute_next_version(version, status, issuer_id)
    linked = replace(
        alert,
        version=version,
        status=status,
        issued_time_ms=batch.issued_time_ms,
        linked_event_ids=other_ids,
        merged_into=survivor_id if status == "merged" else None,
    )
    proof = LinkProof(links, alert.version, alert.issued_time_ms, alert.first_issue, alert.middle_issues)
    return replace(base, alert=add_earlier_issues(linked, alert), link_proof=proof)


def remove_links(certificate: Certificate) -> Certificate:
    """Return the base of `certificate`, which is what its votes sign."""
    if (proof := certificate.link_proof) is None:
        return certificate
    alert = replace(
        certificate.alert,
        version=proof.version,
        status="active",
        issued_time_ms=proof.issued_time_ms,
        linked_event_ids=(),
        merged_into=None,
        first_issue=proof.first_issue,
        middle_issues=proof.middle_issues,
    )
    return replace(certificate, alert=alert, link_proof=None)
