"""The commands that change what the network detects, for use after a false alert."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from quakemesh.administration import quarantine
from quakemesh.administration.network import Network
from quakemesh.cli.network.options import PUBLICATION_NOTICE, Directory, IsConfirmed, format_ids
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.seismology.settings import DEFAULT_SETTINGS, SETTING_RANGES, DetectorSettings

SiteIds = Annotated[list[str], typer.Argument(help="The site_id of each building.")]


class Mode(StrEnum):
    SHADOW = "shadow"
    LIVE = "live"


_MODE_DESCRIPTIONS = {
    Mode.SHADOW: "Shadow mode: quakes are recorded, but no resident is warned and no siren sounds.",
    Mode.LIVE: "Live mode: every alert goes to residents and sirens.",
}


def quarantine_sites(
    site_ids: SiteIds,
    reason: Annotated[str, typer.Option(help="A note for `quakemesh network history`.")] = "",
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """Stop counting the picks of these sites. Their nodes still log, relay and sound alerts."""
    network = Network(directory)
    with network.open_registry() as registry:
        node_id = quarantine.find_lost_quorum(registry, site_ids)
    # Outside the transaction, which would block the registrar until the answer.
    if node_id is not None and not is_confirmed:
        question = f"Too few nodes would remain to confirm a quake near {node_id}. Quarantine anyway?"
        typer.confirm(question, abort=True)
    with network.open_registry() as registry:
        node_ids = quarantine.quarantine_sites(registry, site_ids, reason)
    print(f"Quarantined nodes: {format_ids(node_ids)}. {PUBLICATION_NOTICE}")


def release_sites(site_ids: SiteIds, directory: Directory = Path()) -> None:
    """End the quarantine of these sites."""
    with Network(directory).open_registry() as registry:
        quarantine.release_sites(registry, site_ids)
    print(f"Released {format_ids(site_ids)}. {PUBLICATION_NOTICE}")


def select_mode(
    mode: Annotated[Mode | None, typer.Argument(help="Default: print the current mode.")] = None,
    is_confirmed: IsConfirmed = False,
    directory: Directory = Path(),
) -> None:
    """In shadow mode the network detects and records quakes, but warns no resident and sounds no siren."""
    network = Network(directory)
    if mode is not None and not is_confirmed:
        typer.confirm(f"{_MODE_DESCRIPTIONS[mode]} Switch to it?", abort=True)
    with network.open_registry() as registry:
        current_mode = Mode.SHADOW if registry.is_shadow_mode() else Mode.LIVE
        if mode is not None:
            registry.save_mode_selected(True)
        if mode is None or mode is current_mode:
            print(describe_mode(network, registry.is_shadow_mode()))
            return
        registry.save_shadow_mode(mode is Mode.SHADOW)
        registry.log_action(f"switch to {mode} mode")
    print(f"Switched to {mode} mode. {PUBLICATION_NOTICE}")


def describe_mode(network: Network, is_shadow_mode_selected: bool) -> str:
    """Describe the published mode, and any pending switch."""
    published_mode = next_mode = Mode.SHADOW if is_shadow_mode_selected else Mode.LIVE
    if network.roster_file.exists():
        published_mode = Mode.SHADOW if network.read_roster().is_shadow_mode else Mode.LIVE
    notice = f"\nA switch to {next_mode} mode is pending. {PUBLICATION_NOTICE}"
    return _MODE_DESCRIPTIONS[published_mode] + ("" if published_mode is next_mode else notice)


def print_settings(directory: Directory = Path()) -> None:
    """Print the detector settings as TOML, for `quakemesh replay --settings` and `apply-settings`."""
    with Network(directory).open_registry() as registry:
        settings = registry.get_detector_settings()
    for name, value in msgspec.structs.asdict(settings).items():
        minimum, maximum = SETTING_RANGES[name]
        print(f"{name} = {value}  # {minimum:g} to {maximum:g}, default {getattr(DEFAULT_SETTINGS, name):g}")


def apply_settings(
    settings_file: Annotated[Path, typer.Argument(help="TOML. An omitted setting gets its default.")],
    directory: Directory = Path(),
) -> None:
    """Give every node these detector settings, signed as part of the roster."""
    settings = read_toml(settings_file, DetectorSettings)
    if not settings_file.read_bytes().strip():
        raise InputError(f"{settings_file} is empty; `quakemesh network settings` prints a file to edit")
    with Network(directory).open_registry() as registry:
        changes = ", ".join(
            f"{name} from {old_value:g} to {getattr(settings, name):g}"
            for name, old_value in msgspec.structs.asdict(registry.get_detector_settings()).items()
            if old_value != getattr(settings, name)
        )
        if changes:
            registry.save_detector_settings(settings)
            registry.log_action(f"change {changes}")
    print(
        f"Changed {changes}. {PUBLICATION_NOTICE}" if changes else "The network has these settings already."
    )
