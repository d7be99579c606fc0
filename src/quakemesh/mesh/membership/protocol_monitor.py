"""Notices the members whose datagrams are refused because they have another protocol version."""

import contextlib

from cachetools import TTLCache

from quakemesh.errors import VerificationError
from quakemesh.mesh.transport.link_table import LinkTable
from quakemesh.protocol import wire
from quakemesh.protocol.roster import Address

_PEER_COUNT_MAX = 256
# A member that gets no answer probes this one only now and then.
_RETENTION_S = 300.0


class ProtocolMonitor:
    def __init__(self, table: LinkTable) -> None:
        self._table = table
        self._versions: TTLCache[int, int] = TTLCache(
            _PEER_COUNT_MAX, _RETENTION_S, lambda: table.clock.monotonic
        )

    def count_peers(self) -> tuple[int, int]:
        """Return how many members have recently sent an earlier protocol version, and a later one."""
        versions = list(self._versions.values())
        earlier_count = sum(version < wire.PROTOCOL_VERSION for version in versions)
        return earlier_count, len(versions) - earlier_count

    def inspect_datagram(self, payload: bytes, source: Address) -> None:
        """`payload` has been refused. It counts only with a member's valid tag."""
        with contextlib.suppress(VerificationError):
            version, sender = wire.read_version_and_sender(payload)
            if version != wire.PROTOCOL_VERSION:
                self._table.authenticate_sender(sender, payload, source)
                self._versions[sender] = version
                self._table.counters["dropped.other_protocol"] += 1
