"""Issues enrollment codes and redeems them."""

import time
from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.administration.enrollment_protocol import (
    CODE_ID_BYTES,
    EnrollmentRequest,
    EnrollmentResponse,
    decrypt_message,
    derive_code_keys,
    generate_code,
    seal_response,
)
from quakemesh.administration.membership import get_active_entry, register_key
from quakemesh.administration.network import Network
from quakemesh.administration.push_credentials import read_push_credentials
from quakemesh.administration.registry import Entry, Invitation, Registry
from quakemesh.errors import InputError, VerificationError


def issue_codes(registry: Registry, node_ids: Sequence[str], expiry_time: float) -> dict[str, str]:
    """Return a new code for each of `node_ids`, whose earlier codes stop working.

    An empty `node_ids` selects every member that has neither a key nor a valid code.
    """
    entries = [get_active_entry(registry, node_id) for node_id in node_ids]
    codes = {}
    for entry in entries or [entry for entry in registry.list_entries() if entry.state == "new"]:
        if entry.public_key is not None:
            raise InputError(f"member {entry.node_id!r} is already enrolled; use `quakemesh network replace`")
        codes[entry.node_id] = generate_code()
        invitation = Invitation(*derive_code_keys(codes[entry.node_id]), expiry_time)
        registry.save_entry(replace(entry, invitation=invitation))
    if not codes:
        raise InputError("every member has a key or a valid code; name a member to replace its code")
    registry.log_action(f"issue codes for {', '.join(node_ids) or f'{len(codes)} new members'}")
    return codes


def cancel_unused_codes(registry: Registry) -> int:
    """Return their count."""
    entries = [entry for entry in registry.list_entries() if entry.state == "invited"]
    for entry in entries:
        registry.save_entry(replace(entry, invitation=None))
    registry.log_action(f"cancel {len(entries)} unused codes")
    return len(entries)


def redeem_code(registry: Registry, network: Network, body: bytes, source_host: str | None) -> bytes:
    """Register the key in the request `body` and return the response, or raise VerificationError.

    `source_host` becomes the member's seed address. Repeating a request with the same key is harmless,
    so a member whose response was lost can try again.
    """
    entry = registry.find_by_code(body[:CODE_ID_BYTES])
    if entry is None or entry.invitation is None:
        raise VerificationError("the code is unknown: check it for typing errors, or ask for a new one")
    secret = entry.invitation.secret
    request = decrypt_message(secret, body[CODE_ID_BYTES:], EnrollmentRequest)
    address = entry.address or ((source_host, request.port) if source_host else None)
    # An address that the organizer assigned has another port than the one that the member probed.
    is_reachable = entry.address is not None or request.is_reachable
    if entry.public_key is None:
        if time.time() >= entry.invitation.expiry_time:
            raise VerificationError("the code has expired: ask the organizer for a new one")
        try:
            entry = register_key(registry, entry.node_id, request.public_key, address, is_reachable)
        except InputError as error:
            raise VerificationError(str(error)) from error
    elif entry.public_key != request.public_key:
        raise VerificationError("the code was already used on another machine: tell the organizer")
    return seal_response(secret, build_response(registry, network, entry, request.port), request.public_key)


def build_response(
    registry: Registry, network: Network, entry: Entry, default_port: int
) -> EnrollmentResponse:
    settings, port = network.settings, entry.address[1] if entry.address else default_port
    # A member that trusted the first key could be given a forged first roster by a thief of that key.
    current_key = registry.get_published_key()
    return EnrollmentResponse(
        entry.node_id,
        entry.is_gateway,
        current_key.hex() if current_key else settings.network_key,
        settings.catalog_url,
        settings.registrar.url,
        port,
        read_push_credentials(network.directory, settings.catalog_url) if entry.is_gateway else None,
        earlier_keys=network.read_roster().key_chain.keys[:-1] if current_key else (),
    )
