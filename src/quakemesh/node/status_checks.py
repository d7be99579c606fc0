"""What is wrong with a node, and what its host should do about it."""

import errno
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.node.status import NodeStatus, fetch_status
from quakemesh.protocol.health import BACKLOG_COUNT_MAX, Health

_DISK_ADVICE = "Free some space or replace the storage card. Alerts still work, but picks are not saved."
_CATALOG_ADVICE = "Check the internet connection and `catalog_url`. If both are right, tell the organizer."
_REENROLL_ADVICE = "Once `backlog` shows 0 entries, stop it, move its directory aside and enroll it"
_PROBE_TIMEOUT_S = 5.0
_PROBE_SCRIPT = """
import os, sys, tempfile
try:
    with tempfile.TemporaryFile(dir=sys.argv[1], buffering=0) as file:
        file.write(b"0")
        os.fsync(file.fileno())
except OSError as error:
    sys.exit(error.errno)
"""


class Check(NamedTuple):
    """`advice` is None if the check passed."""

    name: str
    result: str
    advice: str | None = None


def check_node(data_directory: Path, query: Callable[[Path], NodeStatus] = fetch_status) -> list[Check]:
    """Query the node that runs in `data_directory`."""
    try:
        return check_status(query(data_directory))
    except PermissionError:
        advice = "Run this command as the node's user: `sudo -u quakemesh-node quakemesh node status ...`."
        return [Check("node", f"no permission to open {data_directory}", advice)]
    except (OSError, msgspec.DecodeError) as error:
        advice = "Start the node. If it stops again, `sudo journalctl -u quakemesh-node` shows why."
        return [
            Check("node", f"not running, or no answer in {data_directory.absolute()}: {error}", advice),
            *_probe_disk(data_directory),
        ]


def check_status(status: NodeStatus) -> list[Check]:
    if status.health is None:
        advice = (
            "Wait 10 minutes, or in a new network until five nodes have enrolled. Then tell the organizer."
        )
        return [Check("node", f"waiting for its first roster: {status.roster_error or 'starting'}", advice)]
    return [
        _check_membership(status, status.health),
        _check_sensor(status, status.health),
        *_check_health(status.health),
        _check_roster(status, status.health),
        _check_router(status),
        _check_protocol(status, status.health),
        *([_check_siren(status.health)] if status.has_siren else []),
    ]


def _check_health(health: Health) -> list[Check]:
    offset_s = health.clock_offset_s
    rows = [
        (
            "clock",
            "not yet compared with peers" if offset_s is None else f"{-offset_s:+.3f} s from the peers",
            abs(offset_s or 0.0) <= CLOCK_TOLERANCE_S,
            "Turn on time synchronization: `timedatectl set-ntp true`. Until then the peers' time is used.",
        ),
        (
            "peers",
            f"{health.reachable_peer_count} reachable",
            bool(health.reachable_peer_count),
            "Check the Wi-Fi, and that the router and firewall allow outgoing UDP.",
        ),
        (
            "disk",
            "writable" if health.is_disk_ok else "writes fail or hang",
            bool(health.is_disk_ok),
            _DISK_ADVICE,
        ),
        (
            "backlog",
            "unknown" if health.backlog_count is None else f"{health.backlog_count} entries to upload",
            (health.backlog_count or 0) <= BACKLOG_COUNT_MAX,
            f"{_CATALOG_ADVICE} The entries are kept until the catalog has them.",
        ),
    ]
    return [Check(name, result, None if is_ok else advice) for name, result, is_ok, advice in rows]


def _check_membership(status: NodeStatus, health: Health) -> Check:
    if status.is_revoked:
        advice = f"Ask the organizer for a new code for this node. {_REENROLL_ADVICE} again."
        return Check("node", f"{status.node_id} was removed from the network and gets no alerts", advice)
    if health.is_cloned:
        advice = f"Find the one with the copied card. {_REENROLL_ADVICE} with its own code."
        return Check("node", f"another machine also runs as {status.node_id}", advice)
    if status.is_quarantined:
        advice = "Alerts still work here. Check the sensor's mounting, then ask the organizer for a release."
        return Check("node", f"{status.node_id} is quarantined: its picks do not count", advice)
    mode = ", in shadow mode: a quake sounds no siren" if status.is_shadow_mode else ""
    return Check("node", f"running as {status.node_id}{mode}")


def _check_sensor(status: NodeStatus, health: Health) -> Check:
    if not status.has_sensor:
        return Check("sensor", "not configured", "Fill in the [sensor] table, then restart the node.")
    if health.sensor_state != "ok" or status.sample_delay_s is None:
        advice = "No changing samples of all three axes arrive. Check the power, the cable and [sensor]."
        return Check("sensor", str(health.sensor_state), advice)
    if faults := status.sensor_faults:
        result = "; ".join(f"{fault.name}: {fault.measurement}" for fault in faults)
        return Check("sensor", result, " ".join(str(fault.remedy) for fault in faults))
    return Check(
        "sensor", f"samples are {status.sample_delay_s:.2f} s old, {status.pick_count} picks since the start"
    )


def _check_siren(health: Health) -> Check:
    if health.siren_failure is None:
        return Check("siren", "no failure recorded")
    advice = "Repair the device or the [siren] table, then run `quakemesh node test-siren`."
    return Check("siren", f"the last run {health.siren_failure}", advice)


def _check_roster(status: NodeStatus, health: Health) -> Check:
    result = f"version {health.roster_version}"
    if status.roster_error is None or status.is_revoked:
        return Check("roster", result)
    return Check("roster", f"{result}, cannot check for a newer one: {status.roster_error}", _CATALOG_ADVICE)


def _check_protocol(status: NodeStatus, health: Health) -> Check:
    """Peers with an earlier version are no fault of this node, and must not fail the trial of a release."""
    result, (earlier_count, later_count) = f"version {health.protocol_version}", status.other_protocol_counts
    if later_count:
        advice = "Upgrade this node. It exchanges no picks or alerts with them."
        return Check("protocol", f"{result}; {later_count} peers have a later one", advice)
    if earlier_count:
        result += f"; it refuses {earlier_count} peers until they are upgraded"
    return Check("protocol", result)


def _check_router(status: NodeStatus) -> Check:
    result, paths = "accepts inbound UDP" if status.is_reachable else "behind NAT", status.paths
    if paths is None or not paths.relay_count:
        return Check("router", result)
    result += (
        f", {paths.direct_peer_count} direct and {paths.relayed_peer_count} relayed peers, "
        f"{paths.answering_relay_count} of {paths.relay_count} relays answer"
    )
    advice = "New peers cannot reach this node. Allow outgoing UDP, or ask the organizer if the gateway runs."
    return Check("router", result, None if paths.answering_relay_count else advice)


def _probe_disk(data_directory: Path) -> list[Check]:
    """A node that started on a full, read-only or unresponsive disk runs without a status socket.

    The probe is a process, because a thread that is blocked in the kernel would prevent this one's exit.
    """
    command = [sys.executable, "-ISc", _PROBE_SCRIPT, str(data_directory)]
    probe = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        error_number = probe.wait(_PROBE_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        probe.kill()
        return [Check("disk", f"a write took over {_PROBE_TIMEOUT_S:g} s", _DISK_ADVICE)]
    if error_number in (0, errno.ENOENT):  # Without the directory, the node has never run.
        return []
    return [Check("disk", f"writes fail: {os.strerror(error_number)}", _DISK_ADVICE)]
