"""What the documents promise an organizer, beyond the five promises that the checker judges."""

import itertools

from benchmarks.operations.record import read_alerts, read_soundings
from quakemesh.catalog.client import fetch_events
from quakemesh.formats.timestamps import format_time
from quakemesh.simulation.checker.durability import SAVE_TIMEOUT_S
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.observations import convert_pick
from support.pilot.machine import read_lines

_DELIVERY_WINDOW_S = 5.0
_CLOCK_ERROR_S_MAX = 0.25
_BOOT_PICK_COUNT_MAX = 10_000
_LATER_PICK_REASON = "it was made after its node's revocation"


def check_operations(pilot, truth, deliveries, catalog):
    """Return a verdict for each promise. A check yields whether a case held, and the message if not."""
    get_node_id = pilot.read_roster().get_node_id
    picks = [convert_pick(pick, get_node_id) for pick in pilot.record.picks]
    checks = {
        "failed_command": check_commands(pilot),
        "failed_process": check_processes(pilot),
        "old_roster": check_rosters(pilot),
        "excluded_evidence": check_exclusions(pilot, truth),
        "missed_drill": check_drills(pilot, truth),
        "missed_cancellation": check_cancellations(pilot, truth),
        "shadow_warning": check_shadow_mode(pilot, catalog),
        "unverified_record": check_unverified_records(pilot, catalog),
        "unlogged_pick": itertools.chain(
            check_pick_logs(picks), check_pick_counts(picks, pilot.record.pick_counts, truth)
        ),
        "public_evidence": check_privacy(pilot),
        "missing_version": check_catalog_versions(deliveries, catalog),
    }
    verdicts = {}
    for kind, cases in checks.items():
        verdict = verdicts[f"no_{kind}"] = Verdict()
        for has_held, message in cases:
            verdict.checked_count += 1
            if not has_held:
                verdict.add_violation(kind, message)
    return verdicts


def check_commands(pilot):
    """Every documented step exits 0."""
    for command in pilot.record.commands:
        name = f"`{' '.join(command.arguments)}` at {format_time(command.start_time)}"
        yield command.exit_code == 0, f"{name} exited with code {command.exit_code}: {command.output}"


def check_processes(pilot):
    """No service exits by itself or logs an exception."""
    for machine in pilot.machines:
        if machine.process is not None and machine not in pilot.removed_machines:
            yield machine.process.returncode is None, f"{machine.name} exited by itself"
        exceptions = [line for line in read_lines(machine.log_file) if "Traceback" in line]
        yield not exceptions, f"{machine.name} logged {exceptions[:1]}"


def check_rosters(pilot):
    """Running members switch to the published roster without a restart."""
    expected_version = pilot.read_roster().version
    for machine in pilot.list_machines("node", "gateway"):
        version = machine.fetch_metric("roster_version")
        yield version == expected_version, f"{machine.name} has {version}, not {expected_version}"


def check_exclusions(pilot, truth):
    """Once a quarantine or revocation has spread, the node's new picks are no evidence."""
    first_times = {receipt.alert: receipt.received_time for receipt in reversed(truth.receipts)}
    for exclusion in pilot.record.exclusions:
        start_time = pilot.record.find_spread_time(exclusion.start_time)
        station_ids = pilot.record.list_station_ids(exclusion.node_id)
        for alert, received_time in first_times.items():
            if start_time < alert.origin_time and received_time < exclusion.end_time:
                is_cited = any(pick.node_id in station_ids for pick in alert.evidence)
                yield not is_cited, f"event {alert.event_id} cites {exclusion.node_id}"


def check_drills(pilot, truth):
    """A drill reaches every siren and subscriber, labelled as a drill."""
    for command in _list_confirmed_orders(pilot, "drill"):
        event_id = command.output.split()[1]
        for node in pilot.list_machines("node"):
            station_id = pilot.record.get_placement(node.name, command.start_time).station_id
            if _was_available(truth, command, station_id):
                flags = [
                    is_drill for _, sounded_id, is_drill in read_soundings(node) if sounded_id == event_id
                ]
                yield flags and all(flags), f"{node.name} did not sound drill {event_id}"
        for name, alerts in _list_available_streams(pilot, truth, command, event_id):
            yield alerts and alerts[0]["drill"], f"{name} did not receive drill {event_id}"


