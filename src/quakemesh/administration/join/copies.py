"""A copy of each application on a second disk. No roster may carry contacts, and a backup can be days old.

Each disk holds the applications and the IDs of the erased ones. Either can be lost or outdated, so they are
merged: an erasure on one disk applies to both, and so does any other application.
"""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import get_args

import msgspec

from quakemesh.administration.join.applications import Application, State, sanitize_submission
from quakemesh.administration.network import Network
from quakemesh.administration.registry import Registry
from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.atomic_file import replace_file, sync_path

_COPY_SUFFIX, _ERASURE_SUFFIX = ".json", ".erased"

_logger = logging.getLogger(__name__)


def get_copy_directory(network: Network, registry: Registry) -> Path:
    """Raise InputError unless its disk is mounted. A mount point remains, on the registry's disk."""
    if (config := network.settings.join) is None:
        raise InputError(
            "network.toml has no [join] table, whose copy_directory holds copies of the applications; "
            "add it again, with is_open = false. Nothing was changed."
        )
    with report_file_errors(directory := config.copy_directory):
        is_second_disk = directory.stat().st_dev != network.directory.stat().st_dev
    if is_second_disk and not registry.has_second_disk():
        registry.record_second_disk()
    elif registry.has_second_disk() and not is_second_disk:
        raise InputError(f"no disk is mounted at {directory}, the copy_directory of [join]")
    return directory


def save_copy(directory: Path, application: Application) -> None:
    with report_file_errors(path := directory / f"{application.node_id}{_COPY_SUFFIX}"):
        replace_file(path, msgspec.json.encode(application), mode=0o600)


def delete_copies(directory: Path, node_ids: Iterable[str]) -> None:
    """Call it before the registry's commit. A copy that remained would be restored."""
    with report_file_errors(directory):
        for node_id in node_ids:
            (directory / f"{node_id}{_COPY_SUFFIX}").unlink(missing_ok=True)
        sync_path(directory)


def erase_on_both_disks(directory: Path, registry: Registry, node_ids: set[str]) -> None:
    registry.applications.erase_applications(node_ids)
    with report_file_errors(directory):
        for node_id in node_ids:
            (directory / f"{node_id}{_ERASURE_SUFFIX}").touch(0o600)
    delete_copies(directory, node_ids)
    if node_ids:
        registry.rewrite_file()


def restore_copies(network: Network) -> None:
    """Give each disk the applications and erasures that only the other has. A failure is only logged."""
    if network.settings.join is None:
        return
    try:
        with network.open_registry("registrar") as registry:
            directory, table = get_copy_directory(network, registry), registry.applications
            if not registry.has_second_disk():
                _logger.warning("%s, the copy_directory of [join], is on the registry's disk", directory)
            copied_ids, marked_ids = (_list_ids(directory, item) for item in (_COPY_SUFFIX, _ERASURE_SUFFIX))
            erased_ids = table.list_erased_ids()
            erase_on_both_disks(directory, registry, (erased_ids ^ marked_ids) | (erased_ids & copied_ids))
            for node_id in copied_ids - erased_ids - marked_ids:
                if table.find_by_id(node_id) is None and (item := _read_copy(directory, node_id)):
                    table.insert_application(item)
            applications = [item for state in get_args(State) for item in table.list_applications(state)]
        for application in applications:
            if application.node_id not in copied_ids:
                save_copy(directory, application)
    except InputError as error:
        _logger.error("cannot use the copy_directory of [join]: %s", error)


def describe_missing_copies(network: Network) -> str | None:
    """Return why the registry may lack applications that the second disk has."""
    if network.settings.join is None:
        return None
    try:
        with network.open_registry() as registry:
            directory, table = get_copy_directory(network, registry), registry.applications
            node_ids = _list_ids(directory, _COPY_SUFFIX) - table.list_erased_ids()
            count = sum(table.find_by_id(node_id) is None for node_id in node_ids)
    except InputError as error:
        return str(error)
    advice = "make them readable with `chown -R`, and restart the registrar"
    return f"{count} in {directory} were not restored; {advice}" if count else None


def _list_ids(directory: Path, suffix: str) -> set[str]:
    with report_file_errors(directory):
        return {path.stem for path in directory.iterdir() if path.match(f"host-*{suffix}")}


def _read_copy(directory: Path, node_id: str) -> Application | None:
    path = directory / f"{node_id}{_COPY_SUFFIX}"
    try:
        item = msgspec.json.decode(path.read_bytes(), type=Application)
        return Application(node_id, "pending", item.received_time, sanitize_submission(item.submission))
    except (OSError, ValueError, msgspec.DecodeError) as error:
        _logger.error("cannot read the copy of an application in %s: %s", path, error)
        return None
