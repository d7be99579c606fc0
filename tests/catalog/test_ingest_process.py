import contextlib

import pytest
from msgspec.structs import replace

from quakemesh.catalog import ingest_process
from quakemesh.catalog.database import open_database
from quakemesh.catalog.ingest_process import GroupCommitter
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.protocol.upload import Cursor, Upload
from support.catalog.network import Network


@pytest.fixture
def committer(tmp_path, database_url, monkeypatch):
    monkeypatch.setattr(ingest_process, "CHILD_UPLOAD_COUNT_MIN", 2)
    network = Network(tmp_path, database_url=database_url)
    with (
        open_database(network.config) as database,
        contextlib.closing(GroupCommitter(network.config, database)) as item,
    ):
        item.network = network
        yield item


def commit_picks(committer, picks, cursor):
    uploads = {pick.node_index: Upload(cursor, 1, (pick,)) for pick in picks}
    return committer.commit_group(committer.network.roster, uploads, 0.0, {})


def read_picks(committer):
    return {item.pick for item in committer._database.read(select_picks, PickQuery())}


def test_child_finds_a_forgery_follows_the_roster_and_exits_with_its_parent(committer):
    network = committer.network
    picks = [network.build_pick(6), replace(network.build_pick(7), quality_percent=1)]
    receipts, counts = commit_picks(committer, picks, Cursor())
    assert [receipt.cursor for receipt in receipts.values()] == [Cursor(1, 1)] * 2
    assert (counts["pick", "stored"], counts["pick", "invalid"]) == (1, 1) and read_picks(committer) == {
        picks[0]
    }
    network.members[7] = replace(network.members[7], is_revoked=True)
    network.write_roster()
    receipts, _ = commit_picks(committer, picks, Cursor(1, 1))
    assert [receipts[index].is_revoked for index in (6, 7)] == [False, True]
    committer._child.stdin.close()
    assert committer._child.wait() == 0


def test_failed_child_acknowledges_nothing_and_the_retry_is_committed_without_it(committer):
    first_picks, picks = ([committer.network.build_pick(index) for index in (6, 7)] for _ in range(2))
    commit_picks(committer, first_picks, Cursor())
    committer._child.kill()
    committer._child.wait()
    assert commit_picks(committer, picks, Cursor(1, 1))[0] is None
    receipts, _ = commit_picks(committer, picks, Cursor(1, 1))
    assert not any(receipt.is_stale for receipt in receipts.values()) and committer._child is None
    assert read_picks(committer) == {*first_picks, *picks}
