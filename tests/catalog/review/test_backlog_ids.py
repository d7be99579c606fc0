from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import allocate_backlog_id, find_event
from quakemesh.catalog.review.reconciliation import reconcile_events
from quakemesh.catalog.review.windows import WINDOW_S, Window
from support.catalog.network import ORIGIN_TIME, SOLUTION, Network


def test_backlog_id_names_the_same_quake_after_a_restore(tmp_path):
    config, window, event_ids = Network(tmp_path).config, Window(int(ORIGIN_TIME // WINDOW_S), 0), []
    for index, error_s in enumerate((0, 0, 1.5)):
        solution = replace(SOLUTION, origin_time=ORIGIN_TIME + error_s)
        with open_database(replace(config, data_directory=tmp_path / str(index))) as database:
            (event,) = database.write(reconcile_events, window, [solution], ORIGIN_TIME + 1000)
            event_ids.append(event.event_id)
            assert database.read(find_event, event_ids[0]).event_id == event.event_id
            assert database.read(allocate_backlog_id, solution) != event.event_id
            later_id = database.read(allocate_backlog_id, replace(SOLUTION, origin_time=ORIGIN_TIME + 20))
            assert database.read(find_event, later_id) is None
    assert event_ids[0] == event_ids[1] != event_ids[2]
