"""A virtual cluster whose organizer changes the roster, and whose quakes can be repeated as a swarm."""

import math
from collections.abc import Collection
from functools import partial

from msgspec.structs import replace

from quakemesh.administration.committee import select_new_committee
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.check import CheckResult
from quakemesh.simulation.checker.history import TrueQuake
from quakemesh.simulation.plan import GATEWAY_COUNT, Plan
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import PickerOutput


class OperatedCluster(VirtualCluster):
    """The first roster has `member_count` members. Later ones are appended, so the first stations of `plan`
    serve as the gateways, and its own gateways never enroll.

    The quakes of `plan` occur once for each of `repetition_offsets_s`.
    """

    def __init__(self, plan: Plan, member_count: int, repetition_offsets_s: Collection[float]) -> None:
        self.member_count = member_count
        self._key = plan.derive_key("network")
        self._key_chain = KeyChain(plan.network_key)
        self._timeline: RosterTimeline | None = None
        self._offsets_s = repetition_offsets_s
        super().__init__(plan)
        self.members = _assign_gateways(self._members)
        self.latest_roster = self.roster
        self._start_times_s = dict.fromkeys(range(member_count, len(self.hosts)), math.inf)
        self.history.quakes = [
            _delay_quake(quake, offset_s)
            for offset_s in repetition_offsets_s
            for quake in self.history.quakes
        ]

    def build_roster(self, members: list[Member], version: int) -> Roster:
        return super().build_roster(_assign_gateways(members)[: self.member_count], version)

    def rotate_key(self) -> None:
        key = self.plan.derive_key(f"network {self.latest_roster.version}")
        self._key, self._key_chain = key, self._key_chain.append_key(self._key, bytes(key.verify_key))

    def publish_roster(self, reset_committee: bool = False) -> Roster:
        """Return the next version, which has the first `member_count` of `members`."""
        previous = self.latest_roster
        build = partial(
            build_roster,
            self._key,
            self.members[: self.member_count],
            max(self._key_chain.roster_versions.start, previous.version + 1),
            district_size_max=self.plan.scenario.district_size_max,
            key_chain=self._key_chain,
            timeline=self._timeline,
        )
        roster = Roster(
            build(previous.initial_epoch, root_epochs=previous.root_epochs), self.plan.network_key
        )
        if reset_committee:
            epoch = select_new_committee(previous, roster)
            roster = Roster(build(epoch, root_epochs=(*previous.root_epochs, epoch)), self.plan.network_key)
        self.latest_roster = roster
        return roster

    def schedule_download(self, member: int, roster: Roster, time_s: float) -> None:
        self.network.schedule_call(time_s, partial(self.hosts[member].replace_roster, roster))

    def schedule_first_start(self, member: int, time_s: float) -> None:
        self.schedule_download(member, self.latest_roster, time_s)
        self.network.schedule_call(time_s, self.hosts[member].start)
        self._start_times_s[member] = time_s

    def run_scenario(self) -> CheckResult:
        for member, time_s in self._start_times_s.items():
            self._record_outage(member, "kill", 0.0, time_s)
        return super().run_scenario()

    def schedule_picker_outputs(self, node_index: int, outputs: list[PickerOutput]) -> None:
        for offset_s in self._offsets_s if node_index >= GATEWAY_COUNT else ():
            super().schedule_picker_outputs(node_index, [_delay_output(item, offset_s) for item in outputs])

    def record_move(self, member: int, station: Station, time_s: float) -> None:
        """Like the registrar, list the replaced station with the time of the publication."""
        moves = self._timeline.former_stations if self._timeline else ()
        move = (member, START_TIME + time_s, self.members[member].station)
        self._timeline = RosterTimeline(former_stations=(*moves, move))
        self.members[member] = replace(self.members[member], station=station)

    def record_revocation(self, member: int, time_s: float) -> None:
        """From `time_s` on, the member is disconnected, and nothing is expected of it."""
        self.members[member] = replace(self.members[member], is_revoked=True)
        self.network.schedule_call(time_s, partial(self.network.offline_counts.update, [member]))
        self._record_outage(member, "offline", time_s, math.inf)


def _assign_gateways(members: list[Member]) -> list[Member]:
    return [replace(member, is_gateway=index < GATEWAY_COUNT) for index, member in enumerate(members)]


def _delay_quake(quake: TrueQuake, delay_s: float) -> TrueQuake:
    """A gateway has no sensor, so the wave never arrives there."""
    arrival_times = [math.inf] * GATEWAY_COUNT + [
        time + delay_s for time in quake.p_arrival_times[GATEWAY_COUNT:]
    ]
    return replace(quake, origin_time=quake.origin_time + delay_s, p_arrival_times=arrival_times)


def _delay_output(output: PickerOutput, delay_s: float) -> PickerOutput:
    value = replace(output.value, arrival_time=output.value.arrival_time + delay_s)
    return PickerOutput(output.emitted_s + delay_s, value)
