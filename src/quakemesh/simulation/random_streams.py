"""Independent random streams derived from one seed, so that no draw depends on the order of other draws."""

from enum import IntEnum, auto

import numpy as np


class Stream(IntEnum):
    CITY = auto()
    QUAKE = auto()
    QUAKE_SOURCE = auto()
    QUAKE_PATH = auto()
    BURST_SCHEDULE = auto()
    SINGLE_BURST = auto()
    BURST_PATH = auto()
    HOUSEHOLD = auto()
    SENSOR = auto()
    MOUNTING = auto()
    ADDED_NOISE = auto()


def create_rng(seed: int, stream: Stream, *keys: int) -> np.random.Generator:
    """Return the generator of `stream` for `keys`, such as a node index. Negative values are valid."""
    return np.random.default_rng([int(value) % 2**64 for value in (stream, seed, *keys)])