def check_cancellations(pilot, truth):
    """A subscriber that was warned learns of the cancellation, unless it has restarted since."""
    for command in _list_confirmed_orders(pilot, "cancel"):
        event_id = command.arguments[2]
        for name, alerts in _list_available_streams(pilot, truth, command, event_id):
            warning_time = truth.first_receipts[event_id].received_time
            if alerts and not truth.reachability.get_outages(name, warning_time, command.end_time):
                yield alerts[-1]["status"] != "active", f"event {event_id} is still active at {name}"


def check_shadow_mode(pilot, catalog):
    """In shadow mode a quake reaches the catalog, but no siren or subscriber."""
    sounded_ids = {
        event_id for node in pilot.list_machines("node") for _, event_id, _ in read_soundings(node)
    }
    streamed_ids = {alert["event_id"] for item in pilot.subscribers.values() for alert in read_alerts(item)}
    for event_id in pilot.record.list_shadow_event_ids():
        yield event_id not in sounded_ids | streamed_ids, f"event {event_id} warned in shadow mode"
        yield event_id in catalog.statuses, f"the catalog lacks event {event_id} of shadow mode"


def check_unverified_records(pilot, catalog):
    """The catalog verifies every upload, except the snapshots and later picks of revoked nodes."""
    revoked_ids = {machine.name for machine in pilot.removed_machines}
    reasons = [
        (item["node_id"], item["kind"], item["reason"])
        for item in catalog.unverified_records
        if item["node_id"] not in revoked_ids
        or (item["kind"] != "snapshot" and item["reason"] != _LATER_PICK_REASON)
    ]
    yield not reasons, f"the catalog could not verify {reasons}"


def check_pick_logs(picks):
    """A node numbers the picks of one boot consecutively, so a gap in its log is a pick that it lost."""
    for previous, key in itertools.pairwise(sorted(pick.key for pick in picks)):
        if previous[0] == key[0] and key[1] - previous[1] < _BOOT_PICK_COUNT_MAX:
            yield key[1] == previous[1] + 1, f"the log of {key[0]} has no pick between {previous} and {key}"


def check_pick_counts(picks, pick_counts, truth):
    """The log has as many picks as the node counted, which also covers the first and last of a boot."""
    for item in pick_counts:
        save_time = item.time + SAVE_TIMEOUT_S
        outages = truth.reachability.get_outages(item.node_id, item.time, save_time, ("kill", "pause"))
        if save_time < truth.history.end_time and not outages:
            logged_count = sum(
                item.boot_time <= pick.arrival_time <= item.time + _CLOCK_ERROR_S_MAX
                for pick in picks
                if pick.node_id == item.node_id
            )
            yield logged_count >= item.pick_count, f"the log has only {logged_count} picks of {item}"


def check_privacy(pilot):
    """Neither a subscriber nor a reader of the catalog learns who picked, once an upgrade is finished."""
    start_time = format_time(max(0.0, pilot.record.find_spread_time(pilot.upgrade_time)))
    sources = {subscriber.name: read_alerts(subscriber) for subscriber in pilot.subscribers.values()}
    for name, alerts in (sources | {"the catalog": fetch_events(pilot.catalog.url)}).items():
        for alert in alerts:
            if alert["origin_time"] > start_time:
                yield not alert.get("evidence"), f"{name} shows the evidence of event {alert['event_id']}"


def check_catalog_versions(deliveries, catalog):
    """The catalog stores every version that anyone received."""
    for event_id, version in sorted(
        {(fields["event_id"], int(fields["version"])) for *_, fields in deliveries}
    ):
        yield (event_id, version) in catalog.versions, f"the catalog lacks event {event_id} version {version}"


def _list_confirmed_orders(pilot, name):
    return [
        item
        for item in pilot.record.commands
        if item.arguments[:2] == ("network", name) and not item.exit_code
    ]


def _was_available(truth, command, member_id):
    interval = (command.start_time, command.end_time + _DELIVERY_WINDOW_S)
    is_enrolling = any(item.is_enrolling for item in truth.reachability.get_exemptions(member_id, *interval))
    return not is_enrolling and not truth.reachability.get_outages(member_id, *interval)


def _list_available_streams(pilot, truth, command, event_id):
    for gateway, subscriber in pilot.subscribers.items():
        if all(_was_available(truth, command, machine.name) for machine in (gateway, subscriber)):
            yield (
                subscriber.name,
                [alert for alert in read_alerts(subscriber) if alert["event_id"] == event_id],
            )
