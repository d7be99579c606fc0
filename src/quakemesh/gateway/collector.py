"""Keeps the streams out of the garbage collector's passes, each of which would take 9 ms for every 1,000."""

import gc
from collections.abc import Callable

FREEZE_CONNECTION_COUNT = 500
FULL_COLLECTION_FREEZE_COUNT = 2000


class Collector:
    """A frozen stream is freed by its reference count. Other frozen objects may end in a cycle.

    Only a full pass frees those, so one follows every million connections, though not after a recent warning.
    """

    def __init__(self, has_recent_warning: Callable[[], bool]) -> None:
        self._has_recent_warning = has_recent_warning
        self._connection_count = self._freeze_count = 0

    def count_connection(self) -> None:
        """Call it only while no alarm is queued."""
        self._connection_count += 1
        if self._connection_count % FREEZE_CONNECTION_COUNT:
            return
        self._freeze_count += 1
        if self._freeze_count >= FULL_COLLECTION_FREEZE_COUNT and not self._has_recent_warning():
            self._freeze_count = 0
            gc.unfreeze()
        gc.collect()
        gc.freeze()
