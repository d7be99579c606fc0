"""A past quake is judged by the roster and the nodes of its time, and only by the latest review."""

import time
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.catalog import ingest
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.node_store import select_node_statuses, select_sensing_gaps
from quakemesh.catalog.pick_store import count_event_picks
from quakemesh.catalog.review import reviewer
from quakemesh.catalog.review.windows import WINDOW_S
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.upload import Cursor, Upload
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import Quake, compute_p_arrival_times
from support.catalog.commands import run_catalog_command
from support.catalog.network import ORIGIN_TIME, Network

CITY = generate_city(120, "citywide", seed=1)
QUAKE = Quake(ORIGIN_TIME, CITY.projection.latitude + 0.03, CITY.projection.longitude, 8.0, 4.5)
ARRIVAL_TIMES = compute_p_arrival_times(CITY, QUAKE)
WHOLE_EVENT = ("active", len(CITY.stations))
CHANGES = {
    "revoke": lambda member: replace(member, is_revoked=True),
    "quarantine": lambda member: replace(member, is_quarantined=True),
    "move": lambda member: replace(member, station=replace(member.station, latitude=QUAKE.latitude)),
}


@pytest.fixture
def network(tmp_path, database_url):
    return Network(tmp_path, CITY.stations, database_url=database_url)


def build_picks(network, delay_s=0.0):
    picks = [network.build_pick(*arrival) for arrival in enumerate((ARRIVAL_TIMES + delay_s).tolist())]
    return sorted(picks, key=lambda pick: pick.arrival_time)


def review_events(network, now=None):
    """Return the status, or "provisional", and the pick count of each event."""
    network.review_picks(now)
    with open_database(network.config) as database:
        return [
            (
                "provisional"
                if event.is_provisional and event.alert.status == "active"
                else event.alert.status,
                database.read(count_event_picks, event.event_id),
            )
            for event in database.read(select_events, EventQuery(include_provisional=True))
        ]


def change_members(network, change):
    network.members[2:] = map(CHANGES[change], network.members[2:])
    network.write_roster()
    network.ingest_records()


@pytest.mark.parametrize("change", CHANGES)
def test_later_roster_change_alters_neither_a_backlog_event_nor_its_export(network, tmp_path, change):
    def export_event(name):
        with open_database(network.config) as database:
            (event,) = database.read(select_events, EventQuery())
        run_catalog_command(network.config, "export-event", event.event_id, tmp_path / name)
        return {path.name: path.read_text() for path in (tmp_path / name).iterdir()}

    network.ingest_records(picks := build_picks(network))
    assert review_events(network) == [WHOLE_EVENT]
    expected_files = export_event("before")
    change_members(network, change)
    network.ingest_records([pick for pick in picks if pick.node_index == 0])
    assert review_events(network) == [WHOLE_EVENT]
    assert export_event("after") == expected_files


@pytest.mark.parametrize(
    ("change", "is_delivered_first", "expected_events"),
    [
        ("revoke", True, [WHOLE_EVENT]),
        ("move", False, [WHOLE_EVENT]),
        ("revoke", False, []),
        ("quarantine", False, []),
    ],
)
def test_first_review_after_a_roster_change(network, change, is_delivered_first, expected_events):
    picks = build_picks(network)
    network.ingest_records(picks if is_delivered_first else ())
    change_members(network, change)
    network.ingest_records(picks)
    assert review_events(network) == expected_events


def test_earlier_picks_of_nodes_that_the_past_roster_lacks_count(network):
    members, network.members = network.members, network.members[:3]
    network.roster = None
    network.write_roster()
    network.ingest_records()
    network.members = members
    network.write_roster()
    network.ingest_records(build_picks(network))
    assert review_events(network) == [WHOLE_EVENT]


@pytest.mark.parametrize("age_s", [20, 1000], ids=["preview", "final"])
def test_delayed_review_does_not_overwrite_a_newer_one(network, monkeypatch, age_s):
    picks, replay_picks = build_picks(network), reviewer._replay_picks
    network.ingest_records(picks[:3])

    def replay_after_another_review(*arguments):
        monkeypatch.undo()
        network.ingest_records(picks[3:])
        assert review_events(network) == [WHOLE_EVENT]
        return replay_picks(*arguments)

    monkeypatch.setattr(reviewer, "_replay_picks", replay_after_another_review)
    assert review_events(network, ORIGIN_TIME + age_s) == [WHOLE_EVENT]


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_review_of_a_window_that_keeps_changing_is_stored_unless_overtaken(
    network, monkeypatch, is_overtaken
):
    picks, replay_picks = build_picks(network), reviewer._replay_picks
    network.ingest_records(picks[:3] if is_overtaken else picks[:-1])

    def replay_during_uploads(*arguments):
        monkeypatch.undo()
        if is_overtaken:
            network.ingest_records(picks[:-1])
            network.review_picks()
        network.ingest_records(picks[-1:])
        return replay_picks(*arguments)

    monkeypatch.setattr(reviewer, "_replay_picks", replay_during_uploads)
    with open_database(network.config) as database:
        reviewer.Reviewer(database).review_due_windows(network.roster, time.time() + 60)
        assert len(database.read(select_events, EventQuery(include_cancelled=False))) == 1


