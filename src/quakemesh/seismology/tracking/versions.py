"""Whether a new solution of a quake deserves a new alert version."""

from quakemesh.seismology.alarm_rule import compute_alarm_magnitude
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Solution

_SIGNIFICANT_MAGNITUDE_CHANGE = 0.15
_SIGNIFICANT_SHIFT_KM_MIN = 0.5
_SIGNIFICANT_SIGMA_COUNT = 0.7
_SIGNIFICANT_DEPTH_CHANGE_KM_MIN = 3.0
_SIGNIFICANT_UNCERTAINTY_RATIO = 3.0


def widens_warning(previous: Solution, candidate: Solution) -> bool:
    """Return whether `candidate` would alarm a new area."""
    previous_magnitude, magnitude = (
        float(compute_alarm_magnitude(item.magnitude, item.magnitude_uncertainty))
        for item in (previous, candidate)
    )
    return magnitude >= previous_magnitude + _SIGNIFICANT_MAGNITUDE_CHANGE


def is_significant_change(published: Solution, candidate: Solution) -> bool:
    """Return whether `candidate` differs enough from `published` to be worth a new alert version."""
    shift_km = compute_distance_km(
        published.latitude, published.longitude, candidate.latitude, candidate.longitude
    )
    depth_change_km = abs(candidate.depth_km - published.depth_km)
    uncertainty_km = candidate.horizontal_uncertainty_km
    # A rise is urgent, whereas an uncertain decrease is often undone by the next estimate.
    decrease_min = max(
        _SIGNIFICANT_MAGNITUDE_CHANGE, _SIGNIFICANT_SIGMA_COUNT * candidate.magnitude_uncertainty
    )
    return bool(
        not -decrease_min < candidate.magnitude - published.magnitude < _SIGNIFICANT_MAGNITUDE_CHANGE
        or widens_warning(published, candidate)
        or shift_km >= max(_SIGNIFICANT_SHIFT_KM_MIN, _SIGNIFICANT_SIGMA_COUNT * uncertainty_km)
        or depth_change_km >= max(_SIGNIFICANT_DEPTH_CHANGE_KM_MIN, candidate.depth_uncertainty_km)
        or published.horizontal_uncertainty_km > _SIGNIFICANT_UNCERTAINTY_RATIO * uncertainty_km
    )
