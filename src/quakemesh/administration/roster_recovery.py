"""The registrar's side of `quakemesh.member.roster_offer`."""

import asyncio

from aiohttp import web

from quakemesh.administration.network import Network
from quakemesh.administration.publication import continue_roster
from quakemesh.administration.registry import Registry, open_registry
from quakemesh.administration.roster_adoption import adopt_superseded_roster
from quakemesh.errors import VerificationError
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.roster_transfer import (
    LOST_ROSTER_PATH,
    decode_delta,
    encode_roster_request,
)


def add_recovery_routes(app: web.Application, network: Network, actor: str) -> None:
    lock = asyncio.Lock()  # Every member may offer the same roster, and each offer takes megabytes.

    def is_version_needed(version: int) -> bool:
        with open_registry(network.registry_file, actor, is_read_only=True) as registry:
            return registry.is_version_lost(version)

    def build_request() -> bytes:
        return encode_roster_request(network.read_signing_key(), network.read_roster())

    def apply_delta(body: bytes) -> None:
        current = network.read_roster()
        roster = Roster(
            b"".join(decode_delta(network.read_signing_key(), current, body)), current.network_key
        )
        with network.open_registry(actor) as registry:
            _recover_roster(network, registry, roster)

    async def handle_offer(request: web.Request) -> web.Response:
        if not await asyncio.to_thread(is_version_needed, int(request.match_info["version"])):
            return web.Response()
        if lock.locked():
            raise web.HTTPServiceUnavailable(text="another member is offering a roster")
        async with lock:
            if request.method != "POST":
                return web.Response(body=await asyncio.to_thread(build_request))
            try:
                await asyncio.to_thread(apply_delta, await request.read())
            except VerificationError as error:
                # A publication between the two requests invalidates the delta, so the member must retry.
                raise web.HTTPConflict(text=str(error)) from error
        return web.Response()

    path = LOST_ROSTER_PATH + r"/{version:[0-9]{1,10}}"
    app.add_routes([web.get(path, handle_offer), web.post(path, handle_offer)])


def _recover_roster(network: Network, registry: Registry, roster: Roster) -> None:
    current = network.read_roster()
    if roster.key_chain != current.key_chain:
        raise VerificationError(f"roster version {roster.version} is not signed with the current key")
    if not registry.is_version_lost(roster.version):
        return
    if current.version < registry.get_version_min():
        continue_roster(network, registry, roster)
    else:
        result = adopt_superseded_roster(registry, roster)
        registry.log_action(f"recover roster version {roster.version}, which the restore lacked; {result}")
