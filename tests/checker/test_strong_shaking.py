"""The verdict that strong shaking always alarms, and the ground truth that it reads."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone, compute_area_intensity, merge_areas
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import Exemption, Outage, Partition, TrueShaking
from quakemesh.simulation.checker.strong_shaking import (
    ALARM_INTENSITY,
    STRONG_INTENSITY,
    check_strong_shaking,
    compute_alarm_mask,
)
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from quakemesh.simulation.true_shaking import compute_true_shaking
from quakemesh.simulation.virtual.cluster import VirtualCluster
from tests.checker.histories import build_alert, build_silent_history, deliver_alert

UNALARMED = {"unalarmed_receiver": 1}


def build_area(radius_km):
    return build_zone(0.0, 0.0, np.where(radius_km >= ZONE_DISTANCES_KM, 5.0, 1.0))


def build_shaken_history(strong_nodes=range(12), delay_s=2.0, **options):
    """All 12 nodes shake at the alarm's level `delay_s` after their P wave. All except n5 are alarmed."""
    history = build_silent_history(**options)
    shaking = TrueShaking(dict.fromkeys(range(12), delay_s), dict.fromkeys(strong_nodes, delay_s))
    history.quakes = [replace(history.quakes[0], shaking=shaking)]
    for station in history.stations:
        if station.node_id != "n5":
            deliver_alert(history, build_alert(history, alarm_area=build_area(50)), 101.0, station.node_id)
    return history


def count_violations(history):
    return check_strong_shaking(GroundTruth(history)).violation_counts


@pytest.mark.parametrize(
    ("time", "fields", "expected"),
    [
        (105.9, {}, {}),
        (105.9, {"event_id": "another"}, {}),
        (106.1, {}, {"slow_alarm": 1}),
        (109.1, {}, {"late_alarm": 1}),
        (101.0, {"alarm_area": build_area(3)}, UNALARMED),
        (101.0, {"status": "cancelled"}, UNALARMED),
        (101.0, {"drill": True}, UNALARMED),
        (130.1, {}, UNALARMED),
    ],
    ids=["in time", "another ID", "slow", "late", "small area", "cancelled", "drill", "expired"],
)
def test_only_a_live_version_that_covers_the_receiver_alarms_it(time, fields, expected):
    history = build_shaken_history()
    deliver_alert(history, build_alert(history, **{"alarm_area": build_area(50)} | fields), time)
    assert count_violations(history) == expected


def test_checker_reads_an_area_as_receivers_do():
    rng = np.random.default_rng(1)
    positions = rng.uniform((-36, -124), (-30, -118), (2000, 2))
    stations = [Station("node", "site", *position, 0.0) for position in positions.tolist()]
    area = merge_areas(
        *(build_zone(*center, np.linspace(rng.uniform(5, 9), 1, 14)) for center in positions[:8])
    )
    expected = (compute_area_intensity(area, *positions.T) >= ALARM_INTENSITY).tolist()
    assert 100 < sum(expected) < 1900
    assert compute_alarm_mask(build_alert(build_silent_history(), alarm_area=area), stations) == expected


def test_deadline_follows_shaking_that_grows_slowly():
    history = build_shaken_history(delay_s=20.0)
    deliver_alert(history, build_alert(history, alarm_area=build_area(0)), 101.0)
    assert count_violations(history) == UNALARMED
    deliver_alert(history, build_alert(history, version=2, alarm_area=build_area(50)), 123.0)
    assert count_violations(history) == {}


@pytest.mark.parametrize(("interval_s", "expected"), [(12, {}), (46, {"unalarmed_receiver": 12})])
def test_alarm_for_an_earlier_quake_serves_only_while_it_lasts(interval_s, expected):
    history = build_shaken_history()
    deliver_alert(history, build_alert(history, alarm_area=build_area(50)), 101.0)
    (quake,) = history.quakes
    times = [time + interval_s for time in quake.p_arrival_times]
    history.quakes.append(replace(quake, origin_time=quake.origin_time + interval_s, p_arrival_times=times))
    assert count_violations(history) == expected


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"strong_nodes": [3, 4, 6, 7]}, UNALARMED),
        ({"strong_nodes": [4, 5, 6]}, {}),
        ({"strong_nodes": [0, 5, 10, 11]}, {}),
        ({"site_ids": "aaaaaabbbbbb"}, {}),
        ({"positions_km": [index / 20 for index in range(12)]}, UNALARMED),
    ],
    ids=["half of the neighbors", "three nodes", "scattered sites", "two sites", "compact"],
)
def test_alarm_is_due_where_a_quorum_of_the_nearest_sites_shakes_strongly(options, expected):
    assert count_violations(build_shaken_history(**options)) == expected


