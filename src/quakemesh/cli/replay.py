"""`quakemesh replay`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

from quakemesh.cli.file_errors import report_file_errors
from quakemesh.replay.files import replay_files


def register_commands(app: typer.Typer) -> None:
    app.command("replay")(run_replay)


def run_replay(
    stations: Annotated[Path, typer.Option(help="The stations file (CSV).")],
    picks: Annotated[Path, typer.Option(help="The picks file (CSV), in any order.")],
    output: Annotated[Path, typer.Option(help="The alerts file to write (JSON lines).")],
) -> None:
    """Run recorded picks through the detection and event code in virtual time."""
    console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    console.print(f"Reading {picks}")
    with report_file_errors():
        summary = replay_files(
            stations, picks, output, partial(track, description="Replaying", console=console)
        )
    console.print(
        f"Wrote {output} (picks: {summary.pick_count}, events: {summary.event_count}, "
        f"alert versions: {summary.alert_count})"
    )
