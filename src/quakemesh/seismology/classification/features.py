"""The feature vector of a candidate. Counts, lengths and evidence are on logarithmic scales."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from quakemesh.seismology.association.candidate import Candidate
from quakemesh.seismology.association.pick_buffer import UNCLAIMED, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.trigger_counts import NODE_NOISE_RATE_HZ
from quakemesh.seismology.classification import extent, timing
from quakemesh.seismology.classification.shaking import (
    Shaking,
    measure_earlier_shaking,
    measure_shaking,
    sample_shaking,
)
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT, fits_one_footprint
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.types import BoolArray, PhaseHint, StationTable

_AGE_S_MAX = 3.0
_BACKLOG_DELAY_S_MIN = 2.0
_TYPICAL_DELAY_S = 0.15
_FOOTPRINT_AGE_S_MAX = 0.6
_RECOVERY_S = 8.0
_MASKING_S = 0.6
_BURST_GAP_S_MIN = 0.5
_BURST_SHARE_MIN = 0.75


@dataclass(frozen=True)
class CandidateContext:
    """`coda_rate_hz` is the median rate at which earlier quakes trigger the sites of the picks."""

    stations: StationTable
    sites: SiteMap
    picks: PickBuffer
    settings: DetectorSettings
    candidate: Candidate
    now: float
    coda_rate_hz: float

    @property
    def pick_count(self) -> int:
        return len(self.candidate.sites)

    @property
    def is_backlog(self) -> bool:
        """Whether the first picks were received seconds late, as after a failover."""
        return bool(
            self.picks.delays_s[self.candidate.rows[:QUORUM_NODE_COUNT]].min() >= _BACKLOG_DELAY_S_MIN
        )

    @cached_property
    def age_s(self) -> float:
        """The time since enough nodes at enough sites have picked, from which an alert is due."""
        if self.sites.has_late_wave:
            # The updates of late picks are as late, so their records have the length of this age.
            received_times = np.sort(self.candidate.times + self.picks.delays_s[self.candidate.rows])
            return self.now - received_times[:QUORUM_NODE_COUNT].item(-1) + _TYPICAL_DELAY_S
        observations = self.picks.get_all_observations(self.candidate.rows[:QUORUM_NODE_COUNT])
        node_time = sorted(item.arrival_time for item in observations)[:QUORUM_NODE_COUNT][-1]
        return self.now - max(node_time, self.candidate.times.item(QUORUM_SITE_COUNT - 1))

    @cached_property
    def waited_s(self) -> float:
        """`age_s`, counted after the longest pause if the picks before it can be one burst."""
        times, gaps_s = self.candidate.times, np.diff(self.candidate.times)
        count = int(gaps_s.argmax()) + 1
        if count < 2 or gaps_s.max() < _BURST_GAP_S_MIN:
            return self.age_s
        if np.mean(extent.assign_bursts(self.sites, self.candidate.sites[:count]) == 0) < _BURST_SHARE_MIN:
            return self.age_s
        return min(self.age_s, self.now - times[count:][:QUORUM_NODE_COUNT].item(-1))

    @property
    def threshold_age_s(self) -> float:
        """No deadline applies within one footprint, so there the threshold stops falling."""
        return min(self.age_s, _FOOTPRINT_AGE_S_MAX) if self.fits_one_footprint else self.waited_s

    @cached_property
    def is_available(self) -> BoolArray:
        """The sites that could have picked. One that noise triggered shortly before may be unable to."""
        picks, candidate = self.picks, self.candidate
        lead_s = candidate.site_arrivals[picks.sites] - picks.times
        is_available = self.sites.is_live & candidate.site_is_observed
        is_earlier = (picks.times < candidate.times[0]) & (lead_s < _RECOVERY_S) & (picks.claims == UNCLAIMED)
        # Where two waves cross, the track of the first has claimed the picks of both.
        is_masked = (abs(lead_s) < _MASKING_S) & (picks.claims != UNCLAIMED)
        is_available[picks.sites[is_earlier | is_masked]] = False
        return is_available | candidate.site_has_pick

    @cached_property
    def fits_one_footprint(self) -> bool:
        return fits_one_footprint(*self.sites.positions[:2, self.candidate.sites])

    @cached_property
    def core_share(self) -> float:
        return extent.compute_core_share(self.candidate, self.is_available)

    @cached_property
    def shaking(self) -> Shaking:
        return sample_shaking(self.picks, self.candidate.rows, self.now)


def compute_features(context: CandidateContext) -> dict[str, float]:
    sites, picks, candidate, wave = context.sites, context.picks, context.candidate, context.candidate.wave
    bursts = extent.assign_bursts(sites, candidate.sites)
    hint_counts = np.bincount(picks.phase_hints[candidate.rows], minlength=len(PhaseHint))
    _, vertical_count, horizontal_count = hint_counts.tolist()
    return {
        "live_count": math.log1p(sites.live_site_count),
        "site_count": math.log1p(sites.site_count),
        "pick_count": math.log(context.pick_count),
        "age": math.log1p(min(max(context.age_s, 0), _AGE_S_MAX)),
        "burst_lead": math.log1p(min(context.age_s - context.waited_s, _AGE_S_MAX)),
        "horizontal_share": horizontal_count / (vertical_count + horizontal_count + 2),
        "has_updates": float(picks.has_amplitude_updates),
        "coda_rate": math.log1p(context.coda_rate_hz / NODE_NOISE_RATE_HZ),
        "has_excluded_sites": float((sites.is_live & ~candidate.site_is_observed).any()),
        "excluded_count": math.log1p((sites.is_live & ~candidate.site_is_observed).sum()),
        "unexplained_count": math.log1p((candidate.data.noise_intervals_s > 0).sum() - context.pick_count),
        "fits_one_footprint": float(context.fits_one_footprint),
        "evidence": math.log(candidate.evidence),
        "evidence_per_pick": candidate.site_evidence.sum() / context.pick_count,
        "source_prior": math.asinh(wave.log_prior / 4),
        "is_s_wave": float(wave.is_s_wave),
        "sigma": math.log(wave.sigma_s),
        "pick_probability": wave.pick_probability,
        "core_share": context.core_share,
        **extent.measure_extent(sites, candidate, context.is_available),
        **{f"outside_{count}_bursts": math.log1p((bursts >= count).sum()) for count in extent.BURST_COUNTS},
        **timing.measure_timing(sites, picks, candidate, is_outside_bursts=bursts >= 2),
        **measure_shaking(context.shaking),
        **measure_earlier_shaking(picks, candidate.rows),
    }
