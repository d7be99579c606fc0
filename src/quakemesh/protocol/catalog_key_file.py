"""The file beside the roster that holds the catalog's private keys, one per line in hexadecimal.

Earlier keys stay, because a member that is revoked or behind still encrypts to one of them.
"""

from pathlib import Path

from nacl.public import PrivateKey
from nacl.signing import SigningKey

from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.formats.text_file import read_text
from quakemesh.protocol.upload_encryption import CatalogKeys, derive_catalog_key

CATALOG_KEY_FILE_NAME = "catalog.key"


def read_catalog_keys(directory: Path) -> CatalogKeys:
    path = directory / CATALOG_KEY_FILE_NAME
    lines = read_text(path).split() if path.exists() else []
    try:
        keys = [PrivateKey(bytes.fromhex(line)) for line in lines]
    except ValueError as error:
        raise InputError(f"{path}: expected 64 hexadecimal digits on each line") from error
    return {bytes(key.public_key): key for key in keys}


def add_catalog_key(directory: Path, network_signing_key: SigningKey) -> None:
    """Add the key that the rosters signed with `network_signing_key` name."""
    keys, new_key = list(read_catalog_keys(directory).values()), derive_catalog_key(network_signing_key)
    if new_key not in keys:
        content = "".join(f"{bytes(key).hex()}\n" for key in (*keys, new_key))
        # The catalog may run as another user of the same group.
        replace_file(directory / CATALOG_KEY_FILE_NAME, content.encode(), mode=0o640)
