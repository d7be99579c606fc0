import asyncio
import random
import sys
import time

import pytest
from msgspec.structs import replace

from quakemesh import __version__
from quakemesh.catalog import rollout
from quakemesh.catalog.database import open_database
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.rollout import LEASE_S, LeaseResult, RolloutReport
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.types import Station
from quakemesh.upgrade.agent import UpgradeAgent
from quakemesh.upgrade.installation import Installation
from quakemesh.upgrade.repository import sign_release
from support.catalog.commands import run_catalog_command
from support.catalog.network import Network
from tests.upgrade.machines import build_wheel

STATIONS = [
    Station(f"node-{index}", f"site-{index}", 37.7 + index // 20 / 100, -122.3 + index % 20 / 100, 0)
    for index in range(160)
]


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path, STATIONS)


@pytest.fixture
def connection(network):
    with open_database(network.config) as database, database.engine.begin() as connection:
        rollout.start_rollout(connection, "2.0", 0)
        yield connection


def request_lease(connection, network, node_index, release="1.0", is_healthy=True, now=0):
    return rollout.grant_lease(
        connection, network.roster, node_index, RolloutReport(release, is_healthy), now
    )


def test_stages_at_most_double_and_never_hold_two_replicas(connection, network):
    waiting, stage_sizes = random.Random(1).sample(range(len(STATIONS)), len(STATIONS)), []
    topology = network.roster.topology
    groups = [
        network.roster.initial_epoch.members,
        topology.rank_associators(0)[:REPLICA_COUNT],
        *topology.cell_members,
    ]
    while leases := {
        index: lease for index in waiting if (lease := request_lease(connection, network, index))
    }:
        assert all(len(leases.keys() & set(group)) <= 1 for group in groups)
        assert len(leases) <= max(1, sum(stage_sizes))
        stage_sizes.append(len(leases))
        for node_index, lease in leases.items():
            rollout.record_result(connection, node_index, LeaseResult(lease.lease_id, None))
            waiting.remove(node_index)
    assert (waiting, max(stage_sizes)) == ([], len(topology.cell_members))


def test_first_lease_needs_an_older_healthy_node(connection, network):
    assert request_lease(connection, network, 0, is_healthy=False) is None
    assert request_lease(connection, network, 0, release="10.0") is None
    assert request_lease(connection, network, 0).release == "2.0"
    assert request_lease(connection, network, 159, now=LEASE_S - 1) is None


def test_release_that_takes_its_first_node_offline_spreads_only_after_a_repeated_start(connection, network):
    request_lease(connection, network, 0)
    later_time = 24 * LEASE_S
    assert request_lease(connection, network, 159, now=later_time) is None
    assert "has not reported" in rollout.select_failures(connection)[0]

    rollout.start_rollout(connection, "2.0", later_time)
    assert request_lease(connection, network, 159, now=later_time).release == "2.0"
    rollout.start_rollback(connection)
    assert request_lease(connection, network, 0, release="2.0", now=2 * later_time).release is None


def test_failures_above_one_in_ten_roll_the_upgraded_nodes_back(connection, network):
    for node_index, failure in enumerate([None] * 10 + ["no sensor"] * 2):
        lease = request_lease(connection, network, node_index)
        rollout.record_result(connection, node_index, LeaseResult(lease.lease_id + 1, "of another lease"))
        rollout.record_result(connection, node_index, LeaseResult(lease.lease_id, failure))
    assert rollout.count_states(connection) == {"upgraded": 10, "failed": 2}
    assert request_lease(connection, network, 12) is None
    assert request_lease(connection, network, 0, release="2.0").release is None
    assert request_lease(connection, network, 1, release="2.0") is None


def test_rollback_after_a_repeated_start_reaches_the_nodes_upgraded_before_it(connection, network):
    for node_index, failure in enumerate([None] * 10 + ["no sensor"]):
        lease = request_lease(connection, network, node_index)
        rollout.record_result(connection, node_index, LeaseResult(lease.lease_id, failure))
    rollout.start_rollout(connection, "2.0", 0)
    rollout.record_result(connection, 10, LeaseResult(request_lease(connection, network, 10).lease_id, None))
    assert rollout.count_states(connection) == {"upgraded": 11}
    rollout.start_rollback(connection)
    assert request_lease(connection, network, 0, release="2.0").release is None


