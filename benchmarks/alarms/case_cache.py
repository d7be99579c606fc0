"""Replays cases on several cores, and keeps them on disk."""

import itertools
import pickle
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.alarms.cases import FAMILIES, replay_case

# Generated quakes run the picker once for each node, and the other families share its results.
_GENERATED_NODE_COUNT_MAX = 1500


def load_case(cache_directory, key):
    path = cache_directory / f"{'-'.join(map(str, key))}.pickle"
    if not path.exists():
        path.write_bytes(pickle.dumps(replay_case(*key)))
    return pickle.loads(path.read_bytes())


def load_cases(cache_directory, split, node_counts, seed_count, worker_count):
    """Return `seed_count` cases of each family and node count."""
    cache_directory.mkdir(parents=True, exist_ok=True)
    keys = [
        (family, split, node_count, seed)
        for seed, node_count, family in itertools.product(range(seed_count), node_counts, FAMILIES)
        if node_count <= _GENERATED_NODE_COUNT_MAX or not family.startswith("generated")
    ]
    with ProcessPoolExecutor(worker_count) as executor:
        return list(executor.map(partial(load_case, cache_directory), keys))
