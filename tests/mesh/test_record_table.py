from hypothesis import given
from hypothesis import strategies as st

from quakemesh.mesh.record_table import RECORD_COUNT_MAX, RecordTable
from quakemesh.protocol.observations import OBSERVATION_BYTES, PICK_KEY_BYTES

# With only two byte values, keys often also occur across the boundaries of records.
RECORDS = st.lists(st.integers(0, 1), min_size=OBSERVATION_BYTES, max_size=OBSERVATION_BYTES).map(bytes)


@given(st.lists(RECORDS, max_size=40))
def test_table_keeps_the_greatest_record_of_each_key(records):
    table, expected = RecordTable(), {}
    for record in records:
        key = record[:PICK_KEY_BYTES]
        previous = expected.get(key, b"")
        assert table.get_record(key) == previous
        assert table.add_record(record) == (record > previous)
        expected[key] = max(record, previous)
    assert [table.get_record(key) for key in table.list_keys()] == list(expected.values())


def test_full_table_evicts_its_oldest_pick_and_ignores_repetitions():
    keys = [index.to_bytes(PICK_KEY_BYTES) for index in range(RECORD_COUNT_MAX + 1)]
    records = [key.ljust(OBSERVATION_BYTES, b"\xff") for key in keys]
    table = RecordTable()
    assert table.add_records(b"".join(records)) == keys
    assert table.list_keys() == keys[1:]
    assert table.add_records(b"".join(records[1:])) == []
