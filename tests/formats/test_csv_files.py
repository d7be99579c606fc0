import gzip

import pytest

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import read_table
from quakemesh.formats.picks_csv import PickRow, read_picks, write_picks
from quakemesh.formats.stations_csv import read_station_rows, read_stations, write_stations
from quakemesh.seismology.types import Station

STATION_HEADER = "node_id,site_id,latitude,longitude,elevation_m\n"
STATION_TEXT = STATION_HEADER + "007,Peña School,37.91932,-122.15269,1040\n"
PICK_HEADER = "node_id,sequence,arrival_time,peak_amplitude,quality\n"


@pytest.fixture
def write_file(tmp_path):
    def write_text(text, encoding="utf-8"):
        path = tmp_path / "input.csv"
        path.write_bytes(text.encode(encoding))
        return path

    return write_text


@pytest.mark.parametrize(
    "text",
    [
        STATION_TEXT,
        "\ufeff" + STATION_TEXT.replace("\n", "\r\n"),
        STATION_TEXT.replace(",", "\t"),
        STATION_TEXT.replace(",", " , "),
        STATION_TEXT.replace(",", ";").replace(".", ",").replace("1040", "1.040"),
        STATION_TEXT.replace("1040", '"1,040"'),
        STATION_TEXT.replace("1040", '"1,040.0"'),
        STATION_TEXT.replace("ña ", "n\u0303a\u00a0").replace("-", "\u2212"),
        STATION_TEXT.replace("_m", "_m,Phone,Phone #"),
        STATION_TEXT.replace("site_id", '"Host\r\nname",site_id').replace("007", "007,x"),
        '"Host\nname",' + STATION_TEXT.replace("007", "x,007"),
        "Members, January\n\n" + STATION_TEXT + ",,,,\n\n",
        "Elevation (m),Node ID,Notes,SITE_ID,Longitude,Latitude\n1040,007,x,Peña School,-122.15269,37.91932",
    ],
)
def test_stations_as_people_save_them(write_file, text):
    assert read_stations(write_file(text)) == [Station("007", "Peña School", 37.91932, -122.15269, 1040.0)]


@pytest.mark.parametrize(
    ("row", "elevation_m"), [("37,919;-122,152;1.040", 1040), ("37.919;-122.152;1.040", 1.04)]
)
def test_coordinates_with_three_decimals_establish_the_decimal_mark(write_file, row, elevation_m):
    path = write_file(f"{STATION_HEADER.replace(',', ';')}a;b;{row}\n")
    assert read_stations(path) == [Station("a", "b", 37.919, -122.152, elevation_m)]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "row 1: the header lacks node_id"),
        (STATION_HEADER, "no station rows"),
        ("Title\n" + STATION_TEXT.replace("site_id", "site"), "row 2: the header lacks site_id;"),
        (
            STATION_TEXT.replace("elevation_m", "elevation_m,Latitude"),
            "row 1: the header repeats column latitude",
        ),
        (STATION_TEXT + "\n007,b,1,2,3\n", "row 4: node_id '007' duplicates row 2"),
        (STATION_HEADER + "a,b,-122,37,0\n", "row 2: latitude '-122' is not a number from -90 to 90"),
        (STATION_HEADER + "a,b,nan,37,0\n", "row 2: latitude 'nan'"),
        (STATION_HEADER + "a,b,37\n", "row 2: longitude is empty"),
        (STATION_HEADER + "a\x1b,b,1,2,3\n", "row 2: node_id .* control character"),
        (STATION_HEADER + "a,b,37,9,-122,1,5\n", "row 2: 7 cells, but the header has 5"),
        (STATION_HEADER + 'a,b,37,122,"1,040"\n', "row 2: elevation_m '1,040' is ambiguous"),
        (STATION_TEXT + 'a,"b,1,2,3\nc,d,1,2,3\n', "row 3: malformed CSV"),
    ],
)
def test_invalid_stations_name_the_file_row_and_cause(write_file, text, expected_message):
    with pytest.raises(InputError, match=rf"input\.csv.*{expected_message}"):
        read_stations(write_file(text))


def test_unreadable_files_are_input_errors(write_file, tmp_path):
    with pytest.raises(InputError, match="save it as CSV UTF-8"):
        read_stations(write_file(STATION_TEXT, "cp1252"))
    with pytest.raises(InputError, match="No such file"):
        read_stations(tmp_path / "absent.csv")


def test_extra_columns_are_available(write_file):
    ((_, row),) = read_station_rows(write_file(STATION_HEADER.strip() + ",Host Name\na,b,1,2,3,library\n"))
    assert (row.get_text("host_name"), row.get_optional_text("absent")) == ("library", "")


