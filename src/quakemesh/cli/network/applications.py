"""The commands that review the applications from the join page."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.join import review
from quakemesh.administration.join.applications import Application, State
from quakemesh.administration.join.copies import (
    delete_copies,
    describe_missing_copies,
    erase_on_both_disks,
    get_copy_directory,
)
from quakemesh.administration.network import Network
from quakemesh.cli.network.options import (
    AllowDistant,
    Directory,
    IsConfirmed,
    print_table,
    write_private_table,
)
from quakemesh.errors import InputError
from quakemesh.formats.timestamps import format_time

_COLUMNS = (
    "node_id",
    "received_time",
    "latitude",
    "longitude",
    "elevation_m",
    "nearest_member_km",
    "name",
    "contact",
    "note",
)

_NodeIds = Annotated[list[str] | None, typer.Argument(help="From `quakemesh network applications`.")]
_SelectionFile = Annotated[
    Path | None, typer.Option("--file", help="A CSV whose node_id column selects the applications.")
]
_SelectsAll = Annotated[bool, typer.Option("--all", help="Every pending application.")]


def list_applications(
    state: Annotated[State, typer.Option(help="Which applications to list.")] = "pending",
    output_file: Annotated[Path | None, typer.Option("--output", help="Write a CSV.")] = None,
    directory: Directory = Path(),
) -> None:
    """List the applications from the join page, oldest first."""
    network = Network(directory)
    with network.open_registry() as registry:
        applications = registry.applications.list_applications(state)
    if output_file is not None:
        write_private_table(output_file, _COLUMNS, _build_rows(network, applications))
    elif applications:
        _print_applications(network, applications)
    print(f"Applications {state}: {len(applications)}")
    if cause := describe_missing_copies(network):
        print(f"Applications may be missing: {cause}.")
    if network.settings.join is None:
        print("The join page is off, because network.toml has no [join] table.")


def approve_applications(
    node_ids: _NodeIds = None,
    selection_file: _SelectionFile = None,
    selects_all: _SelectsAll = False,
    is_confirmed: IsConfirmed = False,
    allow_distant: AllowDistant = False,
    directory: Directory = Path(),
) -> None:
    """Add applicants as members. Approve only hosts whom you trust: four nodes can raise an alert."""
    network = Network(directory)
    applications = _select_applications(network, node_ids, selection_file, selects_all)
    if selects_all and applications and not is_confirmed:
        _print_applications(network, applications)
        typer.confirm(f"Approve these {len(applications)} applications?", abort=True)
    with network.open_registry() as registry:
        stations = review.approve_applications(registry, applications, allow_distant)
    print(f"Members added: {len(stations)}")
    if skipped_count := len(applications) - len(stations):
        print(f"Already approved, and not changed: {skipped_count}")
    if stations:
        print("Next: `quakemesh network invite --output codes.csv`, and send each host their link.")


def reject_applications(
    node_ids: _NodeIds = None,
    selection_file: _SelectionFile = None,
    selects_all: _SelectsAll = False,
    directory: Directory = Path(),
) -> None:
    """Take applications off the pending list. They can still be approved."""
    network = Network(directory)
    applications = _select_applications(network, node_ids, selection_file, selects_all)
    with network.open_registry() as registry:
        rejected_ids = [application.node_id for application in applications]
        if deleted_ids := review.reject_applications(registry, rejected_ids):
            delete_copies(get_copy_directory(network, registry), deleted_ids)
    print(f"Applications rejected: {len(applications)}. `applications --state rejected` lists them.")


def erase_applications(
    node_ids: _NodeIds = None, selection_file: _SelectionFile = None, directory: Directory = Path()
) -> None:
    """Delete applications, with their names and contacts, for good. A member stays a member."""
    network = Network(directory)
    if not (node_ids or selection_file):
        raise InputError("expected node IDs or --file")
    applications = _select_applications(network, node_ids, selection_file, False)
    with network.open_registry() as registry:
        erased_ids = {application.node_id for application in applications}
        registry.log_action(f"erase {len(applications)} applications")
        erase_on_both_disks(get_copy_directory(network, registry), registry, erased_ids)
    print(f"Applications erased: {len(applications)}. Earlier backups still hold them.")


def _select_applications(
    network: Network, node_ids: list[str] | None, selection_file: Path | None, selects_all: bool
) -> list[Application]:
    if sum(map(bool, (node_ids, selection_file, selects_all))) != 1:
        raise InputError("expected exactly one of: node IDs, --file, --all")
    with network.open_registry() as registry:
        if selection_file is not None:
            return review.read_selection(registry, selection_file)
        if node_ids:
            return [review.get_application(registry, node_id) for node_id in dict.fromkeys(node_ids)]
        return registry.applications.list_applications("pending")


def _build_rows(network: Network, applications: list[Application]) -> list[tuple[str | float, ...]]:
    with network.open_registry() as registry:
        index = review.StationIndex(registry.list_active_stations())
    rows: list[tuple[str | float, ...]] = []
    for application in applications:
        submission = application.submission
        position = (submission.latitude, submission.longitude)
        nearest = None if application.state == "approved" else index.find_nearest(*position)
        rows.append(
            (
                application.node_id,
                format_time(application.received_time),
                *position,
                "" if submission.elevation_m is None else submission.elevation_m,
                "" if nearest is None else round(nearest[1], 2),
                submission.name,
                submission.contact,
                submission.note,
            )
        )
    return rows


def _print_applications(network: Network, applications: list[Application]) -> None:
    print_table([_COLUMNS, *(tuple(map(str, row)) for row in _build_rows(network, applications))])
