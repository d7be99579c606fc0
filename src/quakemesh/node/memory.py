"""Keeps the resident memory of a node near what it uses. The calls to glibc are skipped without it."""

import ctypes
import gc
import mmap
import re
import sys
from pathlib import Path

# From <malloc.h>.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_ALLOCATOR_SETTINGS = {
    # Otherwise the thread that downloads a roster keeps about 3 MiB in a heap of its own.
    _M_ARENA_MAX: 1,
    # glibc would raise both thresholds after the first large array, and later ones would fragment the heap.
    _M_MMAP_THRESHOLD: 256 * 1024,
    _M_TRIM_THRESHOLD: 512 * 1024,
}
_MAPPINGS_FILE = Path("/proc/self/smaps")
_READ_ONLY_LIBRARY_MAPPING = re.compile(
    r"^(\w+)-(\w+) r-.p [^\n]*\.so\b.*?^Anonymous: +(\d+).*?^Swap: +(\d+)", re.MULTILINE | re.DOTALL
)


def configure_allocator() -> None:
    """Call this before any thread starts."""
    if (libc := _load_glibc()) is not None:
        for parameter, value in _ALLOCATOR_SETTINGS.items():
            libc.mallopt(parameter, value)


def release_free_memory() -> None:
    """Collect reference cycles, which an idle node rarely does, and return the heap's free pages."""
    gc.collect()
    if (libc := _load_glibc()) is not None:
        libc.malloc_trim(ctypes.c_size_t(0))


def unmap_start_up_code() -> None:
    """Drop the shared libraries from the resident set, since much of them is read only during import.

    The pages stay in the page cache, and those that are used again are mapped again.
    """
    if (libc := _load_glibc()) is None or not _MAPPINGS_FILE.exists():
        return
    mappings = _MAPPINGS_FILE.read_text("latin-1")
    for start, end, modified_kb, swapped_kb in _READ_ONLY_LIBRARY_MAPPING.findall(mappings):
        # The dynamic linker has written relocations to some, which the file would not restore.
        if not int(modified_kb) and not int(swapped_kb):
            address, length = int(start, 16), int(end, 16) - int(start, 16)
            libc.madvise(ctypes.c_void_p(address), ctypes.c_size_t(length), mmap.MADV_DONTNEED)


def _load_glibc() -> ctypes.CDLL | None:
    libc = ctypes.CDLL(None) if sys.platform == "linux" else None
    return libc if hasattr(libc, "malloc_trim") else None
