"""The work of `quakemesh catalog go-live-report`."""

import time
from pathlib import Path

import numpy as np
from rich.console import Console
from rich.progress import track
from rich.table import Table

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.console.node_health import survey_health
from quakemesh.catalog.database import Database
from quakemesh.formats.reference_catalog import read_reference_quakes
from quakemesh.protocol.roster import read_roster
from quakemesh.simulation.accelerograms.records import read_events
from quakemesh.simulation.go_live import sections
from quakemesh.simulation.go_live.network_record import select_network_record
from quakemesh.simulation.go_live.page import render_maps, render_page, render_section
from quakemesh.simulation.go_live.requirements import check_requirements
from quakemesh.simulation.go_live.trials import MAGNITUDES, TrialRunner, draw_sources, select_recorded_sources

_TABLE_WIDTH_MAX = 200


def build_report(
    config: CatalogConfig,
    database: Database,
    reference_file: Path | None,
    records_directory: Path | None,
    side_cell_count: int,
    seed: int,
) -> tuple[str, bool]:
    """Print the report's text and tables. Return all of it as HTML, and whether the requirements are met."""
    rng, now, console = np.random.default_rng(seed), time.time(), Console(highlight=False, markup=False)
    quakes = None if reference_file is None else read_reference_quakes(reference_file)
    sources = {_name_source(magnitude): draw_sources(rng, magnitude) for magnitude in MAGNITUDES}
    if records_directory is not None:
        sources["Real records"] = select_recorded_sources(read_events(records_directory))
    roster = read_roster(config.roster_file, config.network_key)
    survey = database.read(survey_health, roster, now, config.offline_timeout_s)
    quake_times = [quake.origin_time for quake in quakes or ()]
    record = database.read(select_network_record, survey, now, rng, quake_times)
    runner = TrialRunner(record, side_cell_count, rng)
    trials = {
        name: [
            runner.run_trial(center_km, group)
            for center_km in track(
                runner.grid.centers_km, name, transient=True, disable=not console.is_terminal
            )
        ]
        for name, group in sources.items()
    }
    largest_trials = trials[_name_source(max(MAGNITUDES))]
    parts = [
        sections.describe_network(record),
        requirements := check_requirements(record, largest_trials, config.offline_timeout_s),
        sections.describe_history(record, quakes),
        sections.describe_detection(trials),
        sections.describe_candidates(
            runner.candidates, [trial for group in trials.values() for trial in group]
        ),
    ]
    for section in parts:
        _print_section(console, section)
    return render_page([*map(render_section, parts), render_maps(runner, trials)]), not requirements.rows


def _name_source(magnitude: float) -> str:
    return f"Generated M{magnitude:g}"


def _print_section(console: Console, section: sections.Section) -> None:
    console.print(section.title, style="bold")
    console.print(section.summary)
    if section.rows:
        table = Table(*section.columns, box=None, pad_edge=False)
        for row in section.rows:
            table.add_row(*row)
        # A table that is fitted to the terminal would truncate times and event IDs.
        Console(highlight=False, markup=False, width=_TABLE_WIDTH_MAX).print(table)
    console.print()
