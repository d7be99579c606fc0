"""The commands that act on the network as a whole."""

from pathlib import Path
from typing import Annotated

import typer

from quakemesh.administration.checkpoints import fetch_checkpoints
from quakemesh.administration.network import Network, create_network
from quakemesh.administration.publication import catch_up_after_restore, publish_roster
from quakemesh.cli.network.options import Directory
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
    print("Next: `quakemesh network import members.csv`, and `quakemesh network backup network.backup`.")


def start_registrar(directory: Directory = Path()) -> None:
    """Run the registrar, which accepts enrollment codes and publishes roster changes."""
    # Imported here because aiohttp would slow the start of the other commands.
    from quakemesh.administration.registrar import run_registrar

    run_service(run_registrar(Network(directory)))


def publish_changes(
    reset_committee: Annotated[
        bool, typer.Option("--reset-committee", help="Appoint a new committee from the current members.")
    ] = False,
    directory: Directory = Path(),
) -> None:
    """Sign the next roster version now, without waiting for the registrar."""
    network = Network(directory)
    checkpoints = [] if reset_committee else fetch_checkpoints(network)
    with network.open_registry() as registry:
        if not (reset_committee or registry.has_unpublished_changes()):
            catch_up_after_restore(network, registry)
        version = publish_roster(network, registry, reset_committee, checkpoints)
        if version is None:
            print(f"Nothing has changed since roster version {registry.get_published_version()}.")
            return
    print(f"Published roster version {version} as {network.roster_file}")
    print("Running members switch to it within 6 minutes.")


def print_history(directory: Directory = Path()) -> None:
    """Print who changed what, oldest first."""
    with Network(directory).open_registry() as registry:
        actions = registry.list_actions()
    for action in actions:
        print(format_time(action.time), action.actor, action.description, sep="  ")
