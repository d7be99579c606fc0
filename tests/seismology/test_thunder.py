"""The automatic cancellation of an alert from sound, which keeps triggering further sites."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection import cancellation
from benchmarks.detection.common import build_city
from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import list_updated_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, generate_case, move_quake
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake


@pytest.mark.parametrize("seed", [1, 3])
def test_false_alert_from_thunder_is_cancelled(seed):
    delays_s = cancellation.run_case("thunder", 1000, "citywide", True, seed)
    assert delays_s
    assert None not in delays_s


@pytest.mark.parametrize("delay_s", [-1.0, 3.0])
def test_alert_from_thunder_is_not_cancelled_if_a_quake_is_among_its_picks(delay_s):
    city, rng = build_city(1000, "citywide", 1), np.random.default_rng(1)
    quake = replace(draw_quake(city, 1, EVENT_TIME + delay_s), magnitude=3.5)
    truth = generate_quake_picks(rng, city, move_quake(quake, city.projection, 0.0, 0.0), Crust())
    picks = merge_batches([generate_case("thunder", city, 1).picks, truth.p_picks, truth.later_picks])
    with cancellation.force_false_alerts():
        alerts = Replay(StationTable.from_stations(city.stations)).process_picks(
            list_updated_picks(rng, picks), [LivenessChange(cancellation.END_TIME, 0, True)]
        )
        assert {alert.status for alert in alerts} == {"active"}