def test_formula_like_ids_stay_text_and_round_trip(tmp_path):
    stations = [Station("=1+1", '\'a, "b"', -7.125, 12.5, 4.125), Station("-5", "@home", 0.0, 1e-7, -3.0)]
    write_stations(tmp_path / "stations.csv", stations)
    assert "\n'=1+1," in (tmp_path / "stations.csv").read_text()
    assert read_stations(tmp_path / "stations.csv") == stations


def test_picks_round_trip(tmp_path):
    picks = [PickRow("007", 2**53 - 1, 1799380988.25, 1.234, 1.0, 1799380988.351)]
    write_picks(tmp_path / "picks.csv", picks)
    assert (tmp_path / "picks.csv").read_text().splitlines() == [
        "node_id,sequence,arrival_time,peak_amplitude,quality,received_time",
        "007,9007199254740991,2027-01-08T04:03:08.250Z,1.234,1.0,2027-01-08T04:03:08.351Z",
    ]
    assert read_picks(tmp_path / "picks.csv") == picks


def test_received_time_defaults_to_arrival_time(write_file):
    (pick,) = read_picks(write_file(PICK_HEADER + "a,1,2027-01-08 05:03:08.25+01:00,0.1,1\n"))
    assert pick.received_time == pick.arrival_time == 1799380988.25


@pytest.mark.parametrize(("cell", "expected"), [("12.000", 12), ('"12,000"', 12000), ("12.0", 12)])
def test_sequence_with_a_number_format(write_file, cell, expected):
    (pick,) = read_picks(write_file(f"{PICK_HEADER}a,{cell},2027-01-08T04:03:08Z,0.100,0.500\n"))
    assert pick.sequence == expected


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("b,1,2027-01-08T04:03:08Z,0.1,1", "node_id 'b' is not in the stations file"),
        ("a,4.5036E+15,2027-01-08T04:03:08Z,0.1,1", "sequence .* all its digits"),
        ("a,1,01/08/2027 04:03,0.1,1", "arrival_time .* ISO 8601"),
        ("a,1,2027-01-08T04:03:08Z,-0.1,1", "peak_amplitude '-0.1'"),
        ("a,1,2027-01-08T04:03:08Z,0.1,80", "quality '80' is not a number from 0 to 1"),
    ],
)
def test_invalid_picks_name_the_row_and_cause(write_file, row, expected_message):
    with pytest.raises(InputError, match=f"row 2: {expected_message}"):
        read_picks(write_file(PICK_HEADER + row), node_ids={"a"})


def test_phase_hint_is_read_in_either_case_or_refused(write_file):
    text = PICK_HEADER.replace("\n", ",phase_hint\n") + "a,1,2027-01-08T04:03:08Z,0.1,1,"
    assert [read_picks(write_file(text + hint))[0].phase_hint.name for hint in ("p", "S", "")] == [
        "P",
        "S",
        "UNKNOWN",
    ]
    with pytest.raises(InputError, match="row 2: phase_hint 'Pn' is not P, S or empty"):
        read_picks(write_file(text + "Pn"))


def test_repeated_optional_column_is_refused(write_file):
    header = PICK_HEADER.replace("\n", ",received_time,Received Time\n")
    with pytest.raises(InputError, match="row 1: the header repeats column received_time"):
        read_picks(write_file(header + "a,1,2027-01-01T00:00:00.000Z,0.1,0.9,,\n"), {"a": 0})


@pytest.mark.parametrize("note", ["", '"quoted"', '5 inches"'])
def test_unclosed_quote_in_the_header_drops_no_row(write_file, note):
    rows = "".join(f"n{index},s,1,2,3,{note if index == 9 else ''}\n" for index in range(150))
    with pytest.raises(InputError, match="row 1: a quote in the header is not closed"):
        read_stations(write_file(STATION_HEADER.replace("\n", ',"Notes\n') + rows))


def test_compressed_table_is_read_unless_it_is_truncated(tmp_path):
    path, content = tmp_path / "picks.csv.gz", gzip.compress(b"node_id\nhome\n")
    path.write_bytes(content)
    assert [row.get_text("node_id") for row in read_table(path, ["node_id"])] == ["home"]
    for damaged in (content[:-4], content[1:], content[:10] + b"\xff" * 20):
        path.write_bytes(damaged)
        with pytest.raises(InputError, match="not a whole gzip file"):
            list(read_table(path, ["node_id"]))