def test_next_release_starts_with_one_node_again(connection, network):
    rollout.record_result(connection, 0, LeaseResult(request_lease(connection, network, 0).lease_id, None))
    rollout.start_rollout(connection, "3.0", 0)
    assert rollout.count_states(connection) == {}


class PowerCut(BaseException):
    pass


class InterruptedService:
    def __init__(self, config_file):
        self.config_file, self.restart_count = config_file, 0

    def run_checks(self):
        return {"sensor": True}

    def restart_node(self):
        self.restart_count += 1

    def wait_until_stable(self, _required_checks):
        if self.restart_count == 1:
            raise PowerCut


async def test_trial_that_a_power_cut_interrupts_is_rolled_back_and_reported(network, tmp_path):
    repository, installation = network.config.data_directory / "releases", Installation(tmp_path)
    sign_release(repository, [network.keys[1]], *build_wheel(tmp_path, "90.0"))
    run_catalog_command(network.config, "start-rollout", "90.0")
    (tmp_path / "root.json").hardlink_to(repository / "root.json")
    (tmp_path / "current").symlink_to(sys.prefix)
    write_signing_key(tmp_path / "key", network.keys[0])
    service = InterruptedService(tmp_path / "node.toml")
    service.config_file.write_text(
        f'catalog_url = "{network.url}"\nsetting_of_a_later_release = 1\n'
        f'mesh = {{network_key = "{network.config.network_key}", roster_file = "roster", key_file = "key"}}'
    )
    async with network.serve_catalog():
        with pytest.raises(PowerCut):
            await asyncio.to_thread(UpgradeAgent(installation, service).apply_rollout)
        assert installation.get_release() == "90.0"
        await asyncio.to_thread(UpgradeAgent(installation, service).apply_rollout)
    assert (installation.get_release(), service.restart_count) == (__version__, 2)
    assert "node-0 failed: rolled back" in run_catalog_command(network.config, "rollout-status")


@pytest.mark.parametrize("is_successor_withdrawn", [False, True])
def test_withdrawal_outlasts_the_next_rollout(connection, network, is_successor_withdrawn):
    rollout.record_result(connection, 0, LeaseResult(request_lease(connection, network, 0).lease_id, None))
    rollout.start_rollback(connection)
    rollout.start_rollout(connection, "2.1", 0)
    if is_successor_withdrawn:
        rollout.start_rollback(connection)
    lease = request_lease(connection, network, 0, release="2.0")
    assert lease.release is None
    rollout.record_result(connection, 0, LeaseResult(lease.lease_id, None), "1.0")
    lease = request_lease(connection, network, 0)
    assert lease is None if is_successor_withdrawn else lease.release == "2.1"


def test_node_that_cannot_leave_a_withdrawn_release_is_named_and_gets_the_next(connection, network):
    rollout.start_rollback(connection)
    rollout.start_rollout(connection, "2.1", 0)
    lease = request_lease(connection, network, 0, release="2.0")
    rollout.record_result(connection, 0, LeaseResult(lease.lease_id, None), "2.0")
    assert "no earlier release" in rollout.select_failures(connection)[0]
    assert request_lease(connection, network, 0, release="2.0").release == "2.1"


def test_node_that_renews_its_lease_without_a_result_is_named(connection, network):
    for expected_indexes in (set(), {0}):
        request_lease(connection, network, 0, now=time.time())
        assert rollout.select_failures(connection).keys() == expected_indexes


