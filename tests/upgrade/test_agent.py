"""The upgrade agent and a real catalog under faults. Only the node's process and pip are replaced."""

import asyncio
import errno
import re
import shutil
import subprocess
import sys
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from quakemesh import __version__
from quakemesh.catalog import rollout
from quakemesh.catalog.database import open_database
from quakemesh.errors import VerificationError
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.rollout import LeaseResult, RolloutReport
from quakemesh.upgrade import installation, node_service
from quakemesh.upgrade.agent import UpgradeAgent
from quakemesh.upgrade.repository import sign_release
from support.catalog.commands import run_catalog_command
from support.catalog.network import Network
from support.catalog.small_disk import fill_disk, mount_small_disk
from support.waiting import TIMEOUT_S, wait_until
from tests.upgrade.machines import build_wheel


class PowerCut(BaseException):
    pass


class Machine:
    def __init__(self, network, directory):
        directory.mkdir(exist_ok=True)
        shutil.copy(network.config.data_directory / "releases/root.json", directory)
        (directory / "current").symlink_to(sys.prefix)
        self.directory, self.installation = directory, installation.Installation(directory)
        self.service = Mock(config_file=network.directory / "node.toml", run_checks=lambda: {"sensor": True})

    async def run_agent(self):
        """Return the release that the node then has."""
        await asyncio.to_thread(UpgradeAgent(self.installation, self.service).apply_rollout)
        return self.installation.get_release()


def offer_release(network, release):
    wheel = build_wheel(network.directory, release)
    sign_release(network.config.data_directory / "releases", [network.keys[1]], *wheel)


def get_status(network):
    return run_catalog_command(network.config, "rollout-status")


@pytest.fixture(autouse=True)
def install_packages(monkeypatch):
    mock = Mock(side_effect=lambda environment, *_: (environment / "package").write_bytes(bytes(4 * 2**20)))
    monkeypatch.setattr(installation, "_install_packages", mock)
    return mock


@pytest.fixture
async def network(tmp_path):
    network = Network(tmp_path)
    offer_release(network, "90.0")
    run_catalog_command(network.config, "start-rollout", "90.0")
    write_signing_key(tmp_path / "key", network.keys[0])
    (tmp_path / "node.toml").write_text(
        f'catalog_url = "{network.url}"\n'
        f'mesh = {{network_key = "{network.config.network_key}", roster_file = "roster", key_file = "key"}}'
    )
    async with network.serve_catalog():
        yield network


@pytest.fixture
def machine(network, tmp_path):
    return Machine(network, tmp_path / "installation")


@pytest.mark.parametrize("free_mib", [0, 2, 5])
async def test_installation_without_enough_space_is_removed_and_reported(network, tmp_path, free_mib):
    with mount_small_disk(tmp_path / "card", 8) as disk:
        machine = Machine(network, disk)
        with fill_disk(disk, free_mib * 2**20):
            assert await machine.run_agent() == __version__
            assert shutil.disk_usage(disk).free / 2**20 == pytest.approx(free_mib, abs=0.1)
    expected_cause = "the release would leave" if free_mib > 4 else f"[Errno {errno.ENOSPC}]"
    assert f"node-0 failed: {expected_cause}" in get_status(network)


async def test_interrupted_installation_is_removed_and_reported(network, machine, install_packages):
    install_packages.side_effect = PowerCut
    with pytest.raises(PowerCut):
        await machine.run_agent()
    run_catalog_command(network.config, "roll-back")
    await machine.run_agent()
    assert not any(machine.directory.glob("releases/*"))
    assert "stopped during the installation" in get_status(network)


async def test_interrupted_rollback_still_restarts_the_node(network, machine):
    await machine.run_agent()
    run_catalog_command(network.config, "roll-back")
    machine.service.restart_node = Mock(side_effect=[PowerCut, None])
    with pytest.raises(PowerCut):
        await machine.run_agent()
    assert (await machine.run_agent(), machine.service.restart_node.call_count) == (__version__, 2)
    assert "reverted: 1" in get_status(network)


