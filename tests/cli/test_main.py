import subprocess
import sys
from importlib.metadata import version

import typer
from typer.testing import CliRunner

from quakemesh.cli.main import build_app


def list_command_paths(command, path=()):
    yield path
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from list_command_paths(subcommand, (*path, name))


def test_version_is_that_of_the_installed_package():
    output = subprocess.check_output([sys.executable, "-m", "quakemesh", "--version"], text=True)
    assert output == f"quakemesh {version('quakemesh')}\n"


def test_every_command_prints_its_help():
    app = build_app()
    paths = list(list_command_paths(typer.main.get_command(app)))
    assert ("catalog", "backup") in paths
    for path in paths:
        result = CliRunner().invoke(app, [*path, "--help"], catch_exceptions=False)
        assert (result.exit_code, "Usage" in result.output) == (0, True), path
