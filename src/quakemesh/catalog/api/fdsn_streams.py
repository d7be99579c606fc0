"""How the FDSN dataselect and station services select channels, singly and in bulk."""

from collections.abc import Mapping
from fnmatch import fnmatchcase
from typing import TypeVar

from aiohttp import web

from quakemesh.catalog.api.fdsn_parameters import ALIASES
from quakemesh.catalog.api.parameters import Parameters, convert_parameters
from quakemesh.catalog.operators import DIGEST_CHALLENGE, require_operator
from quakemesh.catalog.quakeml import NETWORK_CODE

CHANNEL_CODES = ("HNE", "HNN", "HNZ")
BULK_LINE_COUNT_MAX = 1000

_BULK_FIELDS = ("network", "station", "location", "channel", "starttime", "endtime")
_ALIASES = ALIASES | {"net": "network", "sta": "station", "loc": "location", "cha": "channel"}


class StreamParameters(Parameters, frozen=True):
    """Each code is a list of patterns, separated by commas."""

    network: str = "*"
    station: str = "*"
    location: str = "*"
    channel: str = "*"

    def list_channel_codes(self) -> list[str]:
        # The blank location is also written as `--`, and is two spaces to the wildcard `?`.
        has_location = any(is_code_match(code, self.location) for code in ("", "--", "  "))
        is_selected = has_location and is_code_match(NETWORK_CODE, self.network)
        return [code for code in CHANNEL_CODES if is_selected and is_code_match(code, self.channel)]


_ParametersT = TypeVar("_ParametersT", bound=Parameters)


async def parse_operator_queries(
    request: web.Request, parameters_type: type[_ParametersT]
) -> list[tuple[StreamParameters, _ParametersT]]:
    """The body of a POST has lines of `name=value`, and lines of the six `_BULK_FIELDS`."""
    await require_operator(request, DIGEST_CHALLENGE)
    if request.method != "POST":
        return [_convert_query(request.query, parameters_type)]
    lines = [line for line in (await request.read()).decode(errors="replace").splitlines() if line.strip()]
    pairs = (line.partition("=") for line in lines if "=" in line)
    options = {name.strip(): value.strip() for name, _, value in pairs}
    rows = [line.split() for line in lines if "=" not in line]
    if not 0 < len(rows) <= BULK_LINE_COUNT_MAX or any(len(row) != len(_BULK_FIELDS) for row in rows):
        raise web.HTTPBadRequest(
            text=f"expected 1 to {BULK_LINE_COUNT_MAX} lines of: {' '.join(_BULK_FIELDS)}"
        )
    selections = (
        {name: text for name, text in zip(_BULK_FIELDS, row, strict=True) if text != "*"} for row in rows
    )
    return [_convert_query(options | selection, parameters_type) for selection in selections]


def _convert_query(
    texts: Mapping[str, str], parameters_type: type[_ParametersT]
) -> tuple[StreamParameters, _ParametersT]:
    others = {_ALIASES.get(name, name): text for name, text in texts.items()}
    codes = {name: others.pop(name) for name in StreamParameters.__struct_fields__ if name in others}
    return StreamParameters(**codes), convert_parameters(others, parameters_type)


def is_code_match(code: str, patterns: str) -> bool:
    return any(fnmatchcase(code, pattern) for pattern in split_patterns(patterns))


def split_patterns(patterns: str) -> list[str]:
    return [pattern.strip().upper() for pattern in patterns.split(",")]
