"""`quakemesh replay`."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

from quakemesh.replay.files import ReplayPaths, replay_files


def register_commands(app: typer.Typer) -> None:
    app.command("replay")(run_replay)


def run_replay(
    stations: Annotated[Path, typer.Option(help="The stations file (CSV).")],
    picks: Annotated[Path, typer.Option(help="The picks file (CSV), in any order.")],
    output: Annotated[Path, typer.Option(help="The alerts file to write (JSON lines).")],
    liveness: Annotated[
        Path | None, typer.Option(help="When nodes were offline (CSV). Without it, every node is live.")
    ] = None,
    settings: Annotated[Path | None, typer.Option(help="Detector settings to try (TOML).")] = None,
    rejections: Annotated[
        Path | None, typer.Option(help="A file to write the rejected clusters of picks to (JSON lines).")
    ] = None,
    evaluations: Annotated[
        Path | None, typer.Option(help="When the live detector ran (CSV), from an export.")
    ] = None,
) -> None:
    """Run recorded picks through the detection and event code in virtual time."""
    console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    console.print(f"Reading {picks}")
    summary = replay_files(
        ReplayPaths(stations, picks, output, liveness, settings, rejections, evaluations),
        partial(track, description="Replaying", console=console),
    )
    console.print(
        f"Wrote {output} (picks: {summary.pick_count}, events: {summary.event_count}, "
        f"alert versions: {summary.alert_count}, rejected clusters: {summary.rejection_count})"
    )
