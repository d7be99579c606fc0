"""The review computes at the lowest priority, but must not be starved while it holds the write lock."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa

from quakemesh.catalog.database import ArgumentsT, Database, ResultT

_NICENESS = 19


class _ThreadedDatabase(Database):
    def __init__(self, engine: sa.Engine) -> None:
        super().__init__(engine)
        self._executor = ThreadPoolExecutor(1, "writer")
        self._executor.submit(int).result()  # A thread inherits its niceness when it starts.

    def write(
        self, function: Callable[[sa.Connection, *ArgumentsT], ResultT], *arguments: *ArgumentsT
    ) -> ResultT:
        return self._executor.submit(lambda: Database.write(self, function, *arguments)).result()


def lower_priority(engine: sa.Engine) -> Database:
    """Lower the calling thread's priority, and return a database whose writes keep the present one."""
    database = _ThreadedDatabase(engine)
    os.nice(_NICENESS)
    return database
