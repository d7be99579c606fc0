"""Records the versions that the detector issues for a simulated quake, with their signed areas."""

import msgspec
from msgspec.structs import replace

from benchmarks.alarms.cases import build_generated_case
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_area import build_zone, list_zones, merge_areas
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import draw_quake
from support.gateway.network import LATITUDE, LONGITUDE

_NODE_COUNT = 1500
_SITE_DELAY_S = 0.2
_DURATION_S = 12.0


class Version(msgspec.Struct):
    """Both times count from the issue of the first version. `estimate` has further fields of the solution."""

    issued_time: float
    origin_time: float
    estimate: dict[str, float]
    alarm_area: bytes


def record_versions(magnitude: float, seed: int) -> list[Version]:
    """Run a generated quake through the picker and the detector, and move its city to the subscribers."""
    city = generate_city(_NODE_COUNT, "citywide", seed, _SITE_DELAY_S)
    quake = replace(draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
    stations, _, picks, _ = build_generated_case(city, quake, seed, _DURATION_S)
    alerts = list(replay_picks(stations, picks))
    north, east = float(LATITUDE - stations.latitude.mean()), float(LONGITUDE - stations.longitude.mean())
    start_time, versions = alerts[0].issued_time, []
    for alert in (item for item in alerts if item.event_id == alerts[0].event_id):
        solution = alert.solution
        estimate = {"latitude": solution.latitude + north, "longitude": solution.longitude + east}
        estimate |= {
            name: getattr(solution, name) for name in ("depth_km", "magnitude", "magnitude_uncertainty")
        }
        zones = (
            build_zone(latitude + north, longitude + east, intensities)
            for latitude, longitude, intensities in list_zones(alert.get_alarm_area())
        )
        times = (alert.issued_time - start_time, solution.origin_time - start_time)
        versions.append(Version(*times, estimate, merge_areas(*zones)))
    return versions
