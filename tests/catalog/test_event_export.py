"""`quakemesh replay` repeats, from an export, a decision that the real mesh made."""

import re

import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.decision_store import select_snapshots
from quakemesh.errors import InputError
from quakemesh.formats.liveness_csv import read_liveness, write_liveness
from quakemesh.formats.picks_csv import read_picks, write_picks
from quakemesh.formats.timestamps import parse_time
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.upload import (
    DETECTOR_INPUT_COUNT_MAX,
    OFFLINE_NODE_COUNT_MAX,
    LivenessSnapshot,
    pack_detector_input,
)
from quakemesh.replay.files import ReplayPaths, replay_files
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import Observation, PhaseHint
from quakemesh.simulation.scenario import KillFault, QuakeSpec
from quakemesh.simulation.virtual.host import START_TIME
from support.catalog.commands import replay_export, run_catalog_command
from support.catalog.network import ORIGIN_TIME, SOLUTION, Network
from support.catalog.recorded_run import record_uploads, store_uploads
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.waiting import wait_until
from tests.catalog.nodes import start_node


@pytest.fixture
def uploads(monkeypatch):
    return record_uploads(monkeypatch)


@pytest.fixture
def export_run(tmp_path, uploads):
    def export_run(cluster):
        """Run `cluster`, quarantine every node as an operator might, and then export its event."""
        event_id = cluster.run_until_warned(cluster.gateways[0])
        cluster.run_for(5)
        config = store_uploads(tmp_path, cluster.roster, uploads)
        members = [
            replace(cluster.roster.get_member(index), is_quarantined=True) for index in cluster.members
        ]
        config.roster_file.write_bytes(cluster.build_roster(members, version=2).data)
        run_catalog_command(config, "export-event", event_id, tmp_path / "export")
        return tmp_path / "export"

    return export_run


def assert_same_decision(directory, issued, replayed):
    assert len({alert["event_id"] for alert in replayed}) == 1
    # The mesh needs time to agree after its detectors have decided.
    assert -0.1 < parse_time(issued[0]["issued_time"]) - parse_time(replayed[0]["issued_time"]) < 1
    for alert in (issued[0], replayed[0]):
        assert len({pick["node_id"] for pick in alert["evidence"]}) >= QUORUM_NODE_COUNT
    # A live associator can cite only the picks whose signatures it has, so the two may cite different nodes.
    cited_picks = {
        (pick["node_id"], round(parse_time(pick["arrival_time"]), 3))
        for pick in issued[0]["evidence"] + replayed[0]["evidence"]
    }
    exported_picks = read_picks(directory / "picks.csv")
    assert cited_picks <= {(row.node_id, round(row.arrival_time, 3)) for row in exported_picks}
    assert min(time for _, time in cited_picks) > START_TIME + FIRST_P_S - 0.1
    assert parse_time(replayed[0]["origin_time"]) == pytest.approx(
        parse_time(issued[0]["origin_time"]), abs=0.5
    )
    for field, tolerance in (("latitude", 0.02), ("longitude", 0.02), ("magnitude", 0.3)):
        assert replayed[0][field] == pytest.approx(issued[0][field], abs=tolerance)


def test_export_names_the_other_events_that_it_replays(tmp_path):
    network = Network(tmp_path)
    certificates = tuple(
        network.build_certificate(event_id, solution=replace(SOLUTION, origin_time=ORIGIN_TIME + offset_s))
        for event_id, offset_s in (("yesterday", -86_400), ("foreshock", -200), ("main", 0))
    )
    network.ingest_records(certificates=certificates)
    run_catalog_command(network.config, "export-event", "main", tmp_path / "export")
    assert re.findall(r"also alert for event (\w+)", (tmp_path / "export/README.txt").read_text()) == [
        "foreshock"
    ]


def test_decision_that_needed_amplitude_updates_is_repeated_and_stricter_settings_change_it(export_run):
    cluster = ScriptedCluster(quakes=[QuakeSpec(FIRST_P_S, magnitude=4.5)], node_count=20, layout="district")
    cluster.start_sensors()
    directory = export_run(cluster)
    issued, replayed = replay_export(directory)
    assert_same_decision(directory, issued, replayed)

    settings = (directory / "settings.toml").read_text()
    (directory / "settings.toml").write_text("strong_shaking_m_s2 = 0.3")
    assert all(alert["issued_time"] > replayed[0]["issued_time"] for alert in replay_export(directory)[1])

    (directory / "settings.toml").write_text(settings)
    write_picks(
        directory / "picks.csv", [row for row in read_picks(directory / "picks.csv") if not row.duration_s]
    )
    assert replay_export(directory)[1] == []


