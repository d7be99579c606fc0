"""An associator's signature on its trust in an emergency event, which other members can forward."""

from nacl.signing import SigningKey

from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.key_directory import PublicKeys
from quakemesh.protocol.keys import sign_value, verify_value
from quakemesh.protocol.messages import TrustSignature

_DOMAIN = "trust"


def get_expiry_time_ms(alert: Alert) -> int:
    return round(alert.expiry_time * 1000)


def sign_trust(key: SigningKey, node_index: int, alert: Alert) -> TrustSignature:
    expiry_time_ms = get_expiry_time_ms(alert)
    signature = sign_value(key, _DOMAIN, (alert.event_id, expiry_time_ms))
    return TrustSignature(node_index, expiry_time_ms, signature)


def verify_trust(keys: PublicKeys, event_id: str, trust: TrustSignature) -> None:
    """Raise VerificationError unless the unrevoked member `trust.node_index` has signed it for `event_id`."""
    public_key = keys.get_public_key(trust.node_index)
    verify_value(public_key, _DOMAIN, (event_id, trust.expiry_time_ms), trust.signature)
