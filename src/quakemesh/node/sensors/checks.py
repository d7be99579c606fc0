"""Judges a sensor's scale, orientation, noise and delay, at installation and while the node runs."""

import math
import statistics
from typing import NamedTuple, Self

from quakemesh.node.sensors.config import (
    ChipConfig,
    MiniseedConfig,
    SeedLinkConfig,
    SensorConfig,
    StdinConfig,
)
from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.types import FloatArray

GRAVITY_TOLERANCE = 0.15
TILT_DEGREES_MAX = 15.0
NOISE_M_S2_MAX = 0.1
"""Above an ADXL345 at up to 400 Hz (0.084) and an unfiltered MPU-6050 (0.08). See journal/sensor-noise.md."""
DELAY_S_MAX = 0.5
"""A longer delay leaves too little of the alert's latency budget."""

# A smaller constant offset means that the sensor subtracts gravity itself, or that its unit is wrong.
_GRAVITY_OFFSET_M_S2_MIN = 0.7
_UNIT_ERROR_FACTORS = (0.01, 0.001)
_TYPICAL_NOISE_M_S2_MAX = 0.05
# An OpenEEW device, the quietest MEMS board, has 0.0004.
_MEMS_NOISE_M_S2_MIN = 2.5e-4
_PROFESSIONAL_NOISE_M_S2_MIN = 3e-7
_CONSTANT_NOISE_RATIO = 1e-6
_ARMED_SHARE_MIN = 0.75


class Finding(NamedTuple):
    """`remedy` is None if the measurement is acceptable."""

    name: str
    measurement: str
    remedy: str | None


class RestState(NamedTuple):
    """The constant `offset` and the RMS `noise` of the east, north and vertical axes, in m/s²."""

    offset: tuple[float, ...]
    noise: tuple[float, ...]

    @classmethod
    def from_samples(cls, samples: FloatArray) -> Self:
        noise = (samples - samples[:, :1]).std(axis=1)  # Exactly 0 for a constant axis.
        # The median ignores a script's marker for a failed read.
        return cls(tuple(map(statistics.median, samples.tolist())), tuple(noise.tolist()))

    @property
    def gravity_ratio(self) -> float:
        return math.hypot(*self.offset) / GRAVITY_M_S2

    @property
    def tilt_degrees(self) -> float:
        east, north, vertical = self.offset
        return math.degrees(math.atan2(math.hypot(east, north), abs(vertical)))

    @property
    def shows_gravity(self) -> bool:
        """A small offset is gravity only if it is vertical and has the size that a wrong unit gives it."""
        return math.hypot(*self.offset) >= _GRAVITY_OFFSET_M_S2_MIN or (
            self.tilt_degrees <= TILT_DEGREES_MAX
            and max(self.noise) <= _TYPICAL_NOISE_M_S2_MAX * self.gravity_ratio
            and any(
                abs(self.gravity_ratio / factor - 1) <= GRAVITY_TOLERANCE for factor in _UNIT_ERROR_FACTORS
            )
        )


def check_rest_state(rest: RestState, config: SensorConfig | None, gravity_tolerance: float) -> list[Finding]:
    scale_remedy = f"Multiply counts_per_m_s2 by {rest.gravity_ratio:.4g}."
    tilt_remedy = "Level the sensor, and check that its vertical axis is the third."
    if isinstance(config, ChipConfig):
        scale_remedy = "Run `quakemesh sensor setup` again. If that does not help, replace the board."
        tilt_remedy = "Level the board. If it was turned, run `quakemesh sensor setup` again."
    elif not rest.shows_gravity:
        return [_check_scale_by_noise(rest, config), _check_noise(rest, config)]
    return [
        Finding(
            "scale",
            f"gravity reads {math.hypot(*rest.offset):.3g} m/s², {GRAVITY_M_S2:.2f} expected",
            scale_remedy if abs(rest.gravity_ratio - 1) > gravity_tolerance else None,
        ),
        Finding(
            "tilt", f"{rest.tilt_degrees:.0f}°", tilt_remedy if rest.tilt_degrees > TILT_DEGREES_MAX else None
        ),
        _check_noise(rest, config),
    ]


def check_delay(delay_s: float, delay_s_min: float, delay_s_max: float) -> Finding:
    remedy = None
    if delay_s < delay_s_min:
        remedy = "The sensor's clock is ahead. Enable NTP on the sensor and this computer."
    elif delay_s > delay_s_max:
        remedy = "Enable NTP on the sensor and this computer, and set the sensor to send shorter packets."
    return Finding("delay", f"{delay_s:.2f} s from sample to node", remedy)


def check_gaps(armed_share: float) -> list[Finding]:
    """`armed_share` is the share of the samples at which the picker could have triggered."""
    if armed_share >= _ARMED_SHARE_MIN:
        return []
    remedy = "Check that all three axes have numbers, that the times are evenly spaced, and the connection."
    return [
        Finding("gaps", f"gaps or invalid samples prevent picks {1 - armed_share:.0%} of the time", remedy)
    ]


def _check_scale_by_noise(rest: RestState, config: SensorConfig | None) -> Finding:
    match config:
        case None | SeedLinkConfig() | MiniseedConfig() | StdinConfig(is_professional=True):
            noise_min = _PROFESSIONAL_NOISE_M_S2_MIN
        case _:
            noise_min = _MEMS_NOISE_M_S2_MIN
    if max(rest.noise) >= noise_min:
        return Finding("scale", "plausible for the noise; the sensor removes gravity", None)
    remedy = (
        "counts_per_m_s2 is too large: check the sensor's unit. "
        "For a force-balance instrument on standard input, set is_professional = true."
    )
    return Finding("scale", f"no gravity, and noise under the plausible {noise_min:g} m/s²", remedy)


def _check_noise(rest: RestState, config: SensorConfig | None) -> Finding:
    remedy = None
    if min(rest.noise) <= _CONSTANT_NOISE_RATIO * max(rest.noise):
        remedy = (
            "An axis is constant. Check the wiring and the sensor's range setting, or replace the sensor."
        )
    elif max(rest.noise) > NOISE_M_S2_MAX:
        suspect = "the wiring" if isinstance(config, ChipConfig) else "counts_per_m_s2"
        remedy = f"Check {suspect}, and fix the sensor to a concrete floor away from appliances."
    measurement = "{:.2g} east, {:.2g} north, {:.2g} vertical (m/s² RMS)".format(*rest.noise)
    return Finding("noise", measurement, remedy)
