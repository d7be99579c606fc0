from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from quakemesh import side_jobs
from support.ports import find_free_port
from support.waiting import wait_until
from tests.node.loopback import NODE_COUNT, write_network
from tests.node.test_runtime import run_quake


@pytest.mark.parametrize(
    "name",
    [
        "WaveformService.run_capture",
        "WaveformService.run_uploads",
        "WaveformService.handle_delivery",
        "ActivityLog.run_writer",
        "PickCopies.run_writer",
        "SaveSchedule.run_saves",
        "SaveSchedule.add_block",
        "Recorder.save_update",
        "run_forwarder",
    ],
)
async def test_nodes_warn_although_a_side_job_keeps_failing(tmp_path, monkeypatch, caplog, name):
    monkeypatch.setattr(side_jobs, "RESTART_DELAY_S", 0.2)
    monkeypatch.setattr(side_jobs, "_log_times", {})
    monkeypatch.setattr(f"quakemesh.node.runtime.{name}", Mock(side_effect=IndexError("injected")))
    url = f"http://127.0.0.1:{find_free_port()}"
    configs = [replace(config, catalog_url=url) for config in write_network(tmp_path)[:NODE_COUNT]]
    async with run_quake(configs) as observers:
        await wait_until(lambda: all(observer.deliveries and observer.saved_picks for observer in observers))
    assert any(record.exc_info and record.name == side_jobs.__name__ for record in caplog.records)
