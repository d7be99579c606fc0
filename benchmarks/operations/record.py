"""What a trial did and observed, and its conversion to the checker's `History`."""

import contextlib
import itertools
import json
import math
import sqlite3
import time
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from quakemesh.formats.timestamps import parse_time
from quakemesh.node.log_frames import decode_frames
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.picks import Pick
from quakemesh.simulation.checker.history import (
    CATALOG_ID,
    History,
    ObservedPick,
    Outage,
    Receipt,
    Sounding,
)
from quakemesh.simulation.checker.reachability import Reachability
from quakemesh.simulation.observations import convert_certificate, convert_pick
from support.pilot.machine import read_lines

ROSTER_POLL_INTERVAL_S = 5
# The catalog's reload, one poll, and the delay of the switch.
ROSTER_SPREAD_S = 2 + 2.1 * ROSTER_POLL_INTERVAL_S

# After a switch, members still have to open their links to new peers.
_SWITCH_DELAY_S = 4.0
_ORIGIN_ERROR_S_MAX = 5.0


class Command(NamedTuple):
    arguments: tuple[str, ...]
    start_time: float
    end_time: float
    exit_code: int
    output: str


class Placement(NamedTuple):
    """A node's sensor was at `position` from `start_time`. The checker sees each placement as a station."""

    station_id: str
    position: int
    start_time: float


class Publication(NamedTuple):
    time: float
    roster_version: int
    member_ids: list[str]


class PickCount(NamedTuple):
    """By its own metric, `node_id` emitted at least `pick_count` picks between `boot_time` and `time`."""

    node_id: str
    boot_time: float
    pick_count: int
    time: float


@dataclass
class Record:
    """Members have their roster IDs here. An exemption or exclusion is timed by its publications."""

    commands: list = field(default_factory=list)
    placements: dict = field(default_factory=lambda: defaultdict(list))
    outages: list = field(default_factory=list)
    partitions: list = field(default_factory=list)
    roster_outages: list = field(default_factory=list)
    """The intervals in which no member could download a roster."""
    publications: list = field(default_factory=list)
    roster_versions: dict = field(default_factory=dict)
    """For each member, the time and version of each roster that it logged."""
    exemptions: list = field(default_factory=list)
    exclusions: list = field(default_factory=list)
    """The exemptions in which a node's picks must not count: quarantines and revocations."""
    revocation_times: dict = field(default_factory=dict)
    """When each node's `revoke` or `replace` began. Only its later picks may stay unverified."""
    shadow_interval: tuple = (math.inf, math.inf)
    """Its quakes are not part of the `History`, because they must warn nobody."""
    cancelled_event_ids: list = field(default_factory=list)
    picks: set = field(default_factory=set)
    pick_counts: list = field(default_factory=list)
    certificates: set = field(default_factory=set)

    def fetch_pick_count(self, node):
        # A node binds its UDP socket, and so counts as started, before it serves its metrics.
        with contextlib.suppress(OSError):
            pick_count = node.fetch_metric("picks_total")
            self.pick_counts.append(PickCount(node.name, node.boot_time, pick_count, time.time()))

    def read_roster_versions(self, machines):
        for machine in machines:
            entries = machine.read_log_entries('msg="updated the roster"', 'msg="node started"')
            self.roster_versions[machine.name] = [
                (parse_time(fields["time"]), int(fields["roster_version"])) for fields in entries
            ]

    def read_pick_log(self, machine):
        """Add what the node has committed. It is read before every kill, so that a loss would show."""
        entries = _read_log_table(machine, "entries")
        self.picks.update([entry for entry in entries if isinstance(entry, Pick)])
        certificates = [entry for entry in entries if isinstance(entry, Certificate)]
        self.certificates.update(certificates)

    def add_kills(self, machines):
        self.outages += [Outage(machine.name, "kill", time.time(), math.inf) for machine in machines]

    def find_spread_time(self, publication_time):
        """Return the time by which every member must use a roster version.

        A fault extends `ROSTER_SPREAD_S` only until every member has logged that version.
        """
        outages = [item for item in self.outages + self.roster_outages if item.member_id == CATALOG_ID]
        faults = History(stations=[], end_time=math.inf, outages=outages, partitions=self.partitions)
        intervals = Reachability(faults).list_healthy_intervals(
            [CATALOG_ID], self.placements, publication_time
        )
        deadline = next(
            (first + ROSTER_SPREAD_S for first, last in intervals if first + ROSTER_SPREAD_S <= last),
            math.inf,
        )
        observed_time = self._find_last_switch_time(publication_time) + _SWITCH_DELAY_S
        return min(deadline, max(observed_time, publication_time + ROSTER_SPREAD_S))

    def _find_last_switch_time(self, publication_time):
        """Return when all members had logged the last version before `publication_time`, or infinity."""
        if not (publications := [item for item in self.publications if item.time <= publication_time]):
            return math.inf
        _, published_version, member_ids = publications[-1]
        return max(
            next(
                (time for time, version in self.roster_versions[member_id] if version >= published_version),
                math.inf,
            )
            for member_id in member_ids
        )

    def is_in_shadow_mode(self, origin_time):
        return (
            self.shadow_interval[0] - _ORIGIN_ERROR_S_MAX
            < origin_time
            < self.shadow_interval[1] + _ORIGIN_ERROR_S_MAX
        )

    def list_shadow_event_ids(self):
        alerts = (item.alert for item in self.certificates if not item.alert.drill)
        return {alert.event_id for alert in alerts if self.is_in_shadow_mode(alert.solution.origin_time)}

    def get_placement(self, node_id, time):
        return next(item for item in reversed(self.placements[node_id]) if item.start_time <= time)

    def list_station_ids(self, member_id):
        return [item.station_id for item in self.placements.get(member_id, ())] or [member_id]

    def assign_station(self, pick):
        return replace(pick, node_id=self.get_placement(pick.node_id, pick.arrival_time).station_id)


