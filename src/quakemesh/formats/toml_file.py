"""Typed TOML files: component configuration and scenarios."""

from pathlib import Path
from typing import TypeVar

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.text_file import read_text

StructT = TypeVar("StructT", bound=msgspec.Struct)


def read_toml(path: Path, struct_type: type[StructT]) -> StructT:
    """Decode `path` as `struct_type`. Relative `Path` fields are resolved against the file's directory."""

    def decode_path(_field_type: type, value: str) -> Path:
        return path.parent / Path(value).expanduser()

    try:
        return msgspec.toml.decode(read_text(path), type=struct_type, dec_hook=decode_path)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def write_toml(path: Path, value: msgspec.Struct) -> None:
    """Write `value` to `path`. TOML has no null, so a struct with optional fields needs `omit_defaults`."""
    path.write_bytes(msgspec.toml.encode(value, enc_hook=str))
