"""What the `quakemesh network` commands share."""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated

import typer

from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.formats.csv_table import write_table
from quakemesh.formats.stations_csv import STATION_COLUMNS

Directory = Annotated[Path, typer.Option(envvar="QUAKEMESH_NETWORK", help="The network's directory.")]
NodeId = Annotated[str, typer.Argument(help="The member's node_id.")]
MembersFile = Annotated[Path, typer.Argument(help=f"CSV with the columns {', '.join(STATION_COLUMNS)}.")]
IsConfirmed = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]
AllowDistant = Annotated[
    bool, typer.Option("--allow-distant", help="Accept positions that are far from the other members.")
]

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


def write_private_table(path: Path, columns: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    refuse_existing_file(path)
    with stage_replacement(path, mode=0o600) as temporary_path:
        write_table(temporary_path, columns, rows)


def print_table(rows: Sequence[Sequence[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())