def test_export_holds_every_field_of_the_detector_input(export_run, uploads):
    cluster = ScriptedCluster(quakes=[QuakeSpec(FIRST_P_S, magnitude=4.5)], node_count=20, layout="district")
    cluster.start_sensors()
    rows = read_picks(export_run(cluster) / "picks.csv")
    node_indexes = {cluster.roster.get_node_id(index): index for index in cluster.nodes}
    snapshots = [snapshot for upload in uploads.values() for snapshot in upload.snapshots]
    inputs = {item for snapshot in snapshots for _, item in snapshot.unpack_inputs()}
    assert any(item.first_amplitude and item.phase_hint is PhaseHint.P for item in inputs)
    assert inputs <= {row.to_observation(node_indexes[row.node_id]) for row in rows}


def test_replay_of_an_export_has_the_order_of_the_detector_input(export_run, uploads, monkeypatch):
    cluster = ScriptedCluster(quakes=[QuakeSpec(FIRST_P_S, magnitude=4.5)], node_count=20, layout="district")
    cluster.start_sensors()
    directory, replayed_inputs = export_run(cluster), []
    header, *lines = (directory / "picks.csv").read_text().splitlines()
    (directory / "picks.csv").write_text("\n".join([header, *reversed(lines)]))
    monkeypatch.setattr(Detector, "add_observation", lambda _, item: replayed_inputs.append(item))
    replay_files(ReplayPaths(directory / "stations.csv", directory / "picks.csv", directory / "alerts.jsonl"))
    live_orders = [
        list(dict.fromkeys(item for _, item in snapshot.unpack_inputs()))
        for upload in uploads.values()
        for snapshot in upload.snapshots
    ]
    assert any(order == [item for item in replayed_inputs if item in order] for order in live_orders)


def test_decision_of_a_few_surviving_nodes_is_repeated_only_with_their_liveness(export_run):
    cluster = ScriptedCluster(node_count=60)
    survivors = cluster.select_neighbors(8)[::2]
    cluster.add_fault(KillFault(at_s=5), set(cluster.nodes) - set(survivors))
    cluster.start_sensors(survivors)
    directory = export_run(cluster)
    assert len(read_liveness(directory / "liveness.csv")) == 56
    assert_same_decision(directory, *replay_export(directory))

    write_liveness(directory / "liveness.csv", [])
    assert replay_export(directory)[1] == []


def test_export_refuses_invalid_input_and_says_when_it_has_no_snapshot(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url)
    certificates = [network.build_certificate("e1"), network.build_certificate("d1", drill=True, evidence=())]
    network.ingest_records(certificates=certificates)
    assert "Without a snapshot" in run_catalog_command(
        network.config, "export-event", "e1", tmp_path / "export"
    )
    for event_id, message in (("e1", "File exists"), ("d1", "is a drill"), ("absent", "not in the catalog")):
        with pytest.raises(InputError, match=message):
            run_catalog_command(network.config, "export-event", event_id, tmp_path / "export")


async def test_backlog_of_the_largest_snapshots_reaches_the_catalog(network, tmp_path):
    time_ms = round(ORIGIN_TIME * 1000)
    record = pack_observation(Observation(1, ORIGIN_TIME, 0.1, 0.9))
    inputs = pack_detector_input(time_ms, record) * DETECTOR_INPUT_COUNT_MAX
    offline_nodes = tuple(range(2**31, 2**31 + OFFLINE_NODE_COUNT_MAX))
    snapshots = [LivenessSnapshot(time_ms + index, offline_nodes, inputs) for index in range(11)]
    pick = network.build_pick(0)
    async with start_node(network.create_uploader(0), tmp_path / "node") as recorder:
        for snapshot in snapshots:
            recorder.save_snapshot(snapshot)
        recorder.save_pick(pick)
        assert await wait_until(network.fetch_pick_keys) == network.get_pick_keys([pick])
    with open_database(network.config) as database:
        assert database.read(select_snapshots, ORIGIN_TIME, ORIGIN_TIME + 1) == [
            (0, item) for item in snapshots
        ]


@pytest.mark.parametrize("seed", [7111, 7112, 7117])
def test_unaided_replay_repeats_the_first_alert_of_a_sparse_network(export_run, seed):
    faults = [KillFault(at_s=5, share=0.85)]
    cluster = ScriptedCluster(
        25, [QuakeSpec(FIRST_P_S)], seed=seed, node_count=100, layout="citywide", faults=faults
    )
    cluster.start_sensors()
    directory = export_run(cluster)
    issued, replayed = replay_export(directory)
    assert_same_decision(directory, issued, replayed)
    assert replayed[0]["magnitude"] == pytest.approx(issued[0]["magnitude"], abs=0.05)
