"""Proves the catalog's `gateway_token` and encrypts an exchange, so that neither needs TLS.

The token never travels. It encrypts a header that names the request, and holds a random key for both bodies.
"""

import base64
import hashlib

import msgspec
import nacl.utils
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from quakemesh.errors import VerificationError

AUTHORIZATION_PREFIX = "Encrypted "
CLOCK_TOLERANCE_S = 3600
"""A recorded request can be repeated for this long."""


class _Header(msgspec.Struct, array_like=True):
    method: str
    path: str
    time: float
    body_key: bytes


def create_authorization(token: str, method: str, path: str, now: float) -> tuple[str, SecretBox]:
    """Return the Authorization header of a request, and the box for its body and its response."""
    header = _Header(method, path, now, nacl.utils.random(SecretBox.KEY_SIZE))
    ciphertext = _derive_box(token).encrypt(msgspec.msgpack.encode(header))
    return AUTHORIZATION_PREFIX + base64.b64encode(ciphertext).decode(), SecretBox(header.body_key)


def verify_authorization(token: str, method: str, path: str, now: float, authorization: str) -> SecretBox:
    """Return the box of `create_authorization`, or raise VerificationError."""
    try:
        ciphertext = base64.b64decode(authorization.removeprefix(AUTHORIZATION_PREFIX))
        header = msgspec.msgpack.decode(_derive_box(token).decrypt(ciphertext), type=_Header)
    except (ValueError, CryptoError, msgspec.DecodeError) as error:
        raise VerificationError("the request is not encrypted with the catalog's gateway_token") from error
    if (header.method, header.path) != (method, path):
        raise VerificationError("the Authorization header belongs to another request")
    if not abs(header.time - now) <= CLOCK_TOLERANCE_S:
        raise VerificationError(
            f"the gateway's clock differs from the catalog's by {header.time - now:.0f} s"
        )
    return SecretBox(header.body_key)


def _derive_box(token: str) -> SecretBox:
    digest = hashlib.blake2b(token.encode(), digest_size=SecretBox.KEY_SIZE, person=b"quakemesh token")
    return SecretBox(digest.digest())
