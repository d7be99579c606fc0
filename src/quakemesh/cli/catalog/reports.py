"""An event's export and the go-live report."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.catalog.event_export import select_event_records, write_event_files
from quakemesh.cli.catalog.maintenance import (
    ConfigOption,
    open_for_maintenance,
    read_config,
    read_newest_roster,
    record_command,
)
from quakemesh.cli.network.options import refuse_existing_file
from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.atomic_file import stage_replacement


def export_event(
    context: typer.Context, event_id: str, output_directory: Path, config_file: ConfigOption = None
) -> None:
    """Write an event's stations, picks, liveness and settings to a new directory, for `quakemesh replay`."""
    config = read_config(context, config_file)
    with open_for_maintenance(config) as database:
        roster = read_newest_roster(config, database)
        records = database.read(select_event_records, roster, event_id)
        if output_directory.exists():
            raise InputError(f"{output_directory}: File exists; choose a new directory")
        record_command(database, f"export-event {event_id} {output_directory}")
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with report_file_errors(output_directory), stage_replacement(output_directory, 0o700) as directory:
        directory.mkdir()
        summary = write_event_files(records, directory)
    print(f"Wrote {output_directory}\n{summary}", end="")


def write_go_live_report(
    context: typer.Context,
    output_file: Annotated[Path, typer.Argument(help="The HTML file to write.")],
    reference: Annotated[
        Path | None, typer.Option(help="The true quakes, as QuakeML or USGS GeoJSON.")
    ] = None,
    records: Annotated[
        Path | None, typer.Option(help="A directory of real accelerograms to try too.")
    ] = None,
    cells: Annotated[int, typer.Option(min=1, max=30, help="Cells along the map's longer side.")] = 8,
    seed: Annotated[int, typer.Option(min=0, help="Selects other quakes and noise.")] = 0,
    config_file: ConfigOption = None,
) -> None:
    """Report where and how fast a quake would be caught, the alerts so far, and where a node helps most."""
    # Imported here so that a running catalog does not load the simulator.
    from quakemesh.cli.go_live import build_report

    config = read_config(context, config_file)
    refuse_existing_file(output_file)
    with stage_replacement(output_file, mode=0o600) as path, open_for_maintenance(config) as database:
        record_command(database, f"go-live-report {output_file}")
        page, meets_requirements = build_report(config, database, reference, records, cells, seed)
        path.write_text(page, "utf-8")
    print(f"Wrote {output_file}, which has the maps.")
    if not meets_requirements:
        raise SystemExit("quakemesh: do not go live; see the requirements in the report")
