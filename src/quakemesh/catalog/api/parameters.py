"""Typed query parameters."""

import contextlib
from collections.abc import Mapping
from typing import TypeVar

import msgspec
from aiohttp import web
from msgspec import inspect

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
    texts = {aliases.get(name, name): text for name, text in request.query.items()} | request.match_info
    return convert_parameters(texts, parameters_type)


def convert_parameters(texts: Mapping[str, str], parameters_type: type[_ParametersT]) -> _ParametersT:
    field_types = get_field_types(parameters_type)
    values = {name: _normalize_value(text, field_types.get(name)) for name, text in texts.items()}
    try:
        return msgspec.convert(
            values, parameters_type, strict=False, dec_hook=lambda _, text: Timestamp(parse_time(text))
        )
    except msgspec.ValidationError as error:
        raise web.HTTPBadRequest(text=f"invalid parameter: {error}") from error


def get_field_types(parameters_type: type[Parameters]) -> dict[str, inspect.Type]:
    """Return the type of each field. For an optional field, that is the type other than None."""
    types = {field.name: inspect.type_info(field.type) for field in msgspec.structs.fields(parameters_type)}
    return {
        name: item.types[0] if isinstance(item, inspect.UnionType) else item for name, item in types.items()
    }


def _normalize_value(text: str, field_type: inspect.Type | None) -> str | float:
    """msgspec reads only JSON numbers, which exclude .5, 5. and +5. It reports any invalid `text`."""
    with contextlib.suppress(ValueError):
        if isinstance(field_type, inspect.FloatType):
            return float(text)
    return text