def _read_log_table(node, table_name):
    uri = f"file:{node.directory}/data/picks.sqlite?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as connection:
        rows = connection.execute(f"SELECT frame FROM {table_name}")
        return [entry for (frame,) in rows for entry in decode_frames(frame)]


def count_epoch_changes(node):
    return len(_read_log_table(node, "epoch_changes"))


def read_alerts(subscriber):
    return list(map(json.loads, read_lines(subscriber.output_file)))


def read_soundings(node):
    """Return the time, event ID and drill flag of each run of the node's siren command."""
    rows = map(str.split, read_lines(node.output_file))
    return [(float(time), event_id, drill == "1") for time, event_id, drill in rows]


def list_deliveries(pilot):
    """Yield the receiver's ID and kind, the time, and the fields that it logged or printed."""
    for node in pilot.list_machines("node", include_removed=True):
        for fields in node.read_log_entries("received an alert"):
            yield node.name, "node", parse_time(fields["time"]), fields
    for subscriber in pilot.list_machines("subscribe"):
        for fields in read_alerts(subscriber):
            yield subscriber.name, "subscriber", parse_time(fields["received_time"]), fields


def build_history(pilot, deliveries, catalog, end_time):
    record, world = pilot.record, pilot.world
    get_node_id = pilot.read_roster().get_node_id
    placements = [item for items in record.placements.values() for item in items]
    shadow_ids = record.list_shadow_event_ids()
    deliveries = [item for item in deliveries if item[-1]["event_id"] not in shadow_ids]
    receipts = list(_list_receipts(pilot, deliveries, get_node_id))
    return History(
        stations=[world.get_station(item.position, item.station_id) for item in placements],
        end_time=end_time,
        quakes=[
            replace(quake, p_arrival_times=[quake.p_arrival_times[item.position] for item in placements])
            for quake in world.true_quakes
            if not record.is_in_shadow_mode(quake.origin_time)
        ],
        picks=[_observe_pick(pilot, convert_pick(pick, get_node_id)) for pick in record.picks],
        receipts=receipts,
        outages=list(_list_outages(record)),
        exemptions=[
            replace(item, node_id=station_id, end_time=record.find_spread_time(item.end_time))
            for item in record.exemptions + record.exclusions
            for station_id in record.list_station_ids(item.node_id)
        ],
        partitions=[
            replace(
                item,
                groups=[
                    [name for member_id in item.groups[0] for name in record.list_station_ids(member_id)]
                ],
            )
            for item in record.partitions
        ],
        former_station_ids={
            item.station_id: [former.station_id for former in items[:index]]
            for items in record.placements.values()
            for index, item in enumerate(items)
        },
        subscriber_gateways={item.name: [gateway.name] for gateway, item in pilot.subscribers.items()},
        cancelled_event_ids=record.cancelled_event_ids,
        catalog_picks=list(map(record.assign_station, list_kept_picks(catalog, record.revocation_times))),
        catalog_statuses={key: status for key, status in catalog.statuses.items() if key not in shadow_ids},
        catalog_lookups=catalog.lookups,
        catalog_merge_times={
            event_id: pilot.merge_times.get(event_id, end_time)
            for event_id, status in catalog.statuses.items()
            if status != "active"
        },
        soundings=list(_list_soundings(pilot, receipts)),
    )


