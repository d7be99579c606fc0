"""The start of a roster file: magic, header length (uint32, little-endian) and a MessagePack map."""

import struct
from typing import Any

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch, KeyIds
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.keys import PublicKey, Signature
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.types import Station

FORMAT_VERSION = 1
"""The registrar replaces a roster of an earlier format at its start."""

_MAGIC = b"QMROSTR1"
_PREFIX = struct.Struct("<8sI")


class RosterTimeline(msgspec.Struct, frozen=True):
    """When this roster and earlier changes were published, in Unix seconds. Release 0.2 recorded none."""

    publication_time: float = 0.0
    revocation_times: tuple[tuple[int, float], ...] = ()
    """Pairs of a node index and a time."""
    mode_change_times: tuple[float, ...] = ()
    """The starts and ends of shadow mode, alternately."""
    former_stations: tuple[tuple[int, float, Station], ...] = ()
    """The node index, time and replaced station of each recent move."""
    former_indexes: tuple[tuple[int, int], ...] = ()
    """The node index of each recovered member, and the one that it had in a roster which a restore lost."""
    detection_changes: tuple[tuple[float, tuple[str, ...], dict[str, Any]], ...] = ()
    """The time, the quarantined or released site IDs and the replaced settings of each recent change."""
    rotation_times: tuple[tuple[int, float], ...] = ()
    """See `KeyDirectory.rotation_times`."""


class RosterHeader(msgspec.Struct, frozen=True):
    version: int
    initial_epoch: Epoch
    cell_size_max: int
    district_size_max: int
    key_directory_signature: bytes
    """Of the key directory in format 0, which a gateway serves until it is upgraded."""
    key_chain: KeyChain
    record_bytes: int
    detector_settings: dict[str, Any]
    is_shadow_mode: bool = False
    root_epochs: tuple[Epoch, ...] = ()
    is_upgrade_finished: bool = False
    """Whether the signed key directory omits the node IDs."""
    catalog_key: PublicKey | None = None
    quarantined_site_ids: tuple[str, ...] | None = None
    timeline: RosterTimeline | None = None
    renewed_explanations: tuple[bytes, ...] = ()
    """See `list_renewed_explanations`."""
    format_version: int = 0
    directory_signature: Signature | None = None
    """Of the key directory in `format_version`."""
    revocation_signatures: tuple[Signature, ...] = ()
    """One for each of `Roster.signed_revocations`."""
    root_key_ids: tuple[KeyIds, ...] = ()
    has_ipv6_fields: bool = False
    """Each record continues with an IPv6 address and port."""

    def build_detector_settings(self) -> DetectorSettings:
        """Ignore the settings of later releases."""
        known_names = self.detector_settings.keys() & DetectorSettings.__struct_fields__
        return DetectorSettings(**{name: self.detector_settings[name] for name in known_names})


def encode_header(header: RosterHeader) -> bytes:
    content = msgspec.msgpack.encode(header)
    return _PREFIX.pack(_MAGIC, len(content)) + content


def decode_header(content: memoryview) -> tuple[RosterHeader, int]:
    """Return the header, which is not verified yet, and the offset of its end."""
    if len(content) < _PREFIX.size or content[: len(_MAGIC)] != _MAGIC:
        raise VerificationError(f"not a roster: expected the first bytes to be {_MAGIC.decode()}")
    end_offset = _PREFIX.size + _PREFIX.unpack_from(content)[1]
    return decode_untrusted(content[_PREFIX.size : end_offset], RosterHeader, "roster header"), end_offset
