import os

from quakemesh.simulation import process_map


def test_workers_return_the_results_of_a_closure_in_order(monkeypatch):
    monkeypatch.setattr(process_map, "_PARALLEL_COUNT_MIN", 10)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _process_id: {0, 1})
    results = process_map.map_indexes(lambda index: (index, os.getpid()), 450)
    indexes, process_ids = zip(*results, strict=True)
    assert indexes == tuple(range(450))
    assert os.getpid() not in process_ids
