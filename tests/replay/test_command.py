"""`quakemesh replay` as a user runs it."""

import json
import subprocess
import sys

import pytest

from quakemesh.formats.picks_csv import PickRow, write_picks
from quakemesh.formats.stations_csv import write_stations
from quakemesh.formats.timestamps import format_time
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


def run_replay(directory, output="alerts.jsonl"):
    arguments = ["replay", "--stations", "stations.csv", "--picks", "picks.csv", "--output", output]
    return subprocess.run(
        [sys.executable, "-m", "quakemesh", *arguments], cwd=directory, capture_output=True, text=True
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
