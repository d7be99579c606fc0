"""Polls a chip's FIFO on a thread, because a transfer blocks for milliseconds, and a stuck bus for longer."""

import asyncio
import contextlib
import threading
import time
from collections import deque
from collections.abc import Generator
from functools import partial

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.node.sensors.chips import CHIP_TYPES, Chip, Counts, FifoError, find_chip, open_bus
from quakemesh.node.sensors.config import ChipConfig
from quakemesh.node.sensors.feed import BlockStream, WarningLog, stream_with_reconnect
from quakemesh.node.sensors.fifo_clock import FifoClock
from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.types import SampleBlock

POLL_INTERVAL_S = 0.015
"""With the transfers on a bus of 100 kHz, a sample then waits for under 20 ms."""

# A chip that has lost its power for a moment answers, but stays in standby.
_EMPTY_POLL_COUNT_MAX = 16
_QUEUED_BLOCK_COUNT_MAX = 2000
_STOP_TIMEOUT_S = 2.0
# The chip's axes for east, north and vertical.
_AXIS_INDEXES = {"x": (1, 2, 0), "y": (2, 0, 1), "z": (0, 1, 2)}


def stream_chip(config: ChipConfig) -> BlockStream:
    """Yield the chip's blocks, and set it up again after any failure."""
    reader = ChipReader(config)
    return stream_with_reconnect(reader.name, partial(_receive_blocks, reader), (OSError,))


class ChipReader:
    def __init__(self, config: ChipConfig) -> None:
        self._config = config
        self._chip_type = next(item for item in CHIP_TYPES if isinstance(config, item.config_type))
        self.name = f"{self._chip_type.__name__.upper()} on {config.bus}"
        self._clock = FifoClock(self._chip_type.sample_rate_hz)
        self._warning_log = WarningLog(self.name)
        self._drained_time = 0.0
        """No earlier sample is still in the FIFO."""
        self._is_fifo_new = True
        self._empty_poll_count = 0

    def read_blocks(self) -> Generator[SampleBlock | None, None, None]:
        """Set the chip up, and yield the result of each poll. Blocks, and raises OSError on a lasting fault.

        The first second after the first start only measures the sample rate.
        """
        with open_bus(self._config.bus) as bus:
            chip = find_chip(bus, [self._chip_type], self._config.address)
            chip.start_sampling()
            self._clear_fifo(chip)
            poll_time, self._empty_poll_count = time.monotonic(), 0
            while self._empty_poll_count < _EMPTY_POLL_COUNT_MAX:
                now = time.monotonic()
                poll_time = max(now, poll_time + POLL_INTERVAL_S)
                time.sleep(poll_time - now)
                yield self._poll_chip(chip)
        raise OSError("the chip delivers no samples: check its power supply")

    def _clear_fifo(self, chip: Chip) -> None:
        self._drained_time, self._is_fifo_new = time.monotonic(), True
        self._clock.record_gap()
        chip.clear_fifo()

    def _poll_chip(self, chip: Chip) -> SampleBlock | None:
        self._empty_poll_count += 1
        try:
            samples, request_time, response_time = self._read_fifo(chip)
        except OSError as error:
            self._warning_log.log_warning(f"samples were lost: {error}")
            self._clear_fifo(chip)
            return None
        if self._is_fifo_new and samples:
            # The first sample after a change of the FIFO's mode can be invalid.
            samples, self._is_fifo_new = samples[1:], False
        if not samples:
            return None
        self._empty_poll_count = 0
        start_time = self._clock.assign_start_time(len(samples), request_time, response_time)
        return self._build_block(start_time, samples) if self._clock.is_rate_measured else None

    def _read_fifo(self, chip: Chip) -> tuple[list[Counts], float, float]:
        """Return the samples, and the wall times before and after they were counted."""
        drained_time, self._drained_time, request_time = self._drained_time, time.monotonic(), time.time()
        sample_count, response_time = chip.count_samples(), time.time()
        samples: list[Counts] = []
        while (read_count := len(samples)) < sample_count:
            samples += chip.read_samples(min(sample_count - read_count, chip.transfer_sample_count_max))
            # The count does not show a pause of the process between two transfers.
            added_count = (time.monotonic() - drained_time) * self._clock.sample_rate_hz + 1
            if max(sample_count, added_count - read_count) >= chip.fifo_capacity:
                raise FifoError(f"the FIFO of {chip.fifo_capacity} samples has overflowed")
        return samples, request_time, response_time

    def _build_block(self, start_time: float, samples: list[Counts]) -> SampleBlock:
        chip_type, config = self._chip_type, self._config
        scale, (east, north, vertical) = (
            GRAVITY_M_S2 / chip_type.counts_per_g,
            _AXIS_INDEXES[config.vertical_axis],
        )
        return SampleBlock(
            start_time - chip_type.filter_delay_s,
            self._clock.sample_rate_hz,
            [sample[east] * scale for sample in samples],
            [sample[north] * scale for sample in samples],
            [sample[vertical] * scale - config.vertical_offset_m_s2 for sample in samples],
        )


async def _receive_blocks(reader: ChipReader) -> BlockStream:
    loop, has_news, is_stopped = asyncio.get_running_loop(), asyncio.Event(), threading.Event()
    queue: deque[SampleBlock] = deque(maxlen=_QUEUED_BLOCK_COUNT_MAX)

    def queue_blocks() -> OSError | None:
        try:
            with contextlib.closing(reader.read_blocks()) as blocks:
                for block in blocks:
                    if is_stopped.is_set():
                        break
                    if block is not None:
                        queue.append(block)
                        if len(queue) == 1:
                            loop.call_soon_threadsafe(has_news.set)
        except OSError as error:
            return error
        return None

    task = loop.create_task(run_in_daemon_thread(queue_blocks))
    task.add_done_callback(lambda _task: has_news.set())
    try:
        while not task.done():
            await has_news.wait()
            has_news.clear()
            while queue:
                yield queue.popleft()
        if (error := task.result()) is not None:
            raise error
    finally:
        is_stopped.set()
        await asyncio.wait([task], timeout=_STOP_TIMEOUT_S)
