"""How often the residual checks flag a faulty station, and how often a healthy one.

Generated networks record real and simulated accelerograms, which are located with the faults in place. The
Italy and Ridgecrest rows use real picks and the published hypocenters.
"""

import math
from collections import Counter

import numpy as np
from msgspec.structs import astuple, replace

from benchmarks.detection.common import FIRST_SEED, map_seeds
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.records import load_events
from quakemesh.formats.timestamps import parse_time
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.residuals.amplitudes import (
    AMPLITUDE_RATIO_MAX,
    find_wrong_gains,
    measure_log_ratios,
)
from quakemesh.seismology.residuals.arrivals import (
    find_misplaced_stations,
    measure_residuals,
)
from quakemesh.seismology.types import LEVEL_MAX, Observation, Solution, Station, StationTable
from quakemesh.simulation.accelerograms.records import read_samples
from support.real_data import get_data_directory, read_csv_rows

# The displacement in km, the clock error in s, and the gain.
FAULTS = {
    "none": (0, 0, 1),
    "4 km misplaced": (4, 0, 1),
    "8 km misplaced": (8, 0, 1),
    "15 km misplaced": (15, 0, 1),
    "clock 1.5 s slow": (0, -1.5, 1),
    "gain 100": (0, 0, 100),
    "gain 10": (0, 0, 10),
    "gain 0.1": (0, 0, 0.1),
}
QUAKE_COUNTS = (3, 5, 10, 20)
FAULTY_SHARE = 0.12
NOISE_PEAK_PER_RMS = 4


def draw_faults(rng, stations):
    """Return each node's fault, and the stations at their listed positions."""
    count = len(stations.latitude)
    faults = np.where(rng.random(count) < FAULTY_SHARE, rng.choice(list(FAULTS)[1:], count), "none").tolist()
    offsets_km = np.array([FAULTS[fault][0] for fault in faults]) * np.exp(
        1j * rng.uniform(0, math.tau, count)
    )
    projection = LocalProjection.from_positions(stations.latitude, stations.longitude)
    east_km, north_km = projection.to_km(stations.latitude, stations.longitude)
    positions = projection.to_degrees(east_km + offsets_km.real, north_km + offsets_km.imag)
    return faults, StationTable(*positions, stations.elevation_m, stations.site_index)


def apply_fault(faults, pick):
    _, clock_error_s, gain = FAULTS[faults[pick.node_index]]
    return replace(
        pick,
        arrival_time=pick.arrival_time + clock_error_s,
        peak_amplitude=gain * pick.peak_amplitude,
        recent_amplitude=gain * pick.recent_amplitude,
        level=min(gain * pick.level, LEVEL_MAX),
    )


def generate_network(seed):
    """Return the faults, the listed stations, and the solution, picks and peaks of each detected quake."""
    rng, city, quakes = np.random.default_rng(seed), draw_network(seed, 15, 200), []
    faults, stations = draw_faults(rng, StationTable.from_stations(city.stations))
    split = "test" if seed >= FIRST_SEED else "train"
    for index in range(max(QUAKE_COUNTS)):
        case = generate_quake_case(("real", "inside")[index % 2], split, 100 * seed + index, city, 12.0)
        picks = [pick._replace(observation=apply_fault(faults, pick.observation)) for pick in case.picks]
        if solutions := [alert.solution for alert in replay_picks(stations, picks)]:
            peaks = np.hypot(case.quakes[0].peak_accelerations, NOISE_PEAK_PER_RMS * city.sensor_noise)
            peaks *= [FAULTS[fault][2] for fault in faults]
            solution = max(solutions, key=lambda item: item.site_count)
            quakes.append(
                (solution, [item for *_, item in picks if not item.duration_s], dict(enumerate(peaks)))
            )
    return faults, stations, quakes


def read_network(name, seed):
    """Like `generate_network`, for a sample of the 100 largest quakes of a real sequence."""
    rng, directory = np.random.default_rng(seed), get_data_directory(name)
    rows = read_csv_rows(directory / "stations.csv")
    node_indexes = {row["station"]: index for index, row in enumerate(rows)}
    true_stations = [
        Station(row["station"], row["station"], *get_floats(row, "latitude", "longitude", "elevation_m"))
        for row in rows
    ]
    faults, stations = draw_faults(rng, StationTable.from_stations(true_stations))
    picks = [
        apply_fault(faults, Observation(node_indexes[row["station"]], get_time(row), 0.0, 1.0))
        for path in sorted(directory.glob("picks*.csv.gz"))
        for row in read_csv_rows(path)
    ]
    events = sorted(read_csv_rows(directory / "events.csv"), key=lambda row: -float(row["magnitude"]))
    quakes = []
    for row in rng.choice(events[:100], max(QUAKE_COUNTS), replace=False):
        time, fields = get_time(row), get_floats(row, "latitude", "longitude", "depth_km", "magnitude")
        quakes.append(
            (Solution(time, *fields, 0, 0, 0, 0), [p for p in picks if abs(p.arrival_time - time) < 30], {})
        )
    # These files have no accelerations, so a wrong gain changes nothing.
    return ["none" if FAULTS[fault][2] != 1 else fault for fault in faults], stations, quakes


def get_floats(row, *names):
    return [float(row[name]) for name in names]


def get_time(row):
    return float(row["t"]) if "t" in row else parse_time(row["time"])


def print_rates(title, networks):
    node_counts, flag_counts = Counter(), Counter()
    for faults, stations, quakes in networks:
        node_counts.update(faults)
        residuals = [measure_residuals(stations, solution, picks) for solution, picks, _ in quakes]
        log_ratios = [measure_log_ratios(stations, solution, peaks) for solution, _, peaks in quakes]
        for count in QUAKE_COUNTS:
            findings = [*find_misplaced_stations(residuals[:count]), *find_wrong_gains(log_ratios[:count])]
            flagged_nodes = {finding.node_index for finding in findings}
            flag_counts.update((faults[node], count) for node in flagged_nodes)
    print(f"{title}: stations, and share flagged after {QUAKE_COUNTS} quakes")
    for fault in filter(node_counts.get, FAULTS):
        shares = "".join(f"{flag_counts[fault, count] / node_counts[fault]:9.2%}" for count in QUAKE_COUNTS)
        print(f"  {fault:18}{node_counts[fault]:6}{shares}")


def print_real_amplitudes():
    """No real network here has three quakes. One quake scatters more than the median of several."""
    log_ratios = []
    for event in load_events().values():
        stations = StationTable.from_stations([record.station for record in event.records])
        peaks = dict(enumerate(np.abs(read_samples(record)[:2]).max() for record in event.records))
        log_ratios += measure_log_ratios(
            stations, Solution(*astuple(event.quake), 0, 0, 0, 0), peaks
        ).values()
    for gain in (1, 0.1, 10, 100):
        count = np.sum(np.abs(np.add(log_ratios, math.log(gain))) > math.log(AMPLITUDE_RATIO_MAX))
        print(f"real peaks beyond the limit with gain {gain}: {count} of {len(log_ratios)}")


def main(first_seed: int = FIRST_SEED, seed_count: int = 40, workers: int = 3):
    print_rates("generated", map_seeds(generate_network, (), first_seed, seed_count, workers).values())
    for name in ("italy-2016-picks", "ridgecrest-2019-picks"):
        print_rates(name, map_seeds(read_network, (name,), first_seed, seed_count // 2, workers).values())
    print_real_amplitudes()
