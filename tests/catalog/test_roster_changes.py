"""No roster change, and no restore, makes the catalog lose a record that was valid when it was made."""

import asyncio
import contextlib
import math
import time
from itertools import pairwise
from pathlib import Path
from unittest.mock import Mock

import pytest
import sqlalchemy as sa
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.administration.committee import fetch_epoch_chain
from quakemesh.catalog import ingest, roster_history, schema
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import select_epoch_changes
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.catalog.roster_archive import select_past_roster, select_roster_version
from quakemesh.catalog.roster_file import RosterFile
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT, EpochChain
from quakemesh.protocol.health import Health
from quakemesh.protocol.roster import Member
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.protocol.upload import EPOCH_CHANGE_COUNT_MAX, LivenessSnapshot
from quakemesh.seismology.settings import DetectorSettings
from support.catalog.commands import replay_export, run_catalog_command
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME, Network
from support.waiting import wait_until
from tests.catalog.nodes import start_node

EMERGENCY_EPOCH = Epoch(0, (8, 9, 10), emergency=True)


def revoke_nodes(network, *node_indexes):
    for node_index in node_indexes:
        network.members[node_index] = replace(network.members[node_index], is_revoked=True)


def move_node(network, node_index, latitude_change):
    member = network.members[node_index]
    station = replace(member.station, latitude=member.station.latitude + latitude_change)
    network.members[node_index] = replace(member, station=station)


async def fetch_event_ids(network):
    return {
        event["event_id"] for event in (await network.fetch_json("/v1/events?include_merged=true"))["events"]
    }


async def fetch_unverified_records(network):
    return (await network.fetch_json("/v1/unverified-records", OPERATOR_TOKEN))["records"]


@pytest.mark.parametrize("epoch", [None, EMERGENCY_EPOCH], ids=["regular", "emergency"])
async def test_certificate_outlives_moves_and_the_revocation_of_its_signers(network, epoch):
    await network.upload_records(0)
    certificate = network.build_certificate("e1", epoch=epoch)
    signers = {item.node_index for item in (*certificate.votes, *certificate.alert.evidence)}
    for _ in range(2):
        move_node(network, 4, 0.2)
        await network.publish_roster()
    revoke_nodes(network, *signers)
    await network.publish_roster()

    await network.upload_records(0, certificates=[certificate])
    assert await fetch_event_ids(network) == set()
    assert "sender is revoked" in (await fetch_unverified_records(network))[0]["reason"]
    await network.upload_records(min(set(range(12)) - signers), certificates=[certificate])
    assert (await fetch_event_ids(network), await fetch_unverified_records(network)) == ({"e1"}, [])


async def test_emergency_evidence_must_be_a_quorum_within_one_roster_version(tmp_path):
    network = Network(tmp_path)
    move_node(network, 4, 0.2)
    network.write_roster()
    network.ingest_records()
    move_node(network, 4, -0.2)
    move_node(network, 5, 0.2)
    network.write_roster()
    async with network.serve_catalog():
        await network.upload_records(8, certificates=[network.build_certificate("e1", epoch=EMERGENCY_EPOCH)])
        assert await fetch_event_ids(network) == set()
        assert "quorum in no roster version" in (await fetch_unverified_records(network))[0]["reason"]


async def test_revoked_key_delivers_only_earlier_picks_marked_and_within_a_quota(network, monkeypatch):
    monkeypatch.setattr(roster_history, "REVOKED_UPLOAD_BYTES_MAX", 1000)
    delivered, undelivered, later = (
        network.build_pick(3, time.time() + offset_s) for offset_s in (-9, -5, 900)
    )
    await network.upload_records(3, picks=[delivered], health=Health(sensor_state="stalled"))
    revoke_nodes(network, 3)
    await network.publish_roster()
    records = {"picks": [undelivered, later], "snapshots": [LivenessSnapshot(1, ())]}
    cursor = (await network.upload_records(3, health=Health(sensor_state="ok"), **records)).cursor
    assert (
        await network.upload_records(3, picks=[network.build_pick(3) for _ in range(10)])
    ).cursor == cursor

    assert await network.fetch_pick_keys() == network.get_pick_keys([delivered, undelivered])
    assert await network.fetch_pick_keys(after_revocation="true") == network.get_pick_keys([undelivered])
    assert await network.fetch_pick_keys(after_revocation="false") == network.get_pick_keys([delivered])
    assert await network.fetch_ingest_count("pick", "revoked") == 1
    await network.publish_roster()
    await network.upload_records(0)
    records = await fetch_unverified_records(network)
    assert sorted(record["kind"] for record in records) == ["pick", "snapshot"]
    assert await network.fetch_pick_keys() == network.get_pick_keys([delivered, undelivered])
    with open_database(network.config) as database:
        assert database.read(select_node_statuses)[0].health.sensor_state == "stalled"


