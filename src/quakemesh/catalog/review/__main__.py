"""The review process. It is separate from the catalog's, so that detection never holds the GIL of ingest.

It reads the configuration as one line of JSON from standard input, and exits when that pipe closes.
"""

import contextlib
import logging
import os
import sys
import threading
import time
from pathlib import Path

import msgspec

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import DATABASE_ERRORS, create_engine
from quakemesh.catalog.review.priority import lower_priority
from quakemesh.catalog.review.reviewer import Reviewer
from quakemesh.catalog.roster_file import RosterFile
from quakemesh.service import configure_logging

_POLL_INTERVAL_S = 2.0

logger = logging.getLogger("quakemesh.catalog.review")


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def main() -> None:
    configure_logging()
    line = sys.stdin.buffer.readline()
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    config = msgspec.json.decode(line, type=CatalogConfig, dec_hook=lambda _, value: Path(value))
    with (
        contextlib.closing(lower_priority(create_engine(config))) as database,
        contextlib.suppress(KeyboardInterrupt),
    ):
        roster_file, reviewer = RosterFile(config), Reviewer(database)
        while True:
            try:
                while reviewer.review_due_windows(roster_file.reload_roster(), time.time()):
                    pass
            except DATABASE_ERRORS as error:
                logger.error("review failed and will be retried: %r", error)
            time.sleep(_POLL_INTERVAL_S)


if __name__ == "__main__":
    main()
