import subprocess
import sys

import pytest
from msgspec.structs import replace

from quakemesh.simulation.checker.geometry import Geometry
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import Outage, Partition
from quakemesh.simulation.checker.measurements import measure_latencies, summarize_values
from tests.checker.histories import EAST, build_partitioned_history, build_silent_history


def list_qualifying_nodes(history):
    return [qualification.node_index for qualification in GroundTruth(history).quakes[0].qualifications]


def test_qualifying_pick_is_the_first_to_complete_three_sites():
    assert list_qualifying_nodes(build_silent_history()) == [3]
    assert list_qualifying_nodes(build_silent_history(range(8), "aaaabbcd")) == [6]


@pytest.mark.parametrize(("delay_s", "expected"), [(0.7, [3]), (0.8, [4])])
def test_qualifying_pick_fits_one_wave_with_the_other_three(delay_s, expected):
    history = build_silent_history([0, 3, 4, 0.6, 14])
    history.quakes[0].p_arrival_times[3] += 0.3
    history.picks[3].true_arrival_time += 0.3 + delay_s
    assert list_qualifying_nodes(history) == expected


def test_third_node_of_a_site_can_complete_the_quorum():
    geometry = Geometry(build_silent_history([0, 0, 0, 0.6, 3, 9], "aaabcd").stations)
    arrival_times = dict(enumerate([0.0, 0.0, 1.0, 1.2, 1.2, 1.3]))
    assert geometry.find_quorum(5, range(5), arrival_times) == [5, 0, 1, 4]
    arrival_times[4] = 1.6
    assert geometry.find_quorum(5, range(5), arrival_times) == [5, 2, 3, 4]


def test_unreachable_nodes_do_not_qualify():
    history = build_silent_history()
    history.outages.append(Outage("n1", "offline", 100.2, 110.0))
    assert list_qualifying_nodes(history) == [4]


@pytest.mark.parametrize(("kind", "expected"), [("offline", [3]), ("kill", [4])])
def test_pick_counts_after_a_reconnection_but_not_after_a_restart(kind, expected):
    history = build_silent_history()
    history.outages.append(Outage("n1", kind, 100.15, 100.25))
    assert list_qualifying_nodes(history) == expected


def test_each_side_has_its_own_qualifying_pick():
    history = build_silent_history()
    history.partitions.append(Partition([EAST], 50.0, 120.0))
    assert list_qualifying_nodes(history) == [3, 9]


@pytest.mark.parametrize(
    ("positions_km", "expected"),
    [
        ([0, 0.1, 0.2, 1.9], False),
        ([0, 0.1, 0.2, 2.1], True),
        ([0, 5, 10], False),
        ([0, 6, 12, 18, 24], False),
    ],
)
def test_alert_is_expected_only_with_enough_neighbors(positions_km, expected):
    history = build_silent_history(positions_km)
    history.quakes = [replace(history.quakes[0], magnitude=4.5)]
    assert GroundTruth(history).quakes[0].expect_alert is expected


def test_latencies_are_measured_from_ground_truth():
    truth = GroundTruth(build_partitioned_history(merge_time=127.0))
    latencies = measure_latencies(truth, truth.quakes[0])
    assert latencies["first_p_to_alert"] == 0.8
    assert latencies["qualifying_pick_to_alert"] == 0.6
    assert latencies["heal_to_last_merge"] == 7.0


def test_percentiles_use_the_nearest_rank():
    assert summarize_values([None, *range(1, 101)]) == {
        "count": 100,
        "p50": 50,
        "p90": 90,
        "p99": 99,
        "max": 100,
    }
    assert summarize_values([]) == {"count": 0}


def test_checker_imports_none_of_the_logic_that_it_judges():
    program = "import sys, quakemesh.simulation.checker.check; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    imported = {
        name
        for name in modules
        if name.startswith("quakemesh.") and name.count(".") > 1 and "checker" not in name
    }
    assert imported == {"quakemesh.seismology.types", "quakemesh.formats.timestamps"}
