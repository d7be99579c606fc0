"""A drill of chosen sites. Its alarm area is empty, and its `extension` has a digest of each site's ID."""

import hashlib
from collections.abc import Collection

import msgspec

from quakemesh.protocol.alerts import Alert

SITE_COUNT_MAX = 32
"""The certificate is then still smaller than a quake's."""

_DIGEST_BYTES = 8


class _Extension(msgspec.Struct):
    site_digests: frozenset[bytes] = frozenset()


def encode_sites(event_id: str, site_ids: Collection[str]) -> bytes:
    """Return the `extension` of the drill `event_id`."""
    digests = sorted({_compute_digest(event_id, site_id) for site_id in site_ids})
    return msgspec.msgpack.encode({"site_digests": digests})


def is_site_drill(alert: Alert) -> bool:
    return bool(_decode_digests(alert))


def is_site_drilled(alert: Alert, site_id: str) -> bool:
    return _compute_digest(alert.event_id, site_id) in _decode_digests(alert)


def _decode_digests(alert: Alert) -> frozenset[bytes]:
    if not (alert.drill and alert.extension):
        return frozenset()
    try:
        return msgspec.msgpack.decode(alert.extension, type=_Extension).site_digests
    except msgspec.DecodeError:
        return frozenset()  # That of a later release.


def _compute_digest(event_id: str, site_id: str) -> bytes:
    return hashlib.blake2b(f"{event_id} {site_id}".encode(), digest_size=_DIGEST_BYTES).digest()
