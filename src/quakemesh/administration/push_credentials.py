"""The key that all gateways of a network share for Web Push. Enrollment hands it over."""

from pathlib import Path
from urllib.parse import urlsplit

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from quakemesh.administration.enrollment_protocol import PushCredentials
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import replace_file

PUSH_KEY_FILE_NAME = "vapid.pem"


def generate_push_credentials(directory: Path) -> None:
    key_format = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_push_key(directory, ec.generate_private_key(ec.SECP256R1()).private_bytes(*key_format))


def write_push_key(directory: Path, key_pem: bytes) -> None:
    path = directory / PUSH_KEY_FILE_NAME
    if path.exists() and path.read_bytes() != key_pem:
        raise InputError(f"{path} is not this network's push key; move it away, and repeat the command")
    replace_file(path, key_pem, mode=0o600)


def read_push_credentials(directory: Path, catalog_url: str) -> PushCredentials | None:
    """Return None unless the network's `directory` has a push key."""
    if not (key_file := directory / PUSH_KEY_FILE_NAME).exists():
        return None
    return PushCredentials(key_file.read_bytes(), f"https://{urlsplit(catalog_url).hostname}")
