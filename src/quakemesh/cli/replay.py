"""`quakemesh replay`."""

import statistics
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

from quakemesh.replay.files import ReplayPaths, replay_files
from quakemesh.seismology.association.pick_buffer import CLOCK_LEAD_S_MAX
from quakemesh.seismology.types import PICK_AGE_S_MAX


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
    if delays_s := summary.ignored_delays_s:
        console.print(
            f"Warning: {len(delays_s)} picks were ignored, because their received_time is over "
            f"{PICK_AGE_S_MAX:g} s after their arrival_time, or over {CLOCK_LEAD_S_MAX:g} s before it "
            f"(median: {statistics.median(delays_s):+.1f} s). A time without an offset is read as UTC. "
            "Without the column received_time, each pick is delivered at its arrival_time."
        )