async def test_published_time_of_a_revocation_prevails_over_a_slow_catalog_clock(network, monkeypatch):
    picks = [network.build_pick(3, ORIGIN_TIME + delay_s) for delay_s in (0, 20)]
    network.members[3] = replace(network.members[3], is_revoked=True)
    monkeypatch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME - 600))
    network.write_roster(timeline=RosterTimeline(revocation_times=((3, ORIGIN_TIME + 10),)))
    network.ingest_records(picks)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks[:1])


async def test_restore_refills_everything_after_replacements_revocations_a_reset_and_a_move(tmp_path):
    network = Network(tmp_path)
    network.ingest_records()
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    old_epochs = [
        network.roster.initial_epoch,
        *(Epoch(number, (0, 1, 2, 3, 3 + number)) for number in (1, 2, 3)),
    ]
    new_epochs = [Epoch(EPOCHS_PER_ROOT + offset, (5 + offset, 7, 8, 9, 10)) for offset in (0, 1)]
    changes = [
        network.build_epoch_change(*pair) for epochs in (old_epochs, new_epochs) for pair in pairwise(epochs)
    ]
    epochs = (*old_epochs, *new_epochs, EMERGENCY_EPOCH)
    certificates = [network.build_certificate(f"e{index}", epoch=epoch) for index, epoch in enumerate(epochs)]
    picks = [network.build_pick(0) for _ in range(300)]
    logs = {0: picks, 10: certificates, 11: changes}
    revoke_nodes(network, 0, 1, 2)
    network.write_roster(old_epochs[2])
    move_node(network, 4, 0.2)
    network.write_roster(new_epochs[0], is_reset=True)
    network.write_roster(new_epochs[1])
    network.config = replace(network.config, data_directory=tmp_path / "restored")
    run_catalog_command(network.config, "restore", tmp_path / "backup")

    async def is_refilled():
        return (
            len(await fetch_event_ids(network)) == len(certificates)
            and await network.fetch_pick_keys() == network.get_pick_keys(picks)
            and database.read(select_epoch_changes, 0) == changes
        )

    async with network.serve_catalog(), contextlib.AsyncExitStack() as stack:
        database = stack.enter_context(open_database(network.config))
        for node_index, records in logs.items():
            with contextlib.closing(PickLog(directory := tmp_path / str(node_index))) as log:
                log.append_records(records)
            await stack.enter_async_context(start_node(network.create_uploader(node_index), directory))
        await wait_until(is_refilled)
        assert await fetch_unverified_records(network) == []


def test_roster_that_was_unreadable_is_loaded_once_it_is_readable(tmp_path, monkeypatch):
    network = Network(tmp_path)
    roster_file = RosterFile(network.config)
    network.write_roster()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", Mock(side_effect=PermissionError))
        assert roster_file.reload_roster().version == 1
    assert roster_file.reload_roster().version == 2


