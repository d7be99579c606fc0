"""Draws the figure of docs/detection.md: what a quake and three kinds of noise look like to a district."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, generate_case

PANELS = (
    ("quake", 2, "Quake: wide, even, with moveout"),
    ("3-bursts", 1, "Three bursts: patches"),
    ("thunder", 8, "Thunder: a slow front"),
    ("power-dip", 1, "Power dip: no moveout"),
)
DURATION_S = 0.8


def main(output: Path = Path("docs/images/detection.png")):
    city = generate_city(2000, "district", 1)
    positions = city.east_km + 1j * city.north_km
    figure = Figure(figsize=(13, 6), layout="constrained")
    columns = figure.subplots(2, len(PANELS), sharey="row", sharex="row").T
    for (name, seed, title), (map_axes, time_axes) in zip(PANELS, columns, strict=True):
        picks, quakes = generate_case(name, city, seed)
        times = picks.arrival_times - (quakes[0].first_p_time if quakes else EVENT_TIME)
        is_shown = (times > -0.1) & (times < DURATION_S)
        points, times = positions[picks.node_indexes[is_shown]], times[is_shown]
        first = points[times.argsort()[: len(times) // 10]]
        center = complex(np.median(first.real), np.median(first.imag))
        style = {"c": times, "s": 6, "vmin": 0, "vmax": DURATION_S}
        map_axes.scatter(city.east_km, city.north_km, s=2, c="lightgray")
        markers = map_axes.scatter(points.real, points.imag, **style)
        map_axes.set(title=title, xlabel="East (km)", aspect="equal")
        time_axes.scatter(np.abs(points - center), times, **style)
        time_axes.set_xlabel("Distance from the first picks (km)")
    columns[0][0].set_ylabel("North (km); silent nodes in gray")
    columns[0][1].set_ylabel("Pick time (s)")
    figure.colorbar(markers, ax=columns, label="Pick time (s)")
    figure.savefig(output, dpi=80)
