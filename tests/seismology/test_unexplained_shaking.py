"""A quake neither waits for nodes that it has destroyed, nor takes the shaking of another source."""

import numpy as np
import pytest

from benchmarks.quakes.identity import generate_case, list_faults, replay_case
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave import VP_VS_RATIO
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.site_records import SiteRecords
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import ORIGIN_TIME, draw_stations, observe_wave

BOTH_WARN = [(0, "due"), (1, "due")]


@pytest.mark.parametrize(("survivor_share", "expected"), [(0.1, True), (0.9, False)])
def test_decay_is_judged_without_the_nodes_that_failed_during_the_shaking(survivor_share, expected):
    picks = PickBuffer(SiteMap(draw_stations(20, side_km=10), np.arange(20)))
    for node in range(20):
        duration_s, share = (3.0, 1.0) if node < 12 else (12.0, survivor_share)
        picks.add_observation(Observation(node, ORIGIN_TIME + 0.05 * node, 2.0, 0.8, duration_s, 2 * share))
    assert SiteRecords(picks, np.array(picks.admit_rows(ORIGIN_TIME + 14)), ()).has_decayed is expected


@pytest.mark.parametrize("seed", [1036, 1093, 1099])
def test_aftershock_warns_although_the_main_shock_destroyed_nodes(seed):
    case = generate_case("damage", (10, 100), seed)
    assert list_faults(case, replay_case(case)) == BOTH_WARN


@pytest.mark.parametrize("seed", [1010, 1022, 1046, 1061], ids=["uncertain", "located", "claimed", "passing"])
def test_quake_that_coincides_with_the_p_wave_of_a_small_one_in_another_town_gets_its_own_id(seed):
    case = generate_case("towns", (10, 100), seed)
    alerts = replay_case(case)
    assert list_faults(case, alerts) == BOTH_WARN
    first_versions = [alert.solution for alert in alerts if alert.event_id == alerts[0].event_id]
    assert first_versions[-1].magnitude < case.quakes[0].quake.magnitude + 1.0


@pytest.mark.parametrize(("delay_s", "expected_count"), [(10.0, 1), (25.0, 0)], ids=["current", "expired"])
def test_s_wave_in_a_backlog_is_reported_only_while_its_p_wave_could_be(delay_s, expected_count):
    stations = draw_stations(30, side_km=15)
    detector = Detector(stations, np.arange(30))
    p_picks = observe_wave(stations, (25.0, 0.0, 8.0))
    s_times = [ORIGIN_TIME + VP_VS_RATIO * (item.arrival_time - ORIGIN_TIME) for item in p_picks]
    for item, time in zip(p_picks, s_times, strict=True):
        detector.add_observation(
            Observation(item.node_index, time, 0.3, 0.8, 1.0, 0.3, 4.0, 0.05, PhaseHint.S)
        )
    assert len(detector.evaluate(min(s_times) + delay_s + 1).detections) == expected_count
