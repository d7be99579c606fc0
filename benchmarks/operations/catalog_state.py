"""What an operator reads from the catalog."""

import csv
import gzip
import json
from typing import NamedTuple

import msgspec

from quakemesh.catalog.client import fetch_event, fetch_events, fetch_picks
from quakemesh.formats.timestamps import parse_time
from quakemesh.http.client import send_request
from quakemesh.simulation.checker.history import EventLookup, PickRecord

ARCHIVE_DIRECTORY_NAME = "archive"


class CatalogState(NamedTuple):
    picks: list[PickRecord]
    statuses: dict[str, str]
    lookups: dict[str, EventLookup]
    versions: set[tuple[str, int]]
    unverified_records: list[dict]


def fetch_state(pilot):
    statuses = {event["event_id"]: event["status"] for event in fetch_events(pilot.catalog.url)}
    events = {event_id: fetch_event(pilot.catalog.url, event_id) for event_id in statuses}
    return CatalogState(
        fetch_all_picks(pilot),
        statuses,
        msgspec.convert(events, dict[str, EventLookup]),
        {(item["event_id"], item["version"]) for event in events.values() for item in event["versions"]},
        list(_fetch_unverified_records(pilot)),
    )


def _fetch_unverified_records(pilot):
    # Release 0.1.0 keeps no such records.
    offset = 0 if "quakemesh_catalog_unverified_records" in pilot.catalog.fetch_text("/metrics") else None
    while offset is not None:
        url = f"{pilot.catalog.url}/v1/unverified-records?limit=1000&offset={offset}"
        page = json.loads(send_request(url, None, 2**26, token=pilot.operator_token))
        yield from page["records"]
        offset = page["next_offset"]


def fetch_all_picks(pilot):
    """Include the archive. A restore may bring archived picks back, so those count once."""
    picks = [
        PickRecord(row.node_id, row.sequence, row.arrival_time, row.peak_amplitude, row.quality)
        for row in fetch_picks(pilot.catalog.url, pilot.operator_token)
    ]
    keys = {pick.key for pick in picks}
    archived = set(_read_archive(pilot.directory / ARCHIVE_DIRECTORY_NAME))
    return picks + [pick for pick in archived if pick.key not in keys]


def _read_archive(directory):
    for path in directory.glob("*.csv.gz"):
        with gzip.open(path, "rt") as archive_file:
            for row in csv.DictReader(archive_file):
                yield PickRecord(
                    row["node_id"],
                    int(row["sequence"]),
                    parse_time(row["arrival_time"]),
                    float(row["peak_amplitude"]),
                    float(row["quality"]),
                )
