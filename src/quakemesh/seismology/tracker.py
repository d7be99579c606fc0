"""The confirmed waves of one detector."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.seismology.candidate import Candidate
from quakemesh.seismology.events import is_same_quake
from quakemesh.seismology.pick_buffer import PickBuffer
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.solutions import build_p_wave, get_onset
from quakemesh.seismology.track import Track
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Solution
from quakemesh.seismology.wave import Wave

_CODA_DURATION_S = 60.0
_TRACK_COUNT_MAX = 12


class Tracker:
    """`known_events` are the certified events, whose S waves and coda must not be taken for new quakes."""

    def __init__(self, sites: SiteMap, picks: PickBuffer, settings: DetectorSettings) -> None:
        self._sites = sites
        self._picks = picks
        self._settings = settings
        self._tracks: list[Track] = []
        self._track_count = 0
        self.known_events: Sequence[Solution] = ()

    @property
    def has_tracks(self) -> bool:
        return bool(self._tracks)

    def list_waves(self, now: float) -> list[Wave]:
        """Return the waves whose coda can still cause picks."""
        return [track.wave for track in self._tracks] or [
            build_p_wave(self._sites.projection, solution)
            for solution in self.known_events
            if abs(now - get_onset(solution).time) < _CODA_DURATION_S
        ]

    def list_detections(self, now: float) -> tuple[list[Detection], float]:
        """Return every quake of the last 30 s, and when `update_tracks` next has work to do."""
        detections, next_time = [], math.inf
        for track in self._tracks:
            if track.is_reported and now - track.onset.time < PICK_AGE_S_MAX:
                next_time = min(next_time, track.next_update_time)
                if not track.is_negligible(self._settings.magnitude_min):
                    detections.append(track.detection)
        return detections, next_time

    def update_tracks(self, now: float, has_new_rows: bool) -> None:
        self._tracks = [track for track in self._tracks if abs(now - track.onset.time) < _CODA_DURATION_S]
        for track in self._tracks:
            is_due = now >= track.next_update_time and now - track.onset.time < PICK_AGE_S_MAX
            if is_due:
                track.update(now)
                track.review_identity(self._tracks)
            if is_due or has_new_rows:
                track.claim_picks()

    def start_track(self, candidate: Candidate, is_in_coda: bool, now: float) -> None:
        self._track_count += 1
        track = Track(self._track_count, self._sites, self._picks, candidate, now)
        delay_s = self._picks.delays_s[candidate.rows].mean().item()
        track.is_in_coda = is_in_coda
        track.has_wrong_clocks = self._is_known_event_on_wrong_clocks(track, delay_s)
        track.review_identity(self._tracks)
        track.claim_picks()
        self._tracks = [*self._tracks[1 - _TRACK_COUNT_MAX :], track]

    def _is_known_event_on_wrong_clocks(self, track: Track, delay_s: float) -> bool:
        """Return whether a known event matches the receipt times of the picks but not their arrival times."""
        solution = track.detection.solution
        as_received = replace(solution, onset_time=solution.onset_time + delay_s)
        return not any(is_same_quake(event, solution) for event in self.known_events) and any(
            is_same_quake(event, as_received) for event in self.known_events
        )
