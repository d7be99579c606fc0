"""The modelled uplink follows acknowledgements, and refinements leave it free for what is urgent."""

import itertools

import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.mesh.transport.uplink import Uplink
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement, Ping, Role
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.simulation.scenario import LinkSpec
from quakemesh.simulation.virtual.network import build_address
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.protocol.signing import derive_link_key, sign_certificate


def send_burst(uplink):
    """Send what takes 1 Mbit/s 0.2 s."""
    for _ in range(25):
        uplink.add_datagram(bytes(972))
    return uplink.get_burst()


@pytest.mark.parametrize(
    ("round_trip_s", "later_s", "expected_s"), [(0.05, 1, 0.05), (0.3, 1, 0.2), (0.05, 100, 0.2)]
)
def test_acknowledged_burst_raises_the_rate_for_a_minute(round_trip_s, later_s, expected_s):
    uplink = Uplink(clock := Clock(), is_gateway=False)
    burst = send_burst(uplink)
    clock.advance(Instant(round_trip_s, 0))
    uplink.confirm_burst(burst)
    clock.advance(Instant(later_s, 0))
    send_burst(uplink)
    assert uplink.queue_s == pytest.approx(expected_s)


@pytest.mark.parametrize(("intensity", "is_paced"), [(3.0, True), (5.0, False)])
def test_associator_fills_its_uplink_only_with_a_version_that_alarms(intensity, is_paced):
    links = LinkSpec(loss=0, dropouts_per_hour=0, uplink_kbit_s=1000, gateway_uplink_kbit_s=100_000)
    cluster = ScriptedCluster(quakes=(), node_count=500, links=links)
    cluster.run_until(3)
    associator, signers = cluster.list_holders("associator")[0], Signers(cluster)
    sender, first_alert = Impostor(cluster, cluster.gateways[0]), signers.forge_alert()
    cell_count, datagrams = len(cluster.roster.topology.cell_members), cluster.record_datagrams(associator)
    aggregators, counts = set(cluster.list_holders("aggregator")), []
    for revision, zone_intensity in enumerate((2.0, intensity), start=1):
        area = build_zone(*cluster.plan.center, [zone_intensity] * len(ZONE_DISTANCES_KM))
        alert = replace(first_alert, version=signers.forge_alert(revision=revision).version, alarm_area=area)
        certificate = sign_certificate(alert, cluster.roster.initial_epoch, None, cluster.plan.derive_key)
        datagrams.clear()
        sender.send_message([associator], Announcement(Role.ASSOCIATOR, certificate))
        while not any(item.message_type == "Announcement" for item in datagrams):
            cluster.run_for(0.005)
        for duration_s in (0, 1):
            cluster.run_for(duration_s)
            counts.append(
                len({item.peer for item in datagrams if item.message_type == "Announcement"} & aggregators)
            )
    assert (counts[2] < cell_count / 2) == is_paced
    assert cell_count > counts[0] >= 2 * cell_count // 3, "expected only the third copies to wait"
    assert min(counts[1], counts[3]) >= cell_count


def test_acknowledgements_delay_the_timeout_of_a_request():
    cluster = ScriptedCluster(quakes=(), links=LinkSpec(loss=0, dropouts_per_hour=0))
    member, impostor = cluster.committee[0], Impostor(cluster, cluster.ordinary_nodes[0])
    cluster.run_until(3)
    link_key = derive_link_key(*map(cluster.plan.derive_key, (impostor.member, member)))
    for counter in range(300):
        payload = wire.encode_datagram(link_key, wire.Header(impostor.member, counter, True), Ping())
        cluster.hosts[member].receive_datagram(payload, build_address(impostor.member))
    assert cluster.get_node(member)._channel.get_departure_time() > cluster.network.now + 0.15


def test_burst_of_versions_waits_in_the_process_and_only_the_last_one_leaves():
    links = LinkSpec(loss=0, dropouts_per_hour=0, uplink_kbit_s=1000)
    cluster = ScriptedCluster(quakes=(), node_count=100, links=links)
    cluster.run_until(3)
    sender, signers = cluster.committee[0], Signers(cluster)
    receivers, first_alert = cluster.ordinary_nodes, signers.forge_alert()
    alerts = [
        replace(first_alert, version=signers.forge_alert(revision=index).version) for index in (1, 2, 3)
    ]
    datagrams = cluster.record_datagrams(sender)

    def send_versions(node, now):
        node._begin_input(now)
        for alert, receiver in itertools.product(alerts, receivers):
            certificate = sign_certificate(alert, cluster.roster.initial_epoch, None, cluster.plan.derive_key)
            node._channel.send(receiver, Announcement(Role.MEMBER, certificate))
        node._channel.send(cluster.gateways[0], Announcement(Role.MEMBER, certificate))
        return node._finish_input()

    cluster.hosts[sender].apply_input(send_versions)
    cluster.run_for(2)
    assert cluster.network.drop_counts[sender] == 0
    for receiver in receivers:
        [*_, last] = (
            item for item in datagrams if (item.peer, item.message_type) == (receiver, "Announcement")
        )
        assert wire.decode_message(last.payload).certificate.alert == alerts[-1]
    peers = [item.peer for item in datagrams if item.message_type == "Announcement"]
    assert peers.index(cluster.gateways[0]) < len(receivers) < len(peers) < 2 * len(receivers)
