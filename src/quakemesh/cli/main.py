"""The entry point. Only the module of the requested command is imported, which keeps a node small."""

import importlib
import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from quakemesh import __version__
from quakemesh.errors import InputError, report_file_errors

if TYPE_CHECKING:
    import typer

# Each name is a module of this package that defines `register_commands(app: typer.Typer)`.
_COMMANDS: tuple[str, ...] = (
    "node",
    "demo",
    "simulate",
    "replay",
    "check",
    "catalog",
    "gateway",
    "subscribe",
    "network",
    "enroll",
    "keygen",
    "sensor",
    "upgrade",
)


def build_app(command_names: tuple[str, ...] = _COMMANDS) -> "typer.Typer":
    import typer

    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    @app.callback(invoke_without_command=True)
    def print_version(
        is_requested: Annotated[bool, typer.Option("--version", help="Print the release.")] = False,
    ) -> None:
        """Peer-to-peer earthquake early warning."""
        if is_requested:
            print(f"quakemesh {__version__}")
            raise typer.Exit

    for name in command_names:
        importlib.import_module(f"quakemesh.cli.{name}").register_commands(app)
    return app


def _run_command(arguments: list[str]) -> None:
    match arguments:
        case ["node", *options] if not options or options[:-1] == ["--config"]:
            # Typer and the libraries that it loads would take 10 MiB for as long as the node runs.
            from quakemesh.node.launcher import launch_node

            launch_node(*map(Path, options[1:]))
        case [name, *_] if name in _COMMANDS:
            build_app((name,))(arguments, prog_name="quakemesh")
        case _:
            build_app()(arguments, prog_name="quakemesh")


def main() -> None:
    # The matrices are small: a BLAS thread pool would add only memory and latency.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        with report_file_errors():
            _run_command(sys.argv[1:])
    except InputError as error:
        print(f"quakemesh: {error}", file=sys.stderr)
        sys.exit(2)
