"""Real nodes on loopback sockets, from samples to the siren command."""

import asyncio
import contextlib
import math
import socket
import time

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.member.environment import Environment, Observer
from quakemesh.member.uploader import Uploader
from quakemesh.node.pick_log import PickLog
from quakemesh.node.recorder import Recorder
from quakemesh.node.runtime import run_node
from quakemesh.node.siren_config import SirenConfig
from quakemesh.node.siren_driver import SirenDriver
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.upload import Upload
from quakemesh.seismology.geometry import compute_distance_km
from support.protocol.signing import derive_key
from support.seismology.signals import Signal
from support.waiting import TIMEOUT_S, wait_until
from tests.node.loopback import MEMBERS, NODE_COUNT, run_tasks, write_network

_NOISE_S = 10.0
_SIGNAL_S = 15.0


class RecordingObserver(Observer):
    def __init__(self):
        self.emitted_picks, self.saved_picks, self.deliveries = [], [], []
        self.on_pick_emitted = self.emitted_picks.append
        self.on_pick_saved = self.saved_picks.append
        self.on_delivery = self.deliveries.append
        self.is_ready = asyncio.Event()
        self.on_ready = self.is_ready.set


async def generate_blocks(node, end_time):
    """Once the future `end_time` is set, yield a quake in the seconds before it, and then live samples.

    If the samples ended, a loaded machine could report every sensor as stalled before the decision.
    """
    station = MEMBERS[node].station
    distance_km = compute_distance_km(station.latitude, station.longitude, 37.82, -122.17)
    signal = Signal(_SIGNAL_S + TIMEOUT_S, seed=node)
    signal.add_wave(_NOISE_S + math.hypot(distance_km, 6.0) / 6.0, 1.0)
    for block in signal.build_blocks(start_time=await asyncio.shield(end_time) - _SIGNAL_S):
        await asyncio.sleep(block.start_time - time.time())
        yield block


@contextlib.asynccontextmanager
async def run_quake(configs):
    """Yield the observer of each node while the nodes run."""
    end_time = asyncio.get_running_loop().create_future()
    observers = [RecordingObserver() for _ in configs]
    coroutines = [
        run_node(config, generate_blocks(node, end_time), Environment(observer=observer))
        for node, (config, observer) in enumerate(zip(configs, observers, strict=True))
    ]
    async with run_tasks(*coroutines):
        await wait_until(lambda: all(observer.is_ready.is_set() for observer in observers))
        end_time.set_result(time.time())
        yield observers


async def test_every_node_is_warned_once_and_keeps_its_pick_without_any_server(tmp_path):
    configs = write_network(tmp_path)[:NODE_COUNT]
    async with run_quake(configs) as observers:
        await wait_until(lambda: all(observer.deliveries and observer.saved_picks for observer in observers))
    for config, observer in zip(configs, observers, strict=True):
        assert len({delivery.warning_id for delivery in observer.deliveries}) == 1
        with contextlib.closing(PickLog(config.data_directory)) as log:
            assert list(log.read_batch(None).picks) == observer.saved_picks == observer.emitted_picks


async def test_associators_log_the_input_of_their_decision(tmp_path, monkeypatch):
    snapshots = []
    monkeypatch.setattr(Recorder, "save_snapshot", lambda _, snapshot: snapshots.append(snapshot))
    async with run_quake(write_network(tmp_path)[:NODE_COUNT]):
        await wait_until(lambda: snapshots)
    assert len({observation.node_index for _, observation in snapshots[0].unpack_inputs()}) >= 4


async def test_sirens_sound_although_every_disk_has_failed(tmp_path):
    (tmp_path / "not-a-directory").touch()
    siren_files = [tmp_path / f"{node}.siren" for node in range(NODE_COUNT)]
    configs = [
        replace(config, data_directory=tmp_path / "not-a-directory", siren=SirenConfig(("touch", str(path))))
        for config, path in zip(write_network(tmp_path), siren_files, strict=False)
    ]
    async with run_quake(configs) as observers:
        await wait_until(lambda: all(path.exists() for path in siren_files))
        await wait_until(lambda: all(observer.emitted_picks for observer in observers))
    assert not any(observer.saved_picks for observer in observers)


async def test_catalog_is_sent_every_nodes_peak_and_the_start_of_a_siren(tmp_path, monkeypatch):
    def record_request(_uploader, _endpoint, request):
        if isinstance(request, PeakReport):
            peak_nodes.update(request.unpack_rows()["node_index"].tolist())
        elif isinstance(request, Upload):
            outcomes.update(receipt.outcome for receipt in request.health.siren_receipts)
        raise OSError("the catalog is down")

    peak_nodes, outcomes = set(), set()
    monkeypatch.setattr(Uploader, "send_request", record_request)
    configs = [replace(item, catalog_url="http://unused") for item in write_network(tmp_path)[:NODE_COUNT]]
    configs[0] = replace(configs[0], siren=SirenConfig(("true",), alarm_intensity=1))
    async with run_quake(configs):
        await wait_until(lambda: len(peak_nodes) == NODE_COUNT and outcomes)
    assert outcomes == {"sounded"}


