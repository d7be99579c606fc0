"""Spreads a computation for each node of a large city over the cores."""

import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

# Fewer calls take about a second.
_PARALLEL_COUNT_MIN = 5000
_CHUNK_LENGTH = 200

_ResultT = TypeVar("_ResultT")
_worker_functions: list[Callable[[int], Any]] = []


def map_indexes(function: Callable[[int], _ResultT], count: int) -> list[_ResultT]:
    """Return `function(index)` for each index below `count`. Workers inherit `function` without pickling."""
    if count < _PARALLEL_COUNT_MIN:
        return list(map(function, range(count)))
    worker_count, context = len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _worker_functions.append, (function,)) as pool:
        return list(pool.map(_call_worker_function, range(count), chunksize=_CHUNK_LENGTH))


def _call_worker_function(index: int) -> Any:
    return _worker_functions[-1](index)
