"""Every kind of receiver in virtual time, behind a link that loses, delays and repeats versions."""

import random
from collections import Counter
from unittest.mock import Mock

import msgspec
import pytest

from quakemesh.gateway import feed
from quakemesh.gateway.client import ReportPlanner
from quakemesh.gateway.history_file import History, decode_history
from quakemesh.warning.policy import AppliedState, Position
from quakemesh.warning.tables import AppliedTable, WarningTable
from support.virtual_siren import SCHOOL, VirtualSiren

QUAKE_COUNT = 4
STRONG_MAGNITUDE = 6.0


def plan_versions(rng, quake_index):
    """Return the arguments of each version. The first character of an ID is `quake_index`."""
    first_id, second_id = rng.sample([f"{quake_index}a", f"{quake_index}b"], 2)
    is_drill, last = rng.random() < 0.25, {"event_id": first_id}
    versions = rng.randint(1, 3) * [last]
    if not is_drill and rng.random() < 0.5:
        last = last | {"linked_event_ids": (second_id,)}
        merge = {"event_id": second_id, "status": "merged", "merged_into": first_id}
        versions = [*rng.sample([*versions, {"event_id": second_id}], len(versions) + 1), last, merge]
    if rng.random() < 0.6:
        versions.append(last | {"status": "cancelled"})
    return [
        fields | {"drill": is_drill, "magnitude": rng.choice([2.0, STRONG_MAGNITUDE])} for fields in versions
    ]


def copy_records(table):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(list(table)), type=list[AppliedState])


class Receivers:
    """A siren, and a gateway with an alarm output, a CAP consumer and a subscriber."""

    def __init__(self, monkeypatch):
        self.siren = VirtualSiren(monkeypatch, timeout_s=60)
        monkeypatch.setattr(feed, "get_uptime_s", lambda: self.siren.now)
        self.output_actions, self.lines, self.cap_messages = [], [], {}
        self._source, self._gateway = WarningTable(), feed.FeedState()
        self._output, self._subscriber = AppliedTable(), ReportPlanner()

    def restart(self):
        self.siren.run_for(0.1)
        self.siren.restart()
        history = History(states=[state.clear_deadlines() for state in self._gateway.warnings])
        output_records, subscriber_records = copy_records(self._output), copy_records(self._subscriber.stored)
        self._source, self._gateway = WarningTable(), feed.FeedState()
        self._output, self._subscriber = AppliedTable(), ReportPlanner()
        self._output.add_states(output_records)
        self._subscriber.stored.add_states(subscriber_records)
        for state in decode_history(msgspec.msgpack.encode(history)).states:
            self._publish_state(state)

    def receive_version(self, version):
        if (state := self._source.add_version(version, self.siren.now)) is not None:
            self.siren.siren.handle_state(state)
            self._publish_state(state)

    def _publish_state(self, update):
        if (state := self._gateway.merge_update(update)) is None:
            return
        self._gateway.apply_update(state)
        now = self.siren.now
        for action in self._output.plan_actions(state, Position(SCHOOL.latitude, SCHOOL.longitude), now):
            self._output.record_action(action)
            self.output_actions.append((action.kind, action.warning_id[0]))
            if (
                action.kind == "report"
                and (entry := self._gateway.cap_log.get_entry(state, action.version, now)).is_listed
            ):
                self.cap_messages.setdefault((entry.alert.event_id, entry.alert.version), entry)
        for action in self._subscriber.plan_reports(state, now):
            self._subscriber.record_report(action)
            self.lines.append(action)


class Model:
    """Which quakes must and may sound, from the versions' fields alone."""

    def __init__(self):
        self.required, self.allowed, self._newest = set(), set(), {}

    def receive_version(self, version, is_strong, now):
        alert, quake = version.alert, version.alert.event_id[0]
        is_newest = alert.version >= self._newest.get(alert.event_id, alert).version
        if is_newest:
            self._newest[alert.event_id] = alert
        statuses = {known.status for event_id, known in self._newest.items() if event_id[0] == quake}
        if is_strong and alert.status == "active" and now <= version.deadline:
            self.allowed.add(quake)
            if is_newest and "cancelled" not in statuses and now + 0.25 <= version.deadline:
                self.required.add(quake)