def test_every_roster_version_is_rebuilt_for_its_time(tmp_path, database_url):
    network, contents = Network(tmp_path, database_url=database_url), {}
    later_members, network.members, network.roster = network.members[8:], network.members[:8], None
    for publication_time in (1000, 2000, 3000, 4000):
        network.write_roster(timeline=RosterTimeline(publication_time))
        network.ingest_records()
        contents[publication_time] = bytes(network.roster.data)
        network.members.append(later_members.pop(0))
        move_node(network, publication_time // 2000, 0.01)
    with open_database(network.config) as database:
        for publication_time, content in (contents | {0: contents[1000]}).items():
            assert (
                bytes(database.read(select_past_roster, publication_time + 999, network.roster).data)
                == content
            )


async def test_restored_catalog_dates_roster_changes_by_their_publication(tmp_path):
    network = Network(tmp_path)
    network.ingest_records()
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    former_latitude, change_time = network.members[2].station.latitude, ORIGIN_TIME + 100
    move_node(network, 2, 0.011)
    revoke_nodes(network, revoked_index := max(set(range(12)) - set(network.roster.initial_epoch.members)))
    network.write_roster(timeline=RosterTimeline(change_time + 50, ((revoked_index, change_time),)))
    network.config = replace(network.config, data_directory=tmp_path / "restored")
    run_catalog_command(network.config, "restore", tmp_path / "backup")
    earlier, later = (network.build_pick(revoked_index, change_time + offset_s) for offset_s in (-1, 1))
    async with network.serve_catalog():
        assert (await network.upload_records(revoked_index, picks=[earlier, later])).is_revoked
        assert not (
            await network.upload_records(1, certificates=[network.build_certificate("e1")])
        ).is_revoked
        assert await network.fetch_pick_keys() == network.get_pick_keys([earlier])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    assert f"node-2,site-2,{former_latitude}" in (tmp_path / "export/stations.csv").read_text()


async def test_backlog_above_the_quota_of_a_revoked_key_arrives_later(network, monkeypatch):
    monkeypatch.setattr(roster_history, "REVOKED_UPLOAD_BYTES_MAX", 1000)
    revoke_nodes(network, 3)
    await network.publish_roster()
    picks = [network.build_pick(3) for _ in range(50)]
    await network.upload_records(3, picks=picks[:1])
    await network.upload_records(3, picks=picks[1:])
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks[:1])
    monkeypatch.setattr(ingest, "time", Mock(time=lambda: time.time() + 86_400))
    await network.upload_records(3, picks=picks[1:])
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


async def test_catalog_serves_its_stored_roster_if_the_file_is_older(tmp_path):
    network = Network(tmp_path)
    first_content = bytes(network.roster.data)
    network.write_roster()
    network.ingest_records()
    network.config.roster_file.write_bytes(first_content)
    async with network.serve_catalog():
        assert await network.fetch_json("/v1/roster/version") == 2


@pytest.mark.parametrize(("former_offset", "expected_ids"), [(0.0, {"e1"}), (0.3, set())])
async def test_emergency_quorum_may_need_a_position_that_the_catalog_never_saw(
    tmp_path, former_offset, expected_ids
):
    network = Network(tmp_path)
    move_node(network, 4, former_offset)
    former_stations = ((4, ORIGIN_TIME + 100, network.members[4].station),)
    move_node(network, 4, 0.2)
    network.write_roster(timeline=RosterTimeline(former_stations=former_stations))
    async with network.serve_catalog():
        await network.upload_records(8, certificates=[network.build_certificate("e1", epoch=EMERGENCY_EPOCH)])
        assert await fetch_event_ids(network) == expected_ids


@pytest.mark.parametrize("is_moved_again", [False, True])
def test_export_has_a_position_from_a_version_that_the_catalog_never_saw(tmp_path, is_moved_again):
    network, moves = Network(tmp_path), []
    network.ingest_records()
    for delay_s in (-100, 100)[: 1 + is_moved_again]:
        moves.append((2, ORIGIN_TIME + delay_s, network.members[2].station))
        move_node(network, 2, 0.011)
        network.write_roster()
    expected_station = moves[1][2] if is_moved_again else network.members[2].station
    network.write_roster(timeline=RosterTimeline(ORIGIN_TIME + 200, former_stations=tuple(moves)))
    network.ingest_records(certificates=[network.build_certificate("e1")])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    assert f"node-2,site-2,{expected_station.latitude}" in (tmp_path / "export/stations.csv").read_text()


@pytest.mark.parametrize("is_changed_again", [False, True])
def test_export_has_the_settings_and_quarantines_of_a_version_that_the_catalog_never_saw(
    tmp_path, is_changed_again
):
    network = Network(tmp_path)
    network.ingest_records()
    network.write_roster()
    changes = [(ORIGIN_TIME - 100, ("site-2",), {"evidence_margin": 0.0})]
    changes += [(ORIGIN_TIME + 100, ("site-2", "site-3"), {"evidence_margin": 2.0})] * is_changed_again
    network.write_roster(
        detector_settings=DetectorSettings(evidence_margin=3.0 if is_changed_again else 2.0),
        quarantined_site_ids=("site-3" if is_changed_again else "site-2",),
        timeline=RosterTimeline(ORIGIN_TIME + 200, detection_changes=tuple(changes)),
    )
    network.ingest_records(certificates=[network.build_certificate("e1")])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    stations = (tmp_path / "export/stations.csv").read_text()
    assert ("node-2," in stations, "node-3," in stations) == (False, True)
    assert "evidence_margin = 2.0" in (tmp_path / "export/settings.toml").read_text()


