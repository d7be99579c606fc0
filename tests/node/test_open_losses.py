"""Data that does not reach the catalog. See picks-without-any-copy.md and slow-uplink-recordings.md."""

import asyncio
import contextlib
import dataclasses
import shutil

import pytest

from quakemesh.node.pick_log import PickLog
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.waveform_service import WaveformService
from support.catalog.network import Network
from tests.catalog.nodes import deliver_picks
from tests.node.test_forwarder import SlowUplink
from tests.node.test_waveforms import fill_buffer


@pytest.mark.xfail(reason="no copy of the pick remains", strict=True, raises=AssertionError)
async def test_saved_pick_survives_the_loss_of_its_disk_before_the_upload(tmp_path):
    async with (network := Network(tmp_path)).serve_catalog():
        picks = [network.build_pick(0) for _ in range(2)]
        with contextlib.closing(PickLog(tmp_path / "node")) as log:
            log.append_picks(picks[:1])
        shutil.rmtree(tmp_path / "node")
        await deliver_picks(network.create_uploader(0), tmp_path / "node", picks[1:])
        assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


async def test_recording_is_uploaded_at_32_kbit_per_s(tmp_path):
    network, uplink = Network(tmp_path), SlowUplink(15 * 32_000 // 8)
    recording = fill_buffer(range(90)).build_recording("e1", 0, 90, (15, 90))
    RecordingFiles(tmp_path).save_recording(recording)
    uploader = dataclasses.replace(network.create_uploader(0), post=uplink.send_request)
    async with network.serve_catalog():
        await network.post_upload(network.encode_records(0, certificates=[network.build_certificate("e1")]))
        upload = asyncio.create_task(
            asyncio.to_thread(WaveformService(tmp_path)._upload_recording, uploader, "e1")
        )
        await asyncio.wait([upload])
    assert upload.result()
