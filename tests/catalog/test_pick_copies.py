import time
from unittest.mock import Mock

from msgspec.structs import replace

from quakemesh.catalog import ingest
from support.catalog.network import OPERATOR_TOKEN


async def test_pick_is_stored_once_and_a_copy_of_a_stored_one_is_not_verified(network, monkeypatch):
    monkeypatch.setattr(ingest, "verify_pick", verify_pick := Mock(wraps=ingest.verify_pick))
    picks = [network.build_pick(0, sequence=sequence) for sequence in (1, 2**53 - 1)]
    await network.upload_records(0, picks=picks[:1])
    for aggregator in (1, 2, 3):
        await network.upload_records(aggregator, pick_copies=picks)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)
    await network.upload_records(0, picks=picks[1:])
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)
    assert await network.fetch_pick_keys(conflicting=True) == []
    assert verify_pick.call_count == 3  # The node's two uploads, and the first copy of its second pick.


async def test_forged_copy_neither_counts_nor_displaces_the_true_pick(sqlite_network):
    network = sqlite_network
    pick = network.build_pick(0)
    forgeries = [replace(pick, peak_amplitude_um_s2=1), replace(pick, node_index=10_000)]
    await network.upload_records(1, pick_copies=forgeries)
    assert await network.fetch_pick_keys() == []
    assert await network.fetch_ingest_count("pick_copy", "invalid") == 2
    assert (await network.send_request("/v1/unverified-records", token=OPERATOR_TOKEN))[0] == 200
    await network.upload_records(0, picks=[pick])
    assert await network.fetch_pick_keys() == network.get_pick_keys([pick])


async def test_copies_of_a_revoked_nodes_picks_follow_the_rules_of_its_own_uploads(sqlite_network):
    network = sqlite_network
    earlier, later = (network.build_pick(9, time.time() + offset_s) for offset_s in (-600, 600))
    network.members[9] = replace(network.members[9], is_revoked=True)
    await network.publish_roster()
    await network.upload_records(1, pick_copies=[earlier, later])
    assert await network.fetch_pick_keys(after_revocation=True) == network.get_pick_keys([earlier])
    assert await network.fetch_ingest_count("pick", "revoked") == 1
