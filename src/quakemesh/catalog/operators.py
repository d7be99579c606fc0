"""Bearer tokens of operators and gateways. The database holds only digests."""

import hashlib
import logging
import re
import secrets
import time

import sqlalchemy as sa
from aiohttp import web

from quakemesh.catalog.audit_log import OperatorAction, insert_actions
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.database import DATABASE_ERRORS
from quakemesh.catalog.private_channel import require_private_channel
from quakemesh.catalog.schema import operators
from quakemesh.errors import InputError
from quakemesh.http.server import IS_AUTHENTICATED

DIGEST_CHALLENGE = 'Digest realm="FDSN", qop="auth", nonce="0"'
"""FDSN clients know only this scheme. They pass the token as the user name, and any password."""

_CONFIGURED_OPERATOR_NAME = "(operator_token)"
_UNSAVED_ACTION_COUNT_MAX = 10_000

logger = logging.getLogger(__name__)


def add_operator(connection: sa.Connection, name: str) -> str:
    """Create the operator `name` and return its token."""
    if not re.fullmatch(r"[\w.@' -]{1,64}", name):
        raise InputError(f"operator name {name!r} must be 1 to 64 letters, digits, spaces or any of _.@'-")
    if name in select_operator_names(connection):
        raise InputError(f"operator {name!r} exists; revoke it first to replace its token")
    token = secrets.token_urlsafe(32)
    connection.execute(operators.insert().values(name=name, token_digest=_hash_token(token)))
    return token


def revoke_operator(connection: sa.Connection, name: str) -> None:
    if not connection.execute(operators.delete().where(operators.c.name == name)).rowcount:
        raise InputError(f"no operator is named {name!r}; the names are {select_operator_names(connection)}")


def select_operator_names(connection: sa.Connection) -> list[str]:
    return list(connection.scalars(sa.select(operators.c.name).order_by(operators.c.name)))


async def require_operator(request: web.Request, challenge: str = "Bearer") -> str:
    """Return the name of the operator whose bearer token `request` carries, or raise HTTP 401."""
    require_private_channel(request)
    name = await _find_operator(request)
    if name is None:
        raise web.HTTPUnauthorized(
            headers={"WWW-Authenticate": challenge},
            text="expected 'Authorization: Bearer TOKEN' with a token from `quakemesh catalog add-operator`",
        )
    await _record_request(request, name)
    request[IS_AUTHENTICATED] = True
    return name


async def _record_request(request: web.Request, name: str) -> None:
    """Log the request. A repeated read, such as a poll or a further page, is logged once an hour."""
    catalog = request.app[CATALOG]
    action = f"{request.method} {request.rel_url.without_query_params('after')}"
    if request.method not in ("GET", "HEAD") or (name, action) not in catalog.recent_actions:
        catalog.recent_actions[name, action] = None
        logger.info("operator=%r action=%r", name, action)
        catalog.unsaved_actions.append(OperatorAction(time.time(), name, action))
        await save_actions(catalog)


async def save_actions(catalog: Catalog) -> None:
    """On a full disk the console must still work, so the actions then wait for a later call."""
    actions, catalog.unsaved_actions = catalog.unsaved_actions, []
    try:
        if actions:
            await catalog.write(insert_actions, actions)
    except DATABASE_ERRORS:
        catalog.unsaved_actions = (actions + catalog.unsaved_actions)[:_UNSAVED_ACTION_COUNT_MAX]


def require_gateway(request: web.Request) -> None:
    """Raise HTTP 401 unless `request` carries the configured `gateway_token`."""
    require_private_channel(request)
    if not _has_token(request, request.app[CATALOG].config.gateway_token):
        raise web.HTTPUnauthorized(
            headers={"WWW-Authenticate": "Bearer"},
            text="expected the catalog's gateway_token as bearer token",
        )


async def _find_operator(request: web.Request) -> str | None:
    catalog, token = request.app[CATALOG], get_bearer_token(request)
    if _has_token(request, catalog.config.operator_token):
        return _CONFIGURED_OPERATOR_NAME
    return await catalog.read(_select_operator_name, _hash_token(token)) if token else None


def get_bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() == "digest" and (match := re.search(r'\busername="([^"]*)"', token)):
        return match[1]
    return token if scheme.lower() == "bearer" else ""


def _has_token(request: web.Request, expected_token: str | None) -> bool:
    if not expected_token:
        return False
    return secrets.compare_digest(_hash_token(get_bearer_token(request)), _hash_token(expected_token))


def _select_operator_name(connection: sa.Connection, token_digest: bytes) -> str | None:
    name: str | None = connection.scalar(sa.select(operators.c.name).filter_by(token_digest=token_digest))
    return name


def _hash_token(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="surrogateescape")).digest()
