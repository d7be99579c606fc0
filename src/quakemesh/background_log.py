"""Writes log records on a thread, because standard error can be a hung disk or a pipe that nobody reads."""

import contextlib
import logging
import os
import select
import threading
from collections import deque

_QUEUED_BYTES_MAX = 1024 * 1024
_FLUSH_TIMEOUT_S = 2.0
_STANDARD_ERROR = 2


class BackgroundLogHandler(logging.Handler):
    """Never blocks its caller. Records above `_QUEUED_BYTES_MAX` are dropped, and their number is logged.

    The standard `QueueListener` would block the exit of the process, in the lock of `sys.stderr`.
    """

    def __init__(self, descriptor: int = _STANDARD_ERROR) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._reset_queue()
        os.register_at_fork(after_in_child=self._reset_queue)

    def emit(self, record: logging.LogRecord) -> None:
        with self._changed:
            if self._queued_byte_count >= _QUEUED_BYTES_MAX:
                self._dropped_count += 1
                return
            self._queue_record(record)
            if self._writer.ident is None:
                self._writer.start()

    def flush(self) -> None:
        """Wait for the queued records, up to `_FLUSH_TIMEOUT_S`. The logging module calls this at exit."""
        with self._changed:
            self._changed.wait_for(lambda: not self._lines, _FLUSH_TIMEOUT_S)

    def _reset_queue(self) -> None:
        self._changed = threading.Condition()
        self._lines: deque[bytes] = deque()
        self._queued_byte_count = self._dropped_count = 0
        self._writer = threading.Thread(target=self._write_lines, name="log", daemon=True)

    def _queue_record(self, record: logging.LogRecord) -> None:
        try:
            text = self.format(record)
        except Exception as error:
            text = self.format(_build_warning(f"cannot format a record of {record.name}: {error!r}"))
        self._lines.append(line := f"{text}\n".encode(errors="backslashreplace"))
        self._queued_byte_count += len(line)
        self._changed.notify_all()

    def _write_lines(self) -> None:
        while True:
            with self._changed:
                line = self._changed.wait_for(lambda: self._lines)[0]
            with contextlib.suppress(OSError):
                self._write_line(line)
            with self._changed:
                self._queued_byte_count -= len(self._lines.popleft())
                if self._dropped_count and not self._lines:
                    self._queue_record(_build_warning(f"dropped {self._dropped_count} log records"))
                    self._dropped_count = 0
                self._changed.notify_all()

    def _write_line(self, line: bytes) -> None:
        while line:
            try:
                line = line[os.write(self._descriptor, line) :]
            except BlockingIOError:
                select.select([], [self._descriptor], [])


def _build_warning(message: str) -> logging.LogRecord:
    return logging.LogRecord(__name__, logging.WARNING, __file__, 0, message, None, None)
