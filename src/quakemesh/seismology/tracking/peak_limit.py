"""The strongest shaking that one source can cause at each site.

Every wave of a source passes the sites that it reaches first, and weakens beyond them. That holds whatever
its magnitude, and however its rupture grows.
"""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.association.candidate import Candidate
from quakemesh.seismology.association.pick_buffer import ONSET_DURATION_S, PickBuffer
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.site_records import find_end_times, is_decayed
from quakemesh.seismology.types import BoolArray, FloatArray

PEAK_LIMIT_AGE_S_MIN = 1.5
"""A track that was last updated sooner after its onset has no records that are long enough for a limit."""

# Over twice the scatter between sites. An onset is, moreover, weaker than the peaks that it is compared with.
_PEAK_RATIO_MAX = 5.0
# That of the P wave, which is the lowest in the attenuation relations.
_DECAY_EXPONENT = 1.2
_FIRST_SITE_COUNT_RANGE = (4, 12)


class PeakLimit:
    """Compares picks with the present records of the first sites of `candidate`.

    Its source is at most `path_km_max` from those sites, which later quakes reach at `other_arrivals`.
    """

    def __init__(
        self,
        picks: PickBuffer,
        candidate: Candidate,
        path_km_max: float,
        other_arrivals: Sequence[FloatArray],
    ) -> None:
        self._picks = picks
        self._site_arrivals = candidate.site_arrivals
        self._path_km_max = path_km_max
        self._other_arrivals = other_arrivals
        count = int(np.clip(len(candidate.sites) // 2, *_FIRST_SITE_COUNT_RANGE))
        indexes = candidate.site_arrivals[candidate.sites].argsort()[:count]
        self._first_site_times = np.full_like(candidate.site_arrivals, np.inf)
        self._first_site_times[candidate.sites[indexes]] = candidate.times[indexes]
        self._cached_key = (-1, 0)
        self._cached_result = np.zeros(0, dtype=np.bool_)

    def find_excessive_picks(self) -> BoolArray:
        """Return the rows of the pick buffer whose onset is too strong for this source."""
        if (key := (self._picks.revision, len(self._picks.times))) != self._cached_key:
            self._cached_key, self._cached_result = key, self._compare_picks()
        return self._cached_result

    def _compare_picks(self) -> BoolArray:
        """A record that ends during shaking, as that of a failed node does, limits no later shaking."""
        picks = self._picks
        rows = np.flatnonzero(picks.times == self._first_site_times[picks.sites])
        if len(rows) < QUORUM_SITE_COUNT or not picks.has_amplitude_updates:
            return np.zeros(len(picks.times), dtype=np.bool_)
        end_times = find_end_times(picks, rows, self._other_arrivals).tolist()
        records = [record for record, *_ in map(picks.join_records, rows.tolist(), end_times)]
        if statistics.median_low(item.duration_s for item in records) < UPDATE_DURATIONS_S[-1]:
            # The first picks may be a burst just ahead of the wave, which has not shaken their sites yet.
            return np.zeros(len(picks.times), dtype=np.bool_)
        duration_s = statistics.median_low(
            math.inf if is_decayed(item) else item.duration_s for item in records
        )
        arrivals = self._site_arrivals[picks.sites]
        is_covered = np.maximum(picks.times - arrivals, 0.0) + ONSET_DURATION_S < duration_s
        delays_s = np.maximum(arrivals - statistics.median(item.arrival_time for item in records), 0.0)
        limit = _PEAK_RATIO_MAX * statistics.median_high(item.peak_amplitude for item in records)
        limits = limit * (1 + P_VELOCITY_KM_S * delays_s / self._path_km_max) ** -_DECAY_EXPONENT
        # Where the wave arrives almost as early, the limit would single out the sites that amplify most.
        is_covered &= delays_s > ONSET_DURATION_S
        is_excessive: BoolArray = is_covered & (picks.onset_peaks > limits)
        return is_excessive
