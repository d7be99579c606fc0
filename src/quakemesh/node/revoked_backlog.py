"""Uploads the log of a revoked node that cannot start, because its roster is lost or revokes it."""

import asyncio
import contextlib
import logging
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.atomic_file import replace_file
from quakemesh.member.uploader import Uploader
from quakemesh.node.config import NodeConfig
from quakemesh.node.forwarder import run_forwarder
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.health import Health
from quakemesh.protocol.keys import read_signing_key

UploadIdentity = tuple[int, bytes | None]
"""All that an upload needs from the roster: the node index and the catalog's key."""

_FILE_NAME = "upload-identity.msgpack"
_UPLOAD_TIMEOUT_S = 60.0

_logger = logging.getLogger(__name__)


async def save_upload_identity(data_directory: Path, identity: UploadIdentity) -> None:
    """A revoked node cannot download another roster."""
    if await _read_upload_identity(data_directory) != identity:
        content = msgspec.msgpack.encode(identity)
        with contextlib.suppress(OSError):  # The pick log reports a failed disk.
            await run_in_daemon_thread(partial(replace_file, data_directory / _FILE_NAME, content, 0o600))


async def upload_backlog(config: NodeConfig, identity: UploadIdentity | None = None) -> None:
    """Return once the catalog has the whole log, or after a timeout. `identity` defaults to the saved one."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_UPLOAD_TIMEOUT_S):
            identity = identity or await _read_upload_identity(config.data_directory)
            if config.catalog_url is not None and identity is not None:
                key = read_signing_key(config.mesh.key_file)
                uploader = Uploader(config.catalog_url, identity[0], key, lambda: identity[1])
                await _forward_log(config.data_directory, uploader)


async def _forward_log(data_directory: Path, uploader: Uploader) -> None:
    _logger.warning("uploading the saved picks without joining the network")
    async with open_recorder(data_directory, lambda _pick: None) as recorder, asyncio.TaskGroup() as tasks:
        forwarder = tasks.create_task(
            run_forwarder(recorder, uploader, partial(Health, sensor_state="absent"))
        )
        # Also without a backlog, since a restored catalog may need delivered entries again.
        await recorder.advance_cursor()
        while await recorder.count_backlog():
            await recorder.advance_cursor()
        forwarder.cancel()


async def _read_upload_identity(data_directory: Path) -> UploadIdentity | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        content = await run_in_daemon_thread((data_directory / _FILE_NAME).read_bytes)
        return msgspec.msgpack.decode(content, type=UploadIdentity)
    return None
