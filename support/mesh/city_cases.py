"""The cases in which a dense network on home links has overloaded its upper roles."""

import math
from typing import Literal

import numpy as np
from msgspec.structs import replace

from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.simulation.checker.strong_shaking import compute_alarm_mask
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.process_map import map_indexes
from quakemesh.simulation.scenario import HOME_LINKS, KillFault, QuakeSpec, Scenario, load_scenario
from quakemesh.simulation.true_shaking import add_true_shaking
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

CityCase = Literal["calm", "storm", "damage"]

_SITE_DELAY_S = 0.2
_OUTAGE_SHARE = 0.21
_RETURN_LEAD_S = 5.0
_FAILED_MEMBER_COUNT = 3
_AFTERSHOCK_MAGNITUDE = 5.8
_STRONG_INTENSITY = 5.0


def build_scenario(case, first_p_s, duration_s, aftershock_s=None):
    """`aftershock_s` counts from `first_p_s`."""
    magnitude = {"calm": 6.5, "storm": 5.5, "damage": 7.0}[case]
    quakes = [QuakeSpec(first_p_s, magnitude=magnitude)]
    if aftershock_s is not None:
        quakes.append(QuakeSpec(first_p_s + aftershock_s, magnitude=_AFTERSHOCK_MAGNITUDE))
    scenario = Scenario(duration_s, HOME_LINKS, tuple(quakes))
    if case == "damage":
        return replace(scenario, damage=load_scenario("disaster").damage)
    if case == "storm":
        outage = KillFault(at_s=0, duration_s=first_p_s - _RETURN_LEAD_S)
        homes = replace(outage, order="west", share=_OUTAGE_SHARE)
        members = replace(outage, role="committee", count=_FAILED_MEMBER_COUNT)
        return replace(scenario, faults=(homes, members))
    return scenario


def build_city(scenario, node_count, seed, district_size_max=DISTRICT_SIZE_MAX):
    """Return a cluster at a city's density, whose sensors have started."""
    scenario = replace(scenario, district_size_max=district_size_max)
    plan = Plan(RunSettings(scenario, node_count, "district", seed, _SITE_DELAY_S, subscriber_count=0))
    all_outputs = map_indexes(lambda node: compute_picker_outputs(plan, node), node_count)
    cluster = VirtualCluster(plan)
    cluster.history.quakes = add_true_shaking(plan.world, cluster.history.quakes)
    for node, outputs in enumerate(all_outputs):
        cluster.schedule_picker_outputs(node, outputs)
    return cluster


def measure_alarm_delays_s(cluster, quake_index, receiver_kind):
    """Return the delays from the first P wave to the alarm and to the S wave, at each strongly shaken home.

    With the kind `gateway`, an alarm counts from when a gateway could have sent it to a resident there.
    Otherwise, the homes that are down as their S wave arrives are left out.
    """
    history, first_p_s = cluster.history, cluster.plan.scenario.quakes[quake_index].first_p_s
    nodes = {station.node_id: node for node, station in enumerate(history.stations)}
    delays_s, masks, earlier_ids = np.full(len(nodes), math.inf), {}, set()
    for receipt in history.receipts:
        if (delay_s := receipt.received_time - START_TIME - first_p_s) < 0:
            earlier_ids.add(receipt.alert.event_id)
        elif receipt.receiver_kind == receiver_kind and receipt.alert.event_id not in earlier_ids:
            if (area := receipt.alert.alarm_area) not in masks:
                masks[area] = np.array(compute_alarm_mask(receipt.alert, history.stations))
            if receiver_kind == "gateway":
                delays_s[masks[area]] = np.minimum(delays_s[masks[area]], delay_s)
            elif masks[area][node := nodes[receipt.receiver_id]]:
                delays_s[node] = min(delays_s[node], delay_s)
    peaks, s_times_s = cluster.plan.world.compute_shaking(quake_index)
    is_counted = compute_intensity(peaks) >= _STRONG_INTENSITY
    for outage in history.outages if receiver_kind == "node" else ():
        if (node := nodes.get(outage.member_id)) is not None:
            is_counted[node] &= not outage.start_time < START_TIME + s_times_s[node] < outage.end_time
    return delays_s[is_counted], np.asarray(s_times_s)[is_counted] - first_p_s
