"""Cases in which the polarization of a later wave, or its delay, is misleading.

| Family | Waveforms | Quakes |
|---|---|---|
| `real-pair` | Real records | Two, 3 to 30 s apart, each as far from a node as it was recorded |
| `rupture-pair` | Simulated ruptures, half of them impulsive | Two of M4 to M7, 2 to 35 s apart |
| `sideways-pair` | Point sources, at sensors of which 40 to 90% are on their side | Two up to 45 km away |
| `regional` | Short wave packets | One, 30 to 300 km away |
| `regional-pair` | The same | One, 30 to 150 km away, and 8 to 45 s later one there or nearer |
| `shallow` | The same, and in half of the quakes a horizontal P wave | Two or three, 4 to 45 s apart |

The amplitudes of wave packets are random, so their magnitudes mean nothing.
"""

import numpy as np
from msgspec.structs import replace

from benchmarks.quakes.cases import list_ruptures
from benchmarks.quakes.records import compute_event_weights, list_events
from benchmarks.quakes.swarms import build_waveform_case
from benchmarks.quakes.template_cache import load_template
from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, StationTable
from quakemesh.simulation.accelerograms.cases import (
    QuakeCase,
    TrueQuake,
    build_case,
    build_quake,
    draw_direction,
    locate_recorded_event,
)
from quakemesh.simulation.accelerograms.picking import BLOCK_SAMPLE_COUNT, convert_outputs, sort_picks
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.pick_generator.noise import draw_log_uniform
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times
from quakemesh.simulation.wave_packet import WavePacket
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ

LATER_WAVE_FAMILIES = ("real-pair", "rupture-pair", "sideways-pair", "regional", "regional-pair", "shallow")

_MARGIN_S = 6.0


def generate_later_wave_case(family, split, seed, city):
    """The last four families ignore `city`, and have 6 to 24 nodes."""
    rng = np.random.default_rng([seed, *f"{family} {split}".encode()])
    if family == "real-pair":
        events, delay_s = list_events(split), rng.uniform(3.0, 30.0)
        first, second = rng.choice(events, 2, p=compute_event_weights(events))
        quakes = [locate_recorded_event(rng, city, event) for event in (first, second)]
        first_time, second_time = (compute_p_arrival_times(city, quake).min() for quake in quakes)
        quakes[1] = replace(quakes[1], origin_time=quakes[1].origin_time + first_time - second_time + delay_s)
        return build_case(rng, city, [(first, quakes[0]), (second, quakes[1])], delay_s + 12, load_template)
    if family == "rupture-pair":
        delay_s, sources = draw_log_uniform(rng, 2.0, 35.0), []
        for origin_s in (0.0, delay_s):
            rupture = rng.choice(list_ruptures(split, rng.random() < 0.5)[:31])
            position_km = (city.side_km + 20) * rng.uniform(-0.5, 0.5, 2)
            quake = build_quake(city, position_km, rng.uniform(3.0, 18.0), rupture.magnitude, origin_s)
            sources.append((rupture, quake))
        return build_case(rng, city, sources, delay_s + 15, load_template)
    city = generate_city_in_area(
        round(draw_log_uniform(rng, 6, 24)), draw_log_uniform(rng, 12, 300), seed, rng.uniform(0.0, 0.12)
    )
    if family == "sideways-pair":
        return _build_sideways_pair(rng, seed, city)
    return _build_packet_case(rng, family, city)


def turn_block(block):
    """Return what a sensor on its side delivers, if it subtracts gravity so that the picker cannot tell."""
    return replace(block, east=np.subtract(block.vertical, GRAVITY_M_S2).tolist(), vertical=block.east)


