"""The operator's notices across restarts of a gateway."""

import asyncio
import time

import pytest

from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.notices import OperatorNotice
from support.waiting import cancel_task, wait_until


def build_notice(key, is_failure):
    return OperatorNotice(key, "Title", "Body", is_failure, time.time())


@pytest.mark.parametrize("has_failed_again", [False, True])
async def test_restart_offers_the_outputs_the_last_recovery_again(tmp_path, has_failed_again):
    path, recovery = tmp_path / "conditions.json", build_notice("catalog", False)
    for notices in ([build_notice("catalog", True), recovery], []):
        conditions = Conditions(path, (published := []).append)
        if has_failed_again and not notices:
            notices = [build_notice("catalog", True)]
        for notice in [*notices, build_notice(marker_key := f"marker-{len(notices)}", True)]:
            conditions.publish_notice(notice)
        task = asyncio.create_task(conditions.run())
        await wait_until(lambda key=marker_key: path.exists() and key in path.read_text())
        await cancel_task(task)
    assert (recovery in published) != has_failed_again
    assert conditions.is_change(recovery) == has_failed_again
