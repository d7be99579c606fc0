"""The shaking that the sites of one quake have reported since its wave arrived."""

import statistics
from collections.abc import Iterable, Sequence
from itertools import chain, compress
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.pick_buffer import DUE_DURATIONS_S, PickBuffer
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.picking.amplitude import CODA_RATIO, DECAY_UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.source import repeats_moveout
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Observation, PhaseHint

RECORD_COUNT_MAX = 96

_OTHER_QUAKE_MARGIN_S = 0.5
_DECAYED_SHARE = 0.5
_UPDATE_DELAY_S_MAX = 2.0
_S_PEAK_SHARE_MIN = 0.7
_P_DURATION_S_MAX = 1.0
_S_PEAK_RATIO_MIN = 1.25
_S_FREQUENCY_RATIO_MAX = 0.8
_S_RECORD_SHARE_MIN = 0.33
# The weight of an update in the coda against the one before it. At 0, real magnitudes are often too high.
_CODA_WEIGHT = 0.25
_CODA_SHARE_MIN = 0.04


def is_decayed(record: Observation) -> bool:
    return 0 < record.recent_amplitude < _DECAYED_SHARE * record.peak_amplitude


def _is_coda(record: Observation) -> bool:
    return record.recent_amplitude <= CODA_RATIO * record.peak_amplitude


def find_end_times(picks: PickBuffer, rows: IndexArray, other_arrivals: Iterable[FloatArray]) -> FloatArray:
    """Return when the shaking after each of `rows` begins to include a quake with `other_arrivals`."""
    end_times = np.full(len(rows), np.inf)
    for site_arrivals in other_arrivals:
        times = site_arrivals[picks.sites[rows]] - _OTHER_QUAKE_MARGIN_S
        np.minimum(end_times, times, out=end_times, where=times > picks.times[rows])
    return end_times


def _select_strongest_part(parts: Sequence[Observation], end_time: float) -> Observation:
    """Return the first of `parts`, with the amplitudes of the strongest that ends by `end_time`."""
    if len(parts) == 1:
        return parts[0]
    first, *others = parts
    unmixed = (
        item for item in others if item.arrival_time + item.duration_s < end_time + _OTHER_QUAKE_MARGIN_S
    )
    part = max((first, *unmixed), key=attrgetter("peak_amplitude"))
    if part is first:
        return first
    return replace(part, node_index=first.node_index, arrival_time=first.arrival_time, quality=first.quality)


def _find_abandoned_records(records: Sequence[Observation], first_picks: Sequence[Observation]) -> BoolArray:
    """Return which of `records`, in order of arrival, end during shaking because their node has failed.

    Such a record lacks an update that a site which the wave reached later has already sent.
    """
    durations_s = np.array([item.duration_s for item in first_picks])
    later_durations_s = np.maximum.accumulate(durations_s[::-1])[::-1]
    indexes = np.searchsorted(DUE_DURATIONS_S, [item.duration_s for item in records], side="right")
    is_overdue = later_durations_s >= np.append(DUE_DURATIONS_S, np.inf)[indexes]
    return is_overdue & ~np.fromiter(map(is_decayed, records), np.bool_)


class SWaveRecords:
    """Finds an S wave that did not trigger: after the first second, the peak grows at a lower frequency."""

    def __init__(self) -> None:
        self._p_records: dict[int, Observation] = {}
        self._s_nodes: set[int] = set()
        self.has_s_wave = False

    def add_records(self, records: Sequence[Observation]) -> None:
        """`records` are those of the nodes that still report."""
        for record in records:
            if 0 < record.duration_s <= _P_DURATION_S_MAX:
                self._p_records[record.node_index] = record
            elif (
                (p_record := self._p_records.get(record.node_index))
                and record.peak_amplitude > _S_PEAK_RATIO_MIN * p_record.peak_amplitude
                and record.frequency_hz < _S_FREQUENCY_RATIO_MAX * p_record.frequency_hz
            ):
                self._s_nodes.add(record.node_index)
        nodes = self._s_nodes | (self._p_records.keys() & {record.node_index for record in records})
        self.has_s_wave = len(self._s_nodes) >= max(QUORUM_SITE_COUNT, _S_RECORD_SHARE_MIN * len(nodes))


class StrongShakingRecords:
    """Remembers each long record as it was at its last update before the coda.

    Late updates are 6 to 12 s apart, so one in the coda only shows that the rupture ended at some time since
    the previous one. By itself it fits any smaller quake too, whereas the previous one shows the duration.
    """

    def __init__(self) -> None:
        self._records: dict[int, Observation] = {}

    def add_records(self, records: Iterable[Observation]) -> None:
        for record in records:
            if record.duration_s >= DECAY_UPDATE_DURATIONS_S[0] and not _is_coda(record):
                self._records[record.node_index] = record

    def remove_codas(self, records: Sequence[Observation]) -> Sequence[Observation]:
        """Return `records`, each with about the duration and the decay that it had before its coda."""
        return tuple(map(self._remove_coda, records)) if self._records else records

    def _remove_coda(self, record: Observation) -> Observation:
        earlier = self._records.get(record.node_index)
        # A record becomes shorter when a part of it turns out to be another quake.
        if earlier is None or earlier.duration_s >= record.duration_s or not _is_coda(record):
            return record
        share = earlier.recent_amplitude / earlier.peak_amplitude
        coda_share = max(record.recent_amplitude / record.peak_amplitude, _CODA_SHARE_MIN)
        return replace(
            record,
            duration_s=earlier.duration_s * (record.duration_s / earlier.duration_s) ** _CODA_WEIGHT,
            recent_amplitude=record.peak_amplitude * share * (coda_share / share) ** _CODA_WEIGHT,
        )


