"""How a node finds out whether it accepts unsolicited UDP, and has its roster record corrected.

The node asks the registrar over HTTP to send a datagram to some of its ports. The registrar sends only to
the source address of that TCP connection, so the request needs no authentication. A report is signed.
"""

from typing import Annotated

import msgspec
from nacl.signing import SigningKey

from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.frames import IpAddress, IpHost, Port
from quakemesh.protocol.keys import PublicKey, Signature, sign_value, verify_value

PORT_PROBE_PATH = "/v1/port-probes"
ADDRESS_REPORT_PATH = "/v1/address-reports"
PROBE_TOKEN_BYTES = 8
PROBE_PREFIX = b"QMPROBE1"

_SIGNATURE_DOMAIN = "address report"


class PortProbeRequest(msgspec.Struct, frozen=True):
    token: Annotated[bytes, msgspec.Meta(min_length=PROBE_TOKEN_BYTES, max_length=PROBE_TOKEN_BYTES)]
    ports: Annotated[tuple[Port, ...], msgspec.Meta(max_length=2)]

    def encode_probe(self, port: int) -> bytes:
        return PROBE_PREFIX + self.token + port.to_bytes(2)


class PortProbeResponse(msgspec.Struct, frozen=True):
    """`host` is the source of the request, or None if other members could not use that address."""

    host: IpHost | None


class AddressReport(msgspec.Struct, frozen=True, array_like=True):
    """If `is_secondary`, `address` is the IPv6 address of a member that is reachable by IPv4.

    `roster_version` is the version whose record the report corrects.
    """

    public_key: PublicKey
    address: IpAddress
    is_reachable: bool
    is_secondary: bool = False
    roster_version: int = 0


def encode_address_report(
    key: SigningKey,
    address: IpAddress,
    is_reachable: bool,
    is_secondary: bool = False,
    roster_version: int = 0,
) -> bytes:
    report = AddressReport(bytes(key.verify_key), address, is_reachable, is_secondary, roster_version)
    return msgspec.msgpack.encode((report, sign_value(key, _SIGNATURE_DOMAIN, report)))


def decode_address_report(body: bytes) -> AddressReport:
    """Raise VerificationError unless the holder of the report's `public_key` signed it."""
    report, signature = decode_untrusted(body, tuple[AddressReport, Signature], "address report")
    verify_value(report.public_key, _SIGNATURE_DOMAIN, report, signature)
    return report