def test_late_pick_from_before_a_window_boundary_joins_its_event(network):
    first_pick, *other_picks = build_picks(network, -ARRIVAL_TIMES.min() % WINDOW_S + 0.15)
    network.ingest_records(other_picks)
    network.review_picks()
    network.ingest_records([network.build_pick(first_pick.node_index, first_pick.arrival_time - 0.2)])
    assert review_events(network) == [WHOLE_EVENT]


def test_window_whose_review_fails_is_retried_later(network, monkeypatch):
    network.ingest_records(build_picks(network))
    with monkeypatch.context() as patch:
        patch.setattr(reviewer, "_replay_picks", Mock(side_effect=MemoryError))
        assert review_events(network) == []
    assert review_events(network) == [WHOLE_EVENT]


def test_update_time_is_that_of_the_write_and_not_of_the_reviews_start(network):
    network.ingest_records(build_picks(network))
    poll_time = time.time()
    network.review_picks(poll_time - 60)
    with open_database(network.config) as database:
        assert database.read(select_events, EventQuery({"updated_time": (poll_time, None)}))


def build_report(uptime_s, *runs_s):
    """`runs_s` are the start and the last record of each earlier run, in seconds after the origin."""
    runs = tuple(tuple(round((ORIGIN_TIME + delay_s) * 1000) for delay_s in run) for run in runs_s)
    return Health(uptime_s=uptime_s, activity=Activity(runs))


@pytest.mark.parametrize(
    ("reports", "expected_statuses"),
    [
        pytest.param({-600: Health(), 3600: Health(uptime_s=9000)}, [], id="without Wi-Fi"),
        pytest.param(
            {-600: Health(), 3600: Health(uptime_s=60)}, ["provisional"], id="restarted without a record"
        ),
        pytest.param({-20: Health(), 90: Health(uptime_s=60)}, [], id="restarted just after"),
        pytest.param(
            {-20: Health(), 25: Health(uptime_s=1, sensor_state="absent"), 40: Health(uptime_s=16)},
            [],
            id="restarted just after, with a slow sensor",
        ),
        pytest.param(
            {-20: Health(), 3600: build_report(60, (-900, -15))}, ["active"], id="power lost just before"
        ),
        pytest.param({-20: Health(), 3600: build_report(60, (-900, 15))}, [], id="power lost just after"),
        pytest.param(
            {-20: Health(), 3600: build_report(60, (-900, -15), (900, 990))},
            ["active"],
            id="power lost twice",
        ),
        pytest.param(
            {-600: Health(), 3600: build_report(60, (-900, -500), (-90, 90))}, [], id="between two cuts"
        ),
        pytest.param(
            {-20: Health(), 90: build_report(60, (-900, -500))}, [], id="activity log was not written"
        ),
        pytest.param({3600: build_report(60, (-900, 900))}, [], id="restarted before its first report"),
        pytest.param({3600: build_report(60, (-900, -90))}, ["active"], id="off before its first report"),
        pytest.param({-600: Health(), 90: Health(uptime_s=110)}, [], id="just started"),
        pytest.param({-600: Health(sensor_state="absent"), 3600: Health()}, ["active"], id="repaired later"),
        pytest.param({200: Health(), 3600: Health(sensor_state="absent")}, [], id="broken later"),
    ],
)
def test_silence_counts_only_if_the_node_was_sensing_during_the_quake(
    tmp_path, monkeypatch, reports, expected_statuses
):
    city = generate_city(300, "district", seed=1)
    network = Network(tmp_path, city.stations)
    with open_database(network.config) as database, monkeypatch.context() as patch:
        for delay_s, health in reports.items():
            patch.setattr(ingest, "time", Mock(time=Mock(return_value=ORIGIN_TIME + delay_s)))
            cursor = next((status.cursor for status in database.read(select_node_statuses)), Cursor())
            ingest.ingest_uploads(
                database, network.roster, dict.fromkeys(range(300), Upload(cursor, None, health=health))
            )
    arrivals = list(enumerate(compute_p_arrival_times(city, QUAKE).tolist()))
    network.ingest_records([network.build_pick(*arrival) for arrival in arrivals[::20]])
    assert [status for status, _ in review_events(network)] == expected_statuses


