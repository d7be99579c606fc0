"""The roster: every member's key, site, position and seed address, signed with the network's key.

File layout: the header, a fixed-size record for each member, the IDs of each member, and a signature of the
BLAKE2b digest of all three. The IDs are apart because a node does not need them in memory. A member's record
number is its `node_index`. Later versions only append members or change them in place, so an index always
names the same member.

A later release can add header fields, detector settings, flags and trailing record fields: a reader ignores
those that it does not know.
"""

import hashlib
import mmap
import os
import shutil
from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property
from ipaddress import IPv4Address, IPv6Address
from pathlib import Path

import msgspec
import numpy as np
from nacl.signing import SigningKey
from numpy.typing import NDArray

from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Epoch
from quakemesh.protocol.epoch_keys import build_key_ids
from quakemesh.protocol.frames import is_ipv6
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.keys import SIGNATURE_BYTES, sign_value
from quakemesh.protocol.roster_header import (
    FORMAT_VERSION,
    RosterHeader,
    RosterTimeline,
    decode_header,
    encode_header,
)
from quakemesh.protocol.topology import CELL_SIZE_MAX, DISTRICT_SIZE_MAX, Topology
from quakemesh.protocol.upload_encryption import derive_catalog_key
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.types import PICK_AGE_S_MAX, BoolArray, IndexArray, Station, StationTable

ID_BYTES_MAX = 48
GATEWAY_COUNT_MAX = 16
MEMBER_COUNT_MAX = 400_000
"""Revoked members count, because they keep their indexes."""
REVOCATION_DOMAIN = "revocation"
REVOCATION_GROUP_SIZE = 128

Address = tuple[str, int]

_SENSOR, _GATEWAY, _REVOKED = range(3)
_QUARANTINED_FLAG, _UNREACHABLE_FLAG = 1, 2
_DIGEST_CHUNK_BYTES = 2**20
_SIGNED_REVOCATION_COUNT_MAX = 8 * REVOCATION_GROUP_SIZE
_RECORD = np.dtype(
    [
        ("latitude", "<f8"),
        ("longitude", "<f8"),
        ("elevation_m", "<f8"),
        ("site_index", "<i8"),
        ("public_key", "V32"),
        ("host", "<u4"),
        ("port", "<u2"),
        ("kind", "u1"),
        ("flags", "u1"),
    ]
)
_IPV6_RECORD = np.dtype([*_RECORD.descr, ("ipv6_host", "V16"), ("ipv6_port", "<u2")])
_IDS = np.dtype([("node_id", f"S{ID_BYTES_MAX}"), ("site_id", f"S{ID_BYTES_MAX}")])


class Member(msgspec.Struct, frozen=True):
    """A sensor node, or a gateway (whose position is unused). `address` is an IP address and UDP port.

    A quarantined node logs, relays and sounds, but neither its picks nor its silence count as evidence.
    `is_reachable` means that the member accepts unsolicited inbound UDP by IPv4, and then `ipv6_address` is
    where it does so by IPv6. Only the `address` of a home without IPv4 is an IPv6 address.
    """

    station: Station
    public_key: bytes
    address: Address | None = None
    is_gateway: bool = False
    is_revoked: bool = False
    is_quarantined: bool = False
    is_reachable: bool = True
    ipv6_address: Address | None = None


