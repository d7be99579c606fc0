"""The operator's notices across restarts of a gateway."""

import asyncio
import secrets
import time

import pytest

from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.notices import OperatorNotice
from support.waiting import cancel_task, wait_until


def build_notice(key, is_failure):
    return OperatorNotice(key, "Title", "Body", is_failure, time.time())


async def run_process(path, *notices):
    """Return what is published for `notices`, which are the results of the checks."""
    conditions = Conditions(path, (published := []).append)
    task = asyncio.create_task(conditions.run())

    async def wait_for_write():
        conditions.publish_notice(build_notice(key := secrets.token_hex(8), True))
        await wait_until(lambda: path.exists() and key in path.read_text())

    await wait_for_write()
    for notice in filter(conditions.is_change, notices):
        conditions.publish_notice(notice)
    await wait_for_write()
    await cancel_task(task)
    return [notice for notice in published if notice.key == "catalog"]


@pytest.mark.parametrize("has_failed_again", [False, True])
async def test_restart_offers_the_outputs_the_last_recovery_if_it_still_holds(tmp_path, has_failed_again):
    path, recovery = tmp_path / "conditions.json", build_notice("catalog", False)
    await run_process(path, build_notice("catalog", True), recovery)
    notice = build_notice("catalog", has_failed_again)
    assert await run_process(path, notice, notice) == [notice if has_failed_again else recovery]
