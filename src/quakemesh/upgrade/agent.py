"""One run of a node's upgrade agent: get a lease, try the release, roll back if it fails, and report."""

import contextlib
import logging
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from nacl.signing import SigningKey
from packaging.version import Version

from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import lock_directory, replace_file
from quakemesh.formats.toml_file import read_toml
from quakemesh.member.uploader import Uploader
from quakemesh.protocol.health import FAILURE_LENGTH_MAX
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.rollout import (
    RELEASES_PATH,
    ROLLOUT,
    Lease,
    LeaseResult,
    RolloutReport,
)
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.upgrade.installation import INSTALL_TIMEOUT_S, Installation
from quakemesh.upgrade.node_service import NodeService

_INTERRUPTED = "the machine or the agent stopped during the trial"
_INTERRUPTED_INSTALLATION = "the machine or the agent stopped during the installation"
_INTERRUPTED_ROLLBACK = "the machine or the agent stopped during the rollback"
_STEP_ERRORS = (OSError, VerificationError, subprocess.SubprocessError)

logger = logging.getLogger(__name__)


class _InstallationError(OSError):
    """The release was not installed, and so never ran."""


class _MeshSettings(msgspec.Struct, frozen=True):
    network_key: str
    roster_file: Path
    key_file: Path


class _NodeSettings(msgspec.Struct, frozen=True):
    """Unlike `NodeConfig`, it ignores unknown settings: the file may be that of a later release."""

    catalog_url: str
    mesh: _MeshSettings


