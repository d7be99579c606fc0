"""The FDSN station code of a node index. miniSEED 2 allows five characters."""

import re

import numpy as np

_DECIMAL_COUNT = 100_000
_LETTER_OFFSET = int("A0000", 36) - _DECIMAL_COUNT


def format_station_code(node_index: int) -> str:
    """From index 100,000 on, the codes count from A0000 in base 36."""
    return str(node_index) if node_index < _DECIMAL_COUNT else np.base_repr(node_index + _LETTER_OFFSET, 36)


def parse_station_code(code: str) -> int | None:
    """Return None if `code` is that of no node index."""
    if re.fullmatch(r"0|[1-9][0-9]{0,4}", code):
        return int(code)
    return int(code, 36) - _LETTER_OFFSET if re.fullmatch(r"[A-Z][0-9A-Z]{4}", code) else None