def test_restore_pauses_the_rollout_and_a_rollback_reaches_nodes_that_the_backup_lacks(network, tmp_path):
    with open_database(network.config) as database:
        database.write(rollout.start_rollout, "2.0", 0)
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    config = replace(network.config, data_directory=tmp_path / "restored")
    assert "2.0 is paused" in run_catalog_command(config, "restore", tmp_path / "backup")
    with open_database(config) as database:
        assert database.write(request_lease, network, 0) is None
        for release, arguments in (("3.0", ["3.0"]), ("2.0", [])):
            assert database.write(request_lease, network, 0, release) is None
            run_catalog_command(config, "roll-back", *arguments)
            assert database.write(request_lease, network, 0, release).release is None


def test_rollback_to_an_older_release_does_not_withdraw_it_unasked(network):
    with open_database(network.config) as database:
        database.write(rollout.start_rollout, "2.0", 0)
        with pytest.raises(AssertionError, match=r"does not return to 1\.0"):
            run_catalog_command(network.config, "roll-back", "1.0")
        assert not database.read(rollout.select_withdrawn_releases)


def test_another_spelling_of_a_version_withdraws_it_until_its_next_rollout(connection, network):
    rollout.pause_rollout(connection)
    rollout.start_rollback(connection, "2.0.0")
    assert rollout.find_rollout(connection) == rollout.Rollout("2.0", is_rolled_back=True, is_paused=False)
    lease = request_lease(connection, network, 0, release="2.0")
    assert lease.release is None
    rollout.record_result(connection, 0, LeaseResult(lease.lease_id, None), "1.0")
    rollout.start_rollout(connection, "2.0", 0)
    assert not rollout.find_rollout(connection).is_rolled_back


def test_rollback_names_a_withdrawn_release_that_no_member_runs(network):
    with open_database(network.config) as database:
        database.write(rollout.start_rollout, "2.0", 0)
    assert "Withdrawn release 2.1" in run_catalog_command(network.config, "roll-back", "2.1")


def test_lease_from_when_the_clock_was_ahead_expires(connection, network):
    request_lease(connection, network, 0, now=time.time() + 1000 * LEASE_S)
    assert "has not reported" in rollout.select_failures(connection)[0]
    rollout.start_rollout(connection, "2.0", time.time())


def test_failed_rollback_is_retried_after_a_day(connection, network):
    rollout.start_rollback(connection)
    lease = request_lease(connection, network, 0, release="2.0")
    rollout.record_result(connection, 0, LeaseResult(lease.lease_id, "the node does not run"), "2.0")
    assert request_lease(connection, network, 0, release="2.0", now=2 * LEASE_S) is None
    assert request_lease(connection, network, 0, release="2.0", now=25 * LEASE_S).release is None


@pytest.mark.parametrize("is_withdrawal_confirmed", [False, True])
def test_restore_pauses_a_rollback_that_may_have_been_ended_since(network, tmp_path, is_withdrawal_confirmed):
    with open_database(network.config) as database:
        database.write(rollout.start_rollout, "2.0", 0)
        database.write(rollout.start_rollback)
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    config = replace(network.config, data_directory=tmp_path / "restored")
    output = run_catalog_command(config, "restore", tmp_path / "backup")
    with open_database(config) as database:
        assert database.write(request_lease, network, 0, "2.0") is None
        assert "2.0 is paused" in output and "paused" in run_catalog_command(config, "rollout-status")
        if is_withdrawal_confirmed:
            database.write(rollout.start_rollback)
        else:
            database.write(rollout.start_rollout, "2.0", 0)
        assert (database.write(request_lease, network, 0, "2.0") is not None) == is_withdrawal_confirmed


def test_deferral_uses_up_no_retry_of_an_installation_and_holds_up_no_other_node(connection, network):
    for node_index in (0, 1):
        rollout.record_result(
            connection, node_index, LeaseResult(request_lease(connection, network, node_index).lease_id, None)
        )
    for is_retryable, expected_state in ((True, "deferred"), (False, "retrying"), (False, "failed")):
        lease = request_lease(connection, network, 2)
        assert rollout.is_waiting_for_retry(connection) == (expected_state == "failed")
        rollout.record_result(
            connection, 2, LeaseResult(lease.lease_id, "error", is_retryable, not is_retryable)
        )
        assert rollout.count_states(connection) == {"upgraded": 2, expected_state: 1}
