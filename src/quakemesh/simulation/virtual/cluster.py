"""Runs a scenario in virtual time: the real picker on generated waveforms, and the real mesh.

There is no disk, catalog or HTTP here. Gateways are the last receivers.
"""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from quakemesh.mesh.effects import Datagram
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.simulation.checker.check import CheckResult, check_history
from quakemesh.simulation.checker.history import DiskLoss, History, Outage, OutageKind, Partition
from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from quakemesh.simulation.consensus_invariants import ConsensusMonitor
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.home_links import Router, build_public_host, build_uplink
from quakemesh.simulation.plan import Plan
from quakemesh.simulation.scenario import ClockFault, KillFault, OfflineFault, PartitionFault, PauseFault
from quakemesh.simulation.true_shaking import add_true_shaking
from quakemesh.simulation.virtual.charged_host import ChargedHost
from quakemesh.simulation.virtual.cpu import CorePool, Hardware
from quakemesh.simulation.virtual.host import START_TIME, VirtualHost
from quakemesh.simulation.virtual.network import Anomalies, VirtualNetwork
from quakemesh.simulation.virtual.sensors import PICKER_WARM_UP_S, PickerOutput, compute_picker_outputs

_CONVERGENCE_CHECK_INTERVAL_S = 10.0
_NO_ANOMALIES = Anomalies()

OutageSpec = KillFault | PauseFault | OfflineFault
_OUTAGE_KINDS: dict[type[OutageSpec], OutageKind] = {
    KillFault: "kill",
    PauseFault: "pause",
    OfflineFault: "offline",
}


