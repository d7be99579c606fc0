"""A real catalog for push subscriptions, and the browser's side of the encryption."""

import json
import secrets

import http_ece
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.utils import base64url_encode

from quakemesh.gateway.config import PushConfig
from tests.catalog.network import Network as CatalogNetwork
from tests.gateway.support import LATITUDE, LONGITUDE


class Device:
    def __init__(self, endpoint, latitude=LATITUDE, language="en"):
        self._key, self._auth_secret = ec.generate_private_key(ec.SECP256R1()), secrets.token_bytes(16)
        point = self._key.public_key().public_bytes(
            serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        )
        self.subscription = {
            "endpoint": endpoint,
            "p256dh": base64url_encode(point).decode(),
            "auth": base64url_encode(self._auth_secret).decode(),
            "area": [latitude, LONGITUDE],
            "language": language,
        }

    def decrypt_message(self, body):
        return json.loads(http_ece.decrypt(body, private_key=self._key, auth_secret=self._auth_secret))


def create_push_setup(directory, *service_origins):
    """Return a catalog that is not yet started, and the gateway settings that use it."""
    token, key_file = secrets.token_hex(), directory / "vapid.pem"
    key_format = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    key_file.write_bytes(ec.generate_private_key(ec.SECP256R1()).private_bytes(*key_format))
    catalog = CatalogNetwork(directory, gateway_token=token)
    return catalog, PushConfig(
        key_file, "mailto:operator@example.org", catalog.url, token, service_origins=service_origins
    )