def _build_sideways_pair(rng, seed, city):
    position_km, magnitude = rng.uniform(0.0, 45.0) * draw_direction(rng), rng.uniform(4.2, 5.0)
    quakes = [
        build_quake(city, position_km + rng.normal(0.0, 1.0, 2), rng.uniform(4.0, 12.0), *item)
        for item in ((magnitude, 0.0), (magnitude + rng.uniform(0.3, 1.2), rng.uniform(15.0, 36.0)))
    ]
    is_sideways = rng.random(len(city.stations)) < rng.uniform(0.4, 0.9)

    def rotate_block(node_index, block):
        return turn_block(block) if is_sideways[node_index] else block

    return build_waveform_case("sideways-pair", seed, city, quakes, rotate_block)


def _build_packet_case(rng, family, city):
    if family == "regional":
        delays_s, distance_km = [0.0], rng.uniform(30.0, 300.0)
    elif family == "regional-pair":
        delays_s, distance_km = [0.0, rng.uniform(8.0, 45.0)], draw_log_uniform(rng, 30.0, 150.0)
    else:
        delays_s = [0.0, draw_log_uniform(rng, 4.0, 45.0)]
        delays_s += [delays_s[1] + rng.uniform(4.0, 10.0)] if delays_s[1] < 10 else []
        distance_km = draw_log_uniform(rng, 2.0, 35.0)
    center_km, spread_km = distance_km * draw_direction(rng), rng.choice([0.3, 5.0])
    truths, packets = [], [[] for _ in city.stations]
    for delay_s in delays_s:
        is_horizontal = (family == "shallow" or delay_s > 0) and rng.random() < 0.5
        if family == "regional-pair" and delay_s and rng.random() < 0.4:
            center_km = center_km * rng.random()
        depth_km = rng.uniform(2.0, 5.0) if is_horizontal else rng.uniform(5.0, 20.0)
        quake = build_quake(city, rng.normal(center_km, spread_km), depth_km, 4.5, float(delay_s))
        times = compute_p_arrival_times(city, quake), compute_s_arrival_times(city, quake)
        truths.append(TrueQuake(family, quake, *times, None, []))
        peak_max = 3.0 if delay_s else 0.2 if family == "regional-pair" else 0.8
        peak = draw_log_uniform(rng, 0.05, peak_max)
        p_shares, s_ratio = (1.0, 0.4) if is_horizontal else (0.5, 1.0), draw_log_uniform(rng, 1.4, 4.0)
        p_hz, stretch, site_sigma = (
            rng.uniform(5.0, 10.0),
            draw_log_uniform(rng, 0.7, 2.0),
            rng.uniform(0, 0.4),
        )
        phases = (
            (p_shares, p_hz, stretch * np.array([0.3, 0.5, 1.3])),
            ((s_ratio, 0.4 * s_ratio), p_hz * rng.uniform(0.4, 1.0), stretch * np.array([0.3, 0.6, 1.4])),
        )
        for node, gain in enumerate(rng.lognormal(0.0, site_sigma, len(packets))):
            packets[node] += (
                WavePacket(
                    onsets[node], *gain * peak * np.array(shares), hz, 0.4, *durations_s, rng.integers(2**31)
                )
                for onsets, (shares, hz, durations_s) in zip(times, phases, strict=True)
            )
    start_time, end_time = truths[0].p_times.min() - _MARGIN_S, truths[-1].s_times.max() + _MARGIN_S
    sample_times, picks = np.arange(start_time, end_time, 1 / SAMPLE_RATE_HZ), []
    for node, node_packets in enumerate(packets):
        samples = sum(packet.compute_acceleration(sample_times) for packet in node_packets)
        samples = rng.normal(samples, city.sensor_noise[node])
        block = SampleBlock(float(start_time), SAMPLE_RATE_HZ, *samples.tolist())
        outputs = (
            (block.start_time + (count + -count % BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
            for count, output in Picker().iterate_outputs(block)
        )
        picks += convert_outputs(node, outputs, city.clock_offset_s.item(node))
    return QuakeCase(StationTable.from_stations(city.stations), city, sort_picks(picks), truths)
