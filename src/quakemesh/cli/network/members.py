"""The commands that add and change members."""

import contextlib
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from quakemesh.administration import membership
from quakemesh.administration.enrollment import draw_node_port, get_config_path, write_member_config
from quakemesh.administration.invitations import build_response, issue_codes
from quakemesh.administration.join.boot_file import HOST_COLUMNS, list_host_cells
from quakemesh.administration.network import Network
from quakemesh.administration.registry import Entry
from quakemesh.cli.network.detection import describe_mode
from quakemesh.cli.network.options import (
    PUBLICATION_NOTICE,
    AllowDistant,
    Directory,
    MembersFile,
    NodeId,
    format_ids,
    print_table,
    refuse_existing_file,
    write_private_table,
)
from quakemesh.errors import InputError
from quakemesh.formats.csv_table import normalize_text
from quakemesh.formats.stations_csv import STATION_COLUMNS
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.frames import format_address
from quakemesh.seismology.types import Station

_SECONDS_PER_DAY = 86_400
_DESCRIPTION_COLUMNS = ("kind", "state", "address")
_ADDRESS_HELP = "The public HOST:PORT at which the member receives UDP."

_Address = Annotated[str, typer.Argument(help=_ADDRESS_HELP)]


def import_members(
    members_file: MembersFile, allow_distant: AllowDistant = False, directory: Directory = Path()
) -> None:
    """Add the new rows of a spreadsheet as members."""
    with Network(directory).open_registry() as registry:
        added_ids, differing_ids = membership.import_members(registry, members_file, allow_distant)
    print(f"Members added: {len(added_ids)}")
    if differing_ids:
        print(f"Existing members whose row differs were not changed: {format_ids(differing_ids)}")
        print("If they have moved, use `quakemesh network move`.")
    if added_ids:
        print("Next: `quakemesh network invite --output codes.csv`.")


def add_gateway(node_id: NodeId, address: _Address, directory: Directory = Path()) -> None:
    """Add a gateway. It enrolls like a node."""
    network = Network(directory)
    parsed_address = membership.parse_address(address, network.settings.catalog_url)
    with network.open_registry() as registry:
        membership.add_gateway(registry, node_id, parsed_address)
    print(f"Added gateway {node_id}. Next: `quakemesh network invite {node_id}`.")


def invite_members(
    node_ids: Annotated[
        list[str] | None, typer.Argument(help="Default: all without a key or valid code.")
    ] = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", help="Write a CSV for a mail merge.")
    ] = None,
    valid_days: Annotated[int, typer.Option(min=1, max=366, help="The lifetime of the codes.")] = 30,
    directory: Directory = Path(),
) -> None:
    """Issue one-time enrollment codes. They cannot be shown again."""
    network = Network(directory)
    expiry_time = time.time() + valid_days * _SECONDS_PER_DAY
    with _remove_on_failure() as output_paths, network.open_registry() as registry:
        codes = issue_codes(registry, node_ids or (), expiry_time)
        commands = {
            node_id: f"quakemesh enroll {network.settings.registrar.url} {code}"
            for node_id, code in codes.items()
        }
        # Inside the transaction: if the file cannot be written, no code is issued.
        if output_file is not None:
            columns = ["node_id", "command", "expiry_time"]
            rows = [[*item, format_time(expiry_time)] for item in commands.items()]
            if (join_config := network.settings.join) is not None:
                columns += HOST_COLUMNS
                for row, cells in zip(rows, list_host_cells(registry, join_config, codes), strict=True):
                    row += cells
            write_private_table(output_file, columns, rows)
            output_paths.append(output_file)
    if output_file is None:
        print("\n".join(f"{node_id}: {command}" for node_id, command in commands.items()))
    else:
        print(f"Codes written to {output_file}: {len(commands)}. Send each host only their own row.")


def register_key(
    node_id: NodeId,
    public_key: Annotated[str, typer.Argument(help="Printed by `quakemesh keygen` on the member's machine.")],
    output_directory: Annotated[
        Path, typer.Option("--output", help="Where to write the member's TOML file.")
    ],
    address: Annotated[str | None, typer.Option(help=_ADDRESS_HELP)] = None,
    directory: Directory = Path(),
) -> None:
    """Register a member's public key by hand, instead of by an enrollment code."""
    network = Network(directory)
    parsed_address = (
        None if address is None else membership.parse_address(address, network.settings.catalog_url)
    )
    with _remove_on_failure() as output_paths, network.open_registry() as registry:
        entry = membership.register_key(
            registry, node_id, membership.parse_public_key(public_key), parsed_address
        )
        enrollment = build_response(registry, network, entry, draw_node_port())
        path = get_config_path(output_directory, enrollment)
        refuse_existing_file(path)
        output_directory.mkdir(parents=True, exist_ok=True)
        write_member_config(path, enrollment)
        output_paths.append(path)
    print(f"Registered {node_id}. {PUBLICATION_NOTICE}")
    file_names = f"{path}, push.toml and vapid.pem" if enrollment.push else path
    print(f"Copy {file_names} into the directory that holds the member's key.")