class Roster:
    """A verified roster. `trusted_key` is any public key that the network has had."""

    def __init__(self, data: bytes | mmap.mmap, trusted_key: bytes) -> None:
        content, signature = memoryview(data)[:-SIGNATURE_BYTES], data[-SIGNATURE_BYTES:]
        header, records_offset = decode_header(content)
        digest = _compute_digest(data, content)
        header.key_chain.verify_publication(trusted_key, header.version, "roster", digest, signature)
        self._header, self.digest, self.signature = header, digest, signature
        record_count = (len(content) - records_offset) // (header.record_bytes + _IDS.itemsize)
        self.has_ipv6_members = header.has_ipv6_fields
        self._records: NDArray[np.void] = np.ndarray(
            record_count,
            _IPV6_RECORD if header.has_ipv6_fields else _RECORD,
            content,
            records_offset,
            strides=(header.record_bytes,),
        )
        self.data = data
        self.records_offset = records_offset
        self.ids_offset = records_offset + record_count * header.record_bytes
        self._ids = np.frombuffer(content, _IDS, record_count, self.ids_offset)
        self.catalog_key = header.catalog_key
        """The X25519 key to which members encrypt their uploads."""
        self.key_chain = header.key_chain
        self.network_key = header.key_chain.first_key
        """Identifies the network and seeds its rankings. A rotation does not change it."""
        self.current_key = header.key_chain.current_key
        """The only key that may sign orders."""
        self.version = header.version
        self.initial_epoch = header.initial_epoch
        """The latest epoch that the network's key vouches for. The current one descends from it."""
        self.root_epochs = header.root_epochs or (header.initial_epoch,)
        """Every root that this version or an earlier one has appointed, and the latest checkpoints."""
        self.root_key_ids = header.root_key_ids
        self.format_version = header.format_version
        self.detector_settings = header.build_detector_settings()
        self.is_shadow_mode = header.is_shadow_mode
        """Quakes are detected and recorded, but no siren or resident is warned of them."""
        self.renewed_explanations = header.renewed_explanations
        timeline = header.timeline or RosterTimeline(mode_change_times=(0.0,) * header.is_shadow_mode)
        self.timeline, self.publication_time = timeline, timeline.publication_time
        self.rotation_times = dict(timeline.rotation_times)
        self.lists_quarantined_sites = header.quarantined_site_ids is not None
        """Otherwise a quarantine shows only in the flags of the site's active nodes."""
        self.stations = _view_stations(self._records)
        self.gateway_indexes: list[int] = np.flatnonzero(self._records["kind"] == _GATEWAY).tolist()
        self.release_pages()

    def __len__(self) -> int:
        return len(self._records)

    @cached_property
    def sensor_indexes(self) -> IndexArray:
        """Cached, because a scan takes 3 ms in a region, and makes all records resident."""
        indexes = np.flatnonzero(self._records["kind"] == _SENSOR)
        indexes.flags.writeable = False
        self.release_pages()
        return indexes

    @cached_property
    def has_unreachable_nodes(self) -> bool:
        return not self.is_reachable[self.sensor_indexes].all()

    @cached_property
    def quarantined_indexes(self) -> IndexArray:
        return np.flatnonzero(self._records["flags"] & _QUARANTINED_FLAG)

    @cached_property
    def quarantined_site_ids(self) -> frozenset[str]:
        flagged_ids = (self.get_member(node_index).station.site_id for node_index in self.quarantined_indexes)
        return frozenset(self._header.quarantined_site_ids or flagged_ids)

    @cached_property
    def revocation_times(self) -> dict[int, float]:
        """By node index. A revocation that release 0.1 or 0.2 published has no time."""
        return dict(self.timeline.revocation_times)

    @cached_property
    def signed_revocations(self) -> list[tuple[tuple[int, ...], bytes]]:
        """The latest revoked indexes in groups that fit a datagram, each with its signature."""
        groups = _group_revocations(self._records, self.timeline)
        return list(zip(groups, self._header.revocation_signatures, strict=False))

    def was_shadow_mode(self, time: float) -> bool:
        return bisect_right(self.timeline.mode_change_times, time) % 2 == 1

    @cached_property
    def is_reachable(self) -> BoolArray:
        """`Member.is_reachable` by node index."""
        return _get_reachability(self._records)

    @cached_property
    def topology(self) -> Topology:
        header = self._header
        topology = _build_topology(
            self._records, self.network_key, header.cell_size_max, header.district_size_max
        )
        self.release_pages()
        return topology

    def verify_successor(self, successor: "Roster") -> None:
        """Raise VerificationError unless `successor` is a later version with the same history of keys."""
        self.key_chain.verify_successor(successor.key_chain)
        if successor.version <= self.version:
            raise VerificationError(
                f"received version {successor.version}; expected more than {self.version}"
            )

    def release_pages(self) -> None:
        """Drop a mapped file's pages from the resident set. A later access maps them again."""
        _release_pages(self.data)

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        """Raise VerificationError if `node_index` is unknown or revoked."""
        if not 0 <= node_index < len(self._records) or (self.is_revoked(node_index) and not allow_revoked):
            raise VerificationError(f"node_index {node_index} is unknown or revoked")
        return bytes(self._records["public_key"][node_index])

    def is_revoked(self, node_index: int) -> bool:
        return node_index < len(self._records) and bool(self._records["kind"][node_index] == _REVOKED)

    def is_key_retired(self, rotation_count: int) -> bool:
        return rotation_count < len(self.key_chain.rotations)

    def is_quarantined(self, node_index: int) -> bool:
        return node_index < len(self) and bool(self._records["flags"][node_index] & _QUARANTINED_FLAG)

    def precedes_move(self, node_index: int, arrival_time: float) -> bool:
        """Return whether a pick that can still be fresh was made at a former site or position of its node."""
        return any(
            index == node_index and 0 < move_time - arrival_time <= PICK_AGE_S_MAX
            for index, move_time, _ in self.timeline.former_stations
        )

    def get_node_id(self, node_index: int) -> str:
        return bytes(self._ids["node_id"][node_index]).decode()

    def get_address(self, node_index: int) -> Address | None:
        port = int(self._records["port"][node_index])
        return (
            (str(IPv4Address(int(self._records["host"][node_index]))), port)
            if port
            else self.get_ipv6_address(node_index)
        )

    def get_ipv6_address(self, node_index: int) -> Address | None:
        if not self.has_ipv6(node_index):
            return None
        record = self._records[node_index]
        return str(IPv6Address(bytes(record["ipv6_host"]))), int(record["ipv6_port"])

    def has_ipv6(self, node_index: int) -> bool:
        return self.has_ipv6_members and bool(self._records["ipv6_port"][node_index])

    def is_ipv6_only(self, node_index: int) -> bool:
        return self.has_ipv6(node_index) and not self._records["port"][node_index]

    def get_member(self, node_index: int) -> Member:
        record = self._records[node_index].item()
        latitude, longitude, elevation_m, _, key, _, port, kind, flags, *_ = record
        node_id, site_id = self._ids[node_index].item()
        station = Station(node_id.decode(), site_id.decode(), latitude, longitude, elevation_m)
        return Member(
            station,
            key,
            self.get_address(node_index),
            is_gateway=kind == _GATEWAY,
            is_revoked=kind == _REVOKED,
            is_quarantined=bool(flags & _QUARANTINED_FLAG),
            is_reachable=not flags & _UNREACHABLE_FLAG,
            ipv6_address=self.get_ipv6_address(node_index) if port else None,
        )

    def list_stations(self) -> list[Station]:
        """Return the `station` of every member, in a tenth of the time of `get_member`."""
        positions = self._records[["latitude", "longitude", "elevation_m"]].tolist()
        return [
            Station(node_id.decode(), site_id.decode(), *position)
            for (node_id, site_id), position in zip(self._ids.tolist(), positions, strict=True)
        ]

    def find_index_by_key(self, public_key: bytes) -> int | None:
        """`public_key` may be a prefix."""
        prefixes = self._records["public_key"].astype(f"V{len(public_key)}", copy=False)
        matches = np.flatnonzero(prefixes == np.void(public_key))
        return int(matches[0]) if len(matches) else None

    def find_index_by_id(self, node_id: str) -> int | None:
        matches = np.flatnonzero(self._ids["node_id"] == node_id.encode())
        return int(matches[0]) if len(matches) else None

    def export_key_directory(self) -> bytes:
        """Return the signed public part of the roster, for `KeyDirectory.from_bytes`."""
        header = self._header
        directory = _build_key_directory(self._records, self._ids, header, header.format_version)
        signature = header.directory_signature or header.key_directory_signature
        return msgspec.msgpack.encode((directory, signature))