def list_other_ids(*kept_nodes):
    return [f"n{index}" for index in range(12) if index not in kept_nodes]


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        (
            {"outages": [Outage(item, "kill", 102.0, 300.0) for item in list_other_ids(0, 5, 10, 11)]},
            UNALARMED,
        ),
        ({"outages": [Outage(item, "kill", 102.0, 300.0) for item in list_other_ids(0, 5, 11)]}, {}),
        ({"outages": [Outage("n5", "offline", 102.0, 300.0)]}, {}),
        ({"partitions": [Partition([list_other_ids(3, 4, 5, 6)], 50.0, 300.0)]}, UNALARMED),
        ({"partitions": [Partition([list_other_ids(4, 5, 6)], 50.0, 300.0)]}, {}),
        ({"exemptions": [Exemption(item, 0.0, 300.0) for item in list_other_ids(4, 5, 6)]}, {}),
        ({"stalled_sensor_node_ids": set(list_other_ids(4, 5, 6))}, {}),
        ({"stalled_sensor_node_ids": {"n5"}}, UNALARMED),
        ({"end_time": 105.0}, {}),
    ],
)
def test_only_connected_sensors_make_an_alarm_due(faults, expected):
    assert count_violations(replace(build_shaken_history(), **faults)) == expected


@pytest.mark.parametrize(
    ("connected_nodes", "expected"), [((3, 4, 5, 6), {}), ((3, 4, 5, 6, 7), UNALARMED)], ids=["four", "five"]
)
def test_only_four_nodes_whose_picks_fit_no_wave_excuse_an_alarm(connected_nodes, expected):
    history = build_shaken_history()
    history.partitions.append(Partition([list_other_ids(*connected_nodes)], 50.0, 300.0))
    observed = history.picks[6]
    history.picks[6] = replace(observed, pick=replace(observed.pick, arrival_time=104.0), emitted_time=104.1)
    assert count_violations(history) == expected


@pytest.mark.parametrize(("cancelled_ids", "expected"), [([], UNALARMED), (["a"], {})])
def test_only_the_operators_cancellation_excuses_an_alarm(cancelled_ids, expected):
    history = replace(build_shaken_history(), cancelled_event_ids=cancelled_ids)
    deliver_alert(history, build_alert(history, version=2, status="cancelled"), 102.0)
    assert count_violations(history) == expected


@pytest.mark.parametrize(("outages", "expected"), [([], UNALARMED), ([Outage("g", "kill", 99.0, 300.0)], {})])
def test_subscriber_is_judged_at_its_home_while_it_has_a_gateway(outages, expected):
    history = replace(
        build_shaken_history(),
        subscriber_homes={"s": "n2"},
        subscriber_gateways={"s": ["g"]},
        outages=outages,
    )
    deliver_alert(history, build_alert(history, alarm_area=build_area(50)), 101.0)
    assert count_violations(history) == expected


@pytest.mark.parametrize("finite_rupture", [False, True])
def test_true_shaking_agrees_with_the_samples_that_nodes_get(finite_rupture):
    scenario = Scenario(40, quakes=(QuakeSpec(5.0, 5.3, finite_rupture=finite_rupture),))
    world = SyntheticWorld(scenario, 20, "citywide", 1, 0.0)
    (shaking,) = compute_true_shaking(world)
    assert 0 < len(shaking.strong_delays_s) < len(shaking.alarm_delays_s) < 20
    for node, p_time in enumerate(world.true_quakes[0].p_arrival_times):
        block = next(world.generate_blocks(node, 0.0, 40.0, lambda: ([], [])))
        samples = np.array([block.east, block.north])
        samples -= np.median(samples, axis=1, keepdims=True)
        intensities = np.maximum.accumulate(compute_intensity(np.abs(samples).max(axis=0)))
        for level, delays_s in (
            (ALARM_INTENSITY, shaking.alarm_delays_s),
            (STRONG_INTENSITY, shaking.strong_delays_s),
        ):
            index = round(100 * (p_time + delays_s[node])) if node in delays_s else 0
            assert intensities[index - 1] < level + 0.25
            assert node not in delays_s or intensities[index] > level - 0.25


def test_verdict_of_a_virtual_run_depends_on_the_areas_that_nodes_received():
    scenario = Scenario(20, LinkSpec(), (QuakeSpec(6.0, 6.0),))
    cluster = VirtualCluster(Plan(RunSettings(scenario, 12, "citywide", 1, subscriber_count=0)))
    verdict = check_strong_shaking(cluster.run_scenario().truth)
    assert (verdict.passed, verdict.checked_count) == (True, 12)
    history = cluster.history
    history.receipts = [replace(item, alert=replace(item.alert, alarm_area=b"")) for item in history.receipts]
    assert count_violations(history).keys() == {"unalarmed_receiver"}
