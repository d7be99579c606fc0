"""A relay and a sound card that are named pipes. ALSA's configuration then has no real device."""

import asyncio
import contextlib
import os
import time

DEVICE_NAME = "fake"
HARDWARE_NAME = "strict"
"""The same device, but it refuses 8-bit samples, as most sound cards do."""


class Pipe:
    """`chunks` has the monotonic time and the content of each read."""

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.chunks = path, []
        self._descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
        self.resume_reading()

    def read_content(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                self.chunks.append((time.monotonic(), os.read(self._descriptor, 2**16)))
        return b"".join(data for _, data in self.chunks)

    def pause_reading(self):
        """The writer blocks once the pipe is full, as it does on a sound card that is playing."""
        asyncio.get_running_loop().remove_reader(self._descriptor)

    def resume_reading(self):
        asyncio.get_running_loop().add_reader(self._descriptor, self.read_content)

    def close(self):
        self.pause_reading()
        os.close(self._descriptor)


def write_alsa_config(pipe):
    """Return the environment in which `aplay` writes the samples of `DEVICE_NAME` to `pipe`."""
    path = pipe.path.with_name("alsa.conf")
    path.write_text(
        f'pcm.{DEVICE_NAME} {{ type file; file "{pipe.path}"; format raw; slave.pcm.type null }}\n'
        f"pcm.{HARDWARE_NAME} {{ type lfloat; slave {{ pcm {DEVICE_NAME}; format S16_LE }} }}\n"
        "pcm.plug { @args [ SLAVE ]; @args.SLAVE.type string; type plug; slave.pcm $SLAVE }"
    )
    return {"ALSA_CONFIG_PATH": str(path)}
