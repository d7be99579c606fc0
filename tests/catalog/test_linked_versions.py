"""The catalog stores the versions that members derive from a batch of links."""

from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import find_event
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.links import apply_links
from support.catalog.network import ORIGIN_TIME, SOLUTION
from support.protocol.signing import sign_links


async def test_batch_of_a_later_committee_links_two_events(network):
    # The catalog's own comparison would not link these solutions.
    other_solution = replace(SOLUTION, origin_time=ORIGIN_TIME - 600)
    bases = [network.build_certificate("a"), network.build_certificate("b", solution=other_solution)]
    change = network.build_epoch_change(network.roster.initial_epoch, Epoch(1, (1, 2, 3, 4, 5)))
    links = sign_links(
        ("a", "b"), issued_time=ORIGIN_TIME + 100, epoch=change.successor, get_key=network.keys.__getitem__
    )
    await network.upload_records(0, epoch_changes=[change], certificates=bases)
    await network.upload_records(1, certificates=[apply_links(base, links) for base in bases])
    with open_database(network.config) as database:
        event = database.read(find_event, "b")
    assert (event.event_id, event.alert.linked_event_ids) == ("a", ("b",))
