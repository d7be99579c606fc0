import logging

from quakemesh.node.deferred_log import DeferredLog
from support.waiting import wait_until

LOGGER = logging.getLogger(__name__)


async def test_lines_wait_and_keep_their_order_and_times(caplog):
    caplog.set_level(logging.INFO)
    log = DeferredLog(LOGGER)
    log.add_info("alert", {"version": 1}, 600)
    log.add_info("alert", {"version": 2}, 600)
    assert not caplog.records
    LOGGER.info("other")
    log.add_info("alert", {"version": 3}, 0)
    other, *records = caplog.records
    assert [record.version for record in records] == [1, 2, 3]
    assert records[1].created <= other.created


async def test_lines_are_written_after_the_delay_or_when_many_wait(caplog):
    caplog.set_level(logging.INFO)
    log = DeferredLog(LOGGER)
    for version in range(65):
        log.add_info("alert", {"version": version}, 0.01)
    assert len(caplog.records) == 64
    await wait_until(lambda: len(caplog.records) == 65)
