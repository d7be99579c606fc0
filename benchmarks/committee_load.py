"""How soon a committee of slow boards alerts when every district of a city proposes, quake after quake.

The members and gateways run the real mesh in virtual time, and each input of a member takes its measured CPU
time divided by `core_share`. All other nodes are scripted: they acknowledge, and the associators propose.
"""

import gc
import itertools
import math
import time
from collections import deque
from functools import cache, partial
from typing import Annotated

import numpy as np
import typer

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Datagram
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Ack, Heartbeat, Lead, Proposal, Role
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.types import Observation
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import LinkSpec, Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.network import Anomalies, VirtualNetwork, build_address
from support.protocol.signing import build_solution, derive_link_key, sign_evidence

INTERVAL_S = 40
DEPTH_KM = 10.0
DETECTION_S = 0.6
PROPOSAL_COUNT = 15
PROPOSAL_INTERVAL_S = 0.2
SAMPLE_COUNT = 40
SOCKET_QUEUE_LENGTH = 1500


class SlowHost:
    """Like an event loop, it runs the due timers after each datagram."""

    def __init__(self, city, member, core_share):
        self._network, self._member, self._core_share = city.network, member, core_share
        self.node = MeshNode(city.roster, member, city.plan.derive_key(member), member)
        self.cpu_s, self.warning_times = 0.0, {}
        self._inputs = deque([self.node.start])
        self._busy_until, self._wake_time = 0.0, math.inf
        self._schedule_step(0.0)

    def receive_datagram(self, payload, source):
        if len(self._inputs) < SOCKET_QUEUE_LENGTH:
            self._inputs.append(partial(self.node.receive_datagram, payload, source))
            self._schedule_step(self._network.now)

    def _schedule_step(self, time_s):
        if (time_s := max(time_s, self._busy_until)) < self._wake_time:
            self._wake_time = time_s
            self._network.schedule_call(time_s, partial(self._run_step, time_s))

    def _run_step(self, wake_time):
        if wake_time != self._wake_time:
            return
        node, now, start_cpu_s = self.node, self._network.now, time.thread_time()
        node_input = self._inputs.popleft() if self._inputs else node.run_timers
        effects = node_input(Instant(now, START_TIME + now))
        cpu_s = time.thread_time() - start_cpu_s
        self.cpu_s += cpu_s
        self._busy_until, self._wake_time = now + cpu_s / self._core_share, math.inf
        for delivery in effects.deliveries:
            self.warning_times.setdefault(delivery.certificate.alert.event_id, self._busy_until)
        for datagram in effects.datagrams:
            transmit = partial(self._network.transmit_datagram, self._member, build_address(self._member))
            self._network.schedule_call(self._busy_until, partial(transmit, datagram))
        if node_input != node.run_timers and node.get_next_deadline() <= self._busy_until:
            self._inputs.appendleft(node.run_timers)
        self._schedule_step(now if self._inputs else node.get_next_deadline())


