"""Verifies large groups of picks in a child process. Run as a module, this is that process.

In a thread, each signature releases the GIL and then waits for the event loop to return it, so the two take
turns instead of using two cores. See journal/catalog-scale.md.
"""

import contextlib
import logging
import pickle
import subprocess
import sys
from collections.abc import Callable, Sequence

from quakemesh.errors import VerificationError
from quakemesh.protocol.picks import Pick, verify_pick

CHILD_PICK_COUNT_MIN = 100
"""A smaller group is verified by the caller, so the catalog of a small network starts no process."""

KeyedPick = tuple[bytes, Pick]
"""A public key, and the pick that it should have signed."""
VerifyPicks = Callable[[Sequence[KeyedPick]], list[bool]]

logger = logging.getLogger(__name__)


def verify_picks(items: Sequence[KeyedPick]) -> list[bool]:
    """Return whether each pick is valid."""
    results = []
    for public_key, pick in items:
        try:
            verify_pick(public_key, pick)
        except VerificationError:
            results.append(False)
        else:
            results.append(True)
    return results


class PickVerifier:
    """Use an instance from one thread only. The child exits at the end of its input, so also after a kill."""

    def __init__(self) -> None:
        self._child: subprocess.Popen[bytes] | None = None

    def verify_picks(self, items: Sequence[KeyedPick]) -> list[bool]:
        if len(items) >= CHILD_PICK_COUNT_MIN:
            try:
                return self._ask_child(items)
            except (OSError, EOFError, pickle.UnpicklingError) as error:
                logger.warning("the process that verifies picks failed: error=%r", error)
                self.close()
        return verify_picks(items)

    def close(self) -> None:
        child, self._child = self._child, None
        if child is not None:
            with contextlib.suppress(BrokenPipeError), child:
                child.kill()

    def _ask_child(self, items: Sequence[KeyedPick]) -> list[bool]:
        if self._child is None:
            command = [sys.executable, "-P", "-m", __name__]
            # In its own session, it does not get the terminal's SIGINT.
            self._child = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
            )
        assert self._child.stdin is not None
        assert self._child.stdout is not None
        self._child.stdin.write(pickle.dumps(items))
        self._child.stdin.flush()
        return list(pickle.load(self._child.stdout))


if __name__ == "__main__":
    with contextlib.suppress(EOFError, BrokenPipeError, pickle.UnpicklingError):
        while True:
            sys.stdout.buffer.write(pickle.dumps(verify_picks(pickle.load(sys.stdin.buffer))))
            sys.stdout.buffer.flush()
