"""The catalog holds one branch of a forked epoch chain, and a node follows the other."""

from itertools import pairwise

import pytest

from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.upload import EPOCH_CHANGE_COUNT_MAX
from support.waiting import wait_until
from tests.catalog.nodes import start_node


def build_branch(network, first_member, length):
    epochs = [Epoch(number, tuple(range(first_member, first_member + 5))) for number in range(1, length + 1)]
    return [network.build_epoch_change(*pair) for pair in pairwise([network.roster.initial_epoch, *epochs])]


@pytest.mark.parametrize(("catalog_length", "node_length"), [(2, 2), (3, 1), (1, 3), (11, 10)])
async def test_certificate_of_another_branch_is_verified(network, tmp_path, catalog_length, node_length):
    async def has_event():
        return (await network.send_request("/v1/events/e1"))[0] == 200

    changes = build_branch(network, 1, catalog_length)
    for start in range(0, catalog_length, EPOCH_CHANGE_COUNT_MAX):
        await network.upload_records(1, epoch_changes=changes[start : start + EPOCH_CHANGE_COUNT_MAX])
    async with start_node(network.create_uploader(0), tmp_path / "node") as recorder:
        for change in build_branch(network, 6, node_length):
            recorder.save_epoch_change(change)
        recorder.save_certificate(network.build_certificate("e1", epoch=change.successor))
        await wait_until(has_event)
