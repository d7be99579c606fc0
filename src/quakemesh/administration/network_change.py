"""Moves a node that is enrolled in one network to another."""

from pathlib import Path
from typing import Any

from quakemesh.administration.enrollment import MEMBER_KEY_FILE_NAME
from quakemesh.administration.enrollment_protocol import EnrollmentResponse
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import replace_file, sync_path
from quakemesh.formats.toml_document import read_toml_document, write_toml_document


def names_another_network(path: Path, enrollment: EnrollmentResponse) -> bool:
    """The file has the key that was current when it was written, which may have been rotated since."""
    network_key = str(_get_mesh_table(path, read_toml_document(path)).get("network_key", "")).lower()
    return network_key not in ("", enrollment.network_key, *(key.hex() for key in enrollment.earlier_keys))


def change_network(path: Path, enrollment: EnrollmentResponse) -> Path:
    """Keep the host's own settings in the TOML file at `path`, and return the directory of the node's data.

    That is a new one, because rosters, epochs and picks belong to their network, and the node may still be
    running on the previous files. Replacing `path` commits the change.
    """
    if enrollment.is_gateway:
        raise InputError(
            f"{path} belongs to another network than {enrollment.network_key}; "
            f"move everything but {MEMBER_KEY_FILE_NAME} out of its directory, and repeat the command"
        )
    document, name = read_toml_document(path), f"network-{enrollment.network_key[:8]}"
    (directory := path.with_name(name)).mkdir(mode=0o700, exist_ok=True)
    sync_path(directory.parent)
    replace_file(directory / MEMBER_KEY_FILE_NAME, path.with_name(MEMBER_KEY_FILE_NAME).read_bytes(), 0o600)
    document.update(data_directory=f"{name}/data", catalog_url=enrollment.catalog_url)
    _get_mesh_table(path, document).update(
        network_key=enrollment.network_key,
        key_file=f"{name}/{MEMBER_KEY_FILE_NAME}",
        roster_file=f"{name}/roster.bin",
        port=enrollment.port,
        registrar_url=enrollment.registrar_url,
    )
    write_toml_document(path, document)
    return directory


def _get_mesh_table(path: Path, document: dict[str, Any]) -> dict[str, Any]:
    document.setdefault("mesh", {})
    if not isinstance(table := document["mesh"], dict):
        raise InputError(f"{path}: `mesh` is {table!r}; expected a table")
    return table
