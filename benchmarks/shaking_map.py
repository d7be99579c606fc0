"""Compares the rescuers' map with the generator's true field.

The picker, the mesh and the associators' reports are the real ones, in virtual time. Sites lose their power
or their link as the S wave reaches them, at random or where it is strongest.
No recording or other upload reaches the map.
"""

import functools
import random
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from quakemesh.catalog.shaking.grid import build_grid
from quakemesh.catalog.shaking.sites import NodeUploads, merge_reports, reduce_to_sites
from quakemesh.node.district_peaks import DistrictPeaks
from quakemesh.node.peak_uploader import REPORT_INTERVAL_S
from quakemesh.node.save_schedule import HOLD_S
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.seismology.ground_motion import compute_intensity, predict_shaking
from quakemesh.seismology.types import FloatArray, Solution
from quakemesh.simulation.city import CITY_PROJECTION, Layout
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.process_map import map_indexes
from quakemesh.simulation.scenario import DamageSpec, KillFault, LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

_FIRST_P_S, _DURATION_S = 12.0, 62
_STRONG_INTENSITY = 5.0
_DELAYS_S = (5, 10, 20, 30)


def _run_mesh(
    cluster: VirtualCluster, on_step: Callable[[Solution, dict[int, PeakReport], float], None]
) -> None:
    """Each node collects as `PeakUploader` does, and its upload arrives unless it is cut off.

    `on_step` gets the largest event's.
    """
    network, reports, tables = (
        cluster.network,
        defaultdict[str, dict[int, PeakReport]](dict),
        dict[object, tuple[float, DistrictPeaks]](),
    )

    def collect_peaks(index: int) -> None:
        network.schedule_call(network.now + REPORT_INTERVAL_S, functools.partial(collect_peaks, index))
        if (node := cluster.hosts[index].node) is None or node not in tables or network.now < tables[node][0]:
            return
        peaks = tables[node][1]
        for certificate in node.list_trusted_certificates():
            peaks.add_alert(certificate.alert.event_id, certificate.alert)
        peaks.add_records(node.list_district_records(), START_TIME + network.now)
        if not network.offline_counts[index]:
            for report in peaks.list_due_reports():
                reports[report.event_id][index] = report

    for index in range(cluster.plan.node_count):
        network.schedule_call(
            random.Random(index).uniform(0, REPORT_INTERVAL_S), functools.partial(collect_peaks, index)
        )
    for time_s in np.arange(_FIRST_P_S, _DURATION_S, 0.5).tolist():
        network.run_until(time_s)
        for node in filter(None, (host.node for host in cluster.hosts)):
            if node not in tables and node.list_trusted_certificates():
                tables[node] = (time_s + HOLD_S, DistrictPeaks())
        if (gateway := cluster.hosts[-1].node) and (certificates := gateway.list_trusted_certificates()):
            latest = {
                item.alert.event_id: item.alert
                for item in sorted(certificates, key=lambda item: item.alert.version)
            }
            alert = max(latest.values(), key=lambda item: item.solution.magnitude)
            on_step(alert.solution, reports[alert.event_id], START_TIME + time_s)
    print(f"events: {', '.join(f'M{item.solution.magnitude:.1f}' for item in latest.values())}")


def _describe_errors(errors: FloatArray) -> str:
    if not len(errors):
        return "none"
    return (
        f"{len(errors)}, bias {errors.mean():+.2f}, mean error {np.abs(errors).mean():.2f}, "
        f"{(errors < -1).mean():.1%} over a unit too low"
    )