@pytest.mark.parametrize("does_review_fail", [False, True])
def test_archive_takes_no_pick_from_a_pending_review(network, tmp_path, monkeypatch, does_review_fail):
    network.ingest_records(build_picks(network))
    with open_database(network.config) as database, monkeypatch.context() as patch:
        if does_review_fail:
            patch.setattr(reviewer, "_replay_picks", Mock(side_effect=MemoryError))
        assert not list(archive_picks(database, network.roster, tmp_path / "archive", time.time() + 86_400))
    assert review_events(network) == [WHOLE_EVENT]


def test_archive_does_not_settle_a_window_whose_certificates_may_be_due(network, tmp_path, monkeypatch):
    monkeypatch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME + 20))
    network.ingest_records(build_picks(network))
    with open_database(network.config) as database:
        assert not list(archive_picks(database, network.roster, tmp_path / "archive", time.time()))
        assert database.read(select_events, EventQuery()) == []


async def test_restart_during_an_outage_of_the_catalog_does_not_erase_earlier_silence(tmp_path, monkeypatch):
    network = Network(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME - 600))
        async with network.serve_catalog():
            await network.upload_records(0)
    async with network.serve_catalog():
        await network.upload_records(0, health=Health(uptime_s=60))
    with open_database(network.config) as database:
        assert database.read(select_sensing_gaps, {0}, ORIGIN_TIME, ORIGIN_TIME) == []


def test_report_of_a_power_cut_repeats_the_review(tmp_path, monkeypatch):
    def report_health(delay_s, upload_count, health):
        with open_database(network.config) as database, monkeypatch.context() as patch:
            patch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME + delay_s))
            uploads = {
                index: Upload(Cursor(upload_count), None, health=health) for index in range(300) if index % 20
            }
            ingest.ingest_uploads(database, network.roster, uploads)

    city = generate_city(300, "district", seed=1)
    network = Network(tmp_path, city.stations)
    report_health(-250, 0, Health())
    arrivals = list(enumerate(compute_p_arrival_times(city, QUAKE).tolist()))
    with monkeypatch.context() as patch:
        patch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME + 20))
        network.ingest_records([network.build_pick(*arrival) for arrival in arrivals[::20]])
    assert review_events(network) == []
    report_health(3600, 1, build_report(60, (-900, -245)))
    assert [status for status, _ in review_events(network)] == ["active"]


@pytest.fixture
def district(tmp_path, database_url, monkeypatch):
    """A district in which one node in 20 has picked. All times are in seconds after the origin."""

    def report_nodes(node_indexes, delay_s, reachable_delay_s=-5000):
        monkeypatch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME + delay_s))
        with open_database(network.config) as database:
            cursors = {item.node_index: item.cursor for item in database.read(select_node_statuses)}
            uploads = {
                index: Upload(
                    cursors.get(index, Cursor()),
                    None,
                    [picks.pop(index)] if index in picks and delay_s > 0 else [],
                    health=Health(uptime_s=9000 + delay_s),
                )
                for index in node_indexes
            }
            ingest.ingest_uploads(database, network.roster, uploads, ORIGIN_TIME + reachable_delay_s)
        return network

    def review_statuses(delay_s):
        return [status for status, _ in review_events(network, ORIGIN_TIME + delay_s)]

    city = generate_city(300, "district", seed=1)
    network = Network(tmp_path, city.stations, database_url=database_url)
    arrivals = list(enumerate(compute_p_arrival_times(city, QUAKE).tolist()))
    picks = {index: network.build_pick(index, arrival_time) for index, arrival_time in arrivals[::20]}
    return report_nodes, review_statuses


@pytest.mark.parametrize("was_catalog_reachable", [True, False])
def test_node_that_does_not_return_is_no_observer_after_its_last_report(district, was_catalog_reachable):
    report_nodes, review_statuses = district
    report_nodes(range(300), -20)
    report_nodes(range(0, 300, 20), 20)
    assert review_statuses(200) == []
    report_nodes([0], 700, -5000 if was_catalog_reachable else 350)
    assert review_statuses(710) == ["provisional"] * was_catalog_reachable


