"""A real catalog for push subscriptions, and the browser's side of the encryption."""

import functools
import json
import re
import secrets
import time

import http_ece
import jwt
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.utils import base64url_decode, base64url_encode
from yarl import URL

from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.push.notifications import build_alert_notification
from quakemesh.gateway.push.subscriptions import SubscriptionStore
from quakemesh.warning.policy import Action
from quakemesh.warning.state import AlertVersion, WarningState
from support.catalog.network import Network as CatalogNetwork
from support.gateway.network import LATITUDE, LONGITUDE

CONTACT = "mailto:operator@example.org"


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

    def receive_request(self, request):
        """Check it as a push service does (RFC 8030 and 8292), and return the message as a browser does."""
        headers = request.headers
        assert int(headers["TTL"]) > 0 and len(request.body) <= 4096
        assert headers["Content-Encoding"] == "aes128gcm" and headers["Urgency"] in ("normal", "high")
        assert re.fullmatch(r"[\w-]{0,32}", headers.get("Topic", ""), re.ASCII)
        claims = verify_token(headers["Authorization"], str(URL(self.subscription["endpoint"]).origin()))
        assert claims["sub"] == CONTACT and claims["exp"] <= time.time() + 24 * 3600
        return json.loads(
            http_ece.decrypt(request.body, private_key=self._key, auth_secret=self._auth_secret)
        )


@functools.cache
def verify_token(authorization, origin):
    token, public_key = authorization.removeprefix("vapid t=").split(", k=")
    key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), base64url_decode(public_key))
    return jwt.decode(token, jwt.Key.load(key, "ES256"), ["ES256"], audience=origin)


def build_push_notification(delivery, kind):
    state = WarningState(delivery.warning_id, (version := AlertVersion(delivery.certificate),))
    return build_alert_notification(Action(kind, state, version, state.warning_id), (38, -122), deadline=0.0)


async def read_subscriptions(config, shard_index=0, shard_count=1):
    pages = SubscriptionStore(config).read_pages([shard_index], shard_count)
    return [json.loads(data) async for page in pages for data in page]


def create_push_setup(directory, *service_origins):
    """Return a catalog that is not yet started, and the gateway settings that use it."""
    token, key_file = secrets.token_hex(), directory / "vapid.pem"
    key_format = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    key_file.write_bytes(ec.generate_private_key(ec.SECP256R1()).private_bytes(*key_format))
    catalog = CatalogNetwork(directory, gateway_token=token)
    return catalog, PushConfig(key_file, CONTACT, catalog.url, token, service_origins=service_origins)