def _compute_digest(data: bytes | mmap.mmap, content: memoryview) -> bytes:
    """Hash `content`, which is a view of `data`, without keeping all of a mapped file resident."""
    digest = hashlib.blake2b()
    for start in range(0, len(content), _DIGEST_CHUNK_BYTES):
        digest.update(content[start : start + _DIGEST_CHUNK_BYTES])
        _release_pages(data)
    return digest.digest()


def _release_pages(data: bytes | mmap.mmap) -> None:
    if isinstance(data, mmap.mmap):
        data.madvise(mmap.MADV_DONTNEED)


def read_roster(path: Path, network_key_hex: str) -> Roster:
    """Verify a private copy of the roster at `path`.

    A map of the file itself would change when the file is overwritten, and block or fault with its disk.
    """
    try:
        with path.open("rb") as roster_file, open(os.memfd_create("roster"), "w+b") as copy:
            shutil.copyfileobj(roster_file, copy)
            copy.flush()
            data = mmap.mmap(copy.fileno(), 0, access=mmap.ACCESS_READ)
        return Roster(data, bytes.fromhex(network_key_hex))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path}: {error} (network_key {network_key_hex!r})") from error


def build_roster(
    network_signing_key: SigningKey,
    members: Sequence[Member],
    version: int = 1,
    initial_epoch: Epoch | None = None,
    cell_size_max: int = CELL_SIZE_MAX,
    district_size_max: int = DISTRICT_SIZE_MAX,
    *,
    key_chain: KeyChain | None = None,
    detector_settings: DetectorSettings = DEFAULT_SETTINGS,
    root_epochs: tuple[Epoch, ...] = (),
    key_ids: Mapping[Epoch, bytes] | None = None,
    is_shadow_mode: bool = False,
    quarantined_site_ids: tuple[str, ...] | None = None,
    timeline: RosterTimeline | None = None,
    renewed_explanations: tuple[bytes, ...] = (),
) -> bytes:
    """Return the content of a roster file.

    `initial_epoch` anchors the chain of committee epochs. It defaults to the top of the committee ranking,
    which is right for version 1 only: pass the previous roster's value when building a later version.
    `key_chain` ends with the signing key, and defaults to that key alone.
    `key_ids` has those of the epochs that earlier versions appointed. Any other means the keys of `members`.
    """
    key_chain = key_chain or KeyChain(bytes(network_signing_key.verify_key))
    if version not in key_chain.roster_versions:
        raise InputError(f"version is {version}; the signing key is valid for {key_chain.roster_versions}")
    _validate_members(members)
    if not 1 <= cell_size_max <= CELL_SIZE_MAX:
        raise InputError(f"cell_size_max is {cell_size_max}; expected 1 to {CELL_SIZE_MAX}")
    records = _build_records(members)
    if initial_epoch is None:
        topology = _build_topology(records, key_chain.first_key, cell_size_max, district_size_max)
        initial_epoch = Epoch(0, topology.committee_ranking[:COMMITTEE_SIZE])
    ids = np.array([(item.station.node_id.encode(), item.station.site_id.encode()) for item in members], _IDS)
    directory = KeyDirectory(version, initial_epoch, [], [item.public_key for item in members], (), key_chain)
    header = RosterHeader(
        version,
        initial_epoch,
        cell_size_max,
        district_size_max,
        b"",
        key_chain,
        records.itemsize,
        msgspec.structs.asdict(detector_settings),
        is_shadow_mode=is_shadow_mode,
        root_epochs=root_epochs,
        root_key_ids=tuple(
            (key_ids or {}).get(epoch) or build_key_ids(directory, epoch)
            for epoch in root_epochs or (initial_epoch,)
        ),
        is_upgrade_finished=True,
        has_ipv6_fields=records.dtype == _IPV6_RECORD,
        format_version=FORMAT_VERSION,
        revocation_signatures=tuple(
            sign_value(network_signing_key, REVOCATION_DOMAIN, (version, group))
            for group in _group_revocations(records, timeline or RosterTimeline())
        ),
        catalog_key=bytes(derive_catalog_key(network_signing_key).public_key),
        quarantined_site_ids=quarantined_site_ids,
        timeline=timeline,
        renewed_explanations=renewed_explanations,
    )
    signatures = [
        sign_value(
            network_signing_key, "key directory", _build_key_directory(records, ids, header, format_version)
        )
        for format_version in (0, FORMAT_VERSION)
    ]
    header = msgspec.structs.replace(
        header, key_directory_signature=signatures[0], directory_signature=signatures[1]
    )
    content = encode_header(header) + records.tobytes() + ids.tobytes()
    return content + sign_value(network_signing_key, "roster", hashlib.blake2b(content).digest())


