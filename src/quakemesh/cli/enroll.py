"""`quakemesh enroll`."""

import shlex
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from quakemesh.administration.enrollment import (
    draw_node_port,
    enroll_member,
    get_config_path,
    write_member_config,
)
from quakemesh.administration.join.boot_file import BOOT_FILE_NAME, BootFile
from quakemesh.administration.network_change import change_network, names_another_network
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml


def register_commands(app: typer.Typer) -> None:
    app.command("enroll")(enroll_machine)


def enroll_machine(
    registrar_url: Annotated[str | None, typer.Argument(metavar="URL", help="From the organizer.")] = None,
    code: Annotated[str | None, typer.Argument(help="The one-time code from the organizer.")] = None,
    boot_file: Annotated[
        Path | None, typer.Option("--file", help=f"A {BOOT_FILE_NAME}, instead of URL and CODE.")
    ] = None,
    directory: Annotated[Path, typer.Option(help="Where to keep the key, settings and data.")] = Path(),
    port: Annotated[int | None, typer.Option(min=1, max=65535, help="The UDP port. Default: random.")] = None,
) -> None:
    """Join a network as a node or a gateway. The private key stays on this machine."""
    if boot_file is not None and registrar_url is None:
        registrar_url, code = msgspec.structs.astuple(read_toml(boot_file, BootFile))
    elif boot_file is not None or registrar_url is None or code is None:
        raise InputError("expected either URL and CODE, or --file")
    enrollment = enroll_member(directory, registrar_url, code, port or draw_node_port())
    path = get_config_path(directory, enrollment).resolve()
    if not path.exists():
        write_member_config(path, enrollment)
        setting = "listener" if enrollment.is_gateway else "[sensor] table, or run `quakemesh sensor setup`"
        result = f"Wrote {path}. Set its {setting}."
    elif not names_another_network(path, enrollment):
        result = (
            f"Kept the existing {path}. Check that [mesh] has that network_key and port = {enrollment.port}."
        )
    else:
        data_directory = change_network(path, enrollment)
        result = f"Changed the network in {path}. Restart the node, which then uses {data_directory}."
    print(f"Enrolled as {enrollment.node_id} in network {enrollment.network_key}\n{result}")
    print(
        f"Start it with: sudo systemctl enable --now quakemesh-{path.stem} "
        f"(without systemd: quakemesh {path.stem} --config {shlex.quote(str(path))})"
    )
