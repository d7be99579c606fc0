"""`quakemesh keygen`."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.enrollment import ensure_member_key


def register_commands(app: typer.Typer) -> None:
    app.command("keygen")(generate_key)


def generate_key(directory: Annotated[Path, typer.Option(help="Where to keep the key.")] = Path()) -> None:
    """Generate a member's private key, unless it exists, and print the public key for the organizer."""
    print(ensure_member_key(directory).hex())
