"""Runs `quakemesh` commands in the test's process."""

from typer.testing import CliRunner

from quakemesh.cli.main import build_app
from quakemesh.errors import report_file_errors


def run_command(*arguments, standard_input=None):
    """Return the command's standard output. An InputError propagates."""
    app, texts = build_app((arguments[0],)), list(map(str, arguments))
    with report_file_errors():
        result = CliRunner().invoke(app, texts, standard_input, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout
