"""Typed query parameters."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec
from aiohttp import web

from quakemesh.formats.timestamps import parse_time


class Timestamp(float):
    """Unix seconds, written in a query as ISO 8601."""


class Parameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An unknown parameter is an error, since ignoring a misspelled filter would give a wrong answer."""


_ParametersT = TypeVar("_ParametersT", bound=Parameters)


def parse_parameters(
    request: web.Request, parameters_type: type[_ParametersT], aliases: Mapping[str, str] = {}
) -> _ParametersT:
    """Return the query and path parameters of `request`, or raise HTTP 400 naming the invalid one."""
    values = {aliases.get(name, name): value for name, value in request.query.items()} | request.match_info
    try:
        return msgspec.convert(
            values, parameters_type, strict=False, dec_hook=lambda _, text: Timestamp(parse_time(text))
        )
    except msgspec.ValidationError as error:
        raise web.HTTPBadRequest(text=f"invalid parameter: {error}") from error
