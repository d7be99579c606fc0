"""Keeps the resident memory of a node near what it uses. The calls to glibc are skipped without it."""

import ctypes
import gc
import sys

# From <malloc.h>.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
# An ordinary node allocates fewer in a quake's first seconds. The default is 700 before Python 3.13.
_YOUNG_OBJECT_COUNT_MAX = 4000
_ALLOCATOR_SETTINGS = {
    # Otherwise the thread that downloads a roster keeps about 3 MiB in a heap of its own.
    _M_ARENA_MAX: 1,
    # glibc would raise both thresholds after the first large array, and later ones would fragment the heap.
    _M_MMAP_THRESHOLD: 256 * 1024,
    _M_TRIM_THRESHOLD: 512 * 1024,
}


def configure_allocator() -> None:
    """Call this before any thread starts."""
    if (libc := _load_glibc()) is not None:
        for parameter, value in _ALLOCATOR_SETTINGS.items():
            libc.mallopt(parameter, value)


def configure_collector() -> None:
    """Call this once the modules are imported. A full collection of their objects could delay a warning."""
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECT_COUNT_MAX)


def release_free_memory() -> None:
    """Collect reference cycles, which an idle node rarely does, and return the heap's free pages."""
    gc.collect()
    if (libc := _load_glibc()) is not None:
        libc.malloc_trim(ctypes.c_size_t(0))


def _load_glibc() -> ctypes.CDLL | None:
    libc = ctypes.CDLL(None) if sys.platform == "linux" else None
    return libc if hasattr(libc, "malloc_trim") else None
