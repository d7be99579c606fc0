"""A whole network on one machine: city noise, a bus, a quake, and then the user's controls."""

import contextlib
import tempfile
from pathlib import Path

import psutil
from rich.console import Console

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import format_url
from quakemesh.simulation.cluster.controls import CONTROLS, INJECTION_DELAY_S, apply_control
from quakemesh.simulation.cluster.host import HostOptions, count_cores
from quakemesh.simulation.cluster.progress import ProgressDisplay
from quakemesh.simulation.cluster.supervisor import Supervisor, open_supervisor
from quakemesh.simulation.plan import GATEWAY_COUNT, Plan, RunSettings
from quakemesh.simulation.scenario import BurstSpec, QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld

_BUS_S = 8.0
_FIRST_P_S = 20.0
_DURATION_S = 30.0
_INTERACTIVE_NOISE_S = 6 * 3600.0
_NODES_PER_CORE = 40
_NODE_COUNT_MIN = 20
_NODE_COUNT_MAX = 400
_MEMORY_PER_NODE_BYTES = 32 * 2**20


def choose_node_count() -> int:
    memory_limit = psutil.virtual_memory().available // _MEMORY_PER_NODE_BYTES
    return max(_NODE_COUNT_MIN, min(_NODE_COUNT_MAX, _NODES_PER_CORE * count_cores(), memory_limit))


def run_demo(node_count: int, seed: int, is_interactive: bool, console: Console) -> bool:
    """Return False if a process failed or, unless `is_interactive`, if the subscriber received no alert."""
    duration_s = _INTERACTIVE_NOISE_S if is_interactive else _DURATION_S
    scenario = Scenario(duration_s, quakes=(QuakeSpec(_FIRST_P_S),), bursts=(BurstSpec(_BUS_S),))
    plan = Plan(RunSettings(scenario, node_count, "citywide", seed, subscriber_count=1))
    console.print(
        f"Starting {node_count} nodes, a catalog, {GATEWAY_COUNT} gateways and a subscriber (seed {seed})."
    )
    with (
        tempfile.TemporaryDirectory(prefix="quakemesh-demo-") as directory,
        open_supervisor(plan, HostOptions(Path(directory), is_interactive=is_interactive)) as supervisor,
        ProgressDisplay(supervisor, console) as display,
    ):
        session, host = _DemoSession(supervisor, display), supervisor.host
        supervisor.on_poll = session.handle_records
        supervisor.start_cluster()
        gateway_url = format_url(host.addresses.gateways[plan.node_count])
        console.print(f"Map:           {format_url(host.addresses.catalog)}/#token={host.operator_token}")
        console.print(f"Resident page: {gateway_url}/")
        console.print(
            f"Alert stream:  quakemesh subscribe {gateway_url} --network-key {plan.network_key.hex()}"
        )
        with contextlib.suppress(KeyboardInterrupt):
            supervisor.poll_until(lambda: supervisor.get_elapsed_s() >= _BUS_S)
            display.print_line("A bus shakes the nodes along its street. It must not raise an alert.")
            supervisor.poll_until(lambda: not is_interactive and supervisor.get_elapsed_s() >= duration_s)
    if not is_interactive and not session.warning_ids:
        console.print("The subscriber received no alert.")
    return not supervisor.failures and (is_interactive or bool(session.warning_ids))


class _DemoSession:
    """Prints each quake and alert, and applies the controls."""

    def __init__(self, supervisor: Supervisor, display: ProgressDisplay) -> None:
        self.warning_ids: set[str] = set()
        self._supervisor = supervisor
        self._host = supervisor.host
        self._display = display
        self._upcoming_quakes = list(self._host.plan.world.true_quakes)
        self._quake = self._upcoming_quakes[0]

    def handle_records(self, new_records: list[records.Record]) -> None:
        if self._upcoming_quakes and self._upcoming_quakes[0].origin_time <= self._supervisor.get_elapsed_s():
            quake = self._quake = self._upcoming_quakes.pop(0)
            position = f"{quake.latitude:.3f}, {quake.longitude:.3f}"
            self._display.print_line(
                f"An M{quake.magnitude:.1f} quake begins {quake.depth_km:.0f} km under {position}.", "bold"
            )
        self._display.update_progress(new_records)
        for record in new_records:
            match record:
                case records.Delivered() if record.member in self._host.plan.subscribers:
                    self._print_alert(record)
                case records.Control():
                    self._apply_control(record.name)
                case records.Failure():
                    self._display.print_line(
                        f"{self._host.plan.member_ids[record.member]}: {record.message}", "red"
                    )

    def _apply_control(self, name: str) -> None:
        elapsed_s, world = self._supervisor.get_elapsed_s(), self._host.plan.world
        apply_control(name, self._host, self._supervisor.injector, elapsed_s)
        self._display.print_line(CONTROLS[name][1])
        if name == "quake" and isinstance(world, SyntheticWorld):
            quake = world.resolve_quake(QuakeSpec(elapsed_s + INJECTION_DELAY_S))
            self._upcoming_quakes.append(world.describe_quake(quake))

    def _print_alert(self, record: records.Delivered) -> None:
        alert, quake = record.alert, self._quake
        if alert.status != "active" or alert.drill:
            return
        error_km = compute_distance_km(alert.latitude, alert.longitude, quake.latitude, quake.longitude)
        estimate = (
            f"event {alert.event_id}, M{alert.magnitude:.1f}, {error_km:.1f} km from the true epicenter"
        )
        if record.warning_id in self.warning_ids:
            self._display.print_line(f"update: {estimate}")
            return
        self.warning_ids.add(record.warning_id)
        latency_s = record.time - self._host.state.start_time - min(quake.p_arrival_times)
        self._display.print_line(f"ALERT: {estimate}", "bold red")
        self._display.print_line(
            f"Latency from the first P arrival to the subscriber: {latency_s:.2f} s", "bold"
        )
