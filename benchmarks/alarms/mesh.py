"""Runs a case through the real mesh in virtual time, on one process or several."""

import gc
import hashlib
import multiprocessing
from collections import Counter, defaultdict
from functools import partial

from msgspec.structs import replace
from nacl.signing import SigningKey

from benchmarks.city_growth.shards import NetworkShard
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.accelerograms.picking import TRANSPORT_DELAY_S
from quakemesh.simulation.checker.history import History
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.metered_host import MeteredHost
from quakemesh.simulation.virtual.network import build_address

FIRST_P_S = 22.0
_DURATION_S = 10.5


class _RecordingHost(MeteredHost):
    alerts = None

    def _run_input(self, node_input, node, now):
        effects = super()._run_input(node_input, node, now)
        for delivery in effects.deliveries:
            alert = delivery.certificate.alert
            self.alerts[alert.event_id, alert.version] = alert
        return effects


def run_mesh(case, shard_count=1, duration_s=_DURATION_S):
    """Return the alerts, the time of the first P wave on their clock, and each role's busiest second."""
    keys = [
        SigningKey(hashlib.sha256(b"%d" % index).digest()) for index in range(len(case.city.stations) + 1)
    ]
    members = [
        Member(station, bytes(keys[index].verify_key), build_address(index), False)
        for index, station in enumerate(case.city.stations)
    ]
    roster = Roster(build_roster(keys[-1], members), bytes(keys[-1].verify_key))
    if shard_count == 1:
        results = [_run_shard(case, duration_s, roster, keys, [[None]], 0)]
    else:
        context = multiprocessing.get_context("fork")
        queues = [[context.Queue() for _ in range(shard_count)] for _ in range(shard_count)]
        output = context.Queue()
        for shard in range(shard_count):
            run = partial(_run_shard, case, duration_s, roster, keys, queues, shard)
            context.Process(target=lambda run=run: output.put(run()), daemon=True).start()
        results = [output.get() for _ in range(shard_count)]
    alerts, loads, roles = {}, defaultdict(Counter), list_highest_roles(roster)
    for shard_alerts, shard_loads in results:
        alerts |= shard_alerts
        for member, load in shard_loads.items():
            loads[roles[member]] |= load
    return list(alerts.values()), START_TIME + FIRST_P_S, dict(loads)


def _run_shard(case, duration_s, roster, keys, queues, shard):
    # A collection over all nodes' objects would be charged to the one node that it interrupts.
    gc.disable()
    member_shards = [roster.topology.get_cell(member) % len(queues) for member in range(len(roster))]
    network = NetworkShard(Scenario(FIRST_P_S).links, 1, shard, member_shards, queues)
    history, alerts, hosts = History(stations=[], end_time=START_TIME), {}, {}
    for member in range(len(roster)):
        if member_shards[member] == shard:
            hosts[member] = host = _RecordingHost(network, history, roster, member, keys[member])
            host.alerts = alerts
            network.schedule_call(0.0, host.start)
    shift_s, triggered = FIRST_P_S - case.quakes[0].first_p_time, set()
    for received_time, _, item in case.picks:
        if (host := hosts.get(item.node_index)) and item.arrival_time + shift_s > 1.0:
            output_type = AmplitudeUpdate if (item.node_index, item.arrival_time) in triggered else Trigger
            triggered.add((item.node_index, item.arrival_time))
            output = output_type(*(getattr(item, name) for name in output_type.__struct_fields__))
            report = partial(
                host.report_picker_output, replace(output, arrival_time=item.arrival_time + shift_s)
            )
            network.schedule_call(received_time - TRANSPORT_DELAY_S + shift_s, report)
    network.run_windows(FIRST_P_S + duration_s)
    gc.enable()
    return alerts, {member: _find_busiest_second(host.load) for member, host in hosts.items()}


def _find_busiest_second(load):
    seconds = range(int(FIRST_P_S), int(FIRST_P_S + _DURATION_S))
    return Counter(
        datagrams=max(load.datagram_counts[second] for second in seconds),
        cpu_ms=max(load.cpu_ns[second] for second in seconds) // 10**6,
    )
