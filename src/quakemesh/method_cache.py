"""A cache for one object's method that does not keep the object alive."""

import functools
import weakref
from collections.abc import Callable
from types import MethodType
from typing import TypeVar

_ResultT = TypeVar("_ResultT")


def cache_method(method: Callable[..., _ResultT], size: int) -> Callable[..., _ResultT]:
    """`lru_cache(method)` as an attribute is a reference cycle, which a gateway's `gc.freeze` never frees."""
    assert isinstance(method, MethodType)
    return functools.lru_cache(size)(functools.partial(method.__func__, weakref.proxy(method.__self__)))