def list_members(
    output_file: Annotated[Path | None, typer.Option("--output", help="Write a CSV, with positions.")] = None,
    directory: Directory = Path(),
) -> None:
    """List the members and whether each is new, invited, enrolled, quarantined or revoked."""
    network = Network(directory)
    with network.open_registry() as registry:
        entries = registry.list_entries()
        describe_entry = partial(_describe_entry, registry.get_quarantined_sites())
        is_shadow_mode = registry.is_shadow_mode()
        version, has_changes = registry.get_published_version(), registry.has_unpublished_changes()
    if output_file is None:
        header = ("node_id", "site_id", *_DESCRIPTION_COLUMNS)
        print_table(
            [header, *((entry.node_id, entry.station.site_id, *describe_entry(entry)) for entry in entries)]
        )
    else:
        rows = ((*msgspec.structs.astuple(entry.station), *describe_entry(entry)) for entry in entries)
        write_private_table(output_file, (*STATION_COLUMNS, *_DESCRIPTION_COLUMNS), rows)
    state_counts = Counter(state for _, state, _ in map(describe_entry, entries))
    print("Members:", ", ".join(f"{count} {state}" for state, count in state_counts.items()) or "none")
    print(f"Roster version: {version or 'none'}" + (", with changes to publish" if has_changes else ""))
    print(describe_mode(network, is_shadow_mode))


def move_member(
    node_id: NodeId,
    site_id: Annotated[str, typer.Option("--site", help="The site_id of the new building.")],
    latitude: Annotated[float, typer.Option(help="Degrees north.")],
    longitude: Annotated[float, typer.Option(help="Degrees east.")],
    elevation_m: Annotated[float, typer.Option(help="Meters above sea level.")],
    allow_distant: AllowDistant = False,
    directory: Directory = Path(),
) -> None:
    """Change a node's site and position. It keeps its key."""
    with Network(directory).open_registry() as registry:
        distance_km = membership.move_member(
            registry,
            Station(node_id, normalize_text(site_id), latitude, longitude, elevation_m),
            allow_distant,
        )
    print(f"Moved {node_id} by {distance_km:,.1f} km. {PUBLICATION_NOTICE}")


def set_address(node_id: NodeId, address: _Address, directory: Directory = Path()) -> None:
    """Change the address at which other members first contact this one."""
    network = Network(directory)
    parsed_address = membership.parse_address(address, network.settings.catalog_url)
    with network.open_registry() as registry:
        membership.set_address(registry, node_id, parsed_address)
    print(f"Changed the address of {node_id}. {PUBLICATION_NOTICE}")


def replace_member(
    node_id: NodeId,
    new_node_id: Annotated[str, typer.Argument(help="The node_id of the new device.")],
    directory: Directory = Path(),
) -> None:
    """Revoke a broken or reinstalled member, and add its successor at the same position."""
    with Network(directory).open_registry() as registry:
        membership.replace_member(registry, node_id, new_node_id)
    print(f"Revoked {node_id} and added {new_node_id}. Next: `quakemesh network invite {new_node_id}`.")


def revoke_members(node_ids: list[str], directory: Directory = Path()) -> None:
    """Remove members for good. Their keys and enrollment codes stop working."""
    with Network(directory).open_registry() as registry:
        for node_id in node_ids:
            membership.revoke_member(registry, node_id)
    print(f"Revoked {', '.join(node_ids)}. {PUBLICATION_NOTICE}")


@contextlib.contextmanager
def _remove_on_failure() -> Iterator[list[Path]]:
    """Yield a list for the files that are valid only if the enclosed transaction commits."""
    paths: list[Path] = []
    try:
        yield paths
    except InputError:
        for path in paths:
            path.unlink()
        raise


def _describe_entry(quarantined_site_ids: set[str], entry: Entry) -> tuple[str, str, str]:
    address = format_address(entry.address) if entry.address else ""
    state = "quarantined" if entry.is_active_node_at(quarantined_site_ids) else entry.state
    return "gateway" if entry.is_gateway else "node", state, address
