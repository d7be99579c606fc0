"""Changes to the member registry. They reach the network with the next roster version."""

import socket
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace
from nacl.bindings import crypto_core_ed25519_is_valid_point, crypto_sign_PUBLICKEYBYTES

from quakemesh.administration.network import LOCAL_HOSTS
from quakemesh.administration.positions import find_wrong_positions
from quakemesh.administration.registry import Entry, Registry, build_gateway_station
from quakemesh.errors import InputError
from quakemesh.formats.csv_table import normalize_text
from quakemesh.formats.stations_csv import ELEVATION_M_MAX, ELEVATION_M_MIN, read_station_rows
from quakemesh.protocol.frames import is_ipv6
from quakemesh.protocol.roster import GATEWAY_COUNT_MAX, ID_BYTES_MAX, MEMBER_COUNT_MAX, Address
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Station

_LISTED_ROW_COUNT_MAX = 20


def parse_address(text: str, server_url: str) -> Address:
    """Parse HOST:PORT. A host name is resolved now, because the roster holds IPv4 addresses."""
    host, _, port = text.strip().rpartition(":")
    if not (host and port.isdecimal() and 1 <= int(port) <= 65535):
        raise InputError(f"address is {text!r}; expected HOST:PORT, such as 203.0.113.7:8471")
    try:
        resolved_host = socket.gethostbyname(host)
    except (OSError, UnicodeError) as error:
        raise InputError(f"address {text!r} has no IPv4 address: {error}") from error
    is_local_network = urlsplit(server_url).hostname in LOCAL_HOSTS
    if resolved_host != host and ip_address(resolved_host).is_loopback and not is_local_network:
        raise InputError(
            f"{host!r} resolves to {resolved_host} on this machine, which no other member can reach; "
            "give its public IPv4 address"
        )
    return resolved_host, int(port)


def parse_public_key(text: str) -> bytes:
    try:
        public_key = bytes.fromhex(text)
    except ValueError:
        raise InputError(f"public key is {text!r}; expected 64 hexadecimal digits") from None
    _validate_public_key(public_key)
    return public_key


def get_active_entry(registry: Registry, node_id: str) -> Entry:
    entry = _get_entry(registry, node_id)
    if entry.is_revoked:
        raise InputError(f"member {node_id!r} is revoked")
    return entry


def import_members(
    registry: Registry, path: Path, allow_distant: bool = False
) -> tuple[list[str], list[str]]:
    """Add the unknown stations. Return their IDs, and the IDs of active members that differ from their row.

    Known members are never changed: an outdated spreadsheet must not undo a move or a revocation.
    """
    known_stations, added_rows, differing_ids = registry.list_active_stations(), {}, []
    for station, row in read_station_rows(path):
        entry = registry.find_by_id(station.node_id)
        if entry is None:
            try:
                add_entry(registry, Entry(station))
            except InputError as error:
                raise row.build_error(str(error)) from error
            added_rows[station] = row
        elif entry.station != station and not entry.is_revoked:
            differing_ids.append(station.node_id)
    if causes := find_wrong_positions(list(added_rows), known_stations, allow_distant):
        lines = [str(added_rows[station].build_error(cause)) for station, cause in causes.items()]
        summary = f"Nothing was imported. Rows with a wrong position: {len(lines)}"
        raise InputError("\n".join([*lines[:_LISTED_ROW_COUNT_MAX], summary]))
    added_ids = [station.node_id for station in added_rows]
    registry.log_action(f"import {len(added_ids)} members")
    return added_ids, differing_ids


def add_gateway(registry: Registry, node_id: str, address: Address) -> None:
    gateway_count = sum(entry.is_gateway and not entry.is_revoked for entry in registry.list_entries())
    if gateway_count >= GATEWAY_COUNT_MAX:
        raise InputError(f"the network already has {gateway_count} gateways, which is the limit")
    add_entry(registry, Entry(build_gateway_station(node_id), address, is_gateway=True))
    registry.log_action(f"add gateway {node_id}")


