"""The invariants hold in every interleaving, and fail if any one rule of the core is broken."""

import inspect
import textwrap

import pytest

from quakemesh.mesh.consensus.core import majorities, records
from quakemesh.mesh.consensus.core.acceptor import Acceptor
from quakemesh.mesh.consensus.core.leader import Leader
from quakemesh.mesh.consensus.core.replica import Replica
from support.consensus import configurations

CONFIGURATIONS = {
    "rival leaders": lambda: configurations.build_rival_leaders((0, 1)),
    "split vote": configurations.build_split_vote,
    "careless planners": configurations.build_planners_that_ignore_records,
    "restart": configurations.build_restarts,
    "restart of a signer": configurations.build_restart_beside_uninformed_members,
    "admission of a signer": configurations.build_readmission_of_a_signer,
    "forgotten promise": configurations.build_readmission_beside_a_higher_ballot,
    "rival successors": lambda: configurations.build_rival_reconfigurations((0, 1)),
    "split successors": configurations.build_split_reconfiguration_vote,
    "forgotten successor": configurations.build_restart_after_reconfiguration,
    "long outage": configurations.build_outage_beyond_every_timer,
    "quake and successor": configurations.build_quake_during_reconfiguration,
    "emergency epochs": configurations.build_overlapping_emergency_epochs,
    "emergency and regular": configurations.build_emergency_beside_a_regular_id,
}

# The broken rule: the configuration that shows it, the function, a part of its source, and the replacement.
# fmt: off
MUTATIONS = {
    "lower ballots are rejected":
        ("rival leaders", Acceptor.handle_request, "request.ballot < self.promised_ballot", "False"),
    "a promise is stored":
        ("rival leaders", Acceptor.handle_request, "self.promised_ballot = request.ballot", "pass"),
    "a vote is stored":
        ("split vote", Acceptor._cast_vote, "build_records(request)", "()"),
    "a leader reads the promised records":
        ("rival leaders", Replica.handle_promise, "promise.records", "()"),
    "a leader reads a majority":
        ("rival leaders", Leader.has_voter_majority, "self.epoch.majority", "1"),
    "a decision needs a majority":
        ("rival leaders", majorities.is_decided, "epoch.majority", "1"),
    "the highest ballot's record counts":
        ("split vote", records._get_priority, "record.ballot", "-record.ballot.counter"),
    "a conflicting ID is not regular":
        ("careless planners", records.RecordTable.has_conflict, "return True", "return False"),
    "a restarted member is no voter":
        ("restart of a signer", Leader.add_promise, "promise.is_voter", "True"),
    "an ID is regular only with a majority of voters":
        ("restart of a signer", Replica.propose_alert, "leader.has_voter_majority", "True"),
    "only a voter signs a regular ID":
        ("restart", Acceptor.can_vote, "self.is_voter", "True"),
    "only a listed process is admitted":
        ("restart", Acceptor.handle_request, "self.boot_id in request.admitted_boot_ids", "True"),
    "an admitted member stores the records":
        ("admission of a signer", Acceptor.handle_request, "add_records(request.records)", "add_records(())"),
    "an admitting ballot begins after the restart":
        ("restart", Leader._can_admit_members, "self.has_later_boot()", "False"),
    "all members promise an admitting ballot":
        ("forgotten promise", Leader._can_admit_members, "== len(self.epoch.members)", ">= 2"),
    "an epoch that may have ended admits nobody":
        ("forgotten successor", Leader._can_admit_members, "self.unfinished_reconfiguration", "None"),
    "waiting does not end a recovery":
        ("long outage", Replica.end_recovery, "has_caught_up(confirmations)", "True"),
    "a recovery needs more than a majority of the witnesses":
        ("long outage", majorities.has_caught_up, "3 * sum", "4 * sum"),
    "half of the witnesses learn of a successor":
        ("long outage", majorities.may_replace_member, "2 * sum", "4 * sum"),
    "a vote for a successor is stored":
        ("rival successors", Acceptor._cast_vote, "request.reconfiguration", "None"),
    "a leader finishes a reconfiguration":
        ("rival successors", Replica._announce_progress, "leader.unfinished_reconfiguration", "None"),
    "the highest ballot's successor counts":
        ("split successors", Leader.add_promise, "> unfinished.ballot", "< unfinished.ballot"),
    "a ballot proposes one successor":
        ("rival successors", Replica.propose_reconfiguration, " or leader.reconfiguration_round", ""),
    "a successor needs a majority of voters":
        ("rival successors", Replica.propose_reconfiguration, "leader.has_voter_majority", "True"),
    "a new member is no voter":
        ("quake and successor", Replica.change_epoch, "&=", "="),
    "a member leaves the previous epoch":
        ("quake and successor", Acceptor.handle_request, "request.epoch != self.epoch", "False"),
    "an emergency epoch votes unanimously":
        ("emergency epochs", majorities.is_decided, "len(epoch.members)", "epoch.majority"),
    "an advisory record never outranks a binding one":
        ("emergency and regular", records.build_records, "not is_binding(request)", "False"),
}
# fmt: on


def mutate_function(monkeypatch, function, old_source, new_source):
    function = getattr(function, "fget", function)
    source, namespace = textwrap.dedent(inspect.getsource(function)).removeprefix("@property"), {}
    assert source.count(old_source) == 1
    exec(source.replace(old_source, new_source), function.__globals__, namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_invariants_hold_in_every_interleaving(name):
    result = CONFIGURATIONS[name]().explore_states()
    assert result.violations == [], result.trace
    assert result.decision_count > 1


@pytest.mark.parametrize("rule", MUTATIONS)
def test_some_interleaving_violates_an_invariant_without_the_rule(rule, monkeypatch):
    name, *mutation = MUTATIONS[rule]
    mutate_function(monkeypatch, *mutation)
    assert CONFIGURATIONS[name]().explore_states().violations
