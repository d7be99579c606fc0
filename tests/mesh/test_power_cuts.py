"""All nodes restart on intact disks, with clocks that have stopped or gone back."""

import pytest

from quakemesh.protocol import wire
from quakemesh.simulation.scenario import ClockFault, KillFault, OfflineFault, PartitionFault
from support.mesh.harness import FIRST_P_S, ScriptedCluster

POWER_CUT_S = FIRST_P_S + 5


@pytest.mark.parametrize("offset_s", [0, -600])
def test_event_is_cancelled_after_its_holders_booted_with_slow_clocks(offset_s):
    cluster = ScriptedCluster(90, node_count=14)
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.add_fault(KillFault(at_s=45, duration_s=2), cluster.members)
    cluster.add_fault(ClockFault(at_s=46, duration_s=15, offset_s=offset_s), cluster.nodes)
    cluster.run_until(85)
    cluster.cancel_event(event_id)
    cluster.run_for(2)
    certificates = cluster.get_node(cluster.gateways[0]).list_trusted_certificates()
    assert [certificate.alert.status for certificate in certificates] == ["cancelled"]


def test_merge_starts_no_warning_after_clocks_have_stopped_during_a_power_cut():
    boot_s = POWER_CUT_S + 70
    cluster = ScriptedCluster(boot_s + 15)
    absent_node, *ordinary_nodes = cluster.ordinary_nodes
    cluster.add_fault(OfflineFault(at_s=3, duration_s=POWER_CUT_S), [absent_node])
    cluster.add_fault(PartitionFault(at_s=3, duration_s=POWER_CUT_S), ordinary_nodes[::2])
    cluster.add_fault(KillFault(at_s=POWER_CUT_S, duration_s=70), cluster.nodes)
    cluster.add_fault(ClockFault(at_s=boot_s - 1, offset_s=-70), cluster.nodes)
    cluster.start_sensors(set(cluster.nodes) - {absent_node})
    cluster.run_until(boot_s + 14)
    certificates = cluster.get_node(absent_node).list_trusted_certificates()
    assert {certificate.alert.status for certificate in certificates} == {"active", "merged"}
    assert cluster.list_receipts(absent_node) == []


@pytest.mark.parametrize(("outage_s", "step_s"), [(40, -40), (20, -20), (40, 0)])
def test_saved_picks_of_unknown_or_excessive_age_are_not_reported(outage_s, step_s):
    """The nodes pick while they are offline. Their clocks stand still during the outage, or keep running."""
    kill_s = FIRST_P_S + 5
    cluster = ScriptedCluster(kill_s + outage_s + 8, node_count=14)
    cluster.reboot_share = 0
    cluster.add_fault(OfflineFault(at_s=3, duration_s=kill_s), cluster.nodes)
    cluster.add_fault(KillFault(at_s=kill_s, duration_s=outage_s), cluster.nodes)
    cluster.add_fault(ClockFault(at_s=kill_s + 1, offset_s=step_s), cluster.members)
    for node in cluster.nodes:
        outputs = [item for item in cluster.get_picker_outputs(node) if item.emitted_s < kill_s]
        cluster.schedule_picker_outputs(node, outputs)
    cluster.run_until(kill_s + outage_s + 7)
    assert len(cluster.history.picks) >= 10
    assert not cluster.get_event_ids()


def test_restarted_node_reports_its_pick_only_with_the_latest_update():
    cluster = ScriptedCluster(FIRST_P_S + 12)
    cluster.reboot_share = 0
    (node,) = cluster.select_neighbors(1)
    kill_s, reports = cluster.get_pick_time_s(node) + 1.5, []
    outputs = [item for item in cluster.get_picker_outputs(node) if item.emitted_s < kill_s]
    cluster.schedule_picker_outputs(node, outputs)
    cluster.add_fault(KillFault(at_s=kill_s, duration_s=1), [node])
    cluster.run_until(kill_s)
    cluster.hosts[node].send_hooks.append(
        lambda item: item.message_type == "PickReport" and reports.append(wire.decode_message(item.payload))
    )
    cluster.run_for(2)
    assert {report.duration_s for report in reports} == {1.0}


@pytest.mark.parametrize(
    ("reboot_share", "kill_delay_s", "is_reported"), [(0, 0.2, True), (0, 0.01, False), (1, 0.2, False)]
)
def test_virtual_node_loses_its_pick_in_a_power_cut_or_before_the_write(
    reboot_share, kill_delay_s, is_reported
):
    cluster, datagrams = ScriptedCluster(FIRST_P_S + 12), []
    cluster.reboot_share, (node,) = reboot_share, cluster.select_neighbors(1)
    output = cluster.get_picker_outputs(node)[0]
    cluster.schedule_picker_outputs(node, [output])
    cluster.add_fault(KillFault(at_s=output.emitted_s + kill_delay_s, duration_s=1), [node])
    cluster.run_until(output.emitted_s + 0.5)
    cluster.hosts[node].send_hooks.append(datagrams.append)
    cluster.run_for(2)
    assert any(item.message_type == "PickReport" for item in datagrams) == is_reported


AGE_IS_UNKNOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after a reboot without NTP, a saved pick has no known age"
)


@pytest.mark.parametrize(
    ("is_first_node_killed", "reboot_share"),
    [(False, 0), (True, 0), pytest.param(True, 1, marks=AGE_IS_UNKNOWN)],
)
def test_pick_saved_before_a_restart_completes_a_quorum(is_first_node_killed, reboot_share):
    """All role holders restart between the first of four picks and the delivery of the other three."""
    cluster = ScriptedCluster(25, node_count=20)
    cluster.reboot_share = reboot_share
    first_node, *later_nodes = cluster.select_neighbors(4)
    silent_nodes = [node for node in cluster.nodes if node not in (first_node, *later_nodes)]
    kill_s = cluster.get_picker_outputs(first_node)[0].emitted_s + 0.2
    killed_nodes = [*silent_nodes, first_node] if is_first_node_killed else silent_nodes
    cluster.add_fault(KillFault(at_s=kill_s, duration_s=0.6), killed_nodes)
    cluster.start_sensors([first_node])
    cluster.start_sensors(later_nodes, release_s=kill_s + 2)
    for node in silent_nodes:
        for time_s in (0, kill_s + 0.61):
            cluster.schedule_call(
                time_s, cluster.hosts[node].apply_input, lambda node, now: node.set_sensing(False, now)
            )
    cluster.run_until(25)
    assert len(cluster.history.picks) == 4
    assert len(cluster.get_event_ids()) == 1