class ScriptedCity:
    def __init__(self, node_count, core_share, ack_delay_s, seed):
        self.plan = Plan(RunSettings(Scenario(INTERVAL_S), node_count, "citywide", seed))
        members = range(len(self.plan.roster))
        self.roster = Roster(
            self.plan.encode_roster(list(map(build_address, members))), self.plan.network_key
        )
        self.network = VirtualNetwork(LinkSpec(), Anomalies(), seed)
        self._rng, self._counters, self._ack_delay_s = np.random.default_rng(seed), {}, ack_delay_s
        self._derive_link_key = cache(lambda *pair: derive_link_key(*map(self.plan.derive_key, pair)))
        self.committee = [SlowHost(self, member, core_share) for member in self.roster.initial_epoch.members]
        self.gateways = [SlowHost(self, member, 1.0) for member in self.roster.gateway_indexes]
        self.leader = self.roster.initial_epoch.members[0]
        self.network.receivers |= {member: partial(self._acknowledge_datagram, member) for member in members}
        for host in self.committee + self.gateways:
            self.network.receivers[host.node.node_index] = partial(self._pass_datagram, host)
        for district, member in itertools.product(
            range(len(self.roster.topology.district_cells)), self.roster.initial_epoch.members
        ):
            for holder in self.roster.topology.rank_associators(district)[:REPLICA_COUNT]:
                send = partial(self._send_message, holder, member, Heartbeat(Role.COMMITTEE, 0, 0))
                self.network.schedule_call(self._rng.uniform(0, INTERVAL_S / 4), send)

    def schedule_quake(self, first_p_s, proposer_count):
        stations, topology = self.roster.stations, self.roster.topology
        center = self._rng.integers(self.plan.node_count)
        position = {"latitude": stations.latitude.item(center), "longitude": stations.longitude.item(center)}
        distances_km = compute_distance_km(*position.values(), stations.latitude, stations.longitude)
        origin_time = START_TIME + first_p_s - DEPTH_KM / P_VELOCITY_KM_S
        times = (origin_time + np.hypot(distances_km, DEPTH_KM) / P_VELOCITY_KM_S).tolist()
        for district, cells in enumerate(topology.district_cells):
            ranking = topology.rank_associators(district)
            sample = [Observation(node, times[node], 0.05, 0.9, 1.0) for node in ranking[:SAMPLE_COUNT]]
            records = b"".join(map(pack_observation, sample))
            for sender, cell in zip(ranking[:proposer_count], itertools.cycle(cells)):
                picking_nodes = topology.rank_aggregators(cell)[:4]
                if (
                    len(set(stations.site_index[list(picking_nodes)])) < len(picking_nodes)
                    or len(picking_nodes) < 4
                ):
                    continue
                onset_time = min(observation.arrival_time for observation in sample)
                evidence = sign_evidence(picking_nodes, onset_time, self.plan.derive_key)
                start_s = onset_time - START_TIME + DETECTION_S + self._rng.uniform(0, 0.05)
                for step in range(PROPOSAL_COUNT):
                    solution = build_solution(origin_time, magnitude=self._rng.normal(5, 0.05), **position)
                    send = partial(self._send_proposal, sender, first_p_s, solution, records, evidence)
                    self.network.schedule_call(start_s + step * PROPOSAL_INTERVAL_S, send)

    def list_warnings(self, start_s):
        return [item for item in self.gateways[0].warning_times.items() if item[1] > start_s]

    def _send_proposal(self, sender, first_p_s, *content):
        event_id = next((event_id for event_id, _ in self.list_warnings(first_p_s)), None)
        proposal = Proposal(first_p_s, round((START_TIME + self.network.now) * 1000), *content, event_id)
        for member in self.roster.initial_epoch.members:
            self._send_message(sender, member, proposal)

    def _pass_datagram(self, host, payload, source):
        if not wire.has_frame(payload) and isinstance(message := wire.decode_message(payload), Lead):
            self.leader = message.ballot.leader
        host.receive_datagram(payload, source)

    def _acknowledge_datagram(self, member, payload, _source):
        if (header := wire.decode_header(payload)).needs_ack:
            ack = Ack(
                header.counter,
                round((START_TIME + self.network.now) * 1000),
                roster_version=self.roster.version,
            )
            send = partial(self._send_message, member, header.sender, ack)
            self.network.schedule_call(self.network.now + self._ack_delay_s, send)

    def _send_message(self, sender, receiver, message):
        counter = next(self._counters.setdefault((sender, receiver), itertools.count(1)))
        header = wire.Header(sender, counter, not isinstance(message, Ack))
        payload = wire.encode_datagram(self._derive_link_key(sender, receiver), header, message)
        datagram = Datagram(receiver, build_address(receiver), payload, type(message).__name__)
        self.network.transmit_datagram(sender, build_address(sender), datagram)


def main(
    node_count: Annotated[int, typer.Option("--nodes")] = 38_000,
    quake_count: Annotated[int, typer.Option("--quakes")] = 30,
    proposer_count: Annotated[int, typer.Option("--proposers", help="In each district.")] = 3,
    core_share: float = 0.1,
    ack_delay_s: Annotated[float, typer.Option(help="How late the scripted nodes acknowledge.")] = 0.0,
    leader_outage_s: Annotated[float, typer.Option(help="Starts just before the first proposal.")] = 0.0,
    seed: int = 1,
):
    city, rows = ScriptedCity(node_count, core_share, ack_delay_s, seed), []
    network = city.network
    # A collection over the whole city's objects would be charged to one member.
    gc.disable()
    for first_p_s in range(INTERVAL_S // 2, quake_count * INTERVAL_S, INTERVAL_S):
        initial_cpu_s = np.array([host.cpu_s for host in city.committee])
        city.schedule_quake(first_p_s, proposer_count)
        network.run_until(first_p_s + DETECTION_S)
        network.offline_counts[city.leader] += 1
        network.schedule_call(network.now + leader_outage_s, network.offline_counts.clear)
        network.run_until(first_p_s + INTERVAL_S)
        delays_s = [time_s - first_p_s - DETECTION_S for _, time_s in city.list_warnings(first_p_s)]
        cpu_s = max([host.cpu_s for host in city.committee] - initial_cpu_s)
        rows.append((min(delays_s, default=math.inf), cpu_s))
        print(f"quake {len(rows)}: {len(delays_s)} IDs, alert after {rows[-1][0]:.3f} s, CPU {cpu_s:.3f} s")
    for name, values in zip(("Alert", "CPU time of the busiest member"), np.transpose(rows), strict=True):
        print(f"{name}, s, mean / worst: {np.mean(values):.3f} / {max(values):.3f}")
