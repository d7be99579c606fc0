import asyncio

from quakemesh.node import activity_log
from quakemesh.node.activity_log import ActivityLog
from support.waiting import wait_until
from tests.node.loopback import run_tasks


async def test_periodic_write_waits_during_a_hold_and_a_requested_one_does_not(tmp_path, monkeypatch):
    writes, timeouts_s, log = [], [], ActivityLog(tmp_path)

    async def wait_for_event(event, timeout_s):
        timeouts_s.append(timeout_s)
        await (event.wait() if timeout_s == 600 else asyncio.sleep(0))

    monkeypatch.setattr(activity_log, "wait_for_event", wait_for_event)
    monkeypatch.setattr(activity_log, "_write_activity", lambda _path, activity: writes.append(activity))
    async with run_tasks(log.run_writer(lambda: 1e9, lambda: 600)):
        await wait_until(lambda: 600 in timeouts_s)
        assert len(writes) == 1
        log.add_warning("a", 1e9)
        log.request_save()
        await wait_until(lambda: len(writes) == 2)
    assert writes[1].warnings
