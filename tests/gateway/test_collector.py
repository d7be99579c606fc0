import gc
import weakref

import pytest

from quakemesh.gateway import collector, listener
from quakemesh.protocol.relay_assignment import RelayAssignment
from support.gateway.network import open_stream
from support.waiting import wait_until


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.fixture(autouse=True)
def freeze_at_each_connection(monkeypatch):
    monkeypatch.setattr(collector, "FREEZE_CONNECTION_COUNT", 1)
    yield
    gc.unfreeze()


async def test_stream_is_hidden_from_the_collector_and_freed_without_it(gateway, monkeypatch):
    class TracedConnection(listener.Connection):
        def connection_made(self, transport):
            references.append(weakref.ref(self))
            super().connection_made(transport)

    references = []
    await gateway.stop()
    monkeypatch.setattr("quakemesh.gateway.worker.Connection", TracedConnection)
    await gateway.start()
    async with open_stream(gateway.url), open_stream(gateway.url):
        tracked_ids = set(map(id, gc.get_objects()))
        assert [id(reference()) in tracked_ids for reference in references] == [False, True]
    await wait_until(lambda: references[0]() is None)


def test_frozen_cycle_is_freed_by_a_full_pass_that_waits_for_the_end_of_a_warning(monkeypatch):
    monkeypatch.setattr(collector, "FULL_COLLECTION_FREEZE_COUNT", 2)
    has_warning, cycle = True, Cycle()
    subject, reference = collector.Collector(lambda: has_warning), weakref.ref(cycle)
    subject.count_connection()
    del cycle
    subject.count_connection()
    assert reference() is not None
    has_warning = False
    subject.count_connection()
    assert reference() is None


def test_frozen_roster_is_freed_when_it_is_replaced(network):
    assignment = RelayAssignment(network.roster)
    network.roster.topology.rank_aggregators(0)
    references = [weakref.ref(item) for item in (network.roster, network.roster.topology, assignment)]
    collector.Collector(lambda: False).count_connection()
    del assignment
    network.add_member()
    assert [reference() for reference in references] == [None, None, None]
