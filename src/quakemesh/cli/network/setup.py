"""The commands that act on the network as a whole."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.backup import restore_backup, write_backup
from quakemesh.administration.network import Network, create_network
from quakemesh.administration.publication import publish_roster
from quakemesh.administration.registrar import run_registrar
from quakemesh.cli.network.options import Directory, get_actor, refuse_existing_file
from quakemesh.formats.timestamps import format_time
from quakemesh.service import run_service

Port = Annotated[int, typer.Option(min=1, max=65535, help="A TCP port of the server.")]


def create_directory(
    server: Annotated[str, typer.Option(help="The host name by which members reach this machine.")],
    catalog_port: Port = 8480,
    registrar_port: Port = 8490,
    directory: Directory = Path(),
) -> None:
    """Create a network and its signing key."""
    network = create_network(directory, server, catalog_port, registrar_port)
    print(f"Created network {network.settings.network_key} in {directory.resolve()}")
    print("Next: `quakemesh network backup FILE`, then `quakemesh network import MEMBERS.csv`.")


def start_registrar(directory: Directory = Path()) -> None:
    """Run the registrar, which accepts enrollment codes and publishes roster changes."""
    run_service(run_registrar(Network(directory)))


def publish_changes(
    reset_committee: Annotated[
        bool, typer.Option("--reset-committee", help="Appoint a new committee from the current members.")
    ] = False,
    directory: Directory = Path(),
) -> None:
    """Sign the next roster version now, without waiting for the registrar."""
    network = Network(directory)
    with network.open_registry(get_actor()) as registry:
        version = publish_roster(network, registry, reset_committee)
        if version is None:
            print(f"Nothing has changed since roster version {registry.get_published_version()}.")
            return
    print(f"Published roster version {version} as {network.roster_file}")


def print_history(directory: Directory = Path()) -> None:
    """Print who changed what, oldest first."""
    with Network(directory).open_registry(get_actor()) as registry:
        actions = registry.list_actions()
    for action in actions:
        print(format_time(action.time), action.actor, action.description, sep="  ")


def back_up_directory(
    backup_file: Path,
    directory: Directory = Path(),
) -> None:
    """Write the signing key, settings and members to one file, encrypted with a passphrase."""
    network = Network(directory)
    refuse_existing_file(backup_file)
    passphrase = typer.prompt("Passphrase", hide_input=True, confirmation_prompt=True)
    write_backup(network, get_actor(), backup_file, passphrase)
    print(f"Wrote {backup_file}. Keep it and the passphrase away from this machine.")


def restore_directory(
    backup_file: Path,
    roster_file: Annotated[
        Path, typer.Option("--roster", help="The newest roster.bin, from any running node.")
    ],
    directory: Directory = Path(),
) -> None:
    """Recreate the network's directory from a backup."""
    passphrase = typer.prompt("Passphrase", hide_input=True)
    network = restore_backup(backup_file, passphrase, roster_file, directory, get_actor())
    print(f"Restored network {network.settings.network_key} in {directory.resolve()}")
