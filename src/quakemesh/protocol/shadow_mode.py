"""Whether a quake began in shadow mode. The committee signs the answer as `Alert.is_shadow`."""

from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.roster import Roster


def began_in_shadow_mode(roster: Roster, alert: Alert, now: float) -> bool:
    if alert.drill:
        return False
    # A roster from a host with a fast clock must not prolong shadow mode after the network has gone live.
    if roster.publication_time > now:
        return roster.is_shadow_mode
    return roster.was_shadow_mode(alert.solution.origin_time)


def is_released(roster: Roster, alert: Alert) -> bool:
    """Return whether `roster` shows that the committee had missed the end of shadow mode."""
    is_later = alert.is_shadow and roster.version > alert.shadow_roster_version
    return is_later and not roster.was_shadow_mode(alert.solution.origin_time)


def is_shadow_alert(roster: Roster, alert: Alert, now: float) -> bool:
    """The stored alerts of protocol 1 have no signed mode."""
    return began_in_shadow_mode(roster, alert, now) if alert.alarm_area is None else alert.is_shadow
