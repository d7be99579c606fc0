"""A mistyped position is refused by name."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.administration.positions import find_wrong_positions
from quakemesh.errors import InputError
from quakemesh.seismology.types import Station
from support.administration.organizer import MEMBERS_CSV
from support.real_data import get_data_directory, read_csv_rows

TYPING_ERRORS = {
    "longitude sign": lambda north, east: (north, -east),
    "latitude sign": lambda north, east: (-north, east),
    "zeros": lambda north, east: (0.0, 0.0),
    "one zero": lambda north, east: (north, 0.0),
    "decimal point": lambda north, east: (north, east / 10),
    "one degree": lambda north, east: (north + 1, east),
}


def build_stations(center, count, width_degrees):
    positions = center + np.random.default_rng(count).uniform(-0.5, 0.5, (count, 2)) * width_degrees
    return [
        Station(f"node-{index}", f"site-{index}", north, (east + 180) % 360 - 180, 0)
        for index, (north, east) in enumerate(positions.tolist())
    ]


@pytest.mark.parametrize("error_name", TYPING_ERRORS)
@pytest.mark.parametrize(("count", "wrong_count"), [(4, 1), (25, 1), (25, 8), (1000, 100)])
@pytest.mark.parametrize(("center", "width_degrees"), [((37.9, -122.1), 0.3), ((-0.2, -78.5), 0.1)])
def test_exactly_the_mistyped_rows_of_a_first_import_are_found(
    center, width_degrees, count, wrong_count, error_name
):
    stations = build_stations(center, count, width_degrees)
    for index, station in enumerate(stations[:wrong_count]):
        latitude, longitude = TYPING_ERRORS[error_name](station.latitude, station.longitude)
        stations[index] = replace(station, latitude=latitude, longitude=longitude)
    assert list(find_wrong_positions(stations, [], False)) == stations[:wrong_count]


@pytest.mark.parametrize("center", [(-16.8, 180.0), (51.5, 0.0), (0.0, 32.5)])
def test_network_may_span_a_change_of_sign(center):
    assert not find_wrong_positions(build_stations(center, 100, 0.4), [], False)


@pytest.mark.parametrize("name", ["pleasant-hill-2019", "italy-2016-picks", "ridgecrest-2019-picks"])
def test_real_networks_are_accepted(name):
    stations = [
        Station(row["station"], row["station"], float(row["latitude"]), float(row["longitude"]), 0)
        for row in read_csv_rows(get_data_directory(name) / "stations.csv")
    ]
    assert not find_wrong_positions(stations, [], False)


def test_import_names_every_wrong_row_even_if_they_outnumber_the_members(organizer):
    rows = "".join(f"new-{index};a;37,8;122,2;0\n" for index in range(10)) + "blank;b;0;0;0\n"
    with pytest.raises(InputError) as error:
        organizer.import_members(MEMBERS_CSV + rows)
    error.match(r"row 12: 'new-0' is at latitude 37.8, longitude 122.2, .* Did you mean 37.8, -122.2\?")
    error.match(r"row 22: 'blank' .* placeholder")
    assert "Members: 8 new" in organizer.run_command("list")


def test_distant_move_needs_confirmation_and_then_admits_neighbors(organizer):
    move = ("move", "home-0", "--site", "farm", "--latitude", 38.9, "--longitude", -122.2, "--elevation-m", 0)
    with pytest.raises(InputError, match=r"'home-0' is at latitude 38.9, .* 120 km from the other members"):
        organizer.run_command(*move)
    assert "Moved home-0 by 122" in organizer.run_command(*move, "--allow-distant")
    assert "Members added: 1" in organizer.import_members(MEMBERS_CSV + "barn;barn;38,91;-122,2;0\n")


@pytest.mark.parametrize(
    ("longitude", "advice"), [(122.2, "Did you mean 37.8, -122.2"), (-12.2, "Check its digits")]
)
def test_drill_that_is_too_distant_to_sound_is_refused(organizer, longitude, advice):
    organizer.register_members("home-0", "home-1")
    organizer.publish_roster()
    with pytest.raises(InputError, match=advice):
        organizer.run_command("drill", "--latitude=37.8", f"--longitude={longitude}", "--yes")


@pytest.mark.parametrize(("latitude", "is_silent"), [(37.8, False), (38.2, True)])
def test_drill_that_is_too_weak_to_sound_says_so(organizer, monkeypatch, latitude, is_silent):
    organizer.register_members("home-0", "home-1")
    organizer.publish_roster()
    monkeypatch.setattr("quakemesh.cli.network.orders._run_order", Mock())
    position = (f"--latitude={latitude}", "--longitude=-122.2")
    assert ("no siren" in organizer.run_command("drill", *position, "--magnitude=5", "--yes")) == is_silent
