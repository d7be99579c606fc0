"""The demo's controls: quakes, bursts and faults on request."""

import numpy as np

from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.injector import FaultInjector
from quakemesh.simulation.faults import resolve_fault
from quakemesh.simulation.scenario import KillFault, PartitionFault

CONTROLS = {
    "quake": ("Earthquake", "The P-wave reaches the first node in 3 s."),
    "bus": ("Bus", "A bus shakes the nodes along its street in 3 s. It must not raise an alert."),
    "partition": ("Partition", "The western half of the city and one gateway are cut off for 40 s."),
    "power-cut": ("Power cut", "The western fifth of the nodes lose power for 40 s."),
}
"""The label and the response of each control, by name."""

INJECTION_DELAY_S = 3.0
"""Longer than the batch of samples that a node may already have generated."""

_FAULT_DURATION_S = 40.0


def apply_control(name: str, host: Host, injector: FaultInjector, elapsed_s: float) -> None:
    if name == "quake":
        host.state.injected_quake_times_s.append_time(elapsed_s + INJECTION_DELAY_S)
    elif name == "bus":
        host.state.injected_burst_times_s.append_time(elapsed_s + INJECTION_DELAY_S)
    else:
        spec = (
            PartitionFault(
                at_s=elapsed_s, duration_s=_FAULT_DURATION_S, order="west", share=0.5, gateway_count=1
            )
            if name == "partition"
            else KillFault(at_s=elapsed_s, duration_s=_FAULT_DURATION_S, order="west", share=0.2)
        )
        injector.add_fault(resolve_fault(spec, host.roster, host.plan.center, np.random.default_rng()))
