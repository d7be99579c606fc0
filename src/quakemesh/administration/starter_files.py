"""Commented configuration files for a new component."""

from importlib.resources import files
from pathlib import Path
from string import Template

import tomli_w

from quakemesh.formats.atomic_file import replace_file


def write_starter_file(path: Path, **values: str | int) -> None:
    """Fill in the template that has the same name as `path`."""
    template = Template(files(__package__).joinpath("templates", path.name).read_text("utf-8"))
    literals = {name: _format_literal(value) for name, value in values.items()}
    replace_file(path, template.substitute(literals).encode(), mode=0o640)


def _format_literal(value: str | int) -> str:
    return tomli_w.dumps({"value": value}).removeprefix("value = ").rstrip()
