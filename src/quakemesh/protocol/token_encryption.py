"""Proves the catalog's `gateway_token` and encrypts an exchange, so that neither needs TLS.

The token never travels. It encrypts a header that names the request, and holds a random key for both bodies.
"""

import base64
import contextlib
import hashlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import nacl.utils
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from quakemesh.errors import VerificationError
from quakemesh.formats.text_file import read_text

TOKEN_FILE_NAME = "gateway.token"
AUTHORIZATION_PREFIX = "Encrypted "
CLOCK_TOLERANCE_S = 3600
"""A recorded request can be repeated for this long."""


class _Header(msgspec.Struct, array_like=True):
    method: str
    path: str
    time: float
    body_key: bytes


def read_token_file(directory: Path) -> str | None:
    """Return the token that enrollment gives to gateways. Networks of earlier releases have none."""
    path = directory / TOKEN_FILE_NAME
    return (read_text(path).strip() or None) if path.exists() else None


def create_authorization(token: str, method: str, path: str, now: float) -> tuple[str, SecretBox]:
    """Return the Authorization header of a request, and the box for its body and its response."""
    header = _Header(method, path, now, nacl.utils.random(SecretBox.KEY_SIZE))
    ciphertext = _derive_box(token).encrypt(msgspec.msgpack.encode(header))
    return AUTHORIZATION_PREFIX + base64.b64encode(ciphertext).decode(), SecretBox(header.body_key)


def verify_authorization(
    tokens: Sequence[str], method: str, path: str, now: float, authorization: str
) -> SecretBox:
    """Return the box of `create_authorization`, or raise VerificationError."""
    header = _decrypt_header(tokens, authorization)
    if (header.method, header.path) != (method, path):
        raise VerificationError("the Authorization header belongs to another request")
    if not abs(header.time - now) <= CLOCK_TOLERANCE_S:
        raise VerificationError(
            f"the gateway's clock differs from the catalog's by {header.time - now:.0f} s"
        )
    return SecretBox(header.body_key)


def _decrypt_header(tokens: Sequence[str], authorization: str) -> _Header:
    for token in tokens:
        with contextlib.suppress(ValueError, CryptoError, msgspec.DecodeError):
            ciphertext = base64.b64decode(authorization.removeprefix(AUTHORIZATION_PREFIX))
            return msgspec.msgpack.decode(_derive_box(token).decrypt(ciphertext), type=_Header)
    raise VerificationError(f"the request is encrypted with neither gateway_token nor {TOKEN_FILE_NAME}")


def _derive_box(token: str) -> SecretBox:
    digest = hashlib.blake2b(token.encode(), digest_size=SecretBox.KEY_SIZE, person=b"quakemesh token")
    return SecretBox(digest.digest())
