"""Strong shaking always alarms, and no wide alarm sounds without shaking, whatever the detector concludes."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.mesh.roles import district_view
from quakemesh.protocol.messages import ShakingReport
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import AmplitudeUpdate, PhaseHint, ShakingPeak, Trigger
from quakemesh.simulation.scenario import QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput
from support.mesh.harness import FIRST_P_S, ScriptedCluster

SMALL_QUAKE = QuakeSpec(FIRST_P_S, magnitude=3.0)


def build_cluster(quake, duration_s=20.0, node_count=30):
    return ScriptedCluster(duration_s, [quake], node_count=node_count, layout="district")


def edit_detections(monkeypatch, edit):
    class EditedDetector(Detector):
        def evaluate(self, now):
            evaluation = super().evaluate(now)
            return evaluation._replace(detections=edit(evaluation.detections, now - START_TIME))

    monkeypatch.setattr(district_view, "Detector", EditedDetector)


def list_alerts(cluster):
    return [item.alert for item in cluster.get_node(cluster.ordinary_nodes[0]).list_trusted_certificates()]


def measure_alarmed_share(cluster, nodes=None):
    stations, nodes = cluster.roster.stations, nodes or cluster.nodes
    area = b"".join(
        alert.get_alarm_area() for alert in list_alerts(cluster) if alert.is_live(cluster.wall_time)
    )
    return np.mean(compute_area_intensity(area, stations.latitude[nodes], stations.longitude[nodes]) >= 4)


def schedule_shaking(cluster, time_s, amplitude, frequency_hz=4.0):
    for node in cluster.nodes:
        arrival_s = time_s + 0.01 * node
        outputs = [PickerOutput(arrival_s + 0.05, Trigger(arrival_s, amplitude / 2, 0.8, 4.0, PhaseHint.S))]
        for duration_s in (0.25, 0.5, 1.0, 2.0, 3.0):
            update = AmplitudeUpdate(arrival_s, duration_s, amplitude, amplitude, frequency_hz, amplitude / 2)
            outputs.append(PickerOutput(arrival_s + duration_s, update))
        cluster.schedule_picker_outputs(node, outputs)


def set_magnitudes(detections, magnitude):
    return [replace(item, solution=replace(item.solution, magnitude=magnitude)) for item in detections]


def test_large_quake_that_the_detector_takes_for_a_small_one_alarms_within_2_s(monkeypatch):
    edit_detections(monkeypatch, lambda detections, _: set_magnitudes(detections, 2.5))
    cluster = build_cluster(QuakeSpec(FIRST_P_S, magnitude=6.5))
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 2)
    assert measure_alarmed_share(cluster) == 1


def test_small_quake_that_the_detector_takes_for_a_large_one_alarms_nobody(monkeypatch):
    edit_detections(monkeypatch, lambda detections, _: set_magnitudes(detections, 6.5))
    cluster = ScriptedCluster(20.0, [replace(SMALL_QUAKE, magnitude=2.8)], node_count=100)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 6)
    assert [alert.solution.magnitude for alert in list_alerts(cluster)] == [6.5]
    assert measure_alarmed_share(cluster) < 0.1


@pytest.mark.parametrize("delay_s", [12, 26, 70])
def test_shaking_that_the_detector_absorbs_widens_the_earlier_event_with_fresh_evidence(monkeypatch, delay_s):
    edit_detections(monkeypatch, lambda detections, time_s: detections if time_s < FIRST_P_S + 8 else [])
    cluster = ScriptedCluster(FIRST_P_S + delay_s + 5, [replace(SMALL_QUAKE, magnitude=3.4)])
    cluster.start_sensors()
    schedule_shaking(cluster, FIRST_P_S + delay_s, 1.5)
    cluster.run_until(FIRST_P_S + 8)
    assert len(cluster.get_event_ids()) == 1
    assert measure_alarmed_share(cluster) < 0.3
    cluster.run_until(FIRST_P_S + delay_s + 3)
    assert measure_alarmed_share(cluster) == 1
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.parametrize("delay_s", [40, 90])
def test_aftershock_that_the_detector_absorbs_sounds_again_after_the_first_alarm(monkeypatch, delay_s):
    edit_detections(monkeypatch, lambda detections, time_s: detections if time_s < FIRST_P_S + 8 else [])
    cluster = ScriptedCluster(FIRST_P_S + delay_s + 10, [QuakeSpec(FIRST_P_S, magnitude=6.0)])
    cluster.start_sensors()
    schedule_shaking(cluster, FIRST_P_S + delay_s, 0.5)
    cluster.run_until(FIRST_P_S + delay_s + 3)
    assert measure_alarmed_share(cluster) > 0.9
    cluster.run_for(5)
    assert cluster.get_warning_counts() == {2}
    assert set(cluster.get_statuses(cluster.gateways[0]).values()) == {"active"}


@pytest.mark.parametrize(("frequency_hz", "expected_count"), [(4.0, 1), (13.0, 0)], ids=["quake", "machine"])
def test_strong_shaking_that_the_detector_refuses_gets_an_event(monkeypatch, frequency_hz, expected_count):
    edit_detections(monkeypatch, lambda *_: [])
    cluster = build_cluster(SMALL_QUAKE)
    schedule_shaking(cluster, FIRST_P_S, 1.5, frequency_hz)
    cluster.run_until(FIRST_P_S + 3)
    assert measure_alarmed_share(cluster) == len(cluster.get_event_ids()) == expected_count


def test_shaking_before_a_cancellation_starts_no_second_event():
    cluster = build_cluster(QuakeSpec(FIRST_P_S, magnitude=6.5), duration_s=45)
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(12)
    cluster.cancel_event(event_id)
    cluster.run_until(45)
    assert cluster.get_statuses(cluster.gateways[0]) == {event_id: "cancelled"}


@pytest.mark.parametrize(("sender_count", "is_alarmed"), [(1, False), (2, True)])
def test_shaking_needs_two_associators(sender_count, is_alarmed):
    cluster = ScriptedCluster(20.0, [replace(SMALL_QUAKE, magnitude=3.4)])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 2)
    station = cluster.plan.world.stations[0]
    peak = ShakingPeak(station.latitude, station.longitude, 1.0, 2.0, 4.0, START_TIME + FIRST_P_S + 1, True)
    for sender in cluster.list_holders("associator")[:sender_count]:
        for member in cluster.committee:
            cluster.get_node(sender)._channel.send(
                member, ShakingReport(round(cluster.wall_time * 1000), (peak,))
            )
    cluster.run_for(3)
    assert (measure_alarmed_share(cluster) > 0.5) == is_alarmed


def schedule_patch(cluster, time_s, is_quake):
    """Return four adjacent nodes whose shaking is strong 4 s after their picks. All nodes feel a quake."""
    stations = cluster.roster.stations
    offsets = np.hypot(stations.latitude - stations.latitude[0], stations.longitude - stations.longitude[0])
    patch = list({stations.site_index[node]: node for node in offsets.argsort().tolist()}.values())[:4]
    for node in cluster.nodes if is_quake else patch:
        arrival_s = time_s + 0.001 * node
        outputs = [PickerOutput(arrival_s + 0.05, Trigger(arrival_s, 0.1, 0.8, 14.0, PhaseHint.S))]
        # A dense cell omits the update at 4 s unless it is urgent, which its level alone does not make it.
        for duration_s, peak in [(1.0, 0.1), *[(4.0, 0.39)] * (node in patch)]:
            update = AmplitudeUpdate(arrival_s, duration_s, peak, peak, 14.0, 0.45 * peak)
            outputs.append(PickerOutput(arrival_s + duration_s, update))
        cluster.schedule_picker_outputs(node, outputs)
    return patch


UNEXPLAINED_PATCH = pytest.mark.xfail(
    reason="a patch of an undetected quake resembles thunder", strict=True, raises=AssertionError
)


@pytest.mark.parametrize(
    ("delay_s", "is_quake"),
    [(2, True), (12, False), pytest.param(12, True, marks=UNEXPLAINED_PATCH)],
    ids=["soft ground", "bus after the waves", "undetected aftershock"],
)
def test_patch_of_strong_shaking_alarms_only_in_a_quake(monkeypatch, delay_s, is_quake):
    edit_detections(monkeypatch, lambda detections, time_s: detections if time_s < FIRST_P_S + 1.5 else [])
    cluster = build_cluster(replace(SMALL_QUAKE, magnitude=2.2, depth_km=14.0), duration_s=40, node_count=210)
    cluster.start_sensors()
    patch = schedule_patch(cluster, FIRST_P_S + delay_s, is_quake)
    cluster.run_until(FIRST_P_S + delay_s + 4)
    assert (len(cluster.get_event_ids()), measure_alarmed_share(cluster)) == (1, 0)
    cluster.run_for(1)
    assert measure_alarmed_share(cluster, patch) == is_quake


def count_level_reports(cluster, node, time_s):
    """Return how many datagrams `node` sends for a rise of its level between two amplitude updates."""
    cluster.run_until(time_s)
    host = cluster.hosts[node]
    host.report_picker_output(Trigger(time_s - 0.5, 0.01, 0.8, 6.0, PhaseHint.P))
    host.report_picker_output(update := AmplitudeUpdate(time_s - 0.5, 0.5, 0.02, 0.02, 6.0))
    datagrams = cluster.record_datagrams(node)
    host.report_picker_output(replace(update, level=1.0))
    return len(datagrams)


def test_node_reports_a_level_at_once_only_while_it_can_widen_the_alarm():
    cluster = ScriptedCluster(20.0, [QuakeSpec(FIRST_P_S, magnitude=6.5)])
    first_node, second_node = cluster.ordinary_nodes[:2]
    cluster.start_sensors(set(cluster.nodes) - {first_node, second_node})
    assert count_level_reports(cluster, first_node, FIRST_P_S - 5) == 3
    assert count_level_reports(cluster, second_node, FIRST_P_S + 7) == 0
    assert measure_alarmed_share(cluster) == 1


def test_failed_leader_delays_a_wider_area_no_longer_than_a_first_alert(monkeypatch):
    edit_detections(monkeypatch, lambda detections, time_s: detections if time_s < FIRST_P_S + 2 else [])
    cluster = ScriptedCluster(20.0, [replace(SMALL_QUAKE, magnitude=3.4)])
    cluster.start_sensors()
    schedule_shaking(cluster, FIRST_P_S + 3, 1.5)
    cluster.run_until(FIRST_P_S + 3.4)
    (certificate,) = cluster.get_node(cluster.gateways[0]).list_trusted_certificates()
    cluster.hosts[certificate.ballot.leader].kill()
    cluster.run_for(1.3)
    assert measure_alarmed_share(cluster) > 0.9
