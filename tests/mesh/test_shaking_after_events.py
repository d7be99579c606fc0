"""No state of an earlier event silences strong shaking that the detector misses."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.types import AmplitudeUpdate, PhaseHint, Trigger
from quakemesh.simulation.checker.strong_shaking import compute_alarm_mask
from quakemesh.simulation.scenario import QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from tests.mesh.test_observed_shaking import SMALL_QUAKE, edit_detections, measure_alarmed_share

LARGE_QUAKE = QuakeSpec(FIRST_P_S, magnitude=5.6)
UNFELT_QUAKE = replace(SMALL_QUAKE, magnitude=2.2, depth_km=14.0)


def build_cluster(quake, node_count=16):
    cluster = ScriptedCluster(150.0, [quake], node_count=node_count, layout="district")
    cluster.start_sensors()
    return cluster


def schedule_slow_picks(cluster, time_s, amplitude, nodes=None, frequency_hz=4.0):
    """The picks have no onset, so the detector ignores them."""
    for node in nodes or cluster.nodes:
        trigger = Trigger(time_s + 0.001 * node, amplitude, 0.0, frequency_hz, PhaseHint.S)
        outputs = [PickerOutput(trigger.arrival_time + 0.05, trigger)]
        for duration_s in (0.25, 0.5, 1.0, 2.0, 3.0):
            update = AmplitudeUpdate(
                trigger.arrival_time, duration_s, amplitude, amplitude, frequency_hz, amplitude / 2
            )
            outputs.append(PickerOutput(trigger.arrival_time + duration_s, update))
        cluster.schedule_picker_outputs(node, outputs)


def schedule_patch(cluster, time_s, frequency_hz):
    """Return five adjacent nodes that shake strongly, while all others feel the quake."""
    stations = cluster.roster.stations
    offsets = np.hypot(stations.latitude - stations.latitude[0], stations.longitude - stations.longitude[0])
    patch = list({stations.site_index[node]: node for node in offsets.argsort().tolist()}.values())[:5]
    schedule_slow_picks(cluster, time_s, 0.5, patch, frequency_hz)
    schedule_slow_picks(cluster, time_s, 0.1, set(cluster.nodes) - set(patch), frequency_hz)
    return patch


def list_alarm_times_s(cluster, node=0):
    """Return when each event first alarmed `node`. A receiver sounds once for each."""
    times_s = {}
    for receipt in cluster.list_receipts(node):
        if (
            receipt.alert.status == "active"
            and compute_alarm_mask(receipt.alert, cluster.history.stations)[node]
        ):
            times_s.setdefault(receipt.alert.event_id, receipt.received_time - START_TIME)
    return list(times_s.values())


def assert_alarm_follows(cluster, time_s, expected_count):
    cluster.run_until(time_s + 3.5)
    alarm_times_s = list_alarm_times_s(cluster)
    assert len(alarm_times_s) == expected_count
    assert alarm_times_s[-1] > time_s


@pytest.mark.parametrize("delay_s", [35, 70])
def test_growing_shaking_after_an_expired_alarm_sounds_again(delay_s):
    cluster = build_cluster(LARGE_QUAKE)
    schedule_slow_picks(cluster, FIRST_P_S + delay_s, 0.5)
    assert_alarm_follows(cluster, FIRST_P_S + delay_s, 2)


def test_shaking_that_continues_renews_its_alert_and_sounds_once():
    cluster = build_cluster(LARGE_QUAKE)
    for delay_s in range(14, 70, 10):
        schedule_slow_picks(cluster, FIRST_P_S + delay_s, 0.5)
    for delay_s in range(17, 70, 10):
        cluster.run_until(FIRST_P_S + delay_s)
        assert measure_alarmed_share(cluster) == 1
    assert len(cluster.get_event_ids()) == 1


def test_quake_that_becomes_strong_after_its_alarm_keeps_its_id():
    cluster = ScriptedCluster(80.0, [LARGE_QUAKE], node_count=16, layout="district")
    # The large quake's first 0.4 s raise the alarm. Its weak shaking then grows without a decay.
    for node in cluster.nodes:
        trigger, *updates = cluster.get_picker_outputs(node)
        arrival_s, outputs = trigger.value.arrival_time, [trigger]
        outputs += [item for item in updates if item.emitted_s < arrival_s + 0.4]
        for duration_s in (1.0, 2.0, 3.0, 6.0, 12.0, 24.0):
            update = AmplitudeUpdate(arrival_s, duration_s, 0.2, 0.2, 4.0, 1.0)
            outputs.append(PickerOutput(arrival_s + duration_s, update))
        cluster.schedule_picker_outputs(node, outputs)
    schedule_slow_picks(cluster, FIRST_P_S + 36, 0.5)
    cluster.run_until(FIRST_P_S + 40)
    assert measure_alarmed_share(cluster) == 1
    assert [time_s < FIRST_P_S + 5 for time_s in list_alarm_times_s(cluster)] == [True]


def test_renewed_alert_serves_no_shaking_that_begins_after_its_alarm():
    cluster = build_cluster(LARGE_QUAKE)
    for delay_s in (14, 24, 34, 56):
        schedule_slow_picks(cluster, FIRST_P_S + delay_s, 0.5)
    cluster.run_until(FIRST_P_S + 56)
    assert measure_alarmed_share(cluster) == 1
    assert_alarm_follows(cluster, FIRST_P_S + 56, 2)


def test_track_of_a_cancelled_quake_blocks_no_later_alarm():
    cluster = build_cluster(replace(SMALL_QUAKE, magnitude=4.1))
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.schedule_call(FIRST_P_S + 8, cluster.cancel_event, event_id)
    schedule_slow_picks(cluster, FIRST_P_S + 15, 0.7)
    cluster.run_until(FIRST_P_S + 15)
    assert (len(cluster.get_event_ids()), measure_alarmed_share(cluster)) == (1, 0)
    assert_alarm_follows(cluster, FIRST_P_S + 15, 2)


def test_shaking_that_grows_out_of_a_cancelled_quake_sounds():
    cluster = ScriptedCluster(60.0, [SMALL_QUAKE], node_count=16, layout="district")
    for delay_s, amplitude in ((0, 0.5), (12, 0.9)):
        schedule_slow_picks(cluster, FIRST_P_S + delay_s, amplitude)
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.schedule_call(FIRST_P_S + 8, cluster.cancel_event, event_id)
    assert_alarm_follows(cluster, FIRST_P_S + 12, 2)


def test_cancellation_of_an_earlier_event_discards_no_other_shaking():
    cluster = build_cluster(LARGE_QUAKE)
    event_id = cluster.run_until_warned(cluster.gateways[0])
    schedule_slow_picks(cluster, FIRST_P_S + 45, 0.7)
    cluster.schedule_call(FIRST_P_S + 45.5, cluster.cancel_event, event_id)
    assert_alarm_follows(cluster, FIRST_P_S + 45, 2)


def test_undetected_shaking_of_intensity_4_5_alarms():
    cluster = ScriptedCluster(30.0, [SMALL_QUAKE], node_count=16, layout="district")
    schedule_slow_picks(cluster, FIRST_P_S, 0.45)
    assert_alarm_follows(cluster, FIRST_P_S, 1)


def test_slow_pick_does_not_restart_the_measurement_of_strong_shaking():
    cluster = ScriptedCluster(30.0, [SMALL_QUAKE], node_count=16, layout="district")
    schedule_slow_picks(cluster, FIRST_P_S, 0.3)
    schedule_slow_picks(cluster, FIRST_P_S + 5, 0.7)
    cluster.run_until(FIRST_P_S + 5)
    assert not cluster.get_event_ids()
    cluster.run_for(1)
    assert measure_alarmed_share(cluster) == 1


def test_patch_between_the_waves_of_an_expired_event_renews_it(monkeypatch):
    def move_source(detections, _):
        return [
            replace(item, solution=replace(item.solution, latitude=item.solution.latitude + 1.5))
            for item in detections
        ]

    edit_detections(monkeypatch, move_source)
    cluster = build_cluster(UNFELT_QUAKE, node_count=120)
    patch = schedule_patch(cluster, FIRST_P_S + 33, frequency_hz=12.0)
    cluster.run_until(FIRST_P_S + 36.5)
    assert (len(cluster.get_event_ids()), measure_alarmed_share(cluster, patch)) == (1, 1)


@pytest.mark.parametrize(("frequency_hz", "expected_share"), [(3.0, 1), (7.0, 0)], ids=["quake", "thunder"])
def test_lasting_patch_needs_no_event(frequency_hz, expected_share):
    cluster = ScriptedCluster(30.0, [SMALL_QUAKE], node_count=30, layout="district")
    patch = schedule_patch(cluster, FIRST_P_S, frequency_hz)
    cluster.run_until(FIRST_P_S + 3.5)
    assert measure_alarmed_share(cluster, patch) == expected_share