class SiteRecords:
    """A record is a site's pick in `rows`, continued by its later picks.

    It ends where another quake arrives, at one of `other_arrivals`. A vertical onset in decaying shaking is
    another quake or a new part of the rupture. Its time since the first pick shows neither the distance nor
    the size, so it begins a new part, and the strongest part shows the magnitude.

    `observations` has every node's pick in order of arrival. `records` (their first parts) and
    `strongest_records` are a sample of those that hold no other quake, one for each of `sites`.
    `current_records` leaves out the `records` whose updates are missing.
    """

    def __init__(self, picks: PickBuffer, rows: IndexArray, other_arrivals: Iterable[FloatArray]) -> None:
        sites, end_times = picks.sites[rows], find_end_times(picks, rows, other_arrivals)
        parts = list(map(picks.split_records, rows.tolist(), end_times.tolist()))
        strongest = list(map(_select_strongest_part, parts, end_times.tolist()))
        observations = chain(strongest, *map(picks.get_other_observations, rows.tolist()))
        self.observations = tuple(sorted(observations, key=attrgetter("arrival_time")))
        record_end_times = np.array([record.arrival_time + record.duration_s for record, *_ in parts])
        is_unmixed = record_end_times < end_times + _OTHER_QUAKE_MARGIN_S
        indexes = select_evenly(np.flatnonzero(is_unmixed), RECORD_COUNT_MAX)
        self.records: list[Observation] = [parts[index][0] for index in indexes.tolist()]
        self.strongest_records: list[Observation] = [strongest[index] for index in indexes.tolist()]
        self.sites: IndexArray = sites[indexes]
        self._end_times = [
            parts[index][1].arrival_time if len(parts[index]) > 1 else end_times[index]
            for index in indexes.tolist()
        ]
        first_picks = picks.get_first_observations(rows[indexes])
        self.last_update_time = max(
            (item.arrival_time + item.duration_s for item in first_picks if item.duration_s), default=-np.inf
        )
        # After a failover, many sites have only their signed picks, which cannot show a decay.
        due_time = record_end_times.max(initial=-np.inf) - _UPDATE_DELAY_S_MAX
        is_current = np.array([item.duration_s > 0 or item.arrival_time > due_time for item in first_picks])
        is_current = is_current.astype(np.bool_) & ~_find_abandoned_records(self.records, first_picks)
        self.current_records = list(compress(self.records, is_current))

    @property
    def has_decayed(self) -> bool:
        """Whether the shaking has decayed at most of the sites that the wave reached first."""
        records = self.current_records[: len(self.current_records) // 3 + 1]
        count = sum(map(is_decayed, records))
        return 2 * count > len(records)

    @property
    def recent_share(self) -> float:
        """The median of the recent amplitude over the peak at those sites, or 1 without amplitude updates."""
        records = self.current_records[: len(self.current_records) // 3 + 1]
        shares = [
            item.recent_amplitude / item.peak_amplitude
            for item in records
            if 0 < item.recent_amplitude < item.peak_amplitude * 1.01
        ]
        return statistics.median(shares) if shares else 1.0

    def find_s_picks(self, picks: PickBuffer) -> FloatArray:
        """Return the rows P time and S time. S is presumed to be the last trigger before a record's peak.

        Without amplitude updates the peak is unknown, and S is the first trigger after P, unless those
        triggers have the moveout of P.
        """
        indexes = {site: index for index, site in enumerate(self.sites.tolist())}
        rows = np.flatnonzero(
            np.isin(picks.sites, self.sites, kind="table") & (picks.phase_hints != PhaseHint.P)
        )
        rows = rows[picks.times[rows].argsort()]
        pairs: dict[int, tuple[float, float]] = {}
        for site, item in zip(picks.sites[rows].tolist(), picks.get_first_observations(rows), strict=True):
            record = self.records[indexes[site]]
            if (
                record.arrival_time < item.arrival_time < self._end_times[indexes[site]]
                and item.peak_amplitude > _S_PEAK_SHARE_MIN * record.peak_amplitude
                and (picks.has_amplitude_updates or site not in pairs)
            ):
                pairs[site] = record.arrival_time, item.arrival_time
        times: FloatArray = np.reshape(list(pairs.values()), (-1, 2)).T
        is_next_quake = not picks.has_amplitude_updates and len(pairs) > 0 and repeats_moveout(*times)
        return times[:, :0] if is_next_quake else times
