import pytest
from msgspec.structs import replace

from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.history import AlertRecord, PickRecord
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.compaction import compact_records, expand_records, omit_routine_updates
from quakemesh.simulation.cluster.run_history import RecordedRun
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import Scenario

START_TIME = 1_800_000_000
PLAN = Plan(RunSettings(Scenario(30), 10, "citywide", seed=1))


def build_pick(node_index, sequence):
    return PickRecord(PLAN.member_ids[node_index], sequence, (START_TIME * 1000 + 123) / 1000, 0.012345, 0.57)


def build_delivery(member, elapsed_s, version, status="active", warning_id="a", magnitude=5.0):
    alert = AlertRecord("a", version, status, START_TIME, 0.0, 0.0, 10.0, magnitude, (), ())
    return records.Delivered(member, START_TIME + elapsed_s, alert, warning_id)


def test_compacted_records_expand_to_the_same_values():
    picks = [build_pick(7, 2**53 - 1), build_pick(2, 5), build_pick(2, 5)]
    expected = [
        records.Ready(3, START_TIME),
        records.Emitted(7, START_TIME + 0.25, picks[0], -20.0),
        records.Emitted(2, START_TIME + 0.5, picks[1], 0.03),
        records.Saved(7, START_TIME + 0.75, picks[0].sequence),
        records.Reported(7, START_TIME + 0.25, 0.002, bytes(range(243, 256))),
        build_delivery(4, 1, version=1),
        build_delivery(3, 2, version=2, warning_id="b"),
        records.CatalogRead(
            PLAN.catalog, START_TIME + 30, picks[::-1], [picks[0].arrival_time + 3] * 3, {"a": "active"}
        ),
    ]
    stored = records.ENCODER.encode_lines(compact_records(PLAN, expected))
    expanded = expand_records(PLAN, records.DECODER.decode_lines(stored))
    rounded = [replace(record, time=round(record.time, 4)) for record in expanded]
    assert len(rounded) == len(expected)
    assert [record for record in expected if record not in rounded] == []


@pytest.mark.parametrize(
    ("changes", "is_kept"),
    [
        ({"version": 4}, False),
        ({"version": 2}, True),
        ({"version": 3}, True),
        ({"version": 4, "warning_id": "b"}, True),
        ({"version": 4, "magnitude": 6.0}, True),
        ({"version": 5, "status": "merged"}, True),
    ],
)
def test_only_routine_updates_are_omitted(changes, is_kept):
    gateway = [build_delivery(PLAN.node_count, 0, version) for version in range(1, 5)]
    gateway.append(build_delivery(PLAN.node_count, 0, 5, "merged"))
    first, update, last = build_delivery(0, 1, 1), build_delivery(0, 2, 3), build_delivery(0, 3, **changes)
    kept = list(omit_routine_updates(PLAN, [*gateway, first, update, last]))
    assert kept == [*gateway, first, *([update, last] if is_kept else [])]


def test_a_lost_host_excuses_only_its_own_members():
    saved_pick, lost_hosts_pick, invented_pick = build_pick(0, 1), build_pick(1, 1), build_pick(2, 1)
    first_host = [
        records.Emitted(0, START_TIME + 1, saved_pick, 0.0),
        records.Saved(0, START_TIME + 1, 1),
        records.CatalogRead(PLAN.catalog, START_TIME + 30, [lost_hosts_pick, invented_pick], [0, 0], {}),
    ]
    violations = check_history(RecordedRun(PLAN, START_TIME, [first_host, []]).history).violations
    assert sorted(violation.kind for violation in violations) == ["altered_pick", "missing_pick"]
    assert not any(lost_hosts_pick.node_id in violation.message for violation in violations)
