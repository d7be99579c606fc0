import pytest

from quakemesh.errors import VerificationError
from quakemesh.mesh.roles.record_table import RECORD_COUNT_MAX, RecordTable, iterate_items
from quakemesh.protocol.observations import pack_observation
from quakemesh.seismology.types import Observation


def build_items(node_indexes, duration_s=0.0, peak=0.1):
    records = (pack_observation(Observation(node, 100.0, peak, 0.9, duration_s)) for node in node_indexes)
    return dict(iterate_items(b"".join(records)))


def test_table_stores_only_new_picks_and_later_updates():
    table = RecordTable()
    table.add_items(build_items([1, 2]).items())
    update = build_items([2], duration_s=0.25)
    assert table.add_items(update.items()) == update
    assert table.add_items(build_items([1, 2, 3]).items()) == build_items([3])
    assert table.to_dict() == build_items([1, 3]) | update


def test_update_replaces_a_trigger_whose_whitened_peak_is_higher():
    table, trigger, update = RecordTable(), build_items([1], peak=3.0), build_items([1], duration_s=0.25)
    table.add_items(trigger.items())
    assert table.add_items(update.items()) == update
    assert table.add_items(trigger.items()) == {}


def test_full_table_evicts_its_oldest_pick():
    table = RecordTable()
    table.add_items(build_items(range(RECORD_COUNT_MAX + 1)).items())
    assert table.to_dict() == build_items(range(1, RECORD_COUNT_MAX + 1))


def test_incomplete_record_is_refused():
    with pytest.raises(VerificationError, match="15 bytes"):
        iterate_items(bytes(15))
