"""Generated sequences of alerts and faults, and what receivers must do. This imports no product code."""

import random
from dataclasses import dataclass, replace

GATEWAY_INDEXES = (0, 1)
QUAKE_COUNT = 3

_FAULTS = (
    "stop",
    "pause",
    "resume",
    "resume",
    "restart",
    "slow_boot",
    "restart_chained",
    "step_phone",
    "expire",
)


@dataclass(frozen=True)
class Version:
    """The first character of an ID is the index of its quake. Only `audience` gets it before a merge."""

    event_id: str
    status: str = "active"
    linked_id: str | None = None
    audience: tuple[int, ...] = GATEWAY_INDEXES
    is_drill: bool = False
    is_strong: bool = False
    is_late: bool = False


@dataclass(frozen=True)
class Step:
    action: str
    gateway_index: int = 0
    version: Version | None = None


def generate_steps(seed):
    rng, steps = random.Random(seed), []
    queues = [_generate_versions(rng, index) for index in range(QUAKE_COUNT)]
    while queues := [queue for queue in queues if queue]:
        while rng.random() < 0.4:
            step = Step(rng.choice(_FAULTS), rng.choice(GATEWAY_INDEXES))
            # A second would approach the 15 minutes after which outputs drop a message.
            if step.action != "expire" or all(other.action != "expire" for other in steps):
                steps.append(step)
        steps.append(
            Step("stall_and_issue" if rng.random() < 0.15 else "issue", 0, rng.choice(queues).pop(0))
        )
    return steps + [Step("resume", index) for index in GATEWAY_INDEXES]


def _generate_versions(rng, quake_index):
    first_id, second_id = rng.sample([f"{quake_index}a", f"{quake_index}b"], 2)
    kind = rng.choice(["drill", "single", "duplicate", "partition"])
    versions = rng.randint(1, 3) * [
        Version(first_id, audience=(0,) if kind == "partition" else GATEWAY_INDEXES)
    ]
    linked_id = second_id if kind in ("duplicate", "partition") else None
    if linked_id:
        versions.append(Version(second_id, audience=(1,) if kind == "partition" else GATEWAY_INDEXES))
        rng.shuffle(versions)
        versions += rng.sample(
            [Version(first_id, "active", second_id), Version(second_id, "merged", first_id)], 2
        )
    if rng.random() < 0.6:
        versions.append(Version(first_id, "cancelled", linked_id))
    is_drill = kind == "drill"
    return [
        replace(version, is_drill=is_drill, is_strong=rng.random() < 0.6, is_late=rng.random() < 0.25)
        for version in versions
    ]


class Model:
    """Each gateway gets the newest version of each ID, whenever it is running and not paused."""

    def __init__(self):
        self.newest = {}
        self.sounded_quakes = [set() for _ in GATEWAY_INDEXES]
        self.strong_quakes = set()
        self._strong_ids = set()
        """Each version's area covers those of its ID's earlier ones."""
        self._live_ids, self._connected_indexes = set(), set(GATEWAY_INDEXES)

    @property
    def alarms(self):
        return sorted(set().union(*self.sounded_quakes))

    @property
    def cancelled_quakes(self):
        return {event_id[0] for event_id, version in self.newest.items() if version.status == "cancelled"}

    def list_visible_ids(self, gateway_index):
        if gateway_index not in self._connected_indexes:
            return []
        healed_quakes = {event_id[0] for event_id, version in self.newest.items() if version.linked_id}
        return [
            event_id
            for event_id, version in self.newest.items()
            if gateway_index in version.audience or event_id[0] in healed_quakes
        ]

    def apply_step(self, step):
        if (version := step.version) is not None:
            self.newest[version.event_id] = version
            self._live_ids.discard(version.event_id)
            if version.status == "active" and not version.is_late:
                self._live_ids.add(version.event_id)
            if version.is_strong:
                self.strong_quakes.add(version.event_id[0])
                self._strong_ids.add(version.event_id)
        elif step.action in ("stop", "pause"):
            self._connected_indexes.discard(step.gateway_index)
        elif step.action in ("resume", "restart", "slow_boot"):
            self._connected_indexes.add(step.gateway_index)
        elif step.action == "expire":
            self._live_ids.clear()
        for index in GATEWAY_INDEXES:
            live_ids = self._live_ids.intersection(self.list_visible_ids(index))
            self.sounded_quakes[index] |= {
                event_id[0] for event_id in live_ids if event_id in self._strong_ids
            }
