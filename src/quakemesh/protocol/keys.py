"""Ed25519 key files and domain-separated signatures."""

import errno
import os
from pathlib import Path
from typing import Annotated

import msgspec
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import lock_directory, replace_file
from quakemesh.formats.text_file import read_text

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64
PublicKey = Annotated[bytes, msgspec.Meta(min_length=PUBLIC_KEY_BYTES, max_length=PUBLIC_KEY_BYTES)]
Signature = Annotated[bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=SIGNATURE_BYTES)]


def encode_signing_key(key: SigningKey) -> bytes:
    return f"{bytes(key).hex()}\n".encode()


def write_signing_key(path: Path, key: SigningKey) -> None:
    """Create `path`, readable by its owner only. An existing key is never overwritten."""
    with lock_directory(path.parent):
        if path.exists():
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        replace_file(path, encode_signing_key(key), mode=0o600)


def read_signing_key(path: Path) -> SigningKey:
    text = read_text(path)
    try:
        return SigningKey(bytes.fromhex(text))
    except ValueError as error:
        raise InputError(f"{path}: expected a private key of 64 hexadecimal digits") from error


def _encode_signed_content(domain: str, value: object) -> bytes:
    return msgspec.msgpack.encode(("quakemesh", domain, value))


def sign_value(key: SigningKey, domain: str, value: object) -> bytes:
    """Sign the MessagePack encoding of `value`. The signature is invalid in any other `domain`."""
    return key.sign(_encode_signed_content(domain, value)).signature


def verify_value(public_key: bytes, domain: str, value: object, signature: bytes) -> None:
    """Raise VerificationError unless `signature` came from `sign_value` with the matching private key."""
    try:
        VerifyKey(public_key).verify(_encode_signed_content(domain, value), signature)
    except CryptoError as error:
        raise VerificationError(f"invalid {domain} signature") from error
