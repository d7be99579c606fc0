"""Edits a TOML file, and keeps its comments, layout and owner."""

import os
from pathlib import Path

import tomlkit

from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import stage_replacement
from quakemesh.formats.text_file import read_text


def read_toml_document(path: Path) -> tomlkit.TOMLDocument:
    try:
        return tomlkit.parse(read_text(path))
    except tomlkit.exceptions.TOMLKitError as error:
        raise InputError(f"{path}: {error}") from error


def write_toml_document(path: Path, document: tomlkit.TOMLDocument) -> None:
    status = path.stat()
    with stage_replacement(path.resolve(), status.st_mode) as staged_path:
        staged_path.write_bytes(document.as_string().encode())
        if os.geteuid() == 0:
            os.chown(staged_path, status.st_uid, status.st_gid)
