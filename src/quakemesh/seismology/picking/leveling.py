"""Aligns the vertical axis of a tilted sensor with gravity, so that its P waves are vertical."""

import math

import numpy as np

from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.picking.sta_lta import Vector
from quakemesh.seismology.types import FloatArray, SampleBlock

# A smaller angle hardly changes a phase hint, and can be the offset of a horizontal channel.
_TILT_COSINE_MAX = math.cos(math.radians(30))
_GRAVITY_TOLERANCE = 0.15
_CHECK_SAMPLE_COUNT = 500
_REST_DIFFERENCE_M_S2_MAX, _MOVE_DIFFERENCE_M_S2_MIN = 0.3, 3.0


class Leveler:
    """Takes the first finite sample for gravity. It changes no sample of a sensor that subtracts gravity."""

    def __init__(self) -> None:
        self._gravity: Vector | None = None
        self._checked_sample: Vector = (0.0, 0.0, 0.0)
        self._unchecked_count = 0
        self._reflection: FloatArray | None = None

    def level_block(self, block: SampleBlock) -> SampleBlock:
        self._unchecked_count += len(block.vertical)
        if self._gravity is None or self._unchecked_count >= _CHECK_SAMPLE_COUNT:
            self._check_gravity(block)
        if self._reflection is None:
            return block
        # A matrix product would round differently for each length of the block.
        axes = np.array([block.east, block.north, block.vertical])
        with np.errstate(invalid="ignore", over="ignore"):
            east, north, vertical = (self._reflection[:, :, None] * axes).sum(axis=1).tolist()
        return SampleBlock(block.start_time, block.sample_rate_hz, east, north, vertical)

    def _check_gravity(self, block: SampleBlock) -> None:
        """A sensor has been turned if two successive checks agree on another direction."""
        samples = zip(block.east, block.north, block.vertical, strict=True)
        if (sample := next((item for item in samples if math.isfinite(sum(item))), None)) is None:
            return
        if self._gravity is None or (
            math.dist(sample, self._checked_sample) < _REST_DIFFERENCE_M_S2_MAX
            and math.dist(sample, self._gravity) > _MOVE_DIFFERENCE_M_S2_MIN
        ):
            self._gravity, self._reflection = sample, _compute_reflection(*sample)
        self._checked_sample, self._unchecked_count = sample, 0


def _compute_reflection(east: float, north: float, vertical: float) -> FloatArray | None:
    """Return the Householder matrix that makes the sample vertical, or None if it is no tilted gravity."""
    length = math.hypot(east, north, vertical)
    if abs(length / GRAVITY_M_S2 - 1) > _GRAVITY_TOLERANCE or abs(vertical) > _TILT_COSINE_MAX * length:
        return None
    normal = np.array([east, north, vertical - length])
    reflection: FloatArray = np.eye(3) - 2 * np.outer(normal, normal) / (normal @ normal)
    return reflection