class VirtualCluster:
    def __init__(
        self,
        plan: Plan,
        anomalies: Anomalies = _NO_ANOMALIES,
        host_type: Callable[..., VirtualHost] = VirtualHost,
        hardware: Hardware | None = None,
    ) -> None:
        """`hardware` replaces `host_type` with hosts whose computation takes virtual time."""
        self.plan = plan
        self.network = VirtualNetwork(plan.scenario.links, anomalies, plan.settings.seed)
        self._link_failure = anomalies.link_failure
        self.network.routers = self.build_routers()
        for member in range(len(plan.roster)):
            if uplink := build_uplink(plan.scenario.links, is_gateway=member >= plan.node_count):
                self.network.uplinks[member] = uplink
        self._members = [
            replace(plan.roster.get_member(member), address=self.network.get_public_address(member))
            for member in range(len(plan.roster))
        ]
        self.roster = self.build_roster(self._members, version=1)
        quakes = [
            replace(
                quake,
                origin_time=START_TIME + quake.origin_time,
                p_arrival_times=[START_TIME + time for time in quake.p_arrival_times],
            )
            for quake in plan.world.true_quakes
        ]
        self.history = History(stations=plan.world.stations, end_time=START_TIME, quakes=quakes)
        self.history.gateway_ids = [plan.member_ids[member] for member in self.roster.gateway_indexes]
        if hardware is not None:
            cores = CorePool(self.network, math.ceil(len(self.roster) / hardware.nodes_per_core))
            host_type = partial(ChargedHost, cores, hardware.slowdown)
        self.hosts = [
            host_type(self.network, self.history, self.roster, member, plan.derive_key(member))
            for member in range(len(self._members))
        ]
        self.reported_outputs: defaultdict[int, list[PickerOutput]] = defaultdict(list)
        self.reboot_share = 0.5
        """The share of kills that are power cuts, after which a node reports no saved pick."""
        self._kill_counts: Counter[int] = Counter()
        for host, offset_s in zip(self.hosts, plan.world.clock_offsets_s, strict=False):
            host.clock_offset_s = float(offset_s)
        self._consensus_monitor = ConsensusMonitor()
        for host in self.hosts:
            host.send_hooks.append(self._consensus_monitor.record_datagram)
            self.network.schedule_call(0.0, host.start)
        for fault in plan.resolve_faults(self.roster):
            self.schedule_fault(fault)
        for impairment in anomalies.impairments:
            kind: OutageKind = "no_outbound" if impairment.kind == "no_outbound" else "offline"
            for interval_s in impairment.list_outages_s():
                self._record_outage(impairment.member, kind, *interval_s)

    def build_routers(self) -> dict[int, Router]:
        return {
            node: Router(kind, build_public_host(node)) for node, kind in enumerate(self.plan.router_kinds)
        }

    def build_roster(self, members: list[Member], version: int) -> Roster:
        initial_epoch = self.roster.initial_epoch if version > 1 else None
        key = self.plan.derive_key("network")
        data = build_roster(
            key, members, version, initial_epoch, district_size_max=self.plan.scenario.district_size_max
        )
        return Roster(data, self.plan.network_key)

    def schedule_revocation(self, revoked: set[int], start_s: float, end_s: float) -> None:
        """Give each host, at a random time in the interval, a roster in which `revoked` are revoked.

        Those keep running on the old roster until `end_s`, and are then disconnected.
        """
        members = [replace(member, is_revoked=index in revoked) for index, member in enumerate(self._members)]
        roster = self.build_roster(members, version=2)
        for member, host in enumerate(self.hosts):
            if member in revoked:
                self.history.revocation_times[self.plan.member_ids[member]] = START_TIME + start_s
                self._record_outage(member, "offline", start_s, math.inf)
                self.network.schedule_call(end_s, partial(self.network.offline_counts.update, [member]))
            else:
                update_time = self.network.rng.uniform(start_s, end_s)
                self.network.schedule_call(update_time, partial(host.replace_roster, roster))

    def schedule_picker_outputs(self, node_index: int, outputs: list[PickerOutput]) -> None:
        for output in outputs:
            self.network.schedule_call(output.emitted_s, partial(self._report_output, node_index, output))

    def compute_picker_outputs(self, node_index: int) -> list[PickerOutput]:
        return compute_picker_outputs(self.plan, node_index)

    def run_scenario(self) -> CheckResult:
        self.history.quakes = add_true_shaking(self.plan.world, self.history.quakes)
        for node_index in range(self.plan.node_count):
            self.schedule_picker_outputs(node_index, self.compute_picker_outputs(node_index))
        return self.run_to_convergence()

    def run_to_convergence(self) -> CheckResult:
        """Run to the end of the scenario, at which all faults end, and on until duplicate IDs are merged."""
        end_s = self.plan.scenario.duration_s
        while True:
            self.network.run_until(end_s)
            self.history.end_time = START_TIME + end_s
            result = check_history(self.history)
            result.verdicts["consensus"] = self._consensus_monitor.check_invariants(self._kill_counts.keys())
            has_duplicates = any(len(quake.event_ids) > 1 for quake in result.truth.quakes)
            extra_s = end_s - self.plan.scenario.duration_s
            if not has_duplicates or (extra_s > 0 and result.has_converged) or extra_s > MERGE_DELAY_S_MAX:
                return result
            end_s += _CONVERGENCE_CHECK_INTERVAL_S

    def sum_counters(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for host in self.hosts:
            counters.update(host.node.counters if host.node else {})
        return counters

    def _report_output(self, node_index: int, output: PickerOutput) -> None:
        host = self.hosts[node_index]
        if host.node and output.value.arrival_time - host.boot_time >= PICKER_WARM_UP_S:
            self.reported_outputs[node_index].append(output)
            host.report_picker_output(output.value)

    def _get_end_s(self, start_s: float, duration_s: float | None) -> float:
        return min(start_s + (duration_s or math.inf), self.plan.scenario.duration_s)

    def schedule_fault(self, fault: Fault) -> None:
        spec, network = fault.spec, self.network
        end_s = self._get_end_s(spec.at_s, spec.duration_s)
        if isinstance(spec, PartitionFault):
            groups = {member: index for index, group in enumerate(fault.groups) for member in group}
            network.schedule_call(spec.at_s, partial(network.partitions.append, groups))
            network.schedule_call(end_s, partial(network.partitions.remove, groups))
            self._record_partition(fault.groups, spec.at_s, end_s)
            self._record_split_sides(groups, spec.at_s, end_s)
            return
        for member in self._list_hosted_members(fault):
            if isinstance(spec, ClockFault):
                network.schedule_call(spec.at_s, partial(self._step_clock, member, spec.offset_s))
                network.schedule_call(end_s, partial(self._step_clock, member, -spec.offset_s))
            elif not isinstance(spec, OfflineFault) and spec.after_sending:
                network.schedule_call(spec.at_s, partial(self._arm_outage, member, spec))
            else:
                network.schedule_call(spec.at_s, partial(self._begin_outage, member, spec))

    def _record_partition(self, groups: list[list[int]], start_s: float, end_s: float) -> None:
        group_ids = [[self.plan.member_ids[member] for member in group] for group in groups]
        self.history.partitions.append(Partition(group_ids, START_TIME + start_s, START_TIME + end_s))

    def _record_split_sides(self, groups: dict[int, int], start_s: float, end_s: float) -> None:
        """Failed links or routers split a side that lacks the members which joined its parts."""
        sides = defaultdict(list)
        for member in range(len(self.hosts)):
            sides[groups.get(member)].append(member)
        # A symmetric router exchanges no datagram with another router that filters by port.
        closed_sides = [side for side in sides.values() if all(map(self.plan.is_behind_nat, side))]
        kinds = self.plan.router_kinds
        if isolated := [[node] for side in closed_sides for node in side if kinds[node] == "symmetric"]:
            self._record_partition(isolated, start_s, end_s)
        if (failure := self._link_failure) is None or failure.start_s >= end_s:
            return
        components = [component for side in sides.values() for component in failure.list_components(side)]
        if len(components) > len(sides):
            self._record_partition(components, max(start_s, failure.start_s), end_s)

    def _list_hosted_members(self, fault: Fault) -> Iterator[int]:
        return (member for member in fault.members if member < len(self.hosts))

    def _step_clock(self, member: int, offset_s: float) -> None:
        self.hosts[member].step_clock(offset_s)

    def _arm_outage(self, member: int, spec: KillFault | PauseFault) -> None:
        def handle_sent(datagram: Datagram) -> None:
            if (
                datagram.message_type in spec.after_sending
                and self.network.now < self.plan.scenario.duration_s
            ):
                self.hosts[member].send_hooks.remove(handle_sent)
                self._begin_outage(member, spec)

        self.hosts[member].send_hooks.append(handle_sent)

    def _begin_outage(self, member: int, spec: OutageSpec) -> None:
        if isinstance(spec, KillFault):
            self._kill_counts[member] += 1
            self.hosts[member].kill()
            # One draw applies to all members of a fault, and leaves the seed's other draws as they are.
            if random.Random(f"reboot {self.plan.settings.seed} {spec.at_s}").random() < self.reboot_share:
                self.hosts[member].saved_picks.clear()
        elif isinstance(spec, PauseFault):
            self.hosts[member].pause()
        else:
            self.network.offline_counts[member] += 1
        end_s = self._get_end_s(self.network.now, spec.duration_s)
        self.network.schedule_call(end_s, partial(self._end_outage, member, spec))
        self._record_outage(member, _OUTAGE_KINDS[type(spec)], self.network.now, end_s)

    def _end_outage(self, member: int, spec: OutageSpec) -> None:
        host = self.hosts[member]
        if isinstance(spec, KillFault):
            self._kill_counts[member] -= 1
            if spec.disk != "intact":
                host.stored_changes.clear()
                host.stored_certificates.clear()
                host.stored_warnings.clear()
                host.stored_addresses.clear()
                host.saved_picks.clear()
                loss = DiskLoss(self.plan.member_ids[member], -math.inf, START_TIME + self.network.now)
                self.history.disk_losses.append(loss)
            if not self._kill_counts[member]:
                host.start()
        elif isinstance(spec, PauseFault):
            host.resume()
        else:
            self.network.offline_counts[member] -= 1

    def _record_outage(self, member: int, kind: OutageKind, start_s: float, end_s: float) -> None:
        outage = Outage(self.plan.member_ids[member], kind, START_TIME + start_s, START_TIME + end_s)
        self.history.outages.append(outage)
