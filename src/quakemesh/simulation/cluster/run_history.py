"""Assembles the records of all hosts into the checker's `History`."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from quakemesh.simulation.checker.history import (
    AlertRecord,
    DiskLoss,
    History,
    ObservedPick,
    Outage,
    Partition,
    Receipt,
    ReceiverKind,
    Sounding,
)
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import get_host_index, list_host_members
from quakemesh.simulation.faults import Fault, resolve_boards
from quakemesh.simulation.plan import Plan
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault, PauseFault
from quakemesh.simulation.true_shaking import add_true_shaking

RecordT = TypeVar("RecordT", bound=records.BaseRecord)

_CORRECTABLE_OFFSET_S_MIN = 1.0
_RECEIVER_KINDS: dict[str, ReceiverKind] = {"gateway": "gateway", "subscriber": "subscriber"}


@dataclass
class AppliedFault:
    """A fault with the times at which it really began and ended."""

    fault: Fault
    start_time: float
    end_time: float = math.inf


def _compute_true_arrival_time(emitted: records.Emitted) -> float:
    """A node corrects a large clock error once it has measured it. The emission time shows whether it had."""
    candidates = [emitted.pick.arrival_time - emitted.clock_offset_s]
    if abs(emitted.clock_offset_s) > _CORRECTABLE_OFFSET_S_MIN:
        candidates.append(emitted.pick.arrival_time)
    return min(candidates, key=lambda time: abs(emitted.time - time))


class RecordedRun:
    """`host_records` has the records of each host, in the order of the hosts. A lost host has none."""

    def __init__(
        self,
        plan: Plan,
        start_time: float,
        host_records: list[list[records.Record]],
        external_faults: Iterable[AppliedFault] = (),
    ) -> None:
        self.plan = plan
        self.start_time = start_time
        self.host_count = len(host_records)
        self.lost_hosts = [index for index, one_host in enumerate(host_records) if not one_host]
        self._records: defaultdict[type, list[Any]] = defaultdict(list)
        self.faults = list(external_faults)
        for host_index, one_host in enumerate(host_records):
            for record in one_host:
                self._records[type(record)].append(record)
            self.faults += self._list_applied_faults(host_index, one_host)
        self.faults += [
            AppliedFault(Fault(KillFault(at_s=0), [[kill.member]]), kill.time)
            for kill in self.select_records(records.Killed)
        ]
        self.evidence = {
            (item.alert.event_id, item.alert.version): item.alert.evidence
            for item in self.select_records(records.Delivered)
            if item.alert.evidence
        }
        """By event ID and version, as the members received it. Subscribers get alerts without it."""
        self._upload_times: defaultdict[str, list[float]] = defaultdict(list)
        for upload in self.select_records(records.Uploaded):
            self._upload_times[plan.member_ids[upload.member]].append(upload.time)
        self.history = self._build_history(max(record.time for one in host_records for record in one))
        if self.lost_hosts:
            self._exempt_lost_hosts()

    def select_records(self, record_type: type[RecordT]) -> list[RecordT]:
        return self._records[record_type]

    def _list_applied_faults(self, host_index: int, host_records: list[records.Record]) -> list[AppliedFault]:
        applied: dict[tuple[int, int], AppliedFault] = {}
        for change in host_records:
            if not isinstance(change, records.FaultChange):
                continue
            key = (change.fault_index, change.member)
            if key not in applied:
                applied[key] = AppliedFault(self._restrict_fault(change, host_index), change.time)
            elif not change.is_active:
                applied[key].end_time = min(applied[key].end_time, change.time)
        return [fault for fault in applied.values() if fault.fault.members]

    def _restrict_fault(self, change: records.FaultChange, host_index: int) -> Fault:
        """Every host records every fault. Each counts for its own members, and the first for partitions."""
        fault = self.plan.faults[change.fault_index]
        if isinstance(fault.spec, PartitionFault):
            return fault if host_index == 0 else Fault(fault.spec, [])
        members = [
            member
            for member in (fault.members if change.member == records.ALL_MEMBERS else [change.member])
            if get_host_index(self.plan, member, self.host_count) == host_index
        ]
        return Fault(fault.spec, [members], fault.is_dropout)

    def _list_receipts(self) -> list[Receipt]:
        ids, kinds = self.plan.member_ids, [_RECEIVER_KINDS.get(role, "node") for role in self.plan.roles]
        return [
            Receipt(
                ids[item.member],
                kinds[item.member],
                item.time,
                self._add_evidence(item.alert),
                item.warning_id,
            )
            for item in self.select_records(records.Delivered)
        ]

    def _add_evidence(self, alert: AlertRecord) -> AlertRecord:
        evidence = alert.evidence or self.evidence.get((alert.event_id, alert.version), ())
        return msgspec.structs.replace(alert, evidence=evidence)

    def _exempt_lost_hosts(self) -> None:
        """Nothing is expected of unobserved members, and their catalogued or cited picks are believed."""
        history, plan = self.history, self.plan
        lost_ids = {
            plan.member_ids[member]
            for host_index in self.lost_hosts
            for member in list_host_members(plan, host_index, self.host_count)
        }
        history.outages += [Outage(member_id, "kill", -math.inf, math.inf) for member_id in lost_ids]
        for subscriber_id in lost_ids & history.subscriber_gateways.keys():
            del history.subscriber_gateways[subscriber_id]
        alerts = {receipt.alert for receipt in history.receipts}
        picks = itertools.chain(history.catalog_picks or (), *(alert.evidence for alert in alerts))
        history.picks += [
            ObservedPick(pick, pick.arrival_time, pick.arrival_time)
            for pick in dict.fromkeys(pick for pick in picks if pick.node_id in lost_ids)
        ]

    def _list_picks(self) -> list[ObservedPick]:
        saved_times = {
            (saved.member, saved.sequence): saved.time for saved in self.select_records(records.Saved)
        }
        return [
            ObservedPick(
                emitted.pick,
                _compute_true_arrival_time(emitted),
                emitted.time,
                saved_times.get((emitted.member, emitted.pick.sequence)),
            )
            for emitted in self.select_records(records.Emitted)
        ]

    def _find_catalog_merge_times(self) -> dict[str, float]:
        """A merge after the last poll is found by the final read."""
        read_times = {
            event_id: read.time
            for read in self.select_records(records.CatalogRead)
            for event_id, status in read.event_statuses.items()
            if status != "active"
        }
        merges = reversed(self.select_records(records.CatalogMerge))
        return read_times | {merge.event_id: merge.time for merge in merges}

    def _build_history(self, last_record_time: float) -> History:
        plan, ids = self.plan, self.plan.member_ids
        boards = list(resolve_boards(plan.scenario, plan.roster, plan.center, plan.settings.seed))
        history = History(
            stations=plan.world.stations,
            end_time=last_record_time,
            quakes=[
                msgspec.structs.replace(
                    quake,
                    origin_time=self.start_time + quake.origin_time,
                    p_arrival_times=[self.start_time + time_s for time_s in quake.p_arrival_times],
                )
                for quake in add_true_shaking(plan.world, plan.world.true_quakes)
            ],
            picks=self._list_picks(),
            receipts=self._list_receipts(),
            gateway_ids=[ids[gateway] for gateway in plan.roster.gateway_indexes],
            catalog_merge_times=self._find_catalog_merge_times(),
            cancelled_event_ids=[order.event_id for order in self.select_records(records.CancelOrdered)],
            subscriber_gateways={
                ids[subscriber]: [ids[gateway] for gateway in plan.list_gateways(subscriber)]
                for subscriber in plan.subscribers
            },
            subscriber_homes={ids[item]: ids[plan.get_home_node(item)] for item in plan.subscribers},
            stalled_sensor_node_ids={
                ids[member] for spec, members in boards if spec.sensor == "stalled" for member in members
            },
            faulty_disk_node_ids={
                ids[member] for spec, members in boards if spec.disk or spec.fsync_ms for member in members
            },
        )
        for read in self.select_records(records.CatalogRead):
            history.catalog_picks, history.catalog_statuses = read.picks, read.event_statuses
            history.catalog_lookups = read.event_lookups
        if plan.scenario.sirens:
            sounded = self.select_records(records.Sounded)
            history.soundings = [Sounding(ids[item.member], item.time, item.event_id) for item in sounded]
        ready_times = defaultdict(list)
        for ready in self.select_records(records.Ready):
            ready_times[ids[ready.member]].append(ready.time)
        for applied in self.faults:
            groups = [[ids[member] for member in group] for group in applied.fault.groups]
            self._add_fault(history, applied, groups, ready_times)
        return history

    def _find_upload_time(self, member_id: str, end_time: float) -> float:
        return max((time for time in self._upload_times[member_id] if time <= end_time), default=-math.inf)

    def _add_fault(
        self,
        history: History,
        applied: AppliedFault,
        groups: list[list[str]],
        ready_times: dict[str, list[float]],
    ) -> None:
        start_time, end_time = applied.start_time, applied.end_time
        match applied.fault.spec:
            case PartitionFault():
                history.partitions.append(Partition(groups, start_time, end_time))
            case OfflineFault():
                history.outages += [
                    Outage(member_id, "offline", start_time, end_time) for member_id in groups[0]
                ]
            case PauseFault():
                history.outages += [
                    Outage(member_id, "pause", start_time, end_time) for member_id in groups[0]
                ]
            case KillFault() as spec:
                lost_from_time = self.start_time + spec.snapshot_s if spec.disk == "old" else -math.inf
                for member_id in groups[0]:
                    ready_time = min(
                        (time for time in ready_times[member_id] if time > start_time), default=math.inf
                    )
                    history.outages.append(Outage(member_id, "kill", start_time, ready_time))
                    if spec.disk != "intact":
                        upload_time = self._find_upload_time(member_id, start_time)
                        history.disk_losses.append(DiskLoss(member_id, lost_from_time, end_time, upload_time))
