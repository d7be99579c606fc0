"""Disturbances that shake a single node: doors, passing trucks and washing machines."""

from typing import NamedTuple

from quakemesh.simulation.city import City
from quakemesh.simulation.noise import draw_triggering_peak
from quakemesh.simulation.random_streams import Stream, create_rng
from quakemesh.simulation.wave_packet import WavePacket, draw_carrier_seed

HOUR_S = 3600.0


class _Disturbance(NamedTuple):
    """`median_peak` is in m/s². Each pair is the range of a uniform distribution."""

    share: float
    median_peak: float
    horizontal_gain: float
    vertical_gain: float
    bandwidth: float
    frequency_hz: tuple[float, float]
    rise_s: tuple[float, float]
    hold_s: tuple[float, float]
    decay_s: tuple[float, float]


_DOOR = _Disturbance(0.55, 0.08, 1.0, 0.7, 0.35, (14, 35), (0.01, 0.03), (0.04, 0.1), (0.06, 0.25))
_TRUCK = _Disturbance(0.38, 0.025, 0.6, 1.0, 0.35, (6, 16), (0.4, 2.0), (0.5, 3.0), (0.5, 1.5))
_WASHING_MACHINE = _Disturbance(0.07, 0.03, 1.0, 0.6, 0.02, (10, 23), (1.5, 4.0), (20, 90), (2.0, 5.0))
_DISTURBANCES = (_DOOR, _TRUCK, _WASHING_MACHINE)


def build_household_packets(city: City, node_index: int, hour_index: int, seed: int) -> list[WavePacket]:
    """Return the disturbances that start in one scenario hour, a Poisson process at the node's rate."""
    rng = create_rng(seed, Stream.HOUSEHOLD, node_index, hour_index)
    packets = []
    for disturbance in _DISTURBANCES:
        for _ in range(rng.poisson(disturbance.share * float(city.disturbances_per_hour[node_index]))):
            peak = draw_triggering_peak(rng, disturbance.median_peak, float(city.sensor_noise[node_index]))
            packet = WavePacket(
                start_time=(hour_index + rng.random()) * HOUR_S,
                horizontal_peak=peak * disturbance.horizontal_gain,
                vertical_peak=peak * disturbance.vertical_gain,
                frequency_hz=rng.uniform(*disturbance.frequency_hz),
                bandwidth=disturbance.bandwidth,
                rise_s=rng.uniform(*disturbance.rise_s),
                hold_s=rng.uniform(*disturbance.hold_s),
                decay_s=rng.uniform(*disturbance.decay_s),
                carrier_seed=draw_carrier_seed(rng),
            )
            packets.append(packet)
    return packets