async def test_failed_trial_keeps_its_lease_until_the_node_runs_again(network, machine):
    def wait_until_stable(required_checks):
        if required_checks:
            raise TimeoutError("the sensor check fails")
        statuses.append(get_status(network))

    statuses, machine.service.wait_until_stable = [], wait_until_stable
    assert await machine.run_agent() == __version__
    assert ["the sensor check fails" in status for status in (*statuses, get_status(network))] == [
        False,
        True,
    ]


@pytest.mark.parametrize("offered_release", [None, "91.0"])
async def test_rollout_waits_while_the_server_lacks_its_release(network, machine, offered_release):
    shutil.rmtree(network.config.data_directory / "releases/90.0")
    if offered_release:
        offer_release(network, offered_release)
    assert await machine.run_agent() == __version__
    assert "waiting" in get_status(network) and "failed" not in get_status(network)
    offer_release(network, "90.0")
    assert await machine.run_agent() == "90.0"


async def test_failed_download_is_reported_and_retried_but_stops_no_rollout(network, machine):
    (network.config.data_directory / "releases/snapshot.json").unlink()
    assert await machine.run_agent() == __version__
    assert "node-0 failed: cannot download" in get_status(network)
    offer_release(network, "90.0")
    assert await machine.run_agent() == "90.0"


async def test_agent_without_consent_neither_upgrades_nor_rolls_back(network, machine, tmp_path):
    root_file = (machine.directory / "root.json").rename(tmp_path / "root.json")
    assert (await machine.run_agent(), get_status(network)) == (__version__, "Release 90.0: rolling out")
    shutil.copy(root_file, machine.directory)
    await machine.run_agent()
    (machine.directory / "root.json").unlink()
    run_catalog_command(network.config, "roll-back")
    assert await machine.run_agent() == "90.0"


async def test_second_run_does_not_disturb_a_trial(network, machine):
    trial_end = threading.Event()
    machine.service.wait_until_stable.side_effect = lambda _: trial_end.wait(TIMEOUT_S)
    first_run = asyncio.create_task(machine.run_agent())
    await wait_until(lambda: machine.service.wait_until_stable.called)
    second_run, inode = asyncio.create_task(machine.run_agent()), machine.directory.stat().st_ino
    await wait_until(lambda: second_run.done() or Path("/proc/locks").read_text().count(f":{inode} ") > 1)
    trial_end.set()
    assert await asyncio.gather(first_run, second_run) == ["90.0", "90.0"]
    assert "upgraded: 1" in get_status(network)


@pytest.mark.parametrize("failing_step", ["restart_node", "wait_until_stable"])
async def test_failed_rollback_keeps_the_node_running_and_is_retried(network, machine, failing_step):
    await machine.run_agent()
    setattr(machine.service, failing_step, Mock(side_effect=[TimeoutError("no answer"), None, None]))
    for expected_release, expected_text in (
        ("90.0", "node-0 failed: no answer"),
        (__version__, "reverted: 1"),
    ):
        run_catalog_command(network.config, "roll-back")
        assert await machine.run_agent() == expected_release
        assert expected_text in get_status(network)


async def test_node_that_was_reinstalled_by_hand_upgrades_again(machine):
    await machine.run_agent()
    machine.installation.select_previous_release()
    assert await machine.run_agent() == "90.0"


def test_status_command_that_hangs_counts_as_a_stopped_node(tmp_path, monkeypatch):
    monkeypatch.setattr(node_service, "_COMMAND_TIMEOUT_S", 0.1)
    (program := tmp_path / "quakemesh").write_text("#!/bin/sh\nexec sleep 60\n")
    program.chmod(0o755)
    assert node_service.NodeService(program, tmp_path / "node.toml", ["true"], 0, 0).run_checks() == {}