def test_export_omits_nodes_that_an_unseen_version_revoked_or_added_in_quarantine(tmp_path):
    network = Network(tmp_path)
    network.ingest_records()
    network.keys.append(SigningKey.generate())
    station = replace(network.members[0].station, node_id="noisy", site_id="noisy")
    network.members.append(Member(station, bytes(network.keys[-1].verify_key)))
    revoke_nodes(network, 10)
    network.write_roster()
    changes = tuple((ORIGIN_TIME + delay_s, ("noisy",), {}) for delay_s in (-100, 100))
    network.write_roster(
        timeline=RosterTimeline(ORIGIN_TIME + 200, ((10, ORIGIN_TIME - 100),), detection_changes=changes)
    )
    network.ingest_records([network.build_pick(len(network.keys) - 1)], [network.build_certificate("e1")])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    stations = (tmp_path / "export/stations.csv").read_text()
    assert [node_id for node_id in ("node-9,", "node-10,", "noisy,") if node_id in stations] == ["node-9,"]


def test_roster_from_a_fast_clock_applies_to_the_events_after_its_arrival(tmp_path, monkeypatch):
    network = Network(tmp_path)
    monkeypatch.setattr("quakemesh.catalog.ingest.time", Mock(time=lambda: ORIGIN_TIME - 100))
    network.ingest_records()
    changes = ((ORIGIN_TIME + 3600, ("site-2",), {}),)
    network.write_roster(timeline=RosterTimeline(ORIGIN_TIME + 3600, detection_changes=changes))
    network.ingest_records(certificates=[network.build_certificate("e1")])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    assert "node-2," in (tmp_path / "export/stations.csv").read_text()


def test_catalog_that_starts_empty_undoes_the_changes_after_an_event(tmp_path):
    network = Network(tmp_path)
    former_station = network.members[3].station
    move_node(network, 3, 0.011)
    timeline = RosterTimeline(
        ORIGIN_TIME + 100,
        former_stations=((3, ORIGIN_TIME + 100, former_station),),
        detection_changes=((ORIGIN_TIME + 100, ("site-2",), {"evidence_margin": 2.0, "later_setting": 1}),),
    )
    network.write_roster(timeline=timeline)
    network.ingest_records(certificates=[network.build_certificate("e1")])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    stations = (tmp_path / "export/stations.csv").read_text()
    assert ("node-2," in stations, f"node-3,site-3,{former_station.latitude}," in stations) == (False, True)
    assert "evidence_margin = 2.0" in (tmp_path / "export/settings.toml").read_text()


@pytest.mark.parametrize("is_reused", [True, False])
async def test_records_of_an_index_do_not_pass_to_another_key(network, is_reused):
    await network.upload_records(
        0, picks=(picks := [network.build_pick(0)]), certificates=[network.build_certificate("e1")]
    )
    await network.upload_records(11, picks=[network.build_pick(11, sequence=1)])
    with open_database(network.config) as database:
        database.write(sa.Connection.execute, schema.recordings.insert().values((11, "e1", 0, 1, 0.5, None)))
    revoke_nodes(network, 11)
    await network.publish_roster(Epoch(EPOCHS_PER_ROOT, (0, 1, 2, 3, 4)), is_reset=True)
    station, network.keys[11] = replace(network.members.pop().station, node_id="other"), SigningKey.generate()
    network.members += [Member(station, bytes(network.keys[11].verify_key))] * is_reused
    await network.publish_roster()
    with open_database(network.config) as database:  # Until the commit, queries for the lost index get 503.
        await wait_until(lambda: database.read(select_roster_version, math.inf) == network.roster.version)
    if is_reused:
        picks.append(network.build_pick(11, ORIGIN_TIME + 5, sequence=1))
        while (await network.upload_records(11, picks=picks[1:])).is_stale:
            pass
    assert await network.fetch_pick_keys(after_revocation="false") == network.get_pick_keys(picks)
    assert await network.fetch_pick_keys(conflicting="true") == []
    (record,) = await fetch_unverified_records(network)
    assert (record["node_id"], record["kind"], "node-11" in record["reason"]) == (None, "pick", True)
    assert (await network.fetch_json("/console/events/e1/arrivals", OPERATOR_TOKEN))["peaks"] == {}


