"""Identifies the network to push services (RFC 8292)."""

import hmac
import time

import jwt
from cachetools import LRUCache
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.utils import base64url_encode

from quakemesh.errors import InputError
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.push.encryption import encode_public_key

_TOKEN_LIFETIME_S = 12 * 3600
_ORIGIN_COUNT_MAX = 256


class VapidSigner:
    def __init__(self, config: PushConfig) -> None:
        try:
            key = serialization.load_pem_private_key(config.key_file.read_bytes(), password=None)
        except OSError as error:
            raise InputError(f"{config.key_file}: {error.strerror}") from error
        except (TypeError, ValueError):
            key = None
        if not isinstance(key, ec.EllipticCurvePrivateKey) or not isinstance(key.curve, ec.SECP256R1):
            raise InputError(f"{config.key_file}: expected an unencrypted P-256 private key in PEM format")
        self.public_key = base64url_encode(encode_public_key(key)).decode()
        self._key = jwt.Key.load(key, "ES256")
        self._ticket_key = key.private_numbers().private_value.to_bytes(32)
        self._contact = config.contact
        self._headers: LRUCache[tuple[str, int], str] = LRUCache(_ORIGIN_COUNT_MAX)
        """By origin and period of the wall clock, so that no step of that clock leaves an invalid token."""

    def compute_ticket(self, endpoint: str) -> str:
        """Return a value that only the network's gateways can compute."""
        return hmac.digest(self._ticket_key, f"ticket {endpoint}".encode(), "sha256").hex()

    def get_authorization(self, origin: str) -> str:
        """Return the Authorization header for the push service at `origin`."""
        now = int(time.time())
        header = self._headers.get(key := (origin, now // (_TOKEN_LIFETIME_S // 2)))
        if header is None:
            claims = {"aud": origin, "sub": self._contact, "exp": now + _TOKEN_LIFETIME_S}
            token = jwt.encode(claims, self._key, algorithm="ES256")
            header = self._headers[key] = f"vapid t={token}, k={self.public_key}"
        return header
