"""`quakemesh replay` as a user runs it."""

import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from quakemesh.formats.liveness_csv import LivenessRow, write_liveness
from quakemesh.formats.picks_csv import PickRow, write_picks, write_picks_with_updates
from quakemesh.formats.stations_csv import write_stations
from quakemesh.formats.timestamps import format_time
from quakemesh.replay.rejections import VERDICT_EXPLANATIONS
from quakemesh.seismology.classification.decision_rule import Verdict
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake


def write_inputs(directory, delay_s=0.1):
    city = generate_city(40, "citywide", 1)
    times = compute_p_arrival_times(city, draw_quake(city, 1, 1.8e9)).tolist()
    rows = [
        PickRow(city.stations[index].node_id, 7 + index, time, 0.1, 0.9, time + delay_s)
        for index, time in enumerate(times)
    ]
    write_stations(directory / "stations.csv", city.stations)
    write_picks(directory / "picks.csv", rows * 2)
    return rows


def run_replay(directory, output="alerts.jsonl", options=()):
    arguments = ["replay", "--stations", "stations.csv", "--picks", "picks.csv", "--output", output]
    return subprocess.run(
        [sys.executable, "-m", "quakemesh", *arguments, *options],
        cwd=directory,
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize(("delay_s", "event_count"), [(0.1, 1), (20, 1), (31, 0)])
def test_unsorted_duplicated_picks_alert_once_unless_stale(tmp_path, delay_s, event_count):
    rows = write_inputs(tmp_path, delay_s)
    assert run_replay(tmp_path).returncode == 0
    alerts = [json.loads(line) for line in (tmp_path / "alerts.jsonl").read_text().splitlines()]
    assert len({alert["event_id"] for alert in alerts}) == event_count
    evidence = {
        (pick["node_id"], pick["sequence"], pick["arrival_time"])
        for alert in alerts
        for pick in alert["evidence"]
    }
    assert evidence <= {(row.node_id, row.sequence, format_time(row.arrival_time)) for row in rows}


@pytest.mark.parametrize("delay_s", [0.1, 7200, -28_800, -5])
def test_picks_that_their_received_time_excludes_are_reported(tmp_path, delay_s):
    write_inputs(tmp_path, delay_s)
    result = run_replay(tmp_path)
    assert result.returncode == 0
    if delay_s == 0.1:
        assert "ignored" not in result.stderr
    else:
        assert all(text in result.stderr for text in ("40 picks were ignored", f"{delay_s:+.1f} s", "UTC"))


def test_invalid_row_is_named_and_the_previous_output_is_kept(tmp_path):
    write_picks(tmp_path / "picks.csv", [*write_inputs(tmp_path)[:1], PickRow("unknown", 0, 0, 1, 1, 0)])
    (tmp_path / "alerts.jsonl").write_text("previous")
    result = run_replay(tmp_path)
    assert result.returncode == 2
    assert all(text in result.stderr for text in ("picks.csv", "row 3", "'unknown'"))
    assert (tmp_path / "alerts.jsonl").read_text() == "previous"


@pytest.mark.parametrize("output", ["picks.csv", "missing/alerts.jsonl"])
def test_unusable_output_path_is_refused(tmp_path, output):
    write_inputs(tmp_path)
    expected = (tmp_path / "picks.csv").read_bytes()
    result = run_replay(tmp_path, output)
    assert result.returncode == 2
    assert output in result.stderr
    assert (tmp_path / "picks.csv").read_bytes() == expected


def read_records(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def test_silent_nodes_reject_a_cluster_unless_the_liveness_file_lists_them_offline(tmp_path):
    city = generate_city(300, "citywide", 1)
    times = compute_p_arrival_times(city, draw_quake(city, 1, 1.8e9))
    picking = times.argsort()[:72:12].tolist()
    write_stations(tmp_path / "stations.csv", city.stations)
    write_picks(
        tmp_path / "picks.csv",
        [PickRow(city.stations[index].node_id, 1, times[index], 0.1, 0.9, times[index]) for index in picking],
    )
    write_liveness(
        tmp_path / "liveness.csv",
        [LivenessRow(item.node_id, 1.8e9, index in picking) for index, item in enumerate(city.stations)],
    )
    options = ["--rejections", "rejections.jsonl"]
    assert run_replay(tmp_path, options=options).returncode == 0
    assert read_records(tmp_path / "alerts.jsonl") == []
    (rejection,) = read_records(tmp_path / "rejections.jsonl")
    assert rejection["verdict"] in ("background", "few_sites_picked")

    assert run_replay(tmp_path, options=[*options, "--liveness", "liveness.csv"]).returncode == 0
    assert {alert["status"] for alert in read_records(tmp_path / "alerts.jsonl")} == {"active"}
    assert read_records(tmp_path / "rejections.jsonl") == []


@pytest.mark.parametrize(("magnitude_min", "has_alert"), [(1.0, True), (3.0, False)])
def test_settings_file_applies_to_picks_with_amplitude_updates(tmp_path, magnitude_min, has_alert):
    rows = [
        replace(row, peak_amplitude=0.003, duration_s=1.0, recent_amplitude=0.002)
        for row in write_inputs(tmp_path, delay_s=1.1)
    ]
    write_picks_with_updates(tmp_path / "picks.csv", rows)
    (tmp_path / "settings.toml").write_text(f"magnitude_min = {magnitude_min}")
    assert run_replay(tmp_path, options=["--settings", "settings.toml"]).returncode == 0
    assert bool(read_records(tmp_path / "alerts.jsonl")) is has_alert


@pytest.mark.parametrize(
    ("option", "content", "cause"),
    [
        ("--settings", "magnitude_min = 9", "magnitude_min must be from"),
        ("--settings", "magnitude = 2", "unknown field"),
        ("--liveness", "node_id,time,is_live\nnode-000001,2027-01-15T08:00:00Z,maybe", "row 2: is_live"),
        ("--liveness", "node_id,time,is_live\nother,2027-01-15T08:00:00Z,TRUE", "row 2: node_id"),
    ],
)
def test_invalid_optional_input_is_named(tmp_path, option, content, cause):
    write_inputs(tmp_path)
    (tmp_path / "input.txt").write_text(content)
    result = run_replay(tmp_path, options=[option, "input.txt"])
    assert result.returncode == 2
    assert "input.txt" in result.stderr
    assert cause in result.stderr


def test_every_refusal_has_an_explanation():
    assert set(VERDICT_EXPLANATIONS) == set(Verdict) - {Verdict.QUAKE}


def test_unusable_output_leaves_the_rejections_untouched(tmp_path):
    write_inputs(tmp_path)
    (tmp_path / "alerts.jsonl").mkdir()
    (tmp_path / "rejections.jsonl").write_text("earlier")
    assert run_replay(tmp_path, options=["--rejections", "rejections.jsonl"]).returncode == 2
    assert (tmp_path / "rejections.jsonl").read_text() == "earlier"


def test_sensors_of_one_station_count_once_although_each_has_its_own_site_id(tmp_path):
    rows, outputs = write_inputs(tmp_path), []
    stations = {item.site_id: item for item in generate_city(40, "citywide", 1).stations}.values()
    isolated = [
        item
        for item in stations
        if sum(
            max(abs(item.latitude - other.latitude), abs(item.longitude - other.longitude)) < 0.01
            for other in stations
        )
        == 1
    ]
    rows = [row for row in rows if row.node_id in {item.node_id for item in isolated}]
    write_picks(
        tmp_path / "picks.csv", [replace(row, node_id=row.node_id + code) for row in rows for code in "ab"]
    )
    for site_suffixes in (("", ""), ("a", "b")):
        sensors = [
            replace(item, node_id=item.node_id + code, site_id=item.site_id + suffix)
            for item in isolated
            for code, suffix in zip("ab", site_suffixes, strict=True)
        ]
        write_stations(tmp_path / "stations.csv", sensors)
        assert run_replay(tmp_path).returncode == 0
        outputs.append((tmp_path / "alerts.jsonl").read_text())
    assert outputs[0] == outputs[1] != ""
