"""A quake neither waits for nodes that it has destroyed, nor takes the shaking of another source."""

import numpy as np
import pytest

from benchmarks.quakes.identity import generate_case, list_faults, replay_case
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.tracking.site_records import SiteRecords
from quakemesh.seismology.types import Observation
from tests.seismology.networks import ORIGIN_TIME, draw_stations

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
