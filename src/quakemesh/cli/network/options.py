"""What the `quakemesh network` commands share."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.errors import InputError
from quakemesh.formats.stations_csv import STATION_COLUMNS

Directory = Annotated[Path, typer.Option(envvar="QUAKEMESH_NETWORK", help="The network's directory.")]
NodeId = Annotated[str, typer.Argument(help="The member's node_id.")]
MembersFile = Annotated[Path, typer.Argument(help=f"CSV with the columns {', '.join(STATION_COLUMNS)}.")]
IsConfirmed = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]

PUBLICATION_NOTICE = (
    "It takes effect with the next roster version; `quakemesh network publish` signs one now."
)

_LISTED_ID_COUNT_MAX = 50


def format_ids(node_ids: list[str]) -> str:
    omitted_count = len(node_ids) - _LISTED_ID_COUNT_MAX
    return ", ".join(node_ids[:_LISTED_ID_COUNT_MAX]) + (
        f" and {omitted_count} more" if omitted_count > 0 else ""
    )


def refuse_existing_file(path: Path) -> None:
    if path.exists():
        raise InputError(f"{path} already exists; choose another file name")
