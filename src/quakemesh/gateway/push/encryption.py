"""Message encryption (RFC 8291), split so that the key agreement can precede the message."""

import hmac
import secrets
import struct

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from jwt.utils import base64url_decode

_AUTH_SECRET_BYTES = 16
_SALT_BYTES = 16
_SECRET_BYTES = 32
_POINT_BYTES = 65
_RECORD_HEADER = struct.pack("!IB", 4096, _POINT_BYTES)
"""The record size and the length of the key ID."""
_LAST_RECORD_DELIMITER = b"\x02"


def derive_agreement(p256dh: str, auth: str) -> bytes:
    """Return the input keying material, followed by the public key of a new sender key pair.

    The arguments are a subscription's keys in base64url. Raises ValueError if one is invalid.
    """
    auth_secret, receiver_point = base64url_decode(auth), base64url_decode(p256dh)
    if len(auth_secret) != _AUTH_SECRET_BYTES:
        raise ValueError(f"auth: expected {_AUTH_SECRET_BYTES} bytes")
    receiver_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), receiver_point)
    sender_key = ec.generate_private_key(ec.SECP256R1())
    sender_point = encode_public_key(sender_key)
    hkdf = HKDF(
        hashes.SHA256(), _SECRET_BYTES, auth_secret, b"WebPush: info\0" + receiver_point + sender_point
    )
    return hkdf.derive(sender_key.exchange(ec.ECDH(), receiver_key)) + sender_point


def encrypt_payload(agreement: bytes, payload: bytes) -> bytes:
    """Each call draws a new salt, and so a new key and nonce even if `agreement` has been used before."""
    salt = secrets.token_bytes(_SALT_BYTES)
    # HKDF as in section 3.4, with one extraction for both values.
    pseudorandom_key = hmac.digest(salt, agreement[:_SECRET_BYTES], "sha256")
    key = hmac.digest(pseudorandom_key, b"Content-Encoding: aes128gcm\0\1", "sha256")[:16]
    nonce = hmac.digest(pseudorandom_key, b"Content-Encoding: nonce\0\1", "sha256")[:12]
    ciphertext = AESGCM(key).encrypt(nonce, payload + _LAST_RECORD_DELIMITER, None)
    return b"".join((salt, _RECORD_HEADER, agreement[_SECRET_BYTES:], ciphertext))


def encode_public_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
    )
