"""The review links the IDs of one quake that no committee has merged."""

import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from support.catalog.network import ORIGIN_TIME, SOLUTION, Network

EMERGENCY_EPOCHS = [Epoch(0, members, emergency=True) for members in ((8, 9, 10), (2, 3, 6))]


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


def certify_quake(network, event_id, delay_s, epoch=None, **options):
    solution = replace(SOLUTION, origin_time=ORIGIN_TIME + delay_s)
    return network.build_certificate(event_id, epoch=epoch, solution=solution, **options)


def review_certificates(network, certificates):
    """Return the linked IDs by surviving ID."""
    network.ingest_records(certificates=certificates)
    network.review_picks()
    with open_database(network.config) as database:
        return {
            event.event_id: event.linked_event_ids for event in database.read(select_events, EventQuery())
        }


def test_every_quake_of_a_partition_of_days_gets_one_event(network):
    for side, (prefix, epoch) in enumerate(zip("abc", (None, *EMERGENCY_EPOCHS), strict=True)):
        certificates = [
            certify_quake(network, f"{prefix}{index}", 10_000 * index + side / 10, epoch)
            for index in range(30)
        ]
        links = review_certificates(network, certificates)
    assert links == {f"a{index}": (f"b{index}", f"c{index}") for index in range(30)}


def test_two_quakes_that_each_side_told_apart_stay_apart(network):
    certificates = [
        certify_quake(network, "a1", 0),
        certify_quake(network, "a2", 1.5),
        certify_quake(network, "b1", 0.1, EMERGENCY_EPOCHS[0]),
        certify_quake(network, "b2", 1.6, EMERGENCY_EPOCHS[0]),
        certify_quake(network, "c", 100, EMERGENCY_EPOCHS[1]),
    ]
    assert review_certificates(network, certificates) == {"a1": ("b1",), "a2": ("b2",), "c": ()}


def test_link_across_a_reset_does_not_undo_a_cancellation(network):
    earlier = certify_quake(network, "a", 0)
    network.write_roster(Epoch(EPOCHS_PER_ROOT, (7, 8, 9, 10, 11)), is_reset=True)
    cancelled = certify_quake(network, "b", 0.1, status="cancelled")
    assert review_certificates(network, [earlier, cancelled]) == {"b": ("a",)}


def test_rough_quake_is_not_linked_with_a_well_located_later_one(network):
    rough = replace(SOLUTION, horizontal_uncertainty_km=35.0)
    certificates = [
        network.build_certificate("a", epoch=EMERGENCY_EPOCHS[0], solution=rough),
        certify_quake(network, "b", 13),
    ]
    assert review_certificates(network, certificates) == {"a": (), "b": ()}
