"""The checks of a running sensor."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.node.sensors.config import SeedLinkConfig, StdinConfig
from quakemesh.node.sensors.monitor import SensorMonitor
from support.real_data import get_data_directory, read_csv_rows, read_pleasant_hill_blocks
from support.seismology.signals import Signal

STDIN = StdinConfig(100.0, 1.0)
SEEDLINK = SeedLinkConfig("localhost", "XX", "HOME", 1.0)


def remove_gravity(samples):
    return samples - samples.mean(axis=1, keepdims=True)


def run_monitor(blocks, config=STDIN, get_host_lead_s=lambda time: 0.0, get_sensor_lead_s=lambda time: 0.0):
    """Yield the monitor, the host's clocks and their error after each block. `blocks` have the true time."""
    monitor = SensorMonitor(config)
    close_time = blocks[0].start_time + monitor.interval_s
    for block in blocks:
        time = block.start_time + len(block.vertical) / block.sample_rate_hz
        now = Instant(time - 1e4, time + get_host_lead_s(time))
        monitor.add_block(replace(block, start_time=block.start_time + get_sensor_lead_s(time)), now)
        if time >= close_time:
            monitor.close_interval()
            close_time += monitor.interval_s
        yield monitor, now, time - now.wall


def list_faults(blocks, **options):
    """Return the names of the failed checks after each block."""
    return [
        [finding.name for finding in monitor.list_findings(now, host_error_s) if finding.remedy]
        for monitor, now, host_error_s in run_monitor(blocks, **options)
    ]


@pytest.mark.parametrize(
    ("transform", "config", "expected_faults"),
    [
        (lambda samples: samples, STDIN, []),
        (remove_gravity, STDIN, []),
        (lambda samples: samples * 2, STDIN, ["scale"]),
        (lambda samples: samples * 100, STDIN, ["scale", "noise"]),
        (lambda samples: samples / 100, STDIN, ["scale"]),
        (lambda samples: samples / 100, SEEDLINK, ["scale"]),
        (lambda samples: samples / 1000, SEEDLINK, ["scale"]),
        (lambda samples: remove_gravity(samples) / 100, STDIN, ["scale"]),
        (lambda samples: remove_gravity(samples) / 100, replace(STDIN, is_professional=True), []),
        (lambda samples: samples[::-1], STDIN, ["tilt"]),
        (lambda samples: samples * [[0], [1], [1]], STDIN, ["noise"]),
    ],
)
def test_fault_of_scale_or_mounting_is_named(transform, config, expected_faults):
    signal = Signal(2)
    signal.samples = transform(signal.samples)
    assert list_faults(signal.build_blocks(), config=config)[-1] == expected_faults


def test_strong_quake_is_no_fault_but_a_sensor_that_it_topples_is():
    signal = Signal(700).add_wave(40, 9.0, decay_s=20, frequency_hz=0.4, axis=0)
    assert not any(list_faults(signal.build_blocks()))
    signal.samples[:, 5000:] = signal.samples[::-1, 5000:].copy()
    assert list_faults(signal.build_blocks())[-1] == ["tilt"]


@pytest.mark.parametrize("transform", [lambda samples: samples, remove_gravity])
def test_start_during_strong_shaking_is_no_fault(transform):
    signal = Signal(300).add_wave(0, 9.0, decay_s=25, frequency_hz=0.4, axis=0)
    signal.samples = transform(signal.samples)
    assert not any(list_faults(signal.build_blocks()))


def test_noise_that_outlasts_any_quake_is_a_fault():
    signal = Signal(190)
    signal.samples = remove_gravity(signal.samples) * 100
    assert list_faults(signal.build_blocks())[-1] == ["noise"]


def test_real_stations_have_no_fault_during_a_quake():
    for row in read_csv_rows(get_data_directory("pleasant-hill-2019") / "stations.csv"):
        assert not any(list_faults(read_pleasant_hill_blocks(row["station"], 1.0), config=SEEDLINK))


@pytest.mark.parametrize(
    ("host_lead_s", "sensor_lead_s", "expected_faults"),
    [(0, -15, ["delay"]), (0, 0.8, ["delay"]), (-600, -15, ["delay"]), (-600, 0, []), (-600, -600, [])],
)
def test_delay_is_judged_by_the_time_of_the_peers(host_lead_s, sensor_lead_s, expected_faults):
    faults = list_faults(
        Signal(12).build_blocks(),
        get_host_lead_s=lambda _: host_lead_s,
        get_sensor_lead_s=lambda _: sensor_lead_s,
    )
    assert faults[0] == faults[-1] == expected_faults


@pytest.mark.parametrize("is_host_time", [True, False])
def test_source_of_the_timestamps_is_known_through_every_step_of_the_host_clock(is_host_time):
    def get_lead_s(time):
        return (-600, 0.4, 3600, -0.4, 5, -1e6)[int(time // 7)]

    states = run_monitor(
        Signal(40).build_blocks(), STDIN, get_lead_s, lambda time: get_lead_s(time) * is_host_time
    )
    assert {monitor.is_host_time(now, error_s) for monitor, now, error_s in states} == {is_host_time}


@pytest.mark.parametrize("value", [9.81, np.nan])
def test_sensor_that_repeats_a_value_in_single_samples_is_stalled(value):
    signal = Signal(12)
    signal.samples[:, 100:] = value
    *_, (monitor, _, _) = run_monitor(signal.build_blocks(sample_count=1))
    assert monitor.state == "stalled"