def test_archive_completes_the_reviews_that_await_first_reports(district, tmp_path):
    report_nodes, review_statuses = district
    report_nodes(range(0, 300, 20), 1000, 1000)
    assert review_statuses(1020) == []
    network = report_nodes([0], 1030, 1000)
    network.ingest_records([network.build_pick(0, ORIGIN_TIME + 1000)])
    with open_database(network.config) as database:
        list(archive_picks(database, network.roster, tmp_path / "archive", ORIGIN_TIME + 2 * 86_400))
    assert review_statuses(2000) == ["provisional"]


def test_archive_with_no_old_pick_does_not_end_the_wait_for_first_reports(district, tmp_path, monkeypatch):
    monkeypatch.setattr("quakemesh.catalog.archive.time", Mock(time=lambda: ORIGIN_TIME + 1030))
    report_nodes, review_statuses = district
    network = report_nodes(range(0, 300, 20), 1000, 1000)
    assert review_statuses(1020) == []
    with open_database(network.config) as database:
        assert not list(archive_picks(database, network.roster, tmp_path / "archive", ORIGIN_TIME - 86_400))
    assert review_statuses(1100) == []


def test_overdue_node_that_was_running_counts_again_when_it_returns(district):
    report_nodes, review_statuses = district
    report_nodes(range(300), -20)
    report_nodes(range(0, 300, 20), 700)
    review_statuses(710)
    report_nodes(range(300), 800)
    assert set(review_statuses(810)) <= {"cancelled"}


def test_noise_is_not_listed_while_its_silent_observers_are_offline(district):
    report_nodes, review_statuses = district
    report_nodes(range(300), -600)
    network = report_nodes(range(0, 300, 20), 20)
    assert review_statuses(200) == ["provisional"]
    with open_database(network.config) as database:
        assert database.read(select_events, EventQuery()) == []


@pytest.mark.parametrize("do_others_return", [True, False])
@pytest.mark.parametrize("has_backup", [True, False])
def test_nodes_that_have_yet_to_reach_a_restored_catalog_are_not_taken_as_off(
    district, has_backup, do_others_return
):
    report_nodes, review_statuses = district
    report_nodes(range(300 * has_backup), -600, -5000)
    report_nodes(range(0, 300, 20), 1000, 1000)
    report_nodes([0], 1010, 1010)  # The catalog restarts once more.
    assert review_statuses(1020) == []
    if do_others_return:
        report_nodes(range(300), 1060, 1010)
        assert review_statuses(1070) == []
    else:
        assert review_statuses(1320) == ["provisional"]


def test_picks_from_a_quarantine_make_no_event_after_earlier_noise_and_a_release(network, monkeypatch):
    members, start_time = list(network.members), ORIGIN_TIME // WINDOW_S * WINDOW_S
    noise = [network.build_pick(0, start_time + 1 + index / 100) for index in range(200)]
    picks = build_picks(network, start_time + 25 - ORIGIN_TIME)
    for delay_s, change in ((-600, None), (10, "quarantine"), (600, None)):
        monkeypatch.setattr(ingest, "time", Mock(time=Mock(return_value=start_time + delay_s)))
        network.members[2:] = map(CHANGES[change], members[2:]) if change else members[2:]
        network.write_roster()
        network.ingest_records()
    network.ingest_records(noise + picks)
    assert review_events(network) == []


@pytest.mark.parametrize("noise_count", [10, 200])
def test_noise_in_a_quarantine_does_not_hide_a_quake_after_the_release(network, monkeypatch, noise_count):
    members, start_time = list(network.members), ORIGIN_TIME // WINDOW_S * WINDOW_S
    noise = [network.build_pick(2 + index % 10, start_time + 1 + index / 100) for index in range(noise_count)]
    picks = build_picks(network, start_time + 25 - ORIGIN_TIME)
    for delay_s, change in ((-600, "quarantine"), (10, None)):
        monkeypatch.setattr(ingest, "time", Mock(time=Mock(return_value=start_time + delay_s)))
        network.members[2:] = map(CHANGES[change], members[2:]) if change else members[2:]
        network.write_roster()
        network.ingest_records()
    network.ingest_records(noise + picks)
    assert review_events(network) == [WHOLE_EVENT]


def test_backlog_of_a_few_very_noisy_nodes_makes_no_event(tmp_path):
    """Each of 20 nodes picks every 3.6 s, and no other node was running."""
    network, rng = Network(tmp_path, CITY.stations[:20]), np.random.default_rng(1)
    network.ingest_records(
        [
            network.build_pick(int(rng.integers(20)), arrival_time, peak_amplitude=rng.uniform(0.02, 0.2))
            for arrival_time in np.sort(ORIGIN_TIME - rng.uniform(0, 1800, 10_000)).tolist()
        ]
    )
    assert review_events(network) == []
