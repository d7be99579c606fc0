"""A virtual-time cluster that a test drives step by step. Times are seconds from the start of the run."""

from functools import cache, partial

from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT
from quakemesh.protocol.orders import find_current_certificate, sign_cancellation, sign_drill
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.home_links import UplinkQueue
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.roles import list_replica_groups
from quakemesh.simulation.scenario import LinkSpec, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.network import build_address
from quakemesh.simulation.virtual.sensors import compute_picker_outputs
from support.protocol.signing import build_solution

FIRST_P_S = 12.0
QUAKE = QuakeSpec(FIRST_P_S, magnitude=5.5)
LINKS = LinkSpec(dropouts_per_hour=0)

_STEP_S = 0.005


@cache
def _compute_picker_outputs(settings):
    plan = Plan(settings)
    return [compute_picker_outputs(plan, node) for node in range(plan.node_count)]


def _filter_datagram(host, blocked_sources, payload, source):
    if source not in blocked_sources:
        host.receive_datagram(payload, source)


class ScriptedCluster(VirtualCluster):
    def __init__(
        self,
        duration_s=20.0,
        quakes=(QUAKE,),
        faults=(),
        node_count=40,
        layout="citywide",
        seed=1,
        links=LINKS,
        district_size_max=DISTRICT_SIZE_MAX,
        **options,
    ):
        scenario = Scenario(
            duration_s, links, tuple(quakes), faults=tuple(faults), district_size_max=district_size_max
        )
        super().__init__(Plan(RunSettings(scenario, node_count, layout, seed, subscriber_count=0)), **options)
        self.nodes = list(range(node_count))
        self.gateways = self.roster.gateway_indexes
        self.members = self.nodes + self.gateways
        self.committee = self.list_holders("committee")
        self.ordinary_nodes = [node for node in self.nodes if self.plan.roles[node] == "ordinary"]

    @property
    def wall_time(self):
        return START_TIME + self.network.now

    def read_clock(self):
        return Instant(self.network.now, self.wall_time)

    def list_holders(self, role):
        return [member for group in list_replica_groups(self.roster)[role] for member in group]

    def add_fault(self, spec, *groups):
        """Apply `spec` to the members in `groups` instead of those that its own fields select."""
        self.schedule_fault(Fault(spec, [list(group) for group in groups]))

    def cut_links(self, first_members, second_members):
        """Drop the datagrams between the two sets. Unlike in a partition, other members reach both."""
        for members, peers in ((first_members, second_members), (second_members, first_members)):
            sources = set(map(build_address, peers))
            for member in members:
                self.network.receivers[member] = partial(_filter_datagram, self.hosts[member], sources)

    def limit_uplinks(self, kbit_s, members):
        self.network.uplinks |= {member: UplinkQueue(kbit_s) for member in members}

    def block_roster_exchange(self):
        """Make each member keep the roster that the test gives it."""
        for host in self.hosts:
            host.installs_peer_rosters = False

    def select_neighbors(self, count):
        """Return the first `count` ordinary nodes at different sites that the first quake reaches."""
        arrival_times = self.plan.world.true_quakes[0].p_arrival_times
        site_nodes = {}
        for node in sorted(self.ordinary_nodes, key=arrival_times.__getitem__):
            site_nodes.setdefault(self.history.stations[node].site_id, node)
        return list(site_nodes.values())[:count]

    def get_picker_outputs(self, node):
        settings = replace(self.plan.settings, scenario=replace(self.plan.scenario, faults=()))
        return _compute_picker_outputs(settings)[node]

    def get_pick_time_s(self, node):
        return self.get_picker_outputs(node)[0].value.arrival_time

    def start_sensors(self, nodes=None, release_s=0.0):
        """Picker outputs are held until `release_s`, and keep their arrival times."""
        for node in self.nodes if nodes is None else nodes:
            outputs = self.get_picker_outputs(node)
            held = [output._replace(emitted_s=max(output.emitted_s, release_s)) for output in outputs]
            self.schedule_picker_outputs(node, held)

    def disable_sensors(self, nodes):
        """Make `nodes` report that they have no sensor, so that their silence is no evidence."""
        for node in nodes:
            self.schedule_call(
                0, self.hosts[node].apply_input, lambda node, now: node.set_sensing(False, now)
            )

    def run_until(self, time_s):
        self.network.run_until(time_s)

    def run_for(self, duration_s):
        self.run_until(self.network.now + duration_s)

    def run_until_warned(self, member):
        """Return the ID of the first event delivered to `member`."""
        while not (receipts := self.list_receipts(member)):
            assert self.network.now < self.plan.scenario.duration_s, f"member {member} was never warned"
            self.run_for(_STEP_S)
        return receipts[0].alert.event_id

    def assert_promises(self):
        result = self.run_to_convergence()
        assert result.violations == []
        return result

    def restart_member(self, member):
        self.hosts[member].kill()
        self.hosts[member].start()

    def build_next_roster(self, revoked=()):
        members = [replace(self.roster.get_member(i), is_revoked=i in revoked) for i in self.members]
        return self.build_roster(members, self.roster.version + 1)

    def reset_committee(self, committee):
        """Give the first gateway a roster that appoints `committee`."""
        previous = self.get_node(self.gateways[0]).roster
        root = Epoch(previous.initial_epoch.number + EPOCHS_PER_ROOT, tuple(committee))
        members, key = list(map(previous.get_member, self.members)), self.plan.derive_key("network")
        data = build_roster(
            key, members, previous.version + 1, root, root_epochs=(*previous.root_epochs, root)
        )
        self.hosts[self.gateways[0]].replace_roster(Roster(data, self.plan.network_key))

    def submit_order(self, certificate, gateway=None):
        host = self.hosts[self.gateways[0] if gateway is None else gateway]
        host.apply_input(lambda node, now: node.submit_order(certificate, now))

    def cancel_event(self, event_id, gateway=None):
        """Cancel the current version among those that `gateway` trusts."""
        self.history.cancelled_event_ids.append(event_id)
        events = self.get_node(self.gateways[0] if gateway is None else gateway)._events
        entries = [*events, *(record.decode_entry() for record in events.archive)]
        if current := find_current_certificate(
            (item.certificate for item in entries if item.is_trusted), event_id
        ):
            key, key_chain = self.plan.derive_key("network"), self.roster.key_chain
            self.submit_order(sign_cancellation(key, key_chain, current.alert, self.wall_time), gateway)

    def start_drill(self, event_id, gateway=None):
        key, solution = self.plan.derive_key("network"), build_solution(self.wall_time)
        self.submit_order(sign_drill(key, self.roster.key_chain, event_id, solution, self.wall_time), gateway)

    def schedule_call(self, time_s, function, *arguments):
        self.network.schedule_call(time_s, partial(function, *arguments))

    def record_datagrams(self, member):
        """Return a list that receives every datagram which `member` sends from now on."""
        datagrams = []
        self.hosts[member].send_hooks.append(datagrams.append)
        return datagrams

    def get_node(self, member):
        return self.hosts[member].node

    def list_receipts(self, member):
        member_id = self.plan.member_ids[member]
        return [receipt for receipt in self.history.receipts if receipt.receiver_id == member_id]

    def get_statuses(self, member):
        """Return the latest status delivered to `member`, by event ID."""
        return {receipt.alert.event_id: receipt.alert.status for receipt in self.list_receipts(member)}

    def get_event_ids(self):
        return {receipt.alert.event_id for receipt in self.history.receipts}

    def get_warning_counts(self, members=None):
        """Return the distinct numbers of warnings that `members` had: {1} if each was warned once."""
        return {
            len({receipt.warning_id for receipt in self.list_receipts(member)})
            for member in (self.members if members is None else members)
        }
