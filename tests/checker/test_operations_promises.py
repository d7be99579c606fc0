"""The checks of the operations campaign that need no running network."""

import msgspec

from benchmarks.operations.catalog_state import CatalogState
from benchmarks.operations.promises import check_pick_logs, check_revoked_picks
from quakemesh.protocol.picks import Pick
from quakemesh.simulation.checker.history import PickRecord


def build_picks(*sequences):
    return [PickRecord("n0", sequence, 100.0, 0.1, 0.9) for sequence in sequences]


def test_pick_after_a_revocation_must_be_kept_as_an_unverified_record():
    record = msgspec.to_builtins(Pick(0, 2, 100_000, 100_000, 90, bytes(64)))
    catalog = CatalogState(
        build_picks(1), {}, {}, set(), [{"node_id": "n0", "kind": "pick", "record": record}]
    )
    cases = check_revoked_picks(build_picks(1, 2, 3), {"n0": 90.0}, catalog, end_time=200.0)
    assert [has_held for has_held, _ in cases] == [True, True, False]


def test_gap_in_the_sequence_numbers_of_one_boot_is_a_lost_pick():
    cases = check_pick_logs(build_picks(1, 2, 4, 2**40, 2**40 + 1))
    assert [has_held for has_held, _ in cases] == [True, False, True]
