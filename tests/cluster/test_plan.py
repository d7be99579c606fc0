from collections import Counter

import pytest

from quakemesh.errors import InputError
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.cluster import record_files, records
from quakemesh.simulation.cluster.addresses import assign_addresses, get_host_index
from quakemesh.simulation.cluster.run_history import RecordedRun
from quakemesh.simulation.faults import get_failure_domain
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import (
    KillFault,
    PartitionFault,
    ResidentSpec,
    Scenario,
    list_built_in_scenarios,
    load_scenario,
)


def build_plan(*faults, seed=1):
    return Plan(RunSettings(Scenario(30, faults=faults), 300, "citywide", seed))


@pytest.mark.parametrize("name", list_built_in_scenarios())
@pytest.mark.parametrize(("node_count", "layout"), [(30, "citywide"), (200, "district")])
def test_built_in_scenarios_expect_the_documented_alerts(name, node_count, layout):
    plan = Plan(RunSettings(load_scenario(name), node_count, layout, seed=1))
    changes = [
        records.FaultChange(records.ALL_MEMBERS, fault.spec.at_s + offset_s, index, is_active)
        for index, fault in enumerate(plan.faults)
        for offset_s, is_active in ((0, True), (fault.spec.duration_s, False))
    ]
    truth = GroundTruth(RecordedRun(plan, 0.0, [changes]).history)
    expected = {"noise": [], "no-quorum": [False], "disaster": [True] * 8}.get(name, [True])
    assert [quake.expect_alert for quake in truth.quakes] == expected


def test_seed_determines_roles_and_faults():
    first, second, other = (build_plan(KillFault(at_s=1, share=0.1), seed=seed) for seed in (1, 1, 2))
    assert (first.roles, first.faults) == (second.roles, second.faults)
    assert first.faults[0].members != other.faults[0].members
    assert len(first.faults[0].members) == 30


def test_faults_select_by_role_and_by_site():
    plan = build_plan(
        KillFault(at_s=1, role="committee", count=2),
        KillFault(at_s=1, role="aggregator", count=1),
        PartitionFault(at_s=1, order="largest_site", site_count=1, gateway_count=1),
    )
    committee, aggregators, (*school, gateway) = (fault.members for fault in plan.faults[:3])
    assert tuple(committee) == plan.roster.initial_epoch.members[:2]
    assert len(aggregators) == len(plan.roster.topology.cell_members)
    assert len(school) >= 4
    assert len({plan.world.stations[node].site_id for node in school}) == 1
    assert plan.member_ids[gateway] == "gateway-2"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("duration_s = ", "line 1"),
        ("duration_s = 30\nquake = []", "unknown field `quake`"),
        ("duration_s = 30\nfaults = [{action = 'melt', at_s = 1}]", r"faults\[0\].action"),
        ("duration_s = 30\nfaults = [{action = 'kill', at_s = 1, share = 2}]", r"faults\[0\].share"),
        ("duration_s = 30\nfaults = [{action = 'kill', at_s = 1, share = 1, count = 1}]", "at most one"),
        ("duration_s = 30\nquakes = [{first_p_s = 29}]", "at least 32 s"),
    ],
)
def test_invalid_scenario_names_file_and_cause(tmp_path, text, cause):
    path = tmp_path / "invalid.toml"
    path.write_text(text + "\n")
    with pytest.raises(InputError, match=f"invalid.toml.*{cause}"):
        load_scenario(str(path))


def assign_loopback_addresses(host_count, node_count, **settings):
    scenario = Scenario(30, residents=ResidentSpec(backup_streams=True))
    plan = Plan(RunSettings(scenario, node_count, "citywide", 1, **settings))
    return plan, assign_addresses(plan, [f"127.0.0.{index + 1}" for index in range(host_count)], 9000)


def test_every_member_of_several_hosts_has_its_own_address():
    _, addresses = assign_loopback_addresses(3, 10)
    assert len({*addresses.mesh, addresses.catalog}) == 13
    assert [host for host, _ in addresses.gateways.values()] == ["127.0.0.1", "127.0.0.3"]


def test_the_first_of_many_hosts_has_only_servers():
    _, addresses = assign_loopback_addresses(8, 14)
    assert Counter(host for host, _ in addresses.mesh[:14]) == {
        f"127.0.0.{number}": 2 for number in range(2, 9)
    }
    assert addresses.catalog[0] == addresses.gateways[14][0] == "127.0.0.1"


def test_fanout_hosts_separate_nodes_gateways_backups_and_residents():
    plan, addresses = assign_loopback_addresses(6, 10, subscriber_count=34_000, fanout_host_count=2)
    assert {host for host, _ in addresses.mesh} == {"127.0.0.1", "127.0.0.2"}
    assert Counter(get_host_index(plan, group, 6) for group in plan.resident_groups) == {4: 2, 5: 2}
    for group in plan.resident_groups:
        hosts = {addresses.gateways[gateway][0] for gateway in plan.list_chained_gateways(group)}
        assert hosts == {"127.0.0.3", "127.0.0.4"}


def test_order_by_domain_selects_one_whole_failure_domain():
    fault = KillFault(at_s=5, role="chained_gateway", order="domain", share=0.25)
    plan = Plan(RunSettings(Scenario(30, faults=(fault,)), 30, "citywide", 1, subscriber_count=65_000))
    expected = [gateway for gateway in plan.chained_gateways if get_failure_domain(gateway) == 0]
    assert len(expected) == 2
    assert plan.faults[0].members == expected
    with pytest.raises(ValueError, match="applies to the role 'chained_gateway'"):
        KillFault(at_s=5, order="domain")


def test_records_continue_after_a_partial_write(tmp_path):
    expected = [records.Saved(0, 1.0, 7), records.Saved(0, 2.0, 8)]
    for record in expected:
        record_file = record_files.RecordFile(tmp_path)
        record_file.append_records([record])
        record_file.close()
        with (tmp_path / record_files.RECORDS_FILE_NAME).open("a") as file:
            file.write('["Saved",0,')
    record_files.archive_records(tmp_path, record_files.read_records(tmp_path))
    assert record_files.read_records(tmp_path) == expected