@pytest.mark.parametrize("does_retry_fail", [False, True])
async def test_failed_installation_of_a_proven_release_stops_the_rollout_until_its_retry(
    network, machine, install_packages, does_retry_fail
):
    def request_lease(node_index, release="0.1"):
        return database.write(
            rollout.grant_lease, network.roster, node_index, RolloutReport(release, True), 0
        )

    with open_database(network.config) as database:
        database.write(rollout.record_result, 1, LeaseResult(request_lease(1).lease_id, None))
        error = subprocess.SubprocessError("pip: no connection")
        install_packages.side_effect = error if does_retry_fail else [error, None, None]
        await machine.run_agent()
        assert request_lease(2) is None
        assert "90.0: waiting" in get_status(network) and "node-0 failed: pip" in get_status(network)
        await machine.run_agent()
        if does_retry_fail:
            assert "90.0: stopped" in get_status(network) and request_lease(1, "90.0").release is None
        else:
            assert "rolling out" in get_status(network) and request_lease(2).release == "90.0"


async def test_failed_download_is_retried_once_and_then_daily(network, machine, monkeypatch):
    monkeypatch.setattr(
        installation, "download_release", Mock(side_effect=VerificationError("no connection"))
    )
    for _ in range(3):
        await machine.run_agent()
    assert installation.download_release.call_count == 2
    assert "rolling out" in get_status(network) and "node-0 failed: no connection" in get_status(network)


@pytest.mark.parametrize("release", ["0.0.1", __version__])
async def test_server_cannot_make_a_node_install_a_signed_release_that_is_not_newer(
    network, machine, install_packages, monkeypatch, release
):
    offer_release(network, release)
    run_catalog_command(network.config, "start-rollout", release)
    monkeypatch.setattr(rollout, "_may_upgrade", lambda *_: True)
    assert (await machine.run_agent(), install_packages.call_count) == (__version__, 0)
    assert "not newer" in get_status(network)


async def test_installation_by_hand_is_not_undone_for_an_earlier_interrupted_trial(network, machine):
    await machine.run_agent()
    offer_release(network, "91.0")
    run_catalog_command(network.config, "start-rollout", "91.0")
    machine.service.wait_until_stable.side_effect = [PowerCut, None]
    with pytest.raises(PowerCut):
        await machine.run_agent()
    script = (Path(__file__).parents[2] / "deploy/install.sh").read_text()
    for name in re.findall(r"^ln -sfn /opt/quakemesh /opt/quakemesh/(\w+)$", script, re.MULTILINE):
        subprocess.run(["ln", "-sfn", sys.prefix, machine.directory / name], check=True)
    assert await machine.run_agent() == __version__


@pytest.mark.parametrize("fails_in_trial", [False, True])
async def test_failed_upgrade_keeps_the_way_back_from_the_running_release(
    network, machine, install_packages, fails_in_trial
):
    await machine.run_agent()
    offer_release(network, "91.0")
    run_catalog_command(network.config, "start-rollout", "91.0")
    (machine.service.wait_until_stable if fails_in_trial else install_packages).side_effect = [
        TimeoutError("failed"),
        None,
        None,
    ]
    assert await machine.run_agent() == "90.0"
    run_catalog_command(network.config, "roll-back", "90.0", "--yes")
    assert await machine.run_agent() == __version__


@pytest.mark.parametrize("is_quarantined", [True, False])
async def test_quarantine_during_a_trial_is_no_failure_of_the_release(
    network, machine, monkeypatch, is_quarantined
):
    def run_checks(_service):
        if is_on_trial := machine.installation.get_release() == "90.0":
            network.members[0] = replace(network.members[0], is_quarantined=is_quarantined)
            network.write_roster()
        return {"node": not is_on_trial, "sensor": True}

    monkeypatch.setattr(node_service.NodeService, "run_checks", run_checks)
    machine.service = node_service.NodeService(Path(), machine.service.config_file, ["true"], 0, 0)
    assert await machine.run_agent() == ("90.0" if is_quarantined else __version__)
