"""A sender in the virtual network that has a member's key but does not run the protocol."""

import itertools

from quakemesh.mesh.effects import Datagram
from quakemesh.protocol import roster_datagrams, wire
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import compute_epoch_id
from quakemesh.protocol.messages import Ack
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.quorum import select_quorum
from quakemesh.simulation.virtual.network import build_address
from support.protocol.signing import (
    build_alert,
    build_solution,
    derive_link_key,
    sign_certificate,
    sign_evidence,
)


class Impostor:
    """Replaces the host of `member`, and acknowledges datagrams with a clock `clock_offset_s` ahead."""

    def __init__(self, cluster, member):
        self.member = member
        self.clock_offset_s = 0.0
        self.epoch = None
        self.lacks_majority = False
        self.unacknowledged_types = ()
        self.received_messages = []
        self._cluster = cluster
        self._counters = itertools.count(1)
        key = cluster.plan.derive_key(member)
        self._link_keys = [derive_link_key(key, cluster.plan.derive_key(peer)) for peer in cluster.members]
        cluster.schedule_call(cluster.network.now, cluster.hosts[member].kill)
        cluster.network.receivers[member] = self._receive_datagram

    def send_message(self, peers, message):
        for peer in peers:
            header = wire.Header(self.member, next(self._counters), needs_ack=False)
            payload = wire.encode_datagram(self._link_keys[peer], header, message)
            datagram = Datagram(peer, build_address(peer), payload, type(message).__name__)
            self._cluster.network.transmit_datagram(self.member, build_address(self.member), datagram)

    def _receive_datagram(self, payload, _source):
        if payload.startswith(roster_datagrams.DATAGRAM_TYPE) or wire.has_frame(payload):
            return
        header, message = wire.decode_header(payload), wire.decode_message(payload)
        self.received_messages.append(message)
        if header.needs_ack and not isinstance(message, self.unacknowledged_types):
            wall_time_ms = round((self._cluster.wall_time + self.clock_offset_s) * 1000)
            epoch = self.epoch and compute_epoch_id(self.epoch)
            ack = Ack(header.counter, wall_time_ms, epoch=epoch, lacks_majority=self.lacks_majority)
            self.send_message([header.sender], ack)


class Signers:
    """The keys of the `key_count` ordinary members that are nearest to the center of the cluster's plan."""

    def __init__(self, cluster, key_count=10):
        self._cluster = cluster
        stations = cluster.roster.stations
        distances_km = compute_distance_km(stations.latitude, stations.longitude, *cluster.plan.center)
        self.members = sorted(cluster.ordinary_nodes, key=distances_km.__getitem__)[:key_count]
        self.emergency_epoch = Epoch(0, tuple(self.members[:5]), emergency=True)

    def forge_alert(self, event_id="forged", age_s=0.0, **fields):
        """Return an alert whose evidence is a valid quorum of picks that are `age_s` old."""
        cluster = self._cluster
        picks = sign_evidence(self.members, cluster.wall_time - age_s, cluster.plan.derive_key)
        observations = {pick.to_observation(): pick for pick in picks}
        quorum = select_quorum(cluster.roster.stations, list(observations))
        evidence = tuple(observations[observation] for observation in quorum)
        latitude, longitude = cluster.plan.center
        solution = build_solution(cluster.wall_time - age_s - 2, latitude=latitude, longitude=longitude)
        defaults = {"issued_time_ms": round(cluster.wall_time * 1000), "solution": solution}
        return build_alert(event_id, evidence=evidence, **defaults | fields)

    def forge_certificate(self, alert, epoch=None):
        voters = self.emergency_epoch.members[:3]
        return sign_certificate(alert, epoch or self.emergency_epoch, voters, self._cluster.plan.derive_key)


class StolenKeys(Signers):
    """Impostors take the place of the members."""

    def __init__(self, cluster, key_count=10):
        super().__init__(cluster, key_count)
        self.honest_members = [member for member in cluster.members if member not in self.members]
        self.impostors = [Impostor(cluster, member) for member in self.members]

    def broadcast_message(self, message):
        for impostor in self.impostors:
            impostor.send_message(self.honest_members, message)
