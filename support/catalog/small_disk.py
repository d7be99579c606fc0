"""A small file system of the test's own, which it can fill."""

import contextlib
import errno
import os
import shutil
import subprocess

import pytest


@contextlib.contextmanager
def mount_small_disk(directory, size_mib):
    directory.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a tmpfs needs root")
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


@contextlib.contextmanager
def fill_disk(directory, free_bytes=0):
    with (path := directory / "filler").open("wb") as file:
        while (byte_count := shutil.disk_usage(directory).free - free_bytes) > 0:
            try:
                os.posix_fallocate(file.fileno(), path.stat().st_size, byte_count)
            except OSError as error:  # A running catalog can take space after the measurement.
                if error.errno != errno.ENOSPC:
                    raise
    yield
    path.unlink()
