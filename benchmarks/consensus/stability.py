"""Counts the committee's changes in quiet virtual time, under the Wi-Fi dropouts of `simulate`.

With `--unstable-share`, that share of the nodes is also offline for 20 minutes of every hour.
"""

import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from quakemesh.simulation.scenario import LinkSpec, OfflineFault
from support.mesh.harness import ScriptedCluster

NODE_COUNT = 14
_LONG_DROPOUT_S = 1200


def count_changes(hours, unstable_share, seed):
    cluster = ScriptedCluster(hours * 3600, quakes=(), node_count=NODE_COUNT, seed=seed, links=LinkSpec())
    rng = random.Random(seed)
    for node in rng.sample(cluster.nodes, round(unstable_share * NODE_COUNT)):
        for start_s in range(rng.randrange(3600), hours * 3600, 3600):
            cluster.add_fault(OfflineFault(at_s=start_s, duration_s=_LONG_DROPOUT_S), [node])
    cluster.run_until(hours * 3600)
    return max(cluster.get_node(member).chain.current.number for member in cluster.members)


def main(first_seed: int, seed_count: int, hours: int = 6, unstable_share: float = 0.0):
    with ProcessPoolExecutor() as pool:
        seeds = range(first_seed, first_seed + seed_count)
        counts = list(pool.map(partial(count_changes, hours, unstable_share), seeds))
    print(f"changes in {hours} h by seed: {counts}; {sum(counts) * 24 / hours / seed_count:.1f} a day")
