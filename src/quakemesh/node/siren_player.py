"""The command of the built-in outputs: it closes a relay, and plays sound files with ALSA's `aplay`.

Arguments: LOCK_PATH RELAY_FILE RELAY_LOAD DURATION_S [PLAYER ARGUMENT...]. `RELAY_FILE` may be empty.
`RELAY_LOAD` is `siren` or `amplifier`, or `none` to keep the relay open. Each failure is printed at once as a
line of standard output, and `SILENCE_LINE` follows if nothing can be heard.
It runs as a script, and imports only built-in modules, since each import would delay the alarm.
"""

import fcntl
import os
import sys
import time
from _signal import SIGTERM, signal  # type: ignore[import-not-found]

SILENCE_LINE = "silent"

_LOCK_TIMEOUT_S = 0.5
"""The executor kills a stopped command sooner. A process that outlasts this hangs in the kernel."""


def wait_for_predecessor(lock_path: str) -> None:
    """A run that is being stopped must release the relay and the sound card before this one takes them."""
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    try:
        descriptor = os.open(lock_path, os.O_RDONLY)  # Creating a file would wait for a hung disk.
    except OSError:
        return  # A failed disk must not silence the alarm.
    os.set_inheritable(descriptor, True)  # The player holds it too.
    while time.monotonic() < deadline:
        try:
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(0.001)


def print_line(text: str) -> None:
    try:  # noqa: SIM105
        os.write(sys.stdout.fileno(), f"{text}\n".encode(errors="replace"))
    except OSError:
        pass  # The alarm outlasts a node that was killed.


def write_relay(relay_file: str, is_closed: bool, flags: int = 0) -> None:
    descriptor = os.open(relay_file, os.O_WRONLY | flags)
    try:
        os.write(descriptor, b"%d\n" % is_closed)
    finally:
        os.close(descriptor)


def release_relay(lock_path: str, relay_file: str) -> None:
    """Open the relay of a run that was killed. Raise BlockingIOError while a run holds `lock_path`."""
    try:
        descriptor = os.open(lock_path, os.O_RDONLY)
    except OSError:
        return write_relay(relay_file, False, os.O_NONBLOCK)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        write_relay(relay_file, False, os.O_NONBLOCK)
    finally:
        os.close(descriptor)


def switch_relay(relay_file: str, is_closed: bool) -> bool:
    """Return whether it succeeded."""
    try:
        if relay_file:
            write_relay(relay_file, is_closed)
    except OSError as error:
        print_line(f"could not write to relay_file: {error.strerror}")
        return False
    return True


def play_sounds(command: list[str]) -> bool:
    """Return whether it succeeded."""
    try:
        read_descriptor, write_descriptor = os.pipe()
        actions = [(os.POSIX_SPAWN_DUP2, write_descriptor, sys.stderr.fileno())]
        process_id = os.posix_spawnp(command[0], command, os.environ, file_actions=actions)
        os.close(write_descriptor)
        with open(read_descriptor, errors="replace") as errors:
            lines = errors.read().splitlines()
        if (status := os.waitpid(process_id, 0)[1]) == 0:
            return True
        cause = lines[-1] if lines else f"{command[0]} exited with code {os.waitstatus_to_exitcode(status)}"
    except OSError as error:
        cause = f"{command[0]}: {error.strerror}"
    print_line(f"could not play on audio_device: {cause}")
    return False


def run_outputs(lock_path: str, relay_file: str, relay_load: str, duration_s: str, *command: str) -> int:
    """Return the exit code. The failure of one output does not stop the other."""
    signal(SIGTERM, lambda *_: sys.exit(128 + SIGTERM))
    wait_for_predecessor(lock_path)
    end_time = time.monotonic() + float(duration_s)
    try:
        has_switched = switch_relay(relay_file, relay_load != "none")
        if relay_load == "amplifier" and not has_switched:
            print_line(SILENCE_LINE)
        has_played = not command or play_sounds(list(command))
        if relay_load == "siren" and has_switched:
            time.sleep(max(0.0, end_time - time.monotonic()))
        elif not (command and has_played):
            print_line(SILENCE_LINE)
    finally:
        has_released = switch_relay(relay_file, False)
    return int(not (has_switched and has_played and has_released))


if __name__ == "__main__":
    sys.exit(run_outputs(*sys.argv[1:]))