def recover_last_member(network, **roster_options):
    """Publish a roster in which member 11 has index 12, and another key has its index."""
    network.members.append(network.members[11])
    network.keys.insert(11, SigningKey.generate())
    network.members[11] = Member(
        replace(network.members[0].station, node_id="other"), bytes(network.keys[11].verify_key)
    )
    network.write_roster(timeline=RosterTimeline(former_indexes=((12, 11),)), **roster_options)


async def test_member_that_gets_another_index_keeps_each_pick_once(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url)
    network.write_roster(Epoch(EPOCHS_PER_ROOT, (0, 1, 2, 3, 4)), is_reset=True)
    network.ingest_records([network.build_pick(11, sequence=sequence) for sequence in (1, 2)])
    recover_last_member(network)
    network.ingest_records([network.build_pick(12, sequence=sequence) for sequence in (2, 3)])
    async with network.serve_catalog():
        assert await network.fetch_pick_keys() == [("node-11", sequence) for sequence in (1, 2, 3)]
        assert await network.fetch_pick_keys(conflicting="true") == []
        assert await fetch_unverified_records(network) == []


async def test_member_that_gets_another_index_does_not_add_its_archived_picks_again(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url)
    network.write_roster(Epoch(EPOCHS_PER_ROOT, (0, 1, 2, 3, 4)), is_reset=True)
    network.ingest_records([network.build_pick(11, sequence=sequence) for sequence in (1, 2)])
    network.review_picks(time.time() + 3600)
    with open_database(network.config) as database:
        [(_, pick_count)] = archive_picks(
            database, network.roster, tmp_path / "archive", time.time() + 86_400
        )
    assert pick_count == 2
    recover_last_member(network)
    other_pick = network.build_pick(12, ORIGIN_TIME + 1, sequence=2)
    network.ingest_records(
        [network.build_pick(12, sequence=1), other_pick, network.build_pick(12, sequence=3)]
    )
    async with network.serve_catalog():
        assert await network.fetch_pick_keys() == [("node-11", 3)]
        assert await network.fetch_pick_keys(conflicting="true") == [("node-11", 2)]


async def test_pick_that_an_earlier_release_archived_is_recognized(network):
    pick = network.build_pick(0)
    with open_database(network.config) as database:
        row = (pick.node_index, pick.sequence, pick.signature[:8])
        database.write(sa.Connection.execute, schema.archived_picks.insert().values(row))
    network.ingest_records([pick])
    assert await network.fetch_pick_keys() == await network.fetch_pick_keys(conflicting="true") == []


@pytest.mark.parametrize("change_count", [1, 2 * EPOCH_CHANGE_COUNT_MAX + 1])
@pytest.mark.parametrize("has_key_ids", [False, True])
async def test_alert_of_a_committee_that_a_recovered_member_appointed_is_stored(
    tmp_path, change_count, has_key_ids
):
    network = Network(tmp_path)
    network.write_roster(root := Epoch(EPOCHS_PER_ROOT, (11, 1, 2, 3, 4)), is_reset=True)
    epochs = [root, *(Epoch(root.number + 1 + index, (0, 1, 2, 3, 4)) for index in range(change_count))]
    changes = [network.build_epoch_change(*pair) for pair in pairwise(epochs)]
    certificate = network.build_certificate("e1", epoch=epochs[-1])
    recover_last_member(network, **{} if has_key_ids else {"key_ids": None})
    async with network.serve_catalog():
        await network.upload_records(1, epoch_changes=changes[:1], certificates=[certificate])
        # After a recovery by an earlier release, the registrar would refuse the change.
        chain = await asyncio.to_thread(fetch_epoch_chain, network.url, network.roster)
        assert chain.current == (epochs[1] if has_key_ids else root)
        # It resets the committee with the recovery.
        reset = Epoch(2 * EPOCHS_PER_ROOT, (0, 1, 2, 3, 4))
        await network.publish_roster(reset, is_reset=True, timeline=network.roster.timeline)
        async with start_node(network.create_uploader(0), tmp_path / "node") as recorder:
            for change in changes:
                recorder.save_epoch_change(change)
            recorder.save_certificate(certificate)
            assert await wait_until(lambda: fetch_event_ids(network)) == {"e1"}
        assert await fetch_unverified_records(network) == []
        assert (await asyncio.to_thread(fetch_epoch_chain, network.url, network.roster)).current == reset


