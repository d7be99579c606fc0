"""Processes of simulated pages, which report when each was sent which version."""

import asyncio
import base64
import contextlib
import functools
import gc
import math
import multiprocessing
import os
import random
from collections.abc import Iterator, Sequence
from multiprocessing.connection import Connection
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop

from benchmarks.fanout.path import enter_namespace
from benchmarks.fanout.subscribers import CONNECTIONS_PER_PROCESS
from quakemesh.gateway.api import Area
from quakemesh.gateway.worker import raise_open_file_limit
from quakemesh.simulation.cluster.gateway_choice import Gateway
from quakemesh.simulation.cluster.page_streams import PageStreams

_POLL_INTERVAL_S = 0.1


class Receipts(NamedTuple):
    """`times` has the rows of a page's index and a time, by event ID, version and received area."""

    times: dict[tuple[str, int, bytes], np.ndarray]
    open_count: int


@contextlib.contextmanager
def start_pages(
    namespace: str, gateways: Sequence[Gateway], positions: np.ndarray, query: str, timeout_s: float
) -> Iterator[list[Connection]]:
    """Yield a pipe to each process, once all streams are open. Each stops by itself after `timeout_s`."""
    context, pipes = multiprocessing.get_context("spawn"), []
    core_count = len(os.sched_getaffinity(0))
    process_count = core_count * math.ceil(2 * len(positions) / CONNECTIONS_PER_PROCESS / core_count)
    with contextlib.ExitStack() as stack:
        for first_index in range(process_count):
            pipe, child_pipe = context.Pipe()
            pages = dict(list(enumerate(positions.tolist()))[first_index::process_count])
            arguments = (namespace, gateways, pages, query, timeout_s, child_pipe)
            (process := context.Process(target=_run_process, args=arguments)).start()
            stack.callback(process.kill)
            child_pipe.close()
            pipes.append(pipe)
        for pipe in pipes:
            pipe.recv()
        yield pipes


def collect_receipts(pipes: list[Connection]) -> list[Receipts]:
    """Return the receipts since the last call. The pages decode nothing between two calls."""
    for pipe in pipes:
        pipe.send(None)
    return [pipe.recv() for pipe in pipes]


def _run_process(namespace, gateways, pages, query, timeout_s, pipe) -> None:
    enter_namespace(namespace)
    gc.disable()  # A collection in a client would count as the server's latency.
    raise_open_file_limit(CONNECTIONS_PER_PROCESS + 1000)
    uvloop.run(asyncio.wait_for(_hold_pages(gateways, pages, query, pipe), timeout_s))


async def _hold_pages(gateways, pages, query, pipe) -> None:
    def create_handler(index):
        return lambda data, read_time: rows.setdefault(_decode_alert(data), []).append((index, read_time))

    streams, rows = PageStreams(uses_tls=True, query=query), {}
    for index, position in pages.items():
        ranking = random.Random(index).sample(gateways, len(gateways))
        streams.add_page(ranking, Area.from_position(*position), functools.partial(create_handler, index))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(streams.run())
        while streams.open_count < streams.stream_count:
            await asyncio.sleep(_POLL_INTERVAL_S)
        pipe.send(None)
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if pipe.poll():
                pipe.recv()
                while streams.decode_next_read(math.inf):
                    pass
                pipe.send(Receipts({key: np.array(items) for key, items in rows.items()}, streams.open_count))
                rows.clear()


@functools.lru_cache(maxsize=1024)
def _decode_alert(data: bytes) -> tuple[str, int, bytes]:
    record = msgspec.json.decode(data)
    if isinstance(record, dict):
        return record["event_id"], record["version"], base64.b64decode(record["alarm_area"])
    return record[0], record[1], base64.b64decode(record[-2])
