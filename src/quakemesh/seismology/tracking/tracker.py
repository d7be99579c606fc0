"""The confirmed waves of one detector, and which of them are quakes of their own."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.seismology.association.candidate import Candidate
from quakemesh.seismology.association.noise_rates import Coda
from quakemesh.seismology.association.pick_buffer import RETENTION_S, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.tracking.events import find_same_quake, is_located, is_same_quake
from quakemesh.seismology.tracking.refutation import Refutation
from quakemesh.seismology.tracking.separation import are_separate_quakes
from quakemesh.seismology.tracking.solutions import build_p_wave, get_onset, mark_separation
from quakemesh.seismology.tracking.track import Track
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Solution

_CODA_DURATION_S = 60.0
_TRACK_COUNT_MAX = 12
_SUPERSEDING_SITE_RATIO = 4
_MISLOCATION_KM = 8.0
# A quake this soon after another loses many picks to it, so its track cannot predict its S wave.
_MASKED_SEPARATION_MS = 5000
# A smaller difference between receipt and arrival is the usual delay of a pick.
_CLOCK_ERROR_S_MIN = 0.8


def _supersedes_track(track: Track, reported: Track) -> bool:
    """Return whether `reported` was only noise, or a poor fit, ahead of the quake that `track` follows."""
    return (
        is_located(track.solution)
        and not track.wave.is_s_wave
        and track.solution.site_count > _SUPERSEDING_SITE_RATIO * reported.solution.site_count
    )


class Tracker:
    """`known_events` are the certified events, whose S waves and coda must not be taken for new quakes."""

    def __init__(self, sites: SiteMap, picks: PickBuffer, settings: DetectorSettings) -> None:
        self._sites = sites
        self._picks = picks
        self._settings = settings
        self._tracks: list[Track] = []
        self._refutations: dict[Track, Refutation] = {}
        self._track_count = 0
        self.known_events: Sequence[Solution] = ()

    @property
    def has_tracks(self) -> bool:
        return bool(self._tracks)

    @property
    def needs_poll(self) -> bool:
        """Whether silent nodes are about to refute a wave."""
        return any(refutation.needs_poll for refutation in self._refutations.values())

    def list_codas(self, now: float) -> list[Coda]:
        """Return the codas that can still cause picks. That of a negligible quake cannot."""
        return [
            Coda(track.wave, max(track.start_time, now - RETENTION_S))
            for track in self._tracks
            if not (track.solution.is_refuted or track.is_negligible(self._settings.magnitude_min))
        ] or [
            Coda(build_p_wave(self._sites.projection, solution), now)
            for solution in self.known_events
            if abs(now - get_onset(solution).time) < _CODA_DURATION_S and not solution.is_refuted
        ]

    def list_detections(self, now: float) -> tuple[list[Detection], float]:
        """Return every quake of the last 30 s, and when `update_tracks` next has work to do."""
        detections, next_time = [], math.inf
        for track, refutation in self._refutations.items():
            next_time = min(next_time, track.next_update_time, refutation.next_check_time)
            if now - track.onset.time < PICK_AGE_S_MAX and not track.is_negligible(
                self._settings.magnitude_min
            ):
                detections.append(track.detection)
        return detections, next_time

    def update_tracks(self, now: float, has_new_rows: bool) -> None:
        self._tracks = [track for track in self._tracks if abs(now - track.onset.time) < _CODA_DURATION_S]
        self._refutations = {
            track: refutation
            for track, refutation in self._refutations.items()
            if track in self._tracks and now - track.onset.time < PICK_AGE_S_MAX
        }
        for track in self._tracks:
            is_due = now >= track.next_update_time and now - track.onset.time < PICK_AGE_S_MAX
            if is_due:
                track.update(now, [other for other in self._list_quakes() if other is not track])
                self._review_identity(track, now)
            if is_due or has_new_rows:
                track.claim_picks()
        for track, refutation in self._refutations.items():
            if now >= refutation.next_check_time and refutation.check_track(now):
                track.solution = replace(track.solution, is_refuted=True)

    def start_track(self, candidate: Candidate, is_in_coda: bool, now: float) -> None:
        self._track_count += 1
        track = Track(self._track_count, self._sites, self._picks, candidate, now)
        delay_s = self._picks.delays_s[candidate.rows].mean().item()
        track.is_in_coda = is_in_coda
        track.has_wrong_clocks = self._is_known_event_on_wrong_clocks(track, delay_s)
        if not self._tracks and not self._sites.has_other_districts:
            self._correct_location(track, now)
        self._review_identity(track, now)
        track.claim_picks()
        if not (track.is_reported or track.wave.is_s_wave):
            for quake in self._list_quakes():
                quake.last_wave_time = now
        self._tracks = [*self._tracks[1 - _TRACK_COUNT_MAX :], track]

    def _correct_location(self, track: Track, now: float) -> None:
        """After a failover the first picks may be missing, and a search of the rest can end far from them."""
        solution = track.solution
        event = find_same_quake(
            solution, ((event, event) for event in self.known_events if is_located(event))
        )
        if event is not None and (
            compute_distance_km(event.latitude, event.longitude, solution.latitude, solution.longitude)
            > _MISLOCATION_KM
        ):
            track.try_wave(build_p_wave(self._sites.projection, event), now)

    def _list_quakes(self) -> list[Track]:
        return [track for track in self._tracks if track.is_reported and not track.solution.is_refuted]

    def _review_identity(self, track: Track, now: float) -> None:
        """Report `track` from now on if it has proved separate from every reported quake."""
        if track.is_reported or track.has_wrong_clocks or track.is_later_phase:
            return
        solution = track.solution
        for quake in self._list_quakes():
            solution = mark_separation(solution, quake.onset.time)
            # Two tracks that the committee takes for one quake would overwrite each other there.
            if is_same_quake(quake.solution, solution) or not are_separate_quakes(
                self._sites, self._picks, quake, track
            ):
                if _supersedes_track(track, quake):
                    self._tracks = [other for other in self._tracks if other is not quake]
                    self._refutations.pop(quake, None)
                    track.inherit_identity(quake)
                    self._report_track(track, now)
                return
        if not self._is_mark_unfounded(track.solution, solution):
            track.solution = solution
            self._report_track(track, now)

    def _is_mark_unfounded(self, solution: Solution, marked: Solution) -> bool:
        """Return whether the mark would start an event, although the wave may belong to certified ones.

        The picks have separated it only from this detector's own quakes, one at a time. It can still be a
        phase of another event, or a front fitted to the crossing waves of two.
        """
        passing = [event for event in self.known_events if is_same_quake(event, solution)]
        if not passing or any(is_same_quake(event, marked) for event in passing):
            return False
        events = [(event, event) for event in self.known_events]
        tested = [find_same_quake(quake.solution, events) for quake in self._list_quakes()]
        is_masked = 0 < passing[0].separation_ms < _MASKED_SEPARATION_MS
        return len(passing) > 1 or is_masked or passing[0] not in tested

    def _report_track(self, track: Track, now: float) -> None:
        track.is_reported = True
        self._refutations[track] = Refutation(self._sites, self._picks, track, now)

    def _is_known_event_on_wrong_clocks(self, track: Track, delay_s: float) -> bool:
        """Return whether a known event matches the receipt times of the picks but not their arrival times."""
        if abs(delay_s) < _CLOCK_ERROR_S_MIN:
            return False
        solution = track.solution
        as_received = replace(solution, onset_time=solution.onset_time + delay_s)
        return not any(is_same_quake(event, solution) for event in self.known_events) and any(
            is_same_quake(event, as_received) for event in self.known_events
        )