async def test_node_does_not_pick_its_own_siren(tmp_path):
    config = replace(write_network(tmp_path)[0], siren=SirenConfig(("true",)))
    observer, signal = RecordingObserver(), Signal(25).add_wave(20, 3.0)
    signal.samples[:, 1010:1500] += np.random.default_rng(1).normal(0, 0.2, (3, 490))
    blocks, runtimes = signal.build_blocks(start_time=time.time() - 10), []

    async def keep_runtime(runtime):
        runtimes.append(runtime)

    async def stream_blocks():
        for index, block in enumerate(blocks):
            if index == 40:
                await wait_until(lambda: runtimes)
                await runtimes[0].siren.run_test()
            yield block

    async with run_tasks(run_node(config, stream_blocks(), Environment(observer=observer), [keep_runtime])):
        await wait_until(lambda: observer.emitted_picks)
    assert observer.emitted_picks[0].arrival_time - blocks[0].start_time == pytest.approx(20, abs=0.1)


async def test_nodes_without_a_quorum_save_their_picks(tmp_path):
    async with run_quake(write_network(tmp_path)[:3]) as observers:
        await wait_until(lambda: all(observer.saved_picks for observer in observers))
    assert all(observer.saved_picks == observer.emitted_picks for observer in observers)


@pytest.mark.parametrize("sensor_lead_s", [0, -600], ids=["sensor's own time", "host's time"])
async def test_pick_of_a_host_with_a_slow_clock_has_the_true_time(tmp_path, sensor_lead_s):
    configs, observer = write_network(tmp_path)[:NODE_COUNT], RecordingObserver()
    is_clock_compared, onset_times = asyncio.Event(), []

    async def start_quake(runtime):
        await wait_until(lambda: runtime.get_health().clock_offset_s)
        is_clock_compared.set()

    async def generate_one_block():
        signal = Signal(_SIGNAL_S).add_wave(_NOISE_S, 1.0)
        (block,) = signal.build_blocks(len(signal.times))
        await is_clock_compared.wait()
        onset_times.append(time.time() - _SIGNAL_S + _NOISE_S)
        yield replace(block, start_time=onset_times[0] - _NOISE_S + sensor_lead_s)

    environment = Environment(get_wall_time=lambda: time.time() - 600, observer=observer)
    async with run_tasks(
        run_node(configs[0], generate_one_block(), environment, [start_quake]),
        *(run_node(config, None) for config in configs[1:]),
    ):
        await wait_until(lambda: observer.saved_picks)
    assert observer.saved_picks[0].arrival_time == pytest.approx(onset_times[0], abs=0.25)


async def test_sensor_that_is_100_times_too_sensitive_does_not_pick(tmp_path):
    observer, is_finished = RecordingObserver(), asyncio.Event()

    async def generate_scaled_blocks():
        signal = Signal(_SIGNAL_S).add_wave(_NOISE_S, 0.05)
        signal.samples *= 100
        for block in signal.build_blocks(start_time=time.time() - _SIGNAL_S):
            yield block
        is_finished.set()

    config = write_network(tmp_path)[0]
    async with run_tasks(run_node(config, generate_scaled_blocks(), Environment(observer=observer))):
        await wait_until(is_finished.is_set)
    assert not observer.emitted_picks


async def test_shadow_mode_confirms_a_quake_but_sounds_no_siren(tmp_path, monkeypatch):
    alarms = []
    monkeypatch.setattr(SirenDriver, "_start_alarm", lambda _, request: alarms.append(request))
    configs = write_network(tmp_path, is_shadow_mode=True)[:NODE_COUNT]
    async with run_quake(
        [replace(config, siren=SirenConfig(("true",), alarm_intensity=1)) for config in configs]
    ) as observers:
        await wait_until(lambda: all(observer.deliveries for observer in observers))
    assert not alarms


async def test_key_of_a_gateway_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"9\.key: the key belongs to gateway node-9"):
        await run_node(write_network(tmp_path)[NODE_COUNT], None)


async def test_unknown_key_is_refused(tmp_path):
    config = write_network(tmp_path)[0]
    config.mesh.key_file.unlink()
    write_signing_key(config.mesh.key_file, derive_key(99))
    with pytest.raises(InputError, match=r"0\.key: the key is revoked or not in the roster"):
        await run_node(config, None)


async def test_port_in_use_is_named_in_the_error(tmp_path):
    config = write_network(tmp_path)[0]
    with socket.socket(type=socket.SOCK_DGRAM) as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        port = bound_socket.getsockname()[1]
        with pytest.raises(InputError, match=rf"cannot bind UDP 127\.0\.0\.1:{port}"):
            await run_node(replace(config, mesh=replace(config.mesh, port=port)), None)


async def test_input_error_of_the_sensor_stops_the_node(tmp_path):
    async def read_invalid_sensor():
        yield Signal(1).build_blocks()[0]
        raise InputError("line 26: expected 3 numbers")

    with pytest.raises(InputError, match="line 26"):
        await run_node(write_network(tmp_path)[0], read_invalid_sensor())
