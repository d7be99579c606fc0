"""Nodes that pick more often than ground motion explains."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.association.chatter import MUTE_DURATION_S
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import (
    ORIGIN_TIME,
    build_stations,
    draw_stations,
    observe_wave,
    stream_observations,
)


@pytest.fixture
def sites():
    """Node 0 has its own site, and nodes 1 and 2 share one."""
    return SiteMap(build_stations([(0, 0), (5, 0), (5, 0)], [0, 1, 1]), np.arange(3))


def build_pick(node, offset_s, duration_s=0.0):
    return Observation(node, ORIGIN_TIME + offset_s, 0.1, 0.8, duration_s, 0.1, frequency_hz=10.0)


def add_picks(picks, node, offsets_s, is_claimed=False):
    for offset_s in offsets_s:
        for duration_s in (0.0, 0.25, 0.25, 0.5):
            picks.add_observation(build_pick(node, offset_s, duration_s))
        rows = picks.admit_rows(ORIGIN_TIME + offset_s + 0.5)
        if is_claimed:
            picks.claim_rows(np.array(rows), 1)


@pytest.mark.parametrize(
    ("offsets_s", "is_claimed", "expected_row_count"),
    [
        ([0, 0.2, 0.4], False, 0),
        ([0, 3, 6, 9], False, 0),
        ([0, 2, 3.5], False, 3),
        ([0, 2, 4, 6, 8], True, 5),
    ],
    ids=["within the holdoff", "every 3 s", "noise, P and S", "explained by quakes"],
)
def test_chattering_node_loses_its_picks_and_its_liveness(sites, offsets_s, is_claimed, expected_row_count):
    picks = PickBuffer(sites)
    add_picks(picks, 0, offsets_s, is_claimed)
    assert len(picks.times) == expected_row_count
    assert sites.is_live[sites.get_site(0)] == (expected_row_count > 0)


@pytest.mark.parametrize(("hints", "is_live"), [("PSPS", True), ("PSSSS", False), ("SSSS", False)])
def test_p_and_s_of_one_quake_count_once_although_their_hints_arrive_late(sites, hints, is_live):
    picks = PickBuffer(sites)
    for index, name in enumerate(hints):
        signed_pick = build_pick(0, 2.2 * index)
        picks.add_observation(signed_pick)
        picks.add_observation(replace(signed_pick, phase_hint=PhaseHint[name]))
        picks.admit_rows(signed_pick.arrival_time + 0.5)
    assert sites.is_live[sites.get_site(0)] == is_live
    assert picks.phase_hints.tolist() == [PhaseHint[name] for name in hints if is_live]


@pytest.mark.parametrize(("picking_count", "expected_muted_count"), [(5, 0), (3, 0), (2, 2)])
def test_undetected_swarm_mutes_only_a_minority(picking_count, expected_muted_count):
    sites = SiteMap(build_stations([(0, 0), (3, 0), (0, 3), (-3, 0), (0, -3)]), np.arange(5))
    picks = PickBuffer(sites)
    for offset_s in range(0, 120, 5):
        for node in range(picking_count):
            add_picks(picks, node, [offset_s + 0.1 * node])
    assert len(sites.muted_nodes) == expected_muted_count


def test_other_node_of_the_site_still_counts(sites):
    picks = PickBuffer(sites)
    picks.add_observation(build_pick(2, 0.1))
    add_picks(picks, 1, [0, 0.2, 0.4])
    assert picks.get_all_observations(np.arange(len(picks.times))) == [build_pick(2, 0.1)]
    assert sites.is_live.all()


def test_node_counts_again_only_after_it_has_stopped(sites):
    picks = PickBuffer(sites)
    add_picks(picks, 0, [0, 0.2, 0.4, 20, 40, 60])
    assert (len(picks.times), sites.live_site_count) == (0, 1)
    picks.admit_rows(ORIGIN_TIME + 61 + MUTE_DURATION_S)
    add_picks(picks, 0, [62 + MUTE_DURATION_S])
    assert (len(picks.times), sites.live_site_count) == (1, 2)


@pytest.mark.parametrize("seed", range(4))
def test_ten_chattering_nodes_at_the_epicenter_neither_raise_nor_hide_a_detection(seed):
    stations, rng = draw_stations(80, 30.0), np.random.default_rng(seed)
    wave = observe_wave(stations)
    chatter = [
        build_pick(item.node_index, offset_s)
        for item in wave[:10]
        for offset_s in rng.uniform(-4, 6, 30).tolist()
    ]
    assert stream_observations(Detector(stations, np.arange(80)), chatter) == []
    (detection,) = stream_observations(Detector(stations, np.arange(80)), chatter + wave[10:])
    assert set(detection.observations) == set(wave[10:])


@pytest.mark.parametrize("quiet_s", [MUTE_DURATION_S + 1, 90, 3600, 86_400, -3600])
def test_first_pick_after_a_mute_counts_although_nothing_was_evaluated_since(sites, quiet_s):
    picks = PickBuffer(sites)
    add_picks(picks, 0, [0, 0.2, 0.4])
    picks.add_observation(pick := build_pick(0, 1 + quiet_s))
    rows = picks.admit_rows(pick.arrival_time + 0.1)
    assert picks.get_all_observations(np.array(rows)) == [pick]
    assert sites.is_live.all()


def test_pick_from_before_a_quiet_period_is_no_repeat(sites):
    picks = PickBuffer(sites)
    add_picks(picks, 0, [0, 3600])
    assert picks.chatter.count_suspects(ORIGIN_TIME + 3600.5, includes_any_repeat=True) == 0


def test_two_noisy_nodes_do_not_suspend_the_detection_of_a_wave_at_nine_others():
    town_km = np.random.default_rng(0).uniform(-3, 3, (9, 2))
    stations = build_stations([*town_km, *(town_km + np.array([40, 0]))])
    noise = [build_pick(node, offset_s) for node in (9, 13) for offset_s in (-27, -18, -9, 0)]
    wave = [item for item in observe_wave(stations, amplitude=0.3) if item.node_index < 9]
    assert len(stream_observations(Detector(stations, np.arange(18)), noise + wave)) == 1
