"""A gateway's stored epoch changes. A node keeps them in its pick log, from which it also uploads them."""

import asyncio
import logging
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.alerts import EpochChange
from quakemesh.protocol.epoch_chain import EpochChain

_CHECK_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


def read_epoch_changes(epochs_file: Path) -> list[EpochChange]:
    """The peers can supply the changes again, so a damaged file does not stop the gateway."""
    try:
        return msgspec.msgpack.decode(epochs_file.read_bytes(), type=list[EpochChange])
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        _logger.warning("ignoring %s: %s", epochs_file, error)
        return []


async def store_epoch_changes(chain: EpochChain, epochs_file: Path) -> None:
    """Rewrite `epochs_file` whenever the changes of `chain` differ from it, until cancelled."""
    stored_changes = await run_in_daemon_thread(partial(read_epoch_changes, epochs_file))
    while True:
        if (changes := chain.changes) != stored_changes:
            stored_changes, content = changes, msgspec.msgpack.encode(changes)
            try:
                await run_in_daemon_thread(partial(replace_file, epochs_file, content, 0o600))
            except OSError as error:
                _logger.warning("cannot write %s: %s", epochs_file, error)
        await asyncio.sleep(_CHECK_INTERVAL_S)
