"""Times the rescuers' map while the catalog takes a city's picks.

Three associators of each district post the generator's peaks as its S wave passes. Meanwhile every node
uploads in its slot, an operator polls the grid, and 64 gateway workers poll the public map. The catalog has
all cores but one.
"""

import asyncio
import contextlib
import os
import random
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.catalog_storm import start_catalog
from benchmarks.catalog_throughput import encode_request, send_requests
from quakemesh.node.peak_uploader import REPORT_INTERVAL_S
from quakemesh.node.save_schedule import HOLD_S
from quakemesh.node.upload_slot import NETWORK_UPLOADS_PER_S
from quakemesh.protocol.peak_reports import PEAK_REPORTS, PEAK_ROW, PeakReport, PeakState
from quakemesh.protocol.upload_encryption import encrypt_request
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import Quake, compute_s_arrival_times, draw_quake
from quakemesh.simulation.synthetic_world import compute_horizontal_peaks
from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network
from support.waiting import wait_until

_WARNING_S, _DURATION_S = 2.0, 40.0
_UPDATE_DELAY_S = 2.2
"""From a node's S wave to the associator: the picker's check once a second, and the aggregator's batch."""
_WORKER_COUNT, _WORKER_CACHE_S = 64, 3.0


async def _repeat_request(send, interval_s, origin_time, durations_s):
    await asyncio.sleep(origin_time + _WARNING_S + HOLD_S + random.uniform(0, interval_s) - time.time())
    while (start_time := time.time()) < origin_time + _DURATION_S:
        await send()
        durations_s.append(time.time() - start_time)
        await asyncio.sleep(start_time + interval_s - time.time())


async def _upload_picks(network, requests, origin_time):
    async def upload_request(request, delay_s):
        await asyncio.sleep(origin_time + _WARNING_S + HOLD_S + delay_s - time.time())
        await send_requests(network.config.port, [request])

    await asyncio.gather(
        *(upload_request(item, n / NETWORK_UPLOADS_PER_S) for n, item in enumerate(requests))
    )
    print(
        f"the last of {len(requests):,} uploads was stored {time.time() - origin_time:.1f} s after the origin"
    )


async def measure_map(network, quake, peaks, s_delays_s, requests, has_map):
    def create_sender(sender, members):
        async def send_report():
            ready = members[s_delays_s[members] + _UPDATE_DELAY_S < time.time() - origin_time]
            rows = np.zeros(len(ready), PEAK_ROW)
            rows["node_index"], rows["peak"], rows["state"] = ready, peaks[ready], PeakState.ENDED
            rows["end_s"] = s_delays_s[ready] + 1
            report = PeakReport("quake", origin_time, time.time(), rows.tobytes())
            plaintext = PEAK_REPORTS.encode_request(network.keys[sender], sender, report)
            body, _ = encrypt_request(network.roster.catalog_key, plaintext)
            assert (await network.send_request(PEAK_REPORTS.path, body))[0] == 200

        return send_report

    async def poll_grid():
        grid = await network.fetch_json("/v1/events/quake/shaking?detailed=true", OPERATOR_TOKEN)
        polls.append((time.time() - origin_time, sum(cell["site_count"] for cell in grid["areas"])))

    await wait_until(network.is_healthy)
    topology, origin_time, polls = network.roster.topology, time.time() + 1, []
    solution = replace(
        SOLUTION,
        origin_time=origin_time,
        **{name: getattr(quake, name) for name in Quake.__struct_fields__[1:]},
    )
    await asyncio.to_thread(
        network.ingest_records, certificates=[network.build_certificate("quake", solution=solution)]
    )
    durations_s = {"peak report": [], "operator's grid": [], "public map": []}
    jobs = [(poll_grid, 1.0, "operator's grid")]
    jobs += _WORKER_COUNT * [
        (lambda: network.fetch_json("/v1/events/quake/shaking"), _WORKER_CACHE_S, "public map")
    ]
    for cells in topology.district_cells:
        members = np.concatenate(topology.cell_members[cells.start : cells.stop])
        jobs += [
            (create_sender(item, members), REPORT_INTERVAL_S, "peak report") for item in members[:3].tolist()
        ]
    await asyncio.gather(
        _upload_picks(network, requests, origin_time),
        *(
            _repeat_request(send, interval_s, origin_time, durations_s[name])
            for send, interval_s, name in jobs * has_map
        ),
    )
    if not has_map:
        return
    for name, values in durations_s.items():
        print(f"{name}: {len(values)} requests, p50 and p99 {np.percentile(values, (50, 99)).round(2)} s")
    sites = network.roster.stations.site_index
    site_delays_s = np.sort([s_delays_s[sites == site].min() for site in np.unique(sites)])
    times_s, counts = np.array(polls).T
    if counts[-1] != len(site_delays_s):
        raise SystemExit(f"the map has {counts[-1]} of {len(site_delays_s)} sites")
    # The sites are taken to appear in the order of their S waves.
    delays_s = times_s[np.searchsorted(counts, np.arange(len(site_delays_s)), "right")] - site_delays_s
    percentiles_s = np.percentile(delays_s, (50, 99, 100)).round(1)
    print(f"from a site's S wave to the operator, p50, p99 and worst: {percentiles_s} s")


def main(node_count: int = 38_000, seed: int = 1, has_map: bool = True):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    client_core, *catalog_cores = sorted(os.sched_getaffinity(0))
    city = generate_city(node_count, "citywide", seed)
    quake = replace(draw_quake(city, seed, 0.0), magnitude=6.7)
    peaks, s_delays_s = compute_horizontal_peaks(city, quake, seed), compute_s_arrival_times(city, quake)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        network = Network(Path(directory), city.stations)
        requests = [encode_request(network, index, time.time()) for index in range(1, node_count)]
        os.sched_setaffinity(0, catalog_cores or [client_core])
        start_catalog(stack, network)
        os.sched_setaffinity(0, [client_core])
        uvloop.run(measure_map(network, quake, peaks, s_delays_s, requests, has_map))
