"""The commands that an organizer needs most do not depend on the server's disk."""

import asyncio
import itertools
import sqlite3

import pytest

from quakemesh.administration.registry import Registry
from quakemesh.protocol.roster import build_roster
from support.administration.organizer import PASSPHRASE_INPUT
from support.gateway.network import Receiver
from support.protocol.signing import build_members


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
    organizer.network.write_roster(build_roster(organizer.network.read_signing_key(), build_members()))
    gateway = Receiver(itertools.repeat(503))
    async with gateway.server:
        with pytest.raises(AssertionError, match=r"503|no response"):
            await asyncio.to_thread(organizer.run_command, *arguments, "--yes", "--gateway", gateway.url)
        await gateway.wait_for_requests(1)