def run_sequence(rng, receivers, monkeypatch):
    """Return the model, and the newest alert of each ID."""
    siren, model, strong_ids, newest = receivers.siren, Model(), set(), {}
    for quake_index in range(QUAKE_COUNT):
        pending, start_time = [], siren.now
        versions = plan_versions(rng, quake_index)
        while versions or pending:
            if versions and (not pending or rng.random() < 0.6):
                fields = versions.pop(0)
                is_new = fields["event_id"] not in newest
                version = siren.issue_version(**fields, age_s=siren.now - start_time if is_new else None)
                if fields["magnitude"] == STRONG_MAGNITUDE or version.alert.related_event_ids & strong_ids:
                    strong_ids.add(fields["event_id"])
                item = newest[fields["event_id"]] = version, fields["event_id"] in strong_ids
                pending += rng.choice([0, 1, 1, 2]) * [item]
            else:
                version, is_strong = pending.pop(rng.randrange(len(pending)))
                receivers.receive_version(version)
                model.receive_version(version, is_strong, siren.now)
            siren.run_for(rng.choice([0.05, 0.05, 1, 4]))
            match rng.choice(["restart", "pause", "clock step", *6 * [None]]):
                case "restart":
                    receivers.restart()
                case "pause":
                    siren.run_for(rng.choice([3, 40]), is_paused=True)
                case "clock step":
                    monkeypatch.setattr("time.time", Mock(return_value=rng.uniform(0, 4e9)))
        siren.run_for(100)
        # Repair supplies the newest version of each ID in the end.
        for version, _ in rng.sample(list(newest.values()), len(newest)):
            receivers.receive_version(version)
        siren.run_for(100)
        quake = str(quake_index)
        is_cancelled = any(
            key[0] == quake and item.alert.status == "cancelled" for key, (item, _) in newest.items()
        )
        assert not (is_cancelled and siren.is_on), f"the siren is on after {quake=}"
        siren.is_on = False
    return model, {event_id: version.alert for event_id, (version, _) in newest.items()}


@pytest.mark.parametrize("seed", [*range(150), 1992, 2363])
def test_each_receiver_takes_the_right_actions(monkeypatch, seed):
    with monkeypatch.context() as patch:
        model, newest = run_sequence(random.Random(seed), receivers := Receivers(patch), patch)
    cancelled = {event_id[0] for event_id, alert in newest.items() if alert.status == "cancelled"}

    siren_actions = [(command.split()[0], command.split()[1][0]) for command in receivers.siren.commands]
    for actions in (siren_actions, receivers.output_actions):
        counts = Counter(quake for kind, quake in actions if kind == "sound")
        assert model.required <= counts.keys() <= model.allowed and set(counts.values()) <= {1}
        assert (
            counts.keys() & cancelled <= {quake for kind, quake in actions if kind == "cancel"} <= cancelled
        )

    replaced = {
        (key, issue.version) for entry in receivers.cap_messages.values() for key, issue in entry.references
    }
    current = [
        key[0][0] for key, entry in receivers.cap_messages.items() if entry.shown and key not in replaced
    ]
    assert sorted(current) == sorted({event_id[0] for event_id in newest} - cancelled)

    started = {line.warning_id[0] for line in receivers.lines}
    assert model.required <= started and len({line.warning_id for line in receivers.lines}) == len(started)
    for event_id, alert in newest.items():
        lines = [line for line in receivers.lines if line.version.alert.event_id == event_id]
        versions = [line.version.alert.version for line in lines]
        assert versions == sorted(versions)
        if alert.status == "cancelled" and event_id[0] in started:
            assert versions.count(alert.version) == 1