def register_key(
    registry: Registry, node_id: str, public_key: bytes, address: Address | None, is_reachable: bool = True
) -> Entry:
    """Give a member its key and the next index. Without `address` it keeps the address it has."""
    entry = get_active_entry(registry, node_id)
    _validate_public_key(public_key)
    if entry.public_key is not None:
        raise InputError(f"member {node_id!r} already has a key; use `quakemesh network replace`")
    if registry.find_by_key(public_key) is not None:
        raise InputError(
            f"public key {public_key.hex()} belongs to another member; "
            "to reuse a machine, stop its node and empty its directory"
        )
    if (node_index := registry.get_next_index()) >= MEMBER_COUNT_MAX:
        # A roster that cannot be published would also hold up every revocation.
        raise InputError(
            f"the network has {MEMBER_COUNT_MAX:,} members, revoked ones included, which is the limit"
        )
    entry = replace(entry, public_key=public_key, node_index=node_index, address=address or entry.address)
    entry = replace(
        entry, is_reachable=is_reachable and entry.address is not None and not is_ipv6(entry.address)
    )
    registry.save_entry(entry)
    registry.log_action(f"register key {public_key.hex()} for {node_id}")
    return entry


def move_member(registry: Registry, station: Station, allow_distant: bool = False) -> float:
    """Return the distance moved, in km."""
    entry = get_active_entry(registry, station.node_id)
    if entry.is_gateway:
        raise InputError(f"member {entry.node_id!r} is a gateway, which has no position")
    _validate_station(station)
    other_stations = [other for other in registry.list_active_stations() if other != entry.station]
    if causes := find_wrong_positions([station], other_stations, allow_distant):
        raise InputError(causes[station])
    registry.save_entry(replace(entry, station=station))
    registry.log_action(f"move {entry.node_id} from site {entry.station.site_id} to site {station.site_id}")
    old_position = (entry.station.latitude, entry.station.longitude)
    return float(compute_distance_km(*old_position, station.latitude, station.longitude))


def set_address(registry: Registry, node_id: str, address: Address) -> None:
    registry.save_entry(replace(get_active_entry(registry, node_id), address=address, is_reachable=True))
    registry.log_action(f"set the address of {node_id}")


def revoke_member(registry: Registry, node_id: str) -> None:
    registry.save_entry(replace(get_active_entry(registry, node_id), is_revoked=True, invitation=None))
    registry.log_action(f"revoke {node_id}")


def replace_member(registry: Registry, node_id: str, new_node_id: str) -> None:
    """Revoke a member and add `new_node_id` at its position, without a key.

    The key of an index never changes, because picks and certificates name their signers by index.
    """
    entry = _get_entry(registry, node_id)
    if not entry.is_revoked:
        revoke_member(registry, node_id)
    if entry.is_gateway and entry.address:
        add_gateway(registry, new_node_id, entry.address)
    else:
        add_entry(
            registry,
            Entry(replace(entry.station, node_id=new_node_id, site_id=normalize_text(entry.station.site_id))),
        )
    registry.log_action(f"replace {node_id} with {new_node_id}")


def _get_entry(registry: Registry, node_id: str) -> Entry:
    entry = registry.find_by_id(node_id)
    if entry is None:
        raise InputError(f"no member has node_id {node_id!r}; `quakemesh network list` shows them")
    return entry


def add_entry(registry: Registry, entry: Entry) -> None:
    _validate_station(entry.station)
    if registry.find_by_id(entry.node_id) is not None:
        raise InputError(f"node_id {entry.node_id!r} is already in use")
    registry.add_entry(entry)


def _validate_station(station: Station) -> None:
    for name, text in (("node_id", station.node_id), ("site_id", station.site_id)):
        if not (text.isprintable() and 1 <= len(text.encode()) <= ID_BYTES_MAX):
            raise InputError(f"{name} is {text!r}; expected 1 to {ID_BYTES_MAX} bytes of printable text")
        if text != normalize_text(text):
            raise InputError(f"{name} is {text!a}; expected the spelling {normalize_text(text)!a}")
    for name, value, minimum, maximum in (
        ("latitude", station.latitude, -90, 90),
        ("longitude", station.longitude, -180, 180),
        ("elevation_m", station.elevation_m, ELEVATION_M_MIN, ELEVATION_M_MAX),
    ):
        if not minimum <= value <= maximum:
            raise InputError(f"{name} is {value}; expected {minimum} to {maximum}")


def _validate_public_key(public_key: bytes) -> None:
    # Peers derive their link keys from it, which fails for a point outside the main subgroup.
    if len(public_key) != crypto_sign_PUBLICKEYBYTES or not crypto_core_ed25519_is_valid_point(public_key):
        raise InputError(
            f"{public_key.hex()!r} is not an Ed25519 public key; check that it was copied exactly"
        )
