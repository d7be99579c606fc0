"""What a node tells the mesh and its host about a sensor, in virtual time."""

from types import SimpleNamespace
from unittest.mock import Mock, patch

import numpy as np
import pytest

from quakemesh.mesh.clock import Instant
from quakemesh.node.pick_log import SequenceAllocator
from quakemesh.node.sensing import Sensing
from quakemesh.node.sensors.calibration import ReceivedBlock, check_recording
from quakemesh.node.sensors.config import MiniseedConfig
from support.seismology.signals import Signal
from tests.node.sensors.test_monitor import SEEDLINK, STDIN


class VirtualSleep:
    def __init__(self, delay_s):
        self.delay_s = delay_s

    def __await__(self):
        yield self.delay_s


@pytest.fixture
def run_sensing(monkeypatch):
    monkeypatch.setattr("quakemesh.node.sensing.asyncio", SimpleNamespace(sleep=VirtualSleep))

    def run_until(end_time, config, blocks, delay_s=0.0, host_error_s=0.0, record_block=lambda *_: None):
        """Return the `Sensing` and its mock mesh node. Each block arrives `delay_s` after its end."""
        now, node = 0.0, Mock(**{"report_trigger.return_value": (None, None)})
        node.compute_clock_offset_s.return_value = host_error_s
        endpoint = Mock(node=node, read_clock=lambda: Instant(now, now))
        sensing = Sensing(
            config, endpoint, Mock(allocate_sequence=SequenceAllocator().allocate_sequence), Mock()
        )

        async def stream_blocks():
            for block in blocks:
                await VirtualSleep(
                    block.start_time + len(block.vertical) / block.sample_rate_hz + delay_s - now
                )
                yield block
            await VirtualSleep(end_time)

        due_times = {
            sensing.run_checks(): 0.0,
            sensing.process_samples(stream_blocks(), lambda *item: record_block(*item, now)): 0.0,
        }
        while min(due_times.values()) < end_time:
            now = due_times[task := min(due_times, key=due_times.get)]
            due_times[task] += task.send(None)
        return sensing, node

    return run_until


def is_observer(node):
    return node.set_sensing.call_args.args[0]


@pytest.mark.parametrize(
    ("config", "packet_s", "delay_s", "is_expected"),
    [
        (STDIN, 0.25, 0.1, True),
        (STDIN, 1.0, 0.3, True),
        (STDIN, 0.25, 1.7, False),
        (SEEDLINK, 1.0, 0.0, True),
        (SEEDLINK, 1.0, 3.0, False),
        (SEEDLINK, 5.0, 0.0, False),
    ],
)
def test_silence_is_evidence_only_if_a_pick_would_arrive_in_time(
    run_sensing, config, packet_s, delay_s, is_expected
):
    sensing, node = run_sensing(50, config, Signal(60).build_blocks(round(100 * packet_s)), delay_s)
    assert {call.args[0] for call in node.set_sensing.call_args_list[-40:]} == {is_expected}
    *_, is_late = node.set_sensing.call_args.args
    assert is_late != is_expected
    assert (sensing.monitor.state, sensing.list_faults()) == ("ok", [])


@pytest.mark.parametrize("config", [STDIN, SEEDLINK])
def test_dead_feed_is_no_observer_after_4_s_and_stalled_after_12_s(run_sensing, config):
    blocks = Signal(45).build_blocks(100)
    assert not is_observer(run_sensing(49, config, blocks)[1])
    assert run_sensing(57, config, blocks)[0].monitor.state == "stalled"


def test_late_feed_counts_as_working_through_a_stall_of_6_s(run_sensing):
    _, node = run_sensing(70, SEEDLINK, Signal(60).build_blocks(100), 3.0)
    *_, is_late = node.set_sensing.call_args.args
    assert is_late


def test_backlog_in_the_pipe_at_boot_does_not_make_a_prompt_sensor_late(run_sensing):
    signal = Signal(30)
    blocks = signal.build_blocks(1000, start_time=-10.0)[:1] + signal.build_blocks(start_time=-10.0)[40:]
    assert is_observer(run_sensing(2.5, STDIN, blocks)[1])


