"""`quakemesh demo`."""

import secrets
import sys
from typing import Annotated

import typer
from rich.console import Console

from quakemesh.simulation.cluster.demo import choose_node_count, run_demo


def start_demo(
    node_count: Annotated[
        int | None, typer.Option("--nodes", min=10, max=5000, help="Default: sized to this machine.")
    ] = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**63 - 1, help="Random by default.")] = None,
    stay: Annotated[
        bool | None,
        typer.Option("--stay/--exit", help="Whether to run until Ctrl-C. Default: only on a terminal."),
    ] = None,
) -> None:
    """Start a whole network on this machine, and play city noise and then a quake."""
    has_succeeded = run_demo(
        node_count or choose_node_count(),
        secrets.randbelow(1_000_000) if seed is None else seed,
        sys.stdout.isatty() if stay is None else stay,
        Console(highlight=False, soft_wrap=True),
    )
    raise typer.Exit(0 if has_succeeded else 1)


def register_commands(app: typer.Typer) -> None:
    app.command("demo")(start_demo)