def _group_revocations(records: NDArray[np.void], timeline: RosterTimeline) -> list[tuple[int, ...]]:
    times, indexes = dict(timeline.revocation_times), np.flatnonzero(records["kind"] == _REVOKED).tolist()
    latest = sorted(indexes, key=lambda index: times.get(index, 0.0))[-_SIGNED_REVOCATION_COUNT_MAX:]
    starts = range(0, len(latest), REVOCATION_GROUP_SIZE)
    return [tuple(latest[start : start + REVOCATION_GROUP_SIZE]) for start in starts]


def _validate_members(members: Sequence[Member]) -> None:
    if len(members) > MEMBER_COUNT_MAX:
        raise InputError(f"the roster has {len(members):,} members; the limit is {MEMBER_COUNT_MAX:,}")
    active_members = [member for member in members if not member.is_revoked]
    gateway_count = sum(member.is_gateway for member in active_members)
    if gateway_count == len(active_members):
        raise InputError("a roster needs at least one sensor node")
    if gateway_count > GATEWAY_COUNT_MAX:
        raise InputError(f"the roster has {gateway_count} gateways; the limit is {GATEWAY_COUNT_MAX}")
    id_counts = Counter(member.station.node_id for member in members)
    key_counts = Counter(member.public_key for member in members)
    for member in members:
        station = member.station
        if id_counts[station.node_id] > 1:
            raise InputError(f"node_id {station.node_id!r} occurs {id_counts[station.node_id]} times")
        if key_counts[member.public_key] > 1:
            raise InputError(f"node_id {station.node_id!r} shares its public key with another member")
        for name, value in (("node_id", station.node_id), ("site_id", station.site_id)):
            if not 1 <= len(value.encode()) <= ID_BYTES_MAX:
                raise InputError(f"{name} {value!r} must have 1 to {ID_BYTES_MAX} bytes")


