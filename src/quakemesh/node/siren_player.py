"""The command of the built-in outputs: it closes a relay, and plays sound files with ALSA's `aplay`.

Arguments: LOCK_PATH RELAY_FILE IS_RELAY_CLOSED DURATION_S [PLAYER ARGUMENT...]. `RELAY_FILE` may be empty.
It runs as a script, and imports only built-in modules, since each import would delay the alarm.
"""

import fcntl
import os
import sys
import time
from _signal import SIGTERM, signal  # type: ignore[import-not-found]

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


def switch_relay(relay_file: str, is_closed: bool) -> bool:
    """Return whether it succeeded."""
    try:
        if relay_file:
            os.write(descriptor := os.open(relay_file, os.O_WRONLY), b"%d\n" % is_closed)
            os.close(descriptor)
    except OSError as error:
        print(f"cannot switch the relay: {error}", file=sys.stderr)
        return False
    return True


def play_sounds(command: list[str]) -> bool:
    """Return whether it succeeded."""
    try:
        return not command or os.waitpid(os.posix_spawnp(command[0], command, os.environ), 0)[1] == 0
    except OSError as error:
        print(f"cannot start the player: {error}", file=sys.stderr)
        return False


def run_outputs(lock_path: str, relay_file: str, is_relay_closed: str, duration_s: str, *command: str) -> int:
    """Return the exit code. The failure of one output does not stop the other."""
    signal(SIGTERM, lambda *_: sys.exit(128 + SIGTERM))
    wait_for_predecessor(lock_path)
    end_time = time.monotonic() + float(duration_s)
    try:
        has_switched = switch_relay(relay_file, is_relay_closed == "1")
        has_played = play_sounds(list(command))
        if relay_file and has_switched:
            time.sleep(max(0.0, end_time - time.monotonic()))
    finally:
        has_released = switch_relay(relay_file, False)
    return int(not (has_switched and has_played and has_released))


if __name__ == "__main__":
    sys.exit(run_outputs(*sys.argv[1:]))
