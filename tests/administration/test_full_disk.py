"""The commands that an organizer needs most do not depend on the server's disk."""

import asyncio
import sqlite3

import pytest

from quakemesh.administration.registry import Registry
from support.administration.organizer import PASSPHRASE_INPUT
from support.gateway.network import Receiver


@pytest.fixture(autouse=True)
def fill_disk(organizer, monkeypatch):
    def fail_write(*_arguments):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(Registry, "save_action", fail_write)


def test_backup_is_written_to_another_disk(organizer, caplog):
    organizer.run_command("backup", path := organizer.root / "backup", standard_input=PASSPHRASE_INPUT)
    assert path.exists()
    assert "disk is full" in caplog.text


@pytest.mark.parametrize("arguments", [("cancel", "a", "--timeout", 1), ("explain", "a", "en=Thunder.")])
async def test_order_reaches_the_gateway(organizer, arguments):
    gateway = Receiver([503])
    async with gateway.server:
        with pytest.raises(AssertionError, match=r"503|no response"):
            await asyncio.to_thread(organizer.run_command, *arguments, "--yes", "--gateway", gateway.url)
        await gateway.wait_for_requests(1)
