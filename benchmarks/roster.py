"""The cost of a roster change at city scale: the time to publish it, and the bytes each node transfers."""

import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.administration import membership
from quakemesh.administration.network import create_network
from quakemesh.administration.publication import publish_roster
from quakemesh.formats.stations_csv import write_stations
from quakemesh.protocol.roster import read_roster
from quakemesh.protocol.roster_transfer import DeltaEncoder, decode_delta, encode_roster_request
from quakemesh.simulation.city import generate_city

ACTOR = "benchmark"
LATE_MEMBER_COUNT = 100


def measure_update(label, network, key, previous):
    start_time = time.perf_counter()
    with network.open_registry(ACTOR) as registry:
        publish_roster(network, registry)
    publication_s = time.perf_counter() - start_time
    roster = read_roster(network.roster_file, network.settings.network_key)
    encoder, request = DeltaEncoder(roster), encode_roster_request(key, previous)
    start_time = time.perf_counter()
    delta = encoder.encode_delta(request)
    encoding_ms = (time.perf_counter() - start_time) * 1000
    assert b"".join(decode_delta(key, previous, delta)) == roster.data[:]
    print(
        f"{label}: {(len(request) + len(delta)) / 1000:.1f} kB of {len(roster.data) / 1000:.0f} kB, "
        f"answered in {encoding_ms:.1f} ms, published in {publication_s:.1f} s"
    )
    return roster


def register_stations(network, stations):
    """Return the last station's private key."""
    with network.open_registry(ACTOR) as registry:
        for station in stations:
            key = SigningKey.generate()
            membership.register_key(registry, station.node_id, bytes(key.verify_key), None)
    return key


def main(nodes: int = 38_000, seed: int = 1):
    stations, rng = generate_city(nodes, "citywide", seed).stations, np.random.default_rng(seed)
    with tempfile.TemporaryDirectory() as directory:
        network = create_network(Path(directory), "localhost", 8480, 8490)
        write_stations(network.directory / "members.csv", stations)
        with network.open_registry(ACTOR) as registry:
            membership.import_members(registry, network.directory / "members.csv")
        key = register_stations(network, stations[:-LATE_MEMBER_COUNT])
        roster = measure_update("first download", network, key, None)
        register_stations(network, stations[-LATE_MEMBER_COUNT:])
        roster = measure_update(f"{LATE_MEMBER_COUNT} enrollments", network, key, roster)
        for move_count in (1, 10, 100):
            with network.open_registry(ACTOR) as registry:
                for index in rng.choice(nodes, move_count, replace=False):
                    membership.move_member(registry, replace(stations[index], site_id=f"new-{index}"))
            roster = measure_update(f"{move_count} scattered moves", network, key, roster)
