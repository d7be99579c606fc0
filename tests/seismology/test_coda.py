"""Noise in the coda of a quake, picked from the sum of both waveforms. These seeds were not fitted."""

import pytest

from benchmarks.decision.evaluate import FIRST_TEST_SEED, run_seed
from benchmarks.quakes import identity
from quakemesh.seismology.settings import DEFAULT_SETTINGS


@pytest.mark.parametrize(
    ("case_set", "seed"), [("overlaps", 24), ("overlaps", 57), ("coda-noise", 3), ("coda-noise", 8)]
)
def test_noise_in_a_coda_is_no_second_quake(case_set, seed):
    outcomes = [
        item for item in run_seed(DEFAULT_SETTINGS, case_set, FIRST_TEST_SEED + seed) if item.is_noise
    ]
    assert outcomes
    assert [item for item in outcomes if item.latency_s is not None] == []


def test_sites_that_a_coda_masks_are_no_observers_against_the_next_quake():
    assert "missed" not in {name for _, name in identity.run_seed("swarm", (10, 150), 17)[1]}


def test_first_quake_does_not_absorb_a_diffuse_second_one():
    assert identity.run_seed("sequence", (8, 80), 7_700_106)[1] == [(0, "due"), (1, "due")]


def test_aftershock_in_the_coda_of_a_large_quake_gets_its_own_id_in_time():
    assert identity.run_seed("aftershock", (8, 80), 7_700_012)[1] == [(0, "due"), (1, "due")]


def test_second_quake_3_s_after_the_first_in_a_city_gets_its_own_id_in_time():
    assert identity.run_seed("pair", (300, 3000), 7_800_008)[1] == [(0, "due"), (1, "due")]
