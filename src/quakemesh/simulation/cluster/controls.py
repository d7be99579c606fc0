"""The demo's controls: quakes, bursts and faults on request."""

import numpy as np

from quakemesh.simulation.city import generate_city
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.injector import FaultInjector
from quakemesh.simulation.faults import resolve_fault
from quakemesh.simulation.noise import Burst, draw_burst
from quakemesh.simulation.plan import RunSettings
from quakemesh.simulation.scenario import KillFault, PartitionFault

CONTROLS = {
    "quake": ("Earthquake", "The P-wave reaches the first node in 3 s."),
    "bus": ("Bus", "A bus shakes the nodes along a busy street in 3 s. It must not raise an alert."),
    "partition": ("Partition", "The western half of the city and one gateway are cut off for 40 s."),
    "power-cut": ("Power cut", "The western fifth of the nodes lose power for 40 s."),
}
"""The label and the response of each control, by name."""

INJECTION_DELAY_S = 3.0
"""Longer than the batch of samples that a node may already have generated."""

_FAULT_DURATION_S = 40.0
_BUS_CANDIDATE_COUNT = 400


def choose_bus(settings: RunSettings, earliest_s: float) -> Burst:
    """Return a bus that passes as many sites as possible. In a sparse city, most bursts shake only one.

    The millisecond at which an injected burst starts determines its position.
    """
    city = generate_city(settings.node_count, settings.layout, settings.seed, settings.site_delay_s)
    start_times_s = (earliest_s + index / 1000 for index in range(_BUS_CANDIDATE_COUNT))
    return max(
        (draw_burst(city, start_s, settings.seed) for start_s in start_times_s),
        key=lambda burst: (burst.kind == "bus", len(set(city.site_index[list(burst.node_indexes)]))),
    )


def apply_control(name: str, host: Host, injector: FaultInjector, elapsed_s: float) -> None:
    """The bus is started by its HTTP route, whose response names the nodes that it passes."""
    if name == "quake":
        host.state.injected_quake_times_s.append_time(elapsed_s + INJECTION_DELAY_S)
    elif name != "bus":
        spec = (
            PartitionFault(
                at_s=elapsed_s, duration_s=_FAULT_DURATION_S, order="west", share=0.5, gateway_count=1
            )
            if name == "partition"
            else KillFault(at_s=elapsed_s, duration_s=_FAULT_DURATION_S, order="west", share=0.2)
        )
        injector.add_fault(resolve_fault(spec, host.roster, host.plan.center, np.random.default_rng()))
