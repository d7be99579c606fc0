"""The commands that back up, restore and rotate the network's key."""

from pathlib import Path
from typing import Annotated

import typer
from nacl.signing import SigningKey

from quakemesh.administration.backup import PASSPHRASE_LENGTH_MIN, restore_backup, write_backup
from quakemesh.administration.invitations import cancel_unused_codes
from quakemesh.administration.join.copies import restore_copies
from quakemesh.administration.network import Network
from quakemesh.administration.publication import publish_new_key, publish_roster
from quakemesh.cli.network.options import Directory, refuse_existing_file
from quakemesh.errors import InputError


def back_up_directory(backup_file: Path, directory: Directory = Path()) -> None:
    """Write the signing key, settings and members to one file, encrypted with a passphrase."""
    network = Network(directory)
    refuse_existing_file(backup_file)
    write_backup(network, backup_file, _prompt_new_passphrase())
    print(f"Wrote {backup_file}. Keep it and the passphrase away from this machine.")


def restore_directory(
    backup_file: Path,
    roster_file: Annotated[
        Path | None, typer.Option("--roster", help="The newest roster.bin, from any running node.")
    ] = None,
    has_no_roster: Annotated[
        bool, typer.Option("--no-roster", help="Only if no member has got a roster.bin yet.")
    ] = False,
    keeps_codes: Annotated[
        bool,
        typer.Option("--keep-codes", help="Keep unused enrollment codes. Only if none was cancelled since."),
    ] = False,
    directory: Directory = Path(),
) -> None:
    """Recreate the network's directory from a backup."""
    if has_no_roster == (roster_file is not None):
        raise InputError(
            "expected either --roster with a member's roster.bin, or --no-roster if none has one"
        )
    passphrase = typer.prompt("Passphrase", hide_input=True)
    network = restore_backup(backup_file, passphrase, roster_file, directory, keeps_codes)
    restore_copies(network)
    print(f"Restored network {network.settings.network_key} in {directory.resolve()}")
    print("Next: check `quakemesh network list`, and repeat the imports and revocations that it lacks.")
    print("Repeat any later edits of network.toml and catalog.toml, such as gateway_urls and gateway_token.")
    print("Then send new codes to any members listed as new: `quakemesh network invite --output codes.csv`.")


def rotate_key(
    backup_file: Annotated[Path, typer.Argument(help="Where to write a backup with the new key.")],
    keeps_codes: Annotated[
        bool, typer.Option("--keep-codes", help="Keep unused enrollment codes. Only if nothing was stolen.")
    ] = False,
    directory: Directory = Path(),
) -> None:
    """Replace the signing key. Members and subscribers follow by themselves, and keep alerting."""
    network = Network(directory)
    refuse_existing_file(backup_file)
    network.read_roster()
    passphrase = _prompt_new_passphrase()
    key = SigningKey.generate()
    write_backup(network, backup_file, passphrase, pending_key=key)
    with network.open_registry() as registry:
        publish_roster(network, registry)  # A pending change must fail before any code is cancelled.
        # Whoever copied the signing key could also copy the secrets of the codes.
        code_count = 0 if keeps_codes else cancel_unused_codes(registry)
        registry.commit_changes()
        if code_count:
            print(f"Unused codes cancelled: {code_count}. `quakemesh network invite` issues new ones.")
        publish_new_key(network, registry, key)
    try:
        write_backup(network, backup_file, passphrase)
    except (OSError, InputError) as error:
        print(f"{backup_file} can be restored, but also holds the retired key: {error}")
    roster = network.read_roster()
    print(f"Published roster version {roster.version} with the new key {roster.current_key.hex()}")
    print("Members follow within 6 minutes.")
    print(f"Wrote {backup_file}. Keep it away from this machine. Earlier backups can no longer be restored.")


def _prompt_new_passphrase() -> str:
    text = f"Passphrase for the backup ({PASSPHRASE_LENGTH_MIN} characters or more)"
    return str(typer.prompt(text, hide_input=True, confirmation_prompt=True))