def test_subscriber_verifies_a_past_alert_of_a_committee_that_a_recovered_member_appointed(tmp_path):
    network = Network(tmp_path)
    network.write_roster(root := Epoch(EPOCHS_PER_ROOT, (11, 1, 2, 3, 4)), is_reset=True)
    change = network.build_epoch_change(root, Epoch(root.number + 1, (0, 1, 2, 3, 4)))
    certificate = network.build_certificate("e1", epoch=change.successor)
    recover_last_member(network)
    (chain := EpochChain(network.roster)).restore_changes([change])
    verify_public_certificate(chain, certificate)


async def test_recovered_member_does_not_vote_twice_for_a_committee(tmp_path):
    network = Network(tmp_path)
    network.write_roster(root := Epoch(EPOCHS_PER_ROOT, (11, 12, 2, 3, 4)), is_reset=True)
    recover_last_member(network)
    reset = Epoch(2 * EPOCHS_PER_ROOT, (0, 1, 2, 3, 4))
    network.write_roster(reset, is_reset=True, timeline=network.roster.timeline)
    network.keys[11] = network.keys[12]
    change = network.build_epoch_change(root, Epoch(root.number + 1, (0, 1, 2, 3, 4)))
    async with network.serve_catalog():
        await network.upload_records(0, epoch_changes=[change])
        assert len(await fetch_unverified_records(network)) == 1


async def test_recovered_member_does_not_count_under_both_of_its_indexes(tmp_path):
    network = Network(tmp_path)
    recover_last_member(network)
    network.keys[11] = network.keys[12]
    evidence = tuple(network.build_pick(index, ORIGIN_TIME + 1.5) for index in (6, 7, 11, 12))
    network.ingest_records((), [network.build_certificate("e1", epoch=EMERGENCY_EPOCH, evidence=evidence)])
    async with network.serve_catalog():
        assert await fetch_event_ids(network) == set()


@pytest.mark.parametrize(
    ("is_stored_first", "epoch"),
    [
        (True, None),
        (False, None),
        (False, Epoch(0, (6, 7, 10, 11), emergency=True)),
        (False, Epoch(0, (11, 6, 7), emergency=True)),
        (False, Epoch(2 * EPOCHS_PER_ROOT, (11, 1, 2, 3, 4))),
    ],
)
async def test_alert_keeps_the_evidence_of_a_member_that_was_recovered_with_another_index(
    tmp_path, is_stored_first, epoch
):
    network = Network(tmp_path)
    network.write_roster(Epoch(EPOCHS_PER_ROOT, (0, 1, 2, 3, 4)), is_reset=True)
    if epoch is not None and not epoch.emergency:
        network.write_roster(epoch, is_reset=True)
    evidence = tuple(network.build_pick(index, ORIGIN_TIME + 1.5) for index in (6, 7, 10, 11))
    certificates = [network.build_certificate("e1", epoch=epoch, evidence=evidence)]
    if is_stored_first:
        network.ingest_records(evidence, certificates)
    recover_last_member(network)
    network.ingest_records([network.build_pick(12, ORIGIN_TIME + 1.5, evidence[3].sequence)], certificates)
    async with network.serve_catalog():
        event = await network.fetch_json("/v1/events/e1", OPERATOR_TOKEN)
    for record in (event, *event["versions"]):
        assert record["evidence"][3]["node_id"] == "node-11"
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    assert replay_export(tmp_path / "export")[0] == event["versions"]


async def test_member_that_gets_its_own_index_back_keeps_its_records(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url)
    network.write_roster(Epoch(EPOCHS_PER_ROOT, (0, 1, 2, 3, 4)), is_reset=True)
    archived_pick, stored_pick = network.build_pick(11), network.build_pick(11)
    network.ingest_records([archived_pick])
    with open_database(network.config) as database:
        assert list(archive_picks(database, network.roster, tmp_path / "archive", time.time() + 86_400))
    network.ingest_records([stored_pick])
    for members in (network.members[:11], network.members):
        network.members = members
        network.write_roster()
        network.ingest_records()
    network.ingest_records([archived_pick])
    async with network.serve_catalog():
        assert await network.fetch_pick_keys() == network.get_pick_keys([stored_pick])
        assert await fetch_unverified_records(network) == []
