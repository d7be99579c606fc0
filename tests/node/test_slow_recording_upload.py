import asyncio
import dataclasses

from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.waveform_service import WaveformService
from support.catalog.network import Network
from tests.node.test_forwarder import SlowUplink
from tests.node.test_waveforms import fill_buffer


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
