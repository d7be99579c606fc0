"""The entry point. Only the module of the requested command is imported, which keeps a node small."""

import importlib
import os
import sys

import typer

from quakemesh.errors import InputError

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
)


def build_app(command_names: tuple[str, ...] = _COMMANDS) -> typer.Typer:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback(help="Peer-to-peer earthquake early warning.")(lambda: None)
    for name in command_names:
        importlib.import_module(f"quakemesh.cli.{name}").register_commands(app)
    return app


def main() -> None:
    # The matrices are small: a BLAS thread pool would add only memory and latency.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    requested = tuple(name for name in sys.argv[1:2] if name in _COMMANDS)
    try:
        build_app(requested or _COMMANDS)(prog_name="quakemesh")
    except InputError as error:
        print(f"quakemesh: {error}", file=sys.stderr)
        sys.exit(2)
