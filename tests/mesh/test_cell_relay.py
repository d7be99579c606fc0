"""In a large network, a member gets at once what can start its alarm, and refinements in batches."""

from collections import Counter

import pytest
from msgspec.structs import replace

from quakemesh.mesh import local_member
from quakemesh.protocol.messages import Announcement, DeliveryReport, Role
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.protocol.signing import sign_certificate


class Cell(ScriptedCluster):
    """One cell, whose aggregators get each version from a gateway."""

    def __init__(self, thresholds=(), offline_count=0):
        super().__init__(60, quakes=(), node_count=30, links=replace(LINKS, loss=0))
        self.aggregators = self.list_holders("aggregator")
        assert len(self.aggregators) == REPLICA_COUNT
        self.run_until(0)
        for node, threshold in zip(self.ordinary_nodes, thresholds, strict=False):
            self.get_node(node).set_alarm_intensity(threshold)
        for _ in range(offline_count):
            self.hosts[self.ordinary_nodes.pop()].kill()
        self.run_until(11)
        self._sender, self._signers = Impostor(self, self.gateways[0]), Signers(self)
        self._first_alert = self._signers.forge_alert()

    def build_version(self, revision, intensity):
        station = self.history.stations[0]
        area = build_zone(station.latitude, station.longitude, [intensity] * len(ZONE_DISTANCES_KM))
        version = self._signers.forge_alert(revision=revision).version
        return replace(self._first_alert, version=version, alarm_area=area)

    def announce_version(self, revision, intensity, duration_s=0.1):
        alert = self.build_version(revision, intensity)
        certificate = sign_certificate(alert, self.roster.initial_epoch, None, self.plan.derive_key)
        self._sender.send_message(self.aggregators, Announcement(Role.AGGREGATOR, certificate))
        self.run_for(duration_s)
        return alert.version

    def list_holders_of(self, version):
        return [
            node
            for node in self.ordinary_nodes
            if any(receipt.alert.version == version for receipt in self.list_receipts(node))
        ]

    def count_messages(self):
        return sum((self.get_node(node).counters for node in self.ordinary_nodes), Counter())


@pytest.fixture(autouse=True)
def treat_network_as_large(monkeypatch):
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)


def test_first_version_costs_a_member_two_copies_and_one_acknowledgement():
    cell = Cell()
    before = cell.count_messages()
    version = cell.announce_version(1, 2.0, duration_s=1.0)
    counts, node_count = cell.count_messages() - before, len(cell.ordinary_nodes)
    assert cell.list_holders_of(version) == cell.ordinary_nodes
    assert counts["received.Announcement"] == 2 * node_count
    assert counts["sent.Ack"] - counts["received.Ping"] == node_count


def test_version_goes_at_once_only_to_members_whose_threshold_it_reaches():
    cell = Cell(thresholds=[2.5, 6.0])
    sensitive, insensitive = cell.ordinary_nodes[:2]
    cell.announce_version(1, 2.0)
    assert cell.list_holders_of(cell.announce_version(2, 3.0)) == [sensitive]
    assert cell.list_holders_of(cell.announce_version(3, 4.0)) == cell.ordinary_nodes
    assert cell.list_holders_of(cell.announce_version(4, 5.0)) == []
    assert cell.list_holders_of(cell.announce_version(5, 6.0)) == [insensitive]


def test_restarted_aggregator_treats_any_rise_as_urgent():
    cell = Cell(thresholds=[2.5])
    for aggregator in cell.aggregators:
        cell.restart_member(aggregator)
    cell.run_for(0.1)
    cell.announce_version(1, 2.0, duration_s=0.5)
    assert cell.ordinary_nodes[0] in cell.list_holders_of(cell.announce_version(2, 3.0))


def test_only_the_latest_refinement_is_sent_and_without_acknowledgement():
    cell = Cell()
    cell.announce_version(1, 5.0, duration_s=0.5)
    before = cell.count_messages()
    versions = [cell.announce_version(revision, 5.0 + revision / 10) for revision in range(2, 8)]
    cell.run_for(3)
    counts = cell.count_messages() - before
    assert cell.list_holders_of(versions[-1]) == cell.ordinary_nodes
    assert (counts["received.Announcement"], counts["sent.Ack"]) == (len(cell.ordinary_nodes), 0)


@pytest.mark.parametrize("failed_count", [1, 2])
def test_remaining_aggregators_serve_the_shares_of_failed_ones(failed_count):
    cell = Cell()
    cell.announce_version(1, 2.0, duration_s=0.5)
    cell.add_fault(KillFault(at_s=cell.network.now), cell.aggregators[:failed_count])
    assert cell.list_holders_of(cell.announce_version(2, 5.0, duration_s=0.35)) == cell.ordinary_nodes


def test_member_that_reaches_only_one_aggregator_is_alarmed():
    for position in range(REPLICA_COUNT):
        cell = Cell()
        cell.cut_links(cell.ordinary_nodes, set(cell.aggregators) - {cell.aggregators[position]})
        assert cell.list_holders_of(cell.announce_version(1, 5.0, duration_s=0.35)) == cell.ordinary_nodes


def test_false_report_of_one_aggregator_silences_no_member():
    cell = Cell()
    liar, alert = Impostor(cell, cell.aggregators[0]), cell.build_version(1, 5.0)
    liar.send_message(cell.aggregators[1:], DeliveryReport(alert.event_id, alert.version, tuple(cell.nodes)))
    cell.run_for(0.1)
    assert cell.list_holders_of(cell.announce_version(1, 5.0)) == cell.ordinary_nodes


def test_heartbeat_of_a_member_that_lacks_only_refinements_starts_no_repair():
    cell = Cell()
    node = cell.ordinary_nodes[0]
    cell.announce_version(1, 5.0, duration_s=0.5)
    cell.announce_version(2, 5.5)
    counters = cell.get_node(node).counters
    heartbeat_count = counters["sent.Heartbeat"]
    cell.hosts[node].apply_input(lambda mesh_node, now: mesh_node.set_sensing(False, now))
    cell.run_for(0.5)
    assert (counters["sent.Heartbeat"] - heartbeat_count, counters["sent.Inventory"]) == (REPLICA_COUNT, 0)


def test_member_that_never_sent_its_threshold_and_is_offline_makes_no_refinement_urgent():
    cell = Cell(offline_count=1)
    cell.announce_version(1, 5.0, duration_s=1.0)
    datagrams = cell.record_datagrams(cell.aggregators[0])
    cell.announce_version(2, 5.5, duration_s=0.5)
    assert "Announcement" not in {item.message_type for item in datagrams}
