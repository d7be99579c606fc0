"""Three of five sensors begin to deliver random samples at one instant, and a door slams at a fourth."""

import numpy as np
import pytest

from benchmarks.quakes.accuracy import list_file_picks
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, StationTable
from quakemesh.simulation.accelerograms.picking import convert_outputs, sort_picks
from quakemesh.simulation.city import generate_city_in_area
from support.catalog.measured_cases import review_case

STATIONS = generate_city_in_area(5, 60.0, seed=0).stations


@pytest.fixture(scope="module")
def picks():
    rng, picks = np.random.default_rng(0), []
    samples = rng.normal(0, 0.003, (5, 3, 4000))
    samples[:3, :, 2000:] += rng.uniform(-2, 2, (3, 3, 2000))
    samples[3, :, 1950:1990] += rng.normal(0, 0.1, (3, 40)) * np.exp(-np.arange(40) / 15)
    for node, axes in enumerate(samples.tolist()):
        outputs = Picker().iterate_outputs(SampleBlock(0.0, 100.0, *axes))
        picks += convert_outputs(node, ((count / 100, output) for count, output in outputs))
    assert {pick.observation.node_index for pick in picks} == {0, 1, 2, 3}
    return sort_picks(picks)


def test_neither_the_live_detector_nor_the_review_finds_a_quake(picks, tmp_path):
    assert not list(replay_picks(StationTable.from_stations(STATIONS), picks))
    assert not review_case(tmp_path, STATIONS, picks)


@pytest.mark.xfail(reason="without updates, the four picks fit a wave", strict=True, raises=AssertionError)
def test_replay_of_a_plain_picks_file_finds_no_quake(picks):
    assert not list(replay_picks(StationTable.from_stations(STATIONS), list_file_picks(picks)))
