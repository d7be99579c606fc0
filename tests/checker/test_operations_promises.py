"""The checks of the operations campaign that need no running network."""

import math
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.operations.catalog_state import CatalogState
from benchmarks.operations.promises import check_pick_counts, check_pick_logs
from benchmarks.operations.record import (
    ROSTER_SPREAD_S,
    PickCount,
    Placement,
    Publication,
    Record,
    build_history,
)
from benchmarks.operations.world import World
from quakemesh.protocol.picks import Pick
from quakemesh.simulation.checker.durability import check_durability, is_genuine_pick
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import History, Outage, Partition, PickRecord


def build_picks(*sequences):
    return [PickRecord("n0", sequence, 100.0, 0.1, 0.9) for sequence in sequences]


def build_revoked_truth(revocation_time):
    """The node has saved picks 1 to 3. The catalog has verified the first, and kept the second unverified."""
    picks = [Pick(0, sequence, 100_000, 100_000, 90, bytes(64)) for sequence in (1, 2, 3)]
    record = Record(
        placements={"n0": [Placement("n0", 0, -math.inf)]},
        revocation_times={"n0": revocation_time},
        picks=set(picks),
    )
    pilot = SimpleNamespace(
        record=record,
        world=World(seed=1),
        subscribers={},
        read_roster=lambda: SimpleNamespace(get_node_id="n{}".format),
        list_machines=lambda *_kinds, **_options: [],
    )
    unverified = {"node_id": "n0", "kind": "pick", "record": msgspec.to_builtins(picks[1])}
    catalog = CatalogState(build_picks(1), {}, {}, set(), [unverified])
    return GroundTruth(build_history(pilot, [], catalog, end_time=200.0))


def test_pick_after_a_revocation_is_no_invented_evidence():
    truth = build_revoked_truth(revocation_time=90.0)
    assert [is_genuine_pick(truth, pick) for pick in build_picks(1, 2, 3, 4)] == [True, True, True, False]


@pytest.mark.parametrize(("revocation_time", "missing_sequences"), [(90.0, [3]), (110.0, [2, 3])])
def test_unverified_record_suffices_only_for_a_pick_after_the_revocation(revocation_time, missing_sequences):
    violations = check_durability(build_revoked_truth(revocation_time)).violations
    assert sorted(item.message for item in violations) == [
        f"saved pick {pick.key} is not in the catalog" for pick in build_picks(*missing_sequences)
    ]


@pytest.mark.parametrize(
    ("pick_count", "kill_time", "expected"), [(2, 120, [True]), (3, 120, [False]), (3, 112, [])]
)
def test_counted_pick_is_in_the_log_unless_a_kill_interrupted_its_write(pick_count, kill_time, expected):
    truth = GroundTruth(
        History(stations=[], end_time=200.0, outages=[Outage("n0", "kill", kill_time, 130.0)])
    )
    cases = check_pick_counts(build_picks(1, 2), [PickCount("n0", 50.0, pick_count, 110.0)], truth)
    assert [has_held for has_held, _ in cases] == expected


@pytest.mark.parametrize(
    ("roster_versions", "expected_time"),
    [([(103.0, 3)], 100 + ROSTER_SPREAD_S), ([(151.0, 4)], 155.0), ([(103.0, 2)], 150 + ROSTER_SPREAD_S)],
)
def test_partition_extends_the_spread_of_a_roster_only_while_a_member_lacks_it(
    roster_versions, expected_time
):
    record = Record(
        placements={"n0": [], "n1": []},
        partitions=[Partition([["n1"]], 105.0, 150.0)],
        publications=[Publication(100.0, 3, ["n0", "n1"])],
        roster_versions={"n0": [(102.0, 3)], "n1": roster_versions},
    )
    assert record.find_spread_time(100.0) == expected_time


def test_gap_in_the_sequence_numbers_of_one_boot_is_a_lost_pick():
    cases = check_pick_logs(build_picks(1, 2, 4, 2**40, 2**40 + 1))
    assert [has_held for has_held, _ in cases] == [True, False, True]
