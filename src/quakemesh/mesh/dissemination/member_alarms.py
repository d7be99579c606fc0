"""Decides at which members of a cell a version can start an alarm."""

import math

from quakemesh.mesh.local_member import LocalMember
from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY


class MemberAlarms:
    """The default threshold counts for every member, since reaching it ends that member's urgent reports."""

    def __init__(self, member: LocalMember) -> None:
        self._member = member
        self._thresholds: dict[int, float] = {}

    def set_threshold(self, peer: int, alarm_intensity: float) -> None:
        if self._thresholds.get(peer) != alarm_intensity:
            thresholds = self._thresholds | {peer: alarm_intensity}
            self._thresholds = {key: thresholds[key] for key in thresholds.keys() & self._member.cell_members}

    def select_members(self, alert: Alert, intensities: dict[int, float]) -> list[int]:
        """Return the members at which `alert` raises `intensities` to a threshold, and update those.

        Any rise counts at a member whose threshold is unknown.
        """
        members = [
            peer
            for peer in self._member.cell_members
            if peer != self._member.node_index
            and intensities.get(peer, 0.0)
            < max(DEFAULT_ALARM_INTENSITY, self._thresholds.get(peer, math.inf))
        ]
        if not members:
            return []
        stations, area, selected = self._member.roster.stations, alert.get_alarm_area(), []
        forecasts = compute_area_intensity(area, stations.latitude[members], stations.longitude[members])
        for peer, forecast in zip(members, forecasts.tolist(), strict=True):
            previous, intensities[peer] = intensities.get(peer, 0.0), forecast
            thresholds = (DEFAULT_ALARM_INTENSITY, self._thresholds.get(peer, forecast))
            if any(previous < threshold <= forecast for threshold in thresholds):
                selected.append(peer)
        return selected
