"""The confirmed waves of one detector, and which of them are quakes of their own."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.candidate import Candidate
from quakemesh.seismology.association.noise_rates import Coda
from quakemesh.seismology.association.pick_buffer import RETENTION_S, PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.classification.model import load_model
from quakemesh.seismology.geometry import compute_median
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.settings import DetectorSettings
from quakemesh.seismology.tracking.claims import build_phase_windows
from quakemesh.seismology.tracking.events import (
    are_proven_separate,
    can_share_p_wave,
    find_same_quake,
    is_same_p_wave,
    is_same_quake,
    select_p_wave_events,
)
from quakemesh.seismology.tracking.refutation import Refutation
from quakemesh.seismology.tracking.separation import WEIGHTS_PATH, is_explained, is_inseparable
from quakemesh.seismology.tracking.separation_features import KnownQuake
from quakemesh.seismology.tracking.solutions import build_p_wave, get_onset, mark_separation
from quakemesh.seismology.tracking.track import Track
from quakemesh.seismology.types import PICK_AGE_S_MAX, BoolArray, Detection, FloatArray, PhaseHint, Solution

_CODA_DURATION_S = 60.0
_TRACK_COUNT_MAX = 24
_SEARCH_S = 2.0
_CERTIFIED_RESIDUAL_S_MAX = 0.5
_UNTRACKED_CLAIM = -1


class Tracker:
    """`known_events` are the certified events, whose S waves and coda must not be taken for new quakes."""

    def __init__(self, sites: SiteMap, picks: PickBuffer, settings: DetectorSettings) -> None:
        self._sites = sites
        self._picks = picks
        self.settings = settings
        self._model = load_model(WEIGHTS_PATH)
        self._tracks: list[Track] = []
        self._refutations: dict[Track, Refutation] = {}
        self._explaining_quakes: dict[Track, list[KnownQuake]] = {}
        """The quakes that each absorbed track was last compared with."""
        self._track_count = 0
        self.known_events: Sequence[Solution] = ()
        self.cancelled_events: Sequence[Solution] = ()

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
            Coda(track.wave, now - RETENTION_S, track.find_excessive_picks())
            for track in self._tracks
            if not (track.solution.is_refuted or track.is_negligible(self.settings.magnitude_min))
        ] or [
            Coda(
                build_p_wave(self._sites.projection, solution),
                now,
                np.zeros(len(self._picks.times), dtype=np.bool_),
            )
            for solution in self.known_events
            if abs(now - get_onset(solution).time) < _CODA_DURATION_S and not solution.is_refuted
        ]

    def list_detections(self, now: float) -> tuple[list[Detection], float]:
        """Return every quake of the last 30 s, and when `update_tracks` next has work to do."""
        detections, next_time = [], math.inf
        for track, refutation in self._refutations.items():
            next_time = min(next_time, track.next_update_time, refutation.next_check_time)
            if now - track.onset.time < PICK_AGE_S_MAX and not track.is_negligible(
                self.settings.magnitude_min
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
        self._explaining_quakes = {
            track: quakes for track, quakes in self._explaining_quakes.items() if track in self._tracks
        }
        for track in self._tracks:
            is_due = now >= track.next_update_time and now - track.onset.time < PICK_AGE_S_MAX
            track.release_picks()
            if is_due:
                self._update_track(track, now)
                self._review_identity(track, now)
                self._correct_earlier_quakes(track, now)
            if is_due or has_new_rows:
                track.claim_picks()
        for event in self._list_untracked_events(now) if has_new_rows else ():
            self._claim_refused_picks(event, now)
        for track, refutation in self._refutations.items():
            if now >= refutation.next_check_time and refutation.check_track(now):
                track.solution = replace(track.solution, is_refuted=True)

    def is_certified_backlog(self, candidate: Candidate, now: float) -> bool:
        """Return whether `candidate` is the P wave of a certified event, received late as after a failover.

        It needs no second confirmation, and the event's estimate would otherwise stay as it was.
        """
        rows, sites = candidate.rows, self._sites
        if len(rows) < QUORUM_NODE_COUNT or self._picks.delays_s[rows[:QUORUM_NODE_COUNT]].min() < _SEARCH_S:
            return False
        positions = sites.positions[:, candidate.sites]
        waves = (build_p_wave(sites.projection, event) for event in self._list_untracked_events(now))
        residuals_s = (np.abs(candidate.times - wave.predict_arrivals(positions)) for wave in waves)
        return any(compute_median(values) < _CERTIFIED_RESIDUAL_S_MAX for values in residuals_s)

    def start_track(self, candidate: Candidate, now: float) -> None:
        self._track_count += 1
        track = Track(self._track_count, self._sites, self._picks, candidate, now, self._find_upright_sites())
        for event in self._list_untracked_events(now):
            if is_same_p_wave(event, track.solution):
                track.add_certified_state(event)
        self._review_identity(track, now)
        track.claim_picks()
        if not track.is_reported and track.phase_hint is not PhaseHint.S:
            for quake in self._list_quakes():
                quake.last_wave_time = now
        self._tracks = [*self._tracks[1 - _TRACK_COUNT_MAX :], track]
        self._correct_earlier_quakes(track, now)
        if self._predict_later_events(track, now):
            self._update_track(track, now)

    def _correct_earlier_quakes(self, track: Track, now: float) -> None:
        """If `track` has just become a quake, take its shaking out of the estimates that may include it."""
        for quake in self._list_quakes() if track.reported_time == now else ():
            if quake.onset.time < track.onset.time < quake.updated_time:
                self._update_track(quake, now)

    def _update_track(self, track: Track, now: float) -> None:
        other_quakes = [other for other in self._list_quakes() if other is not track]
        track.update(now, other_quakes, self._predict_later_events(track, now))

    def _predict_later_events(self, track: Track, now: float) -> list[FloatArray]:
        """Return the P arrivals of each certified quake after that of `track` which has no track."""
        return [
            self._predict_arrivals(event)
            for event in self._list_untracked_events(now)
            if get_onset(event).time > track.onset.time and not is_same_quake(event, track.solution)
        ]

    def _list_quakes(self) -> list[Track]:
        return [track for track in self._tracks if track.is_reported and not track.solution.is_refuted]

    def _find_upright_sites(self) -> BoolArray:
        """A site that has picked a quake's P wave as horizontal may have its sensor on its side.

        That no longer matters once it has picked a further horizontal wave, which was the S wave.
        """
        picks, is_upright = self._picks, np.ones(self._sites.site_count, dtype=np.bool_)
        for quake in self._list_quakes():
            # In the coda of an earlier quake, a P wave often seems horizontal.
            if not (quake.wave.is_s_wave or quake.solution.separation_ms):
                p_times, is_horizontal = quake.site_times[picks.sites], picks.phase_hints == PhaseHint.S
                is_upright[picks.sites[is_horizontal & (picks.times == p_times)]] = False
                is_upright[picks.sites[is_horizontal & (picks.times > p_times)]] = True
        return is_upright

    def _list_untracked_events(self, now: float) -> list[Solution]:
        """Return the recent certified events whose P wave this detector has missed, as after a failover."""
        events = untracked = [
            event
            for event in self.known_events
            if abs(now - get_onset(event).time) < _CODA_DURATION_S and not event.is_refuted
        ]
        for track in self._list_quakes():
            matches = select_p_wave_events(events, track.solution)
            untracked = [event for event in untracked if event not in matches]
        return untracked

    def _describe_quake(self, track: Track) -> KnownQuake:
        event = find_same_quake(track.solution, ((event, event) for event in self.known_events))
        certified_arrivals = None if event is None else self._predict_arrivals(event)
        return KnownQuake(track.solution, track.site_arrivals, track, event, certified_arrivals)

    @staticmethod
    def _describe_crossing_quakes(quakes: Sequence[KnownQuake]) -> list[KnownQuake]:
        """Describe each of `quakes` whose P wave crosses that of another by its certified solution alone.

        Their tracks claim each other's picks, so a remaining phase seems to repeat at the same sites.
        """
        solutions = [quake.certified_solution or quake.solution for quake in quakes]
        return [
            KnownQuake(event, arrivals)
            for *_, event, arrivals in quakes
            if event and arrivals is not None and any(are_proven_separate(event, item) for item in solutions)
        ]

    def _predict_arrivals(self, event: Solution) -> FloatArray:
        return build_p_wave(self._sites.projection, event).predict_arrivals(self._sites.positions)

    def _claim_refused_picks(self, event: Solution, now: float) -> None:
        """Take the picks of `event` that the search has given up, so that they do not count as noise."""
        picks, wave = self._picks, build_p_wave(self._sites.projection, event)
        windows = build_phase_windows(
            wave, self._sites.positions, np.full(self._sites.site_count, np.inf), picks
        )
        rows = windows.find_unclaimed_rows(picks, includes_p=True)
        picks.claim_rows(rows[picks.times[rows] + picks.delays_s[rows] < now - _SEARCH_S], _UNTRACKED_CLAIM)

    def _is_explained(self, track: Track, quakes: Sequence[KnownQuake]) -> bool:
        """A cancelled event warns nobody, so it absorbs no later P wave, even as a part of its rupture."""
        if any(is_inseparable(quake.solution, track.solution) for quake in quakes):
            return True
        if track.phase_hint is PhaseHint.P:
            quakes = [
                quake
                for quake in quakes
                if is_same_p_wave(quake.solution, track.solution) or not self._is_cancelled(quake.solution)
            ]
        return is_explained(self._model, self._sites, self._picks, track, quakes)

    def _is_cancelled(self, solution: Solution) -> bool:
        return any(
            event in self.cancelled_events for event in select_p_wave_events(self.known_events, solution)
        )

    def _review_identity(self, track: Track, now: float) -> None:
        """Report `track` from now on if it is the first wave, or a P wave that no known quake explains."""
        if track.is_reported or track.has_expired_p_wave():
            return
        sites = self._sites
        quakes = list(map(self._describe_quake, self._list_quakes()))
        events = self._list_untracked_events(now)
        same_event = next((event for event in events if is_same_p_wave(event, track.solution)), None)
        # A first wave gets no mark, so the committee can match it with an event whose P wave it may share.
        quakes += [
            KnownQuake(event, self._predict_arrivals(event))
            for event in events
            if not can_share_p_wave(event, track.solution) or (quakes and same_event is None)
        ]
        # The expiry of a quake is no evidence that a wave which it has absorbed is a quake of its own.
        quakes += [
            quake
            for quake in self._explaining_quakes.pop(track, ())
            if now - get_onset(quake.solution).time >= _CODA_DURATION_S
        ]
        if quakes and self._is_explained(track, quakes + self._describe_crossing_quakes(quakes)):
            self._explaining_quakes[track] = quakes
            return
        if quakes and same_event:
            # A mark is only an interval, so one of its own could separate the wave from this event too.
            track.adopt_identity(same_event)
        else:
            for quake in quakes:
                track.solution = mark_separation(track.solution, get_onset(quake.solution).time)
        track.reported_time = now
        self._refutations[track] = Refutation(sites, self._picks, track, now)