class UpgradeAgent:
    def __init__(self, installation: Installation, service: NodeService) -> None:
        self._installation = installation
        self._service = service
        self._settings = read_toml(service.config_file, _NodeSettings)
        self._url = self._settings.catalog_url.rstrip("/")
        self._result_file = installation.directory / "unreported-result.json"

    def apply_rollout(self) -> None:
        """Raise OSError or VerificationError if the catalog does not answer. The next run then resumes."""
        # Without the lock, a second run would take a running trial for an interrupted one.
        with lock_directory(self._installation.directory):
            if not self._installation.has_consent():
                logger.info("the host has not consented to unattended upgrades")
                return
            self._resume_last_lease()
            checks = self._service.run_checks()
            if (lease := self._send_report(is_healthy=bool(checks) and all(checks.values()))) is None:
                return
            result = LeaseResult(lease.lease_id, None)
            try:
                self._use_lease(lease, {name for name, has_passed in checks.items() if has_passed})
            except _STEP_ERRORS as error:
                result = _build_failure(lease.lease_id, error)
            self._report_result(result)

    def _use_lease(self, lease: Lease, required_checks: set[str]) -> None:
        if lease.release is None:
            self._installation.mark_fallback()
            with contextlib.suppress(OSError):  # A full disk must not keep a withdrawn release running.
                self._save_result(LeaseResult(lease.lease_id, _INTERRUPTED_ROLLBACK))
            self._leave_withdrawn_release()
            return
        try:
            self._prepare_trial(lease.lease_id, lease.release)
        except (OSError, subprocess.SubprocessError) as error:
            raise _InstallationError(str(error)) from error
        with self._fall_back_on_error():
            self._installation.select_release(lease.release)
            self._service.restart_node()
            self._wait_for_trial(required_checks)
            self._installation.confirm_upgrade()

    def _wait_for_trial(self, required_checks: set[str]) -> None:
        """A quarantine fails the check "node" whatever the release, and can begin during the trial."""
        try:
            self._service.wait_until_stable(required_checks)
        except TimeoutError:
            if "node" not in required_checks or not self._is_quarantined():
                raise
            self._service.wait_until_stable(required_checks - {"node"})

    def _is_quarantined(self) -> bool:
        with contextlib.suppress(InputError):  # A release that damages these files must still be rolled back.
            _, roster, node_index = self._read_membership()
            return roster.is_quarantined(node_index)
        return False

    def _prepare_trial(self, lease_id: int, release: str) -> None:
        # TUF refuses only metadata older than this machine has seen, and `install.sh` shows it none.
        if Version(release) <= Version(current_release := self._installation.get_release()):
            raise VerificationError(f"release {release} is not newer than {current_release}")
        self._installation.mark_fallback()
        self._save_result(LeaseResult(lease_id, _INTERRUPTED_INSTALLATION, is_retryable=True))
        deadline = time.monotonic() + INSTALL_TIMEOUT_S
        self._installation.install_release(self._url + RELEASES_PATH, release)
        if time.monotonic() > deadline:
            raise TimeoutError(f"the installation took over {INSTALL_TIMEOUT_S:.0f} s of the lease")
        if not self._installation.has_consent():
            raise VerificationError("the host withdrew the consent during the installation")
        self._save_result(LeaseResult(lease_id, _INTERRUPTED))

    def _roll_back(self) -> None:
        """Wait for the node, because the report ends the lease, and lets its stand-in restart."""
        self._installation.select_fallback()
        self._service.restart_node()
        try:
            self._service.wait_until_stable(set())
        except TimeoutError as error:
            logger.error("the node fails after its rollback too: %s", error)

    def _leave_withdrawn_release(self) -> None:
        """If the previous release does not start, the node stays as it was, and the catalog can retry."""
        with self._fall_back_on_error():
            self._installation.select_previous_release()
            self._service.restart_node()
            self._service.wait_until_stable(set())

    @contextlib.contextmanager
    def _fall_back_on_error(self) -> Iterator[None]:
        try:
            yield
        except _STEP_ERRORS:
            self._roll_back()
            raise

    def _save_result(self, result: LeaseResult) -> None:
        replace_file(self._result_file, msgspec.json.encode(result), mode=0o600)

    def _resume_last_lease(self) -> None:
        if not self._result_file.exists():
            return
        result = msgspec.json.decode(self._result_file.read_bytes(), type=LeaseResult)
        try:
            if result.failure == _INTERRUPTED:
                self._roll_back()
                result = LeaseResult(result.lease_id, f"rolled back: {_INTERRUPTED}")
            elif result.failure == _INTERRUPTED_ROLLBACK:
                self._leave_withdrawn_release()
                result = LeaseResult(result.lease_id, None)
        except _STEP_ERRORS as error:
            result = _build_failure(result.lease_id, error)
        self._report_result(result)

    def _report_result(self, result: LeaseResult) -> None:
        """The report does not depend on a writable disk, because that may be what has failed."""
        logger.info(
            "used a lease", extra={"release": self._installation.get_release(), "failure": result.failure}
        )
        try:
            self._installation.remove_unused_releases()
            self._save_result(result)
        except OSError as error:
            logger.warning("cannot save the result of the lease: %s", error)
        self._send_report(result=result)
        self._result_file.unlink(missing_ok=True)

    def _read_membership(self) -> tuple[SigningKey, Roster, int]:
        mesh = self._settings.mesh
        key, roster = read_signing_key(mesh.key_file), read_roster(mesh.roster_file, mesh.network_key)
        node_index = roster.find_index_by_key(bytes(key.verify_key))
        if node_index is None:
            raise InputError(f"{mesh.roster_file} lacks this node's key")
        return key, roster, node_index

    def _send_report(self, is_healthy: bool = False, result: LeaseResult | None = None) -> Lease | None:
        key, roster, node_index = self._read_membership()
        uploader = Uploader(self._url, node_index, key, lambda: roster.catalog_key)
        return uploader.send_request(
            ROLLOUT, RolloutReport(self._installation.get_release(), is_healthy, result)
        ).lease


def _build_failure(lease_id: int, error: Exception) -> LeaseResult:
    failure = str(error).encode("unicode_escape").decode()[-FAILURE_LENGTH_MAX:]
    return LeaseResult(
        lease_id,
        failure,
        is_retryable=isinstance(error, VerificationError),
        is_installation_failure=isinstance(error, _InstallationError),
    )
