"""A copy of each application on a second disk. No roster may carry contacts, and a backup can be days old."""

import logging
from collections.abc import Iterable
from pathlib import Path

import msgspec

from quakemesh.administration.join.applications import Application, decode_submission
from quakemesh.administration.network import Network
from quakemesh.errors import InputError, report_file_errors
from quakemesh.formats.atomic_file import replace_file, sync_path

_logger = logging.getLogger(__name__)


def _get_path(directory: Path, node_id: str) -> Path:
    return directory / f"{node_id}.json"


def save_copy(directory: Path, application: Application) -> None:
    """`directory` is never created: it is missing if its disk is not mounted."""
    path = _get_path(directory, application.node_id)
    with report_file_errors(path):
        replace_file(path, msgspec.json.encode(application), mode=0o600)


def delete_copies(network: Network, node_ids: Iterable[str]) -> None:
    """Call it before the registry's commit. A copy that remained would be restored."""
    if not (node_ids := list(node_ids)):
        return
    if (config := network.settings.join) is None:
        raise InputError(
            "network.toml has no [join] table, whose copy_directory holds copies of the applications; "
            "add it again, with is_open = false. Nothing was deleted."
        )
    with report_file_errors(config.copy_directory):
        for node_id in node_ids:
            _get_path(config.copy_directory, node_id).unlink(missing_ok=True)
        sync_path(config.copy_directory)


def restore_copies(network: Network) -> None:
    """Give each disk the pending applications that only the other has. A failure is only logged."""
    if (config := network.settings.join) is None:
        return
    try:
        with report_file_errors(directory := config.copy_directory):
            paths = [path for path in directory.iterdir() if path.match("host-*.json")]
            if directory.stat().st_dev == network.directory.stat().st_dev:
                _logger.warning("%s, the copy_directory of [join], is on the registry's disk", directory)
        with network.open_registry("registrar") as registry:
            for path in paths:
                if registry.applications.find_by_id(path.stem) is None and (item := _read_copy(path)):
                    registry.applications.insert_application(item)
            applications = registry.applications.list_applications("pending")
        for application in applications:
            if not _get_path(directory, application.node_id).exists():
                save_copy(directory, application)
    except InputError as error:
        _logger.error("cannot use the copy_directory of [join]: %s", error)


def _read_copy(path: Path) -> Application | None:
    try:
        item = msgspec.json.decode(path.read_bytes(), type=Application)
        submission = decode_submission(msgspec.json.encode(item.submission))
        return Application(path.stem, "pending", item.received_time, submission)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        _logger.error("cannot read the copy of an application in %s: %s", path, error)
        return None
