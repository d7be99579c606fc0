"""The member's side of enrollment. Its private key is generated here and is never sent."""

import random
import urllib.error
from pathlib import Path

from nacl.signing import SigningKey

from quakemesh.administration.enrollment_protocol import (
    ENROLLMENT_PATH,
    RESPONSE_BYTES_MAX,
    EnrollmentRequest,
    EnrollmentResponse,
    derive_code_keys,
    encrypt_message,
    unseal_response,
)
from quakemesh.administration.push_credentials import write_push_key
from quakemesh.administration.starter_files import write_starter_file
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import move_file
from quakemesh.gateway.config import PUSH_FILE_NAME
from quakemesh.http.client import send_request
from quakemesh.member.port_probe import find_source_hosts, is_unused_port_open
from quakemesh.protocol.keys import read_signing_key, write_signing_key

MEMBER_KEY_FILE_NAME = "member.key"

_PENDING_KEY_SUFFIX = ".pending.key"
# Random, so that nodes behind one router differ, and below the ephemeral range.
_NODE_PORTS = range(10_000, 32_000)


def draw_node_port() -> int:
    return random.choice(_NODE_PORTS)


def ensure_member_key(directory: Path, file_name: str = MEMBER_KEY_FILE_NAME) -> bytes:
    """Generate the private key in `directory` unless it exists, and return the public key."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    path = directory / file_name
    if not path.exists():
        write_signing_key(path, SigningKey.generate())
    return bytes(read_signing_key(path).verify_key)


def enroll_member(directory: Path, registrar_url: str, code: str, port: int) -> EnrollmentResponse:
    """Until it succeeds, a new key belongs to `code`, so that copies of a card enroll with different keys."""
    if not registrar_url.startswith(("http://", "https://")):
        raise InputError(f"the URL is {registrar_url!r}; expected it to start with http:// or https://")
    if (key_file := directory / MEMBER_KEY_FILE_NAME).exists():
        return _send_enrollment(key_file, registrar_url, code, port)
    pending_file = directory / f"{derive_code_keys(code).code_id.hex()}{_PENDING_KEY_SUFFIX}"
    enrollment = _send_enrollment(pending_file, registrar_url, code, port)
    move_file(pending_file, key_file)
    for path in directory.glob(f"*{_PENDING_KEY_SUFFIX}"):
        path.unlink()
    return enrollment


def _send_enrollment(key_file: Path, registrar_url: str, code: str, port: int) -> EnrollmentResponse:
    code_id, secret = derive_code_keys(code)
    public_key = ensure_member_key(key_file.parent, key_file.name)
    try:
        # The registrar records the source address, which is IPv6 only for a machine without IPv4.
        ipv4_host, ipv6_host = find_source_hosts(registrar_url)
        is_ipv6_only = ipv4_host is None and ipv6_host is not None
        request = EnrollmentRequest(
            public_key, port, not is_ipv6_only and is_unused_port_open(registrar_url, port)
        )
        body = code_id + encrypt_message(secret, request)
        response = send_request(
            registrar_url.rstrip("/") + ENROLLMENT_PATH,
            body,
            RESPONSE_BYTES_MAX,
            source_host=ipv4_host or ipv6_host,
        )
        return unseal_response(secret, response, read_signing_key(key_file))
    except urllib.error.HTTPError as error:
        raise InputError(f"{registrar_url} refused the enrollment: {error.reason}") from error
    except (OSError, VerificationError) as error:
        raise InputError(f"no valid answer from {registrar_url}: {error}; it is safe to try again") from error


def get_config_path(directory: Path, enrollment: EnrollmentResponse) -> Path:
    return directory / ("gateway.toml" if enrollment.is_gateway else "node.toml")


def write_member_config(path: Path, enrollment: EnrollmentResponse) -> None:
    if (push := enrollment.push) is not None:
        write_push_key(path.parent, push.key_pem)
        write_starter_file(
            path.with_name(PUSH_FILE_NAME),
            contact=push.contact,
            catalog_url=enrollment.catalog_url,
        )
    write_starter_file(
        path,
        network_key=enrollment.network_key,
        catalog_url=enrollment.catalog_url,
        registrar_url=enrollment.registrar_url,
        port=enrollment.port,
    )
