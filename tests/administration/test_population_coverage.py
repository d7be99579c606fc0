"""`quakemesh network coverage --population`."""

import gzip

import pytest

from quakemesh.errors import InputError
from quakemesh.formats import population_csv
from support.administration.organizer import MEMBERS_CSV
from support.commands import run_command

CLEAN_CSV = "latitude,longitude,population\n37.81,-122.21,1200\n37.55,-122.05,45000\n34.05,-118.24,900\n"


@pytest.fixture
def run_coverage(tmp_path):
    def run_coverage(content, *options, file_name="population.csv"):
        (tmp_path / file_name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return run_command(
            "network", "coverage", members_file, "--population", tmp_path / file_name, *options
        )

    (members_file := tmp_path / "members.csv").write_text(MEMBERS_CSV)
    return run_coverage


def test_report_counts_the_residents_and_ranks_the_uncovered_town_first(run_coverage):
    lines = run_coverage(CLEAN_CSV).splitlines()
    assert {
        "Residents over 50 km from every member, not counted: 900",
        "Covered: 8 of 8 members",
        "Covered: 1,200 of 46,200 residents",
        "No quorum: 45,000 of 46,200 residents",
    } <= set(lines)
    assert ["1", "37.5500", "-122.0500", "4"] in [line.split()[:4] for line in lines]


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (
            "\ufeffCenso 2020;;;\r\n\r\nBarrio;Población;Latitud;Longitud\r\nA;1.200;37,81;-122,21\r\n;;;\r\n"
            "B;45.000;37,55;\N{MINUS SIGN}122,05\r\nC;900;34,05;-118,24\r\n",
            (),
        ),
        ('POP,Lat,Lng\n"1,200",+37.81,-122.21\n"45,000",+37.55,-122.05\n900,+34.05,-118.24', ()),
        ("POP20,INTPTLAT20,INTPTLON20\n1200,+37.81,-122.21\n45000,+37.55,-122.05\n900,+34.05,-118.24", ()),
        (
            "X\tY\tZ\n-122.21\t37.81\t1200.0\n-122.05\t37.55\t4.5e4\n-118.24\t34.05\t900",
            ("--population-column", "Z"),
        ),
        (
            "x,y,lat,lon,population,Total (2020)\n5,5,37.81,-122.21,1,1200\n5,5,37.55,-122.05,1,45000\n"
            "5,5,34.05,-118.24,1,900\n",
            ("--population-column", "Total (2020)"),
        ),
    ],
)
def test_other_spellings_give_the_same_report(run_coverage, content, options):
    assert run_coverage(content, *options) == run_coverage(CLEAN_CSV)


def test_totals_and_cells_without_data_are_reported_and_skipped(run_coverage):
    content = gzip.compress(f"{CLEAN_CSV}37.6,-122.1,-99999\n37.7,-122.1,N/A\n,,47100\nTotal,,47100".encode())
    first_line, report = run_coverage(content, file_name="population.csv.gz").split("\n", 1)
    assert first_line == "Rows without a position or a count, skipped: 4, first row 5"
    assert report == run_coverage(CLEAN_CSV)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("X,Y,Z\n-122.2,37.8,5", "lacks population.*--population-column"),
        ("tract,population\n1,5", "lacks latitude, longitude"),
        ("x,y,population\n570000,4180000,5", "row 2: latitude '4180000' is not a number from -90 to 90"),
        ("lat,lon,pop\n37.8,122.2,5", "nobody lives within 50 km of a member; check the order and the signs"),
        ("lat,lon,pop\n37.8,,5", "row 2: longitude is empty"),
        ("lat,lon,pop\n37.8,-122.2,many", "row 2: population 'many' is not a number"),
        ("lat,lon,pop\n37.8,-122.2,0", "no row has a position and residents"),
        ("lat,lon,pop\n", "no row has a position and residents"),
        ("lat,lon,pop\n" + 9 * "37.8,-122.2,1\n", "row 9: the limit is 8 rows"),
        (b"II*\x00\xff\xfe", "not UTF-8 text"),
    ],
)
def test_invalid_file_is_refused_with_its_cause(run_coverage, monkeypatch, content, message):
    monkeypatch.setattr(population_csv, "ROW_COUNT_MAX", 8)
    with pytest.raises(InputError, match=message):
        run_coverage(content)


def test_gateways_and_revoked_members_of_an_export_do_not_count(organizer):
    organizer.run_command("add-gateway", "gateway", "127.0.0.1:8471")
    organizer.run_command("revoke", "home-0")
    organizer.run_command("list", "--output", path := organizer.root / "export.csv")
    assert "Covered: 7 of 7 members" in run_command("network", "coverage", path)
