"""Authorizes a gateway's request to the catalog and encrypts the exchange, so that neither needs TLS.

An encrypted header names the request, and holds a random key for both bodies. A gateway in the roster signs
it, and encrypts it to the catalog's key, so its access ends with its revocation. A chained gateway has no
key, and encrypts it with the catalog's `gateway_token`, which never travels.
"""

import base64
import hashlib

import msgspec
import nacl.utils
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.keys import PublicKey, Signature, sign_value, verify_value
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload_encryption import CatalogKeys, decrypt_request, encrypt_request

AUTHORIZATION_PREFIX = "Encrypted "
MEMBER_AUTHORIZATION_PREFIX = "Member "
CLOCK_TOLERANCE_S = 3600
"""A recorded request can be repeated for this long."""

_SIGNATURE_DOMAIN = "gateway request"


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


def create_member_authorization(
    key: SigningKey, catalog_key: bytes, method: str, path: str, now: float
) -> tuple[str, SecretBox]:
    """Like `create_authorization`, for the gateway whose member key is `key`."""
    header = _Header(method, path, now, nacl.utils.random(SecretBox.KEY_SIZE))
    signed_header = (bytes(key.verify_key), header, sign_value(key, _SIGNATURE_DOMAIN, header))
    ciphertext, _ = encrypt_request(catalog_key, msgspec.msgpack.encode(signed_header))
    return MEMBER_AUTHORIZATION_PREFIX + base64.b64encode(ciphertext).decode(), SecretBox(header.body_key)


def verify_authorization(
    token: str | None, method: str, path: str, now: float, authorization: str
) -> SecretBox:
    """Return the box of `create_authorization`, or raise VerificationError."""
    if token is None:
        raise VerificationError("the catalog has no gateway_token")
    try:
        plaintext = _derive_box(token).decrypt(_decode_ciphertext(authorization))
    except CryptoError as error:
        raise VerificationError("the request is not encrypted with the catalog's gateway_token") from error
    return _verify_header(decode_untrusted(plaintext, _Header, "Authorization header"), method, path, now)


def verify_member_authorization(
    roster: Roster, keys: CatalogKeys, method: str, path: str, now: float, authorization: str
) -> SecretBox:
    """Return the box of `create_member_authorization`, or raise VerificationError."""
    plaintext, _ = decrypt_request(keys, _decode_ciphertext(authorization))
    public_key, header, signature = decode_untrusted(
        plaintext, tuple[PublicKey, _Header, Signature], "Authorization header"
    )
    if public_key not in map(roster.get_public_key, roster.gateway_indexes):
        raise VerificationError(f"the key belongs to no unrevoked gateway of roster version {roster.version}")
    verify_value(public_key, _SIGNATURE_DOMAIN, header, signature)
    return _verify_header(header, method, path, now)


def _verify_header(header: _Header, method: str, path: str, now: float) -> SecretBox:
    if (header.method, header.path) != (method, path):
        raise VerificationError("the Authorization header belongs to another request")
    if not abs(header.time - now) <= CLOCK_TOLERANCE_S:
        raise VerificationError(
            f"the gateway's clock differs from the catalog's by {header.time - now:.0f} s"
        )
    return SecretBox(header.body_key)


def _decode_ciphertext(authorization: str) -> bytes:
    try:
        return base64.b64decode(authorization.partition(" ")[2])
    except ValueError as error:
        raise VerificationError(f"the Authorization header is not base64: {error}") from error


def _derive_box(token: str) -> SecretBox:
    digest = hashlib.blake2b(token.encode(), digest_size=SecretBox.KEY_SIZE, person=b"quakemesh token")
    return SecretBox(digest.digest())