def _build_records(members: Sequence[Member]) -> NDArray[np.void]:
    # A site is numbered after its first member, so that moving one member changes few records.
    site_indexes: dict[str, int] = {}
    rows, ipv6_rows = [], {}
    for node_index, member in enumerate(members):
        station = member.station
        site_index = site_indexes.setdefault(station.site_id, node_index)
        position = (station.latitude, station.longitude, station.elevation_m, site_index)
        is_ipv6_only = member.address is not None and is_ipv6(member.address)
        host, port = ("0.0.0.0", 0) if is_ipv6_only or member.address is None else member.address
        if ipv6_address := member.address if is_ipv6_only else member.ipv6_address:
            ipv6_rows[node_index] = IPv6Address(ipv6_address[0]).packed, ipv6_address[1]
        kind = _REVOKED if member.is_revoked else _GATEWAY if member.is_gateway else _SENSOR
        flags = _QUARANTINED_FLAG * member.is_quarantined | _UNREACHABLE_FLAG * (
            is_ipv6_only or not member.is_reachable
        )
        rows.append((*position, member.public_key, int(IPv4Address(host)), port, kind, flags))
    if not ipv6_rows:
        return np.array(rows, dtype=_RECORD)
    return np.array(
        [row + ipv6_rows.get(index, (b"", 0)) for index, row in enumerate(rows)], dtype=_IPV6_RECORD
    )


def _get_reachability(records: NDArray[np.void]) -> BoolArray:
    is_reachable: BoolArray = records["flags"] & _UNREACHABLE_FLAG == 0
    return is_reachable


def _view_stations(records: NDArray[np.void]) -> StationTable:
    return StationTable(
        records["latitude"], records["longitude"], records["elevation_m"], records["site_index"]
    )


def _build_topology(
    records: NDArray[np.void], network_key: bytes, cell_size_max: int, district_size_max: int
) -> Topology:
    sensor_indexes = np.flatnonzero(records["kind"] == _SENSOR)
    seed = int.from_bytes(network_key[:8])
    stations, is_reachable = _view_stations(records), _get_reachability(records)
    return Topology(stations, sensor_indexes, seed, cell_size_max, district_size_max, is_reachable)


def _build_key_directory(
    records: NDArray[np.void], ids: NDArray[np.void], header: RosterHeader, format_version: int
) -> tuple[object, ...]:
    """Return the fields of the `KeyDirectory`, as a roster of `format_version` signs them."""
    timeline = header.timeline or RosterTimeline()
    has_node_ids = not header.is_upgrade_finished
    directory = KeyDirectory(
        header.version,
        header.initial_epoch,
        [node_id.decode() for node_id in ids["node_id"].tolist()] if has_node_ids else [],
        records["public_key"].tolist(),
        tuple(np.flatnonzero(records["kind"] == _REVOKED).tolist()),
        header.key_chain,
        header.root_epochs,
        dict(timeline.revocation_times),
        dict(timeline.rotation_times),
        header.root_key_ids,
        timeline.former_indexes,
    )
    fields = msgspec.structs.astuple(directory)[: None if timeline.former_indexes else -1]
    return fields if format_version else fields[: 7 if header.root_epochs and not has_node_ids else 6]
