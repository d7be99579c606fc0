"""Enrollment codes, and the one exchange by which a new member registers its public key.

The code never travels. Both sides derive a lookup ID and a secret from it, and the secret encrypts and
authenticates the request and the response. The exchange is therefore safe over plain HTTP, and the
member learns the network's key from a party that proved it knows the code.
"""

import hashlib
import re
import secrets
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace
from nacl.exceptions import CryptoError
from nacl.public import SealedBox
from nacl.secret import SecretBox
from nacl.signing import SigningKey, VerifyKey

from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.decoding import decode_untrusted

ENROLLMENT_PATH = "/v1/enrollments"
MESSAGE_BYTES_MAX = 4096
RESPONSE_BYTES_MAX = 16_384
"""An enrollment's response lists up to 255 earlier keys."""
CODE_ID_BYTES = 16

_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"  # Crockford's base 32.
_CONFUSABLE_LETTERS = str.maketrans("OIL", "011")
# 20 characters are 100 bits: too many to guess offline from a recorded exchange.
_GROUP_COUNT, _GROUP_LENGTH = 4, 5
_CODE_LENGTH = _GROUP_COUNT * _GROUP_LENGTH


class EnrollmentRequest(msgspec.Struct, frozen=True, tag=True):
    public_key: bytes
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    is_reachable: bool


class PushCredentials(msgspec.Struct, frozen=True):
    key_pem: bytes
    contact: str


class EnrollmentResponse(msgspec.Struct, frozen=True, tag=True):
    """`port` differs from the requested one if the organizer has assigned an address."""

    node_id: str
    is_gateway: bool
    network_key: str
    catalog_url: str
    registrar_url: str
    port: int
    push: PushCredentials | None = None
    """Only for a gateway. It travels as `sealed_push`."""
    sealed_push: bytes = b""
    earlier_keys: tuple[bytes, ...] = ()
    """The keys that rotations have replaced, by which a member recognizes its own network."""


class CodeKeys(NamedTuple):
    code_id: bytes
    secret: bytes


_MessageT = TypeVar("_MessageT", EnrollmentRequest, EnrollmentResponse)


def generate_code() -> str:
    return "-".join(
        "".join(secrets.choice(_ALPHABET) for _ in range(_GROUP_LENGTH)) for _ in range(_GROUP_COUNT)
    )


def derive_code_keys(code: str) -> CodeKeys:
    """Letter case and separators are ignored, and O, I and L are read as the digits they resemble."""
    characters = re.sub(r"\W", "", code).upper().translate(_CONFUSABLE_LETTERS)
    if len(characters) != _CODE_LENGTH:
        raise InputError(
            f"the enrollment code has {len(characters)} letters and digits; expected {_CODE_LENGTH}"
        )
    digest = hashlib.blake2b(characters.encode(), person=b"quakemesh enroll").digest()
    return CodeKeys(digest[:CODE_ID_BYTES], digest[-SecretBox.KEY_SIZE :])


def encrypt_message(secret: bytes, message: EnrollmentRequest | EnrollmentResponse) -> bytes:
    return bytes(SecretBox(secret).encrypt(msgspec.msgpack.encode(message)))


def seal_response(secret: bytes, response: EnrollmentResponse, public_key: bytes) -> bytes:
    """A used code and a public key are no secrets, so only the member's key opens the push credentials."""
    if response.push is not None:
        box = SealedBox(VerifyKey(public_key).to_curve25519_public_key())
        sealed_push = box.encrypt(msgspec.msgpack.encode(response.push))
        response = replace(response, push=None, sealed_push=sealed_push)
    return encrypt_message(secret, response)


def unseal_response(secret: bytes, ciphertext: bytes, key: SigningKey) -> EnrollmentResponse:
    response = decrypt_message(secret, ciphertext, EnrollmentResponse)
    if not response.sealed_push:
        return response
    try:
        content = SealedBox(key.to_curve25519_private_key()).decrypt(response.sealed_push)
    except CryptoError as error:
        raise VerificationError("the push credentials are sealed to another member's key") from error
    return replace(response, push=decode_untrusted(content, PushCredentials, "push credentials"))


def decrypt_message(secret: bytes, ciphertext: bytes, message_type: type[_MessageT]) -> _MessageT:
    try:
        return decode_untrusted(SecretBox(secret).decrypt(ciphertext), message_type, "enrollment message")
    except CryptoError as error:
        raise VerificationError(f"invalid enrollment message: {error}") from error