def list_kept_picks(catalog, revocation_times):
    """Return the catalog's picks, and its unverified records of picks made after their node's revocation."""
    keys = {pick.key for pick in catalog.picks}
    unverified_picks = {
        convert_pick(msgspec.convert(item["record"], Pick), lambda _index, item=item: item["node_id"])
        for item in catalog.unverified_records
        if item["kind"] == "pick"
    }
    return catalog.picks + [
        pick
        for pick in unverified_picks
        if pick.key not in keys and pick.arrival_time >= revocation_times.get(pick.node_id, math.inf)
    ]


def _list_soundings(pilot, receipts):
    """A sounding belongs to the station that received its event, so that a repeat after a move shows."""
    received = {(receipt.receiver_id, receipt.alert.event_id) for receipt in receipts}
    for node in pilot.list_machines("node", include_removed=True):
        station_ids = pilot.record.list_station_ids(node.name)
        for sound_time, event_id, _ in read_soundings(node):
            current_id = pilot.record.get_placement(node.name, sound_time).station_id
            station_id = next((item for item in station_ids if (item, event_id) in received), current_id)
            yield Sounding(station_id, sound_time, event_id)


def _observe_pick(pilot, pick):
    position = pilot.record.get_placement(pick.node_id, pick.arrival_time).position
    true_time = pick.arrival_time - pilot.world.city.clock_offset_s.item(position)
    return ObservedPick(pilot.record.assign_station(pick), true_time, pick.arrival_time, pick.arrival_time)


def _list_outages(record):
    for outage in record.outages:
        for station_id in record.list_station_ids(outage.member_id):
            yield replace(outage, member_id=station_id)
    for placements in record.placements.values():
        for previous, placement in itertools.pairwise(placements):
            yield Outage(previous.station_id, "kill", placement.start_time, math.inf)
            yield Outage(placement.station_id, "kill", -math.inf, placement.start_time)


def _list_receipts(pilot, deliveries, get_node_id):
    """A receiver names only the version. Its evidence and committee come from the signers' pick logs."""
    alerts, first_times = defaultdict(dict), {}
    for certificate in pilot.record.certificates:
        alert = convert_certificate(certificate, get_node_id)
        evidence = tuple(map(pilot.record.assign_station, alert.evidence))
        alerts[alert.event_id][alert.version] = replace(alert, evidence=evidence)
    for receiver_id, kind, received_time, fields in deliveries:
        # A version that no node has stored fails `check_catalog_versions`.
        if alert := alerts[fields["event_id"]].get(int(fields["version"])):
            pick_time = max((pick.arrival_time for pick in alert.evidence), default=received_time)
            quake_number = sum(quake.origin_time < pick_time for quake in pilot.world.true_quakes)
            if kind == "node":
                # A node that moves during a quake remains one receiver of it, whatever IDs the quake has.
                first_time = first_times.setdefault((receiver_id, quake_number), received_time)
                receiver_id = pilot.record.get_placement(receiver_id, first_time).station_id
            # Releases 0.1 and 0.2 log no warning ID, so a repeat shows only in their sirens.
            yield Receipt(
                receiver_id, kind, received_time, alert, fields.get("warning_id", f"quake-{quake_number}")
            )