def test_sensor_that_cannot_pick_is_a_fault_and_no_observer(run_sensing):
    signal = Signal(30)
    signal.samples[0] = np.nan
    sensing, node = run_sensing(10, STDIN, signal.build_blocks())
    assert [fault.name for fault in sensing.list_faults()] == ["gaps"] and not is_observer(node)


def test_frequent_gaps_fail_the_running_check_and_the_calibration(run_sensing):
    blocks = Signal(60).build_blocks(100)[::3]
    sensing, node = run_sensing(58.5, STDIN, blocks)
    assert [fault.name for fault in sensing.list_faults()] == ["gaps"] and not is_observer(node)
    findings = check_recording([ReceivedBlock(block, block.start_time) for block in blocks])
    assert "gaps" in [finding.name for finding in findings if finding.remedy]


@pytest.mark.parametrize("marker", [-9999.0, 1e300])
def test_impossible_samples_are_skipped(run_sensing, marker):
    signal = Signal(200).add_wave(10.1, 1.0)  # High noise is a fault only after 180 s.
    signal.samples[:, ::50] = marker
    sensing, node = run_sensing(200, STDIN, signal.build_blocks())
    assert (node.report_trigger.call_count, sensing.list_faults()) == (1, [])


@pytest.mark.parametrize("host_error_s", [-60, 60])
@pytest.mark.parametrize("delay_s", [0.0, 0.35, 1.5])
def test_late_samples_that_follow_a_wrong_host_clock_are_corrected(run_sensing, delay_s, host_error_s):
    sensing, node = run_sensing(15, STDIN, Signal(15).add_wave(10, 1.0).build_blocks(), delay_s, host_error_s)
    *_, is_host_time = node.report_trigger.call_args.args
    assert is_host_time and sensing.get_sample_correction_s(sensing._endpoint.read_clock()) == host_error_s


def test_picks_of_a_file_have_the_same_sequences_at_each_boot(run_sensing, tmp_path):
    blocks = Signal(40).add_wave(5, 1.0).add_wave(30, 1.0).build_blocks()
    nodes = [run_sensing(40, MiniseedConfig(tmp_path, "HOME", 1.0), blocks)[1] for _ in range(2)]
    first, second = ({call.args[1] for call in node.report_trigger.call_args_list} for node in nodes)
    assert first == second and len(first) == 2


def test_late_node_is_no_observer_20_s_after_its_own_pick(run_sensing):
    assert not is_observer(run_sensing(30, SEEDLINK, Signal(40).add_wave(7, 1.0).build_blocks(100), 3.0)[1])


@pytest.mark.parametrize("block_length", [1, 2, 10, 25, 100])
def test_every_block_is_recorded_in_order_within_a_quarter_second(run_sensing, block_length):
    blocks, recorded = Signal(15).add_wave(10, 1.0).build_blocks(block_length), []
    run_sensing(17, STDIN, blocks, record_block=lambda *item: recorded.append(item))
    assert [block for block, *_ in recorded] == blocks
    delays_s = [now - received.monotonic for _, received, now in recorded]
    # The last blocks have no successor, and wait for the next check.
    assert max(delays_s[: -(25 // block_length) - 1]) <= 0.25 and max(delays_s) <= 1
    assert any(delays_s) == (block_length < 25)


def test_node_stays_an_observer_during_a_drill(run_sensing):
    """The detector would otherwise judge the picks of the last seconds again, without this node's silence."""

    def start_drill(_block, now, _time):
        if 10.0 < now.monotonic < 10.4:
            sensings[0].handle_siren_start(is_drill=True)

    sensings, initialize = [], Sensing.__init__
    with patch.object(Sensing, "__init__", lambda *args: (sensings.append(args[0]), initialize(*args))[1]):
        _, node = run_sensing(12.5, STDIN, Signal(15).build_blocks(), record_block=start_drill)
    assert is_observer(node)
