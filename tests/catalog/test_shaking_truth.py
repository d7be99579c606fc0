"""The rescuers' map against the generator's true field, while nodes, sensors and the catalog fail."""

import time
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.node_store import NodeStatus, record_sensor_faults, upsert_node_statuses
from quakemesh.catalog.recording_store import insert_recording
from quakemesh.catalog.shaking.peak_records import store_peak_reports
from quakemesh.catalog.shaking.rescue_map import build_rescue_map
from quakemesh.catalog.shaking.sites import select_site_peaks
from quakemesh.node.measurement_collector import build_measured_pick
from quakemesh.protocol.health import Health
from quakemesh.seismology.ground_motion import compute_intensity
from support.catalog.network import Network
from support.catalog.shaken_town import EVENT_ID, ORIGIN_S, ShakenTown

DAMAGING_INTENSITY, ERROR_MAX = 6.0, 2.0
LIVE_TIMES_S = (ORIGIN_S + 10, ORIGIN_S + 20, ORIGIN_S + 70)
FINAL_TIME_S = 600.0


def store_contacts(database, town, now_s):
    """A node that is connected has uploaded just now, and any other a minute before the quake."""
    statuses = []
    for index, node in enumerate(town.nodes):
        contact_s = now_s if node.is_connected(now_s) else ORIGIN_S - 60
        health = Health(sensor_faults={"scale": "0.1"} if node.fault == "scale" else {})
        statuses.append(NodeStatus(index, round(1000 * (town.start_time + contact_s)), health))
    database.write(upsert_node_statuses, statuses)
    database.write(record_sensor_faults, [(status, status) for status in statuses])


def build_map(network, database, town, now_s):
    store_contacts(database, town, now_s)
    event = database.read(find_event, EVENT_ID)
    sites = database.read(select_site_peaks, network.roster, event, town.start_time + now_s)
    return build_rescue_map(network.roster, event, sites, None)


def build_maps(directory, town):
    """Return the maps while the reports arrive, and that of an empty catalog after the nodes' refill."""
    network, rounds, maps = Network(directory, town.city.stations), list(town.collect_reports()), []
    certificates = [network.build_certificate(EVENT_ID, solution=town.solution)]
    network.ingest_records(certificates=certificates)
    with open_database(network.config) as database:
        for now_s, entries in rounds:
            database.write(store_peak_reports, [(0, entry) for entry in entries])
            if now_s in LIVE_TIMES_S:
                maps.append(build_map(network, database, town, now_s))
    network.config = replace(network.config, data_directory=directory / "restored")
    measured = [
        build_measured_pick(network.build_pick(index, arrival_time), *item)
        for index, node in enumerate(town.nodes)
        for arrival_time, item in node.picks.items()
        if node.fault != "destroyed"
    ]
    network.ingest_records([item.pick for item in measured], certificates, measured)
    with open_database(network.config) as database:
        database.write(store_peak_reports, [(0, entry) for _, entries in rounds for entry in entries])
        for index, node in enumerate(town.nodes):
            if node.recording is not None:
                database.write(insert_recording, index, node.recording, 2**30)
        return [*maps, build_map(network, database, town, FINAL_TIME_S)]


def compute_true_intensities(town):
    """Return the median of each cell's sites, of which each has the peak of its strongest node."""
    peaks = defaultdict(lambda: defaultdict(float))
    for key, station, node in zip(town.cell_keys, town.city.stations, town.nodes, strict=True):
        peaks[key][station.site_id] = max(peaks[key][station.site_id], node.true_peak)
    return {key: float(compute_intensity(np.median(list(sites.values())))) for key, sites in peaks.items()}


def list_errors(rescue_map, truth):
    """Return whether each damaged cell is an estimate, and its error."""
    cells = {(cell.latitude // 0.01, cell.longitude // 0.01): cell for cell in rescue_map.areas}
    damaged = [key for key, intensity in truth.items() if intensity >= DAMAGING_INTENSITY]
    return [(cells[key].is_estimated, cells[key].intensity - truth[key]) for key in damaged]


def list_destroyed_sites(town, truth):
    rows = zip(town.cell_keys, town.city.stations, town.nodes, strict=True)
    return {station.site_id: truth[key] for key, station, node in rows if node.fault == "destroyed"}


@pytest.mark.parametrize("seed", range(6))
def test_no_damaged_cell_is_measured_as_calm_and_every_destroyed_site_is_listed(tmp_path, seed):
    town = ShakenTown(seed, round(time.time() - FINAL_TIME_S))
    truth, maps = compute_true_intensities(town), build_maps(tmp_path, town)
    for rescue_map in maps:
        assert all(
            is_estimated or error > -ERROR_MAX for is_estimated, error in list_errors(rescue_map, truth)
        )
    assert any(not cell.is_estimated for cell in maps[-1].areas)
    destroyed = list_destroyed_sites(town, truth)
    strongly_shaken = {site_id for site_id, intensity in destroyed.items() if intensity >= 5}
    assert strongly_shaken <= {site.site_id for site in maps[-1].silent_sites} <= destroyed.keys()
