"""Explores every interleaving of the consensus core in configurations that are too large for the tests."""

import sys
import time
from functools import partial

from support.consensus import configurations

CONFIGURATIONS = {
    "3 members, 3 leaders": configurations.build_rival_leaders,
    "3 members, 3 leaders with different successors": configurations.build_rival_reconfigurations,
    "3 members, 3 ballots, 1 restart": partial(configurations.build_restarts, (0, 0, 1), (2,)),
    "3 members, 3 ballots, a leader restarts": partial(configurations.build_restarts, (0, 1, 0), (0,)),
    "3 members, 2 ballots, 2 restarts": partial(configurations.build_restarts, (0, 1), (0, 2)),
    "3 members, 2 successors, 1 restart": partial(configurations.build_rival_reconfigurations, (0, 1), (2,)),
    "A lost disk and an outage beyond every timer, 3 ballots": partial(
        configurations.build_outage_beyond_every_timer, (1, 2, 1), 30
    ),
    "A quake during a reconfiguration, 4 ballots": partial(
        configurations.build_quake_during_reconfiguration, (2,), (3, 1)
    ),
    "3 emergency epochs of 3": partial(
        configurations.build_overlapping_emergency_epochs, ((0, 3, 1), (1, 4, 2), (2, 5, 0))
    ),
    "2 emergency epochs of 4": partial(
        configurations.build_overlapping_emergency_epochs, ((2, 3, 0, 1), (4, 5, 0, 1))
    ),
    "5 members, a takeover during a round": configurations.build_takeover_among_five,
}


def main():
    print("| Configuration | States | CPU time, s |\n|---|--:|--:|")
    for name, build_explorer in CONFIGURATIONS.items():
        start_s = time.process_time()
        result = build_explorer().explore_states()
        print(f"| {name} | {result.state_count:,} | {time.process_time() - start_s:.0f} |", flush=True)
        if result.violations:
            sys.exit("\n".join(map(str, [result.violations, *result.trace])))