def measure_map(
    node_count: int, layout: Layout, seed: int, magnitude: float, failed_share: float, fails_strongest: bool
) -> None:
    latitude, longitude = map(
        float, CITY_PROJECTION.to_degrees(*np.random.default_rng(seed).uniform(-8, 8, 2))
    )
    quake = QuakeSpec(_FIRST_P_S, magnitude, latitude, longitude, finite_rupture=seed % 2 == 1)
    damage = None if fails_strongest else DamageSpec((failed_share, failed_share))
    scenario = Scenario(_DURATION_S, LinkSpec(loss=0.01), (quake,), damage=damage)
    cluster = VirtualCluster(plan := Plan(RunSettings(scenario, node_count, layout, seed, 0.2, 0)))
    assert isinstance(plan.world, SyntheticWorld)
    _, s_times = plan.world.compute_shaking(0)
    motions = (plan.world.iterate_ground_motion(0, index, 0.0) for index in range(node_count))
    true_peaks = np.array([max(np.abs(rows).max() for _, rows in motion) for motion in motions])
    for index, outputs in enumerate(
        map_indexes(functools.partial(compute_picker_outputs, plan, shaking_s=_DURATION_S), node_count)
    ):
        cluster.schedule_picker_outputs(index, outputs)
    stations, maps = cluster.roster.stations, {}
    strongest = np.argsort(-true_peaks)[: round(fails_strongest * failed_share * node_count)]
    for site in np.unique(stations.site_index[strongest]):
        nodes = np.flatnonzero(stations.site_index == site)
        cluster.schedule_fault(Fault(KillFault(at_s=s_times[nodes].min().item()), [nodes.tolist()]))
    positions = stations.latitude[:node_count], stations.longitude[:node_count]

    def add_map(solution: Solution, reports: dict[int, PeakReport], now: float) -> None:
        sites = reduce_to_sites(
            merge_reports(cluster.roster, stations, solution, [*reports.items()], NodeUploads(), now),
            stations,
        )
        maps[now - START_TIME] = solution, sites, build_grid(solution, sites, *positions)

    _run_mesh(cluster, add_map)
    times_s, (solution, sites, grid) = np.array(list(maps)), maps[max(maps)]
    site_indexes, cells = stations.site_index[:node_count], grid.find_cells(*positions)
    end_time = START_TIME + _DURATION_S
    has_failed = np.isin(
        plan.member_ids[:node_count],
        [outage.member_id for outage in cluster.history.outages if outage.end_time == end_time],
    )
    used_cells = np.unique(cells)
    truth = compute_intensity([np.median(true_peaks[cells == cell]) for cell in used_cells])
    is_lost = np.array([has_failed[cells == cell].all() for cell in used_cells])
    cell_s_times = np.array([np.median(s_times[cells == cell]) for cell in used_cells])
    intensities = np.array([compute_intensity(item[2].peak[used_cells]) for item in maps.values()])
    forecast = [
        predict_shaking(solution, grid.latitude[cell], grid.longitude[cell]).intensity for cell in used_cells
    ]
    print(f"M{magnitude}, seed {seed}: true intensities {truth.min():.1f} to {truth.max():.1f}")
    print(f"  datagrams for each node: {cluster.network.sent_counts.total() / node_count:.0f}")
    print(f"  the last source forecast alone: {_describe_errors(forecast - truth)}")
    errors = compute_intensity(sites.peak) - compute_intensity(true_peaks[sites.node_index])
    print(f"  measured sites at the end: {_describe_errors(errors[sites.is_measured])}")
    for delay_s in _DELAYS_S:
        rows = np.searchsorted(times_s, cell_s_times + delay_s).clip(max=len(times_s) - 1)
        errors = intensities[rows, np.arange(len(rows))] - truth
        print(f"  {delay_s} s after the S wave, cells: {_describe_errors(errors)}")
        print(f"    with every site lost: {_describe_errors(errors[is_lost])}")
    listed_times_s = np.full(node_count, np.inf)
    for time_s, (_, sites, grid) in reversed(maps.items()):
        listed_times_s[
            is_listed := np.isin(site_indexes, site_indexes[sites.node_index[grid.is_site_silent]])
        ] = time_s
        if time_s == times_s[-1]:
            is_silent = is_listed
    is_due = has_failed & (truth[np.searchsorted(used_cells, cells)] >= _STRONG_INTENSITY)
    delays_s = (listed_times_s - s_times)[is_due & is_silent]
    print(
        f"  silent: {len(delays_s)} of {is_due.sum()} failed nodes in strong shaking, p50 and p90 "
        f"{np.percentile(delays_s, (50, 90)).round(1) if len(delays_s) else '-'} s after the failure; "
        f"of {(~has_failed).sum()} working ones, {(is_silent & ~has_failed).sum()} at the end "
        f"and {(np.isfinite(listed_times_s) & ~has_failed).sum()} at some time"
    )


def main(
    node_count: int = 300,
    is_dense: bool = True,
    first_seed: int = 1,
    magnitudes: list[float] = [5.5, 6.3, 7.0],  # noqa: B006
    failed_share: float = 0.4,
    fails_strongest: bool = False,
) -> None:
    for seed, magnitude in enumerate(magnitudes, first_seed):
        measure_map(
            node_count, "district" if is_dense else "citywide", seed, magnitude, failed_share, fails_strongest
        )
