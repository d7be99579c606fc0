"""Chooses the committee epoch that a roster version anchors, its `initial_epoch`."""

import contextlib
import random
import time
from collections.abc import Sequence

from msgspec.structs import replace

from quakemesh.administration.network import Network
from quakemesh.administration.registry import Registry
from quakemesh.administration.roster_query import extend_chain_from_members, find_running_witnesses
from quakemesh.errors import InputError, VerificationError
from quakemesh.http.client import send_request
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Epoch, EpochChange
from quakemesh.protocol.decoding import decode_untrusted
from quakemesh.protocol.epoch_chain import EPOCHS_PER_ROOT, EpochChain
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.roster_transfer import ROSTER_BYTES_MAX, ROSTER_EPOCHS_PATH
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT

# After a restore, offline members may follow lost roots. This exceeds the resets of the original server.
_SKIPPED_ROOT_COUNTS = range(1000, 2000)
# A catalog that lacks a change verifies the later certificates from the next checkpoint on.
_CHECKPOINT_COUNT_MAX = 256
# The catalog learns of a change with a node's next upload, which is far sooner unless it has been down.
_CATALOG_LAG_S_MAX = 86_400.0


def select_epochs(
    network: Network,
    registry: Registry,
    predecessors: Sequence[Roster],
    candidate: Roster,
    is_reset: bool,
    checkpoints: Sequence[Epoch],
) -> tuple[Epoch, tuple[Epoch, ...]]:
    """Return the `initial_epoch` and `root_epochs` of `candidate`, which follows `predecessors[-1]`."""
    previous = predecessors[-1]
    appointed_epochs = dict.fromkeys(epoch for roster in predecessors for epoch in roster.root_epochs)
    # Members may follow either side of a lost reset, and its indexes may have other owners now.
    has_lost_reset = any(map(_is_root, appointed_epochs.keys() - previous.root_epochs))
    if is_reset or has_lost_reset or registry.is_reset_pending():
        latest = max(predecessors, key=lambda item: item.initial_epoch.number)
        preferred_members = _list_running_candidates(network, previous, candidate)
        if is_reset:
            preferred_members += _list_spare_candidates(network, previous, candidate)
        epoch = select_new_committee(latest, candidate, preferred_members)
        registry.save_reset_pending(False)
    else:
        epoch = select_initial_epoch(network, previous, candidate)
    if _get_root_index(epoch) > _get_root_index(previous.initial_epoch) and registry.get_version_min():
        # The Unix time puts it above the roots of every earlier restore, of which this server may not know.
        root_index = max(_get_root_index(epoch) + random.choice(_SKIPPED_ROOT_COUNTS), int(time.time()))
        epoch = replace(epoch, number=root_index * EPOCHS_PER_ROOT)
    # Another publication may have appointed a new root since `checkpoints` were fetched.
    appointed_epochs |= {
        item: None for item in checkpoints if _get_root_index(item) == _get_root_index(epoch)
    }
    epochs = sorted({**appointed_epochs, epoch: None}, key=lambda item: item.number)
    dropped_epochs = {*[item for item in epochs if not _is_root(item)][:-_CHECKPOINT_COUNT_MAX]}
    return epochs[-1], tuple(item for item in epochs if item not in dropped_epochs)


def _get_root_index(epoch: Epoch) -> int:
    return epoch.number // EPOCHS_PER_ROOT


def _is_root(epoch: Epoch) -> bool:
    return epoch.number % EPOCHS_PER_ROOT == 0


def select_initial_epoch(network: Network, previous: Roster, candidate: Roster) -> Epoch:
    """Carry the anchor over, but advance it past every epoch change that a revoked member signed.

    After the anchor, a change with two revoked voters is refused. The catalog may still lack one that the
    members have accepted, so a committee that loses two members is replaced with a new root, as is
    one about which no member answers. So is that of a network too small to alert,
    which may never have the majority that fills its vacancies.
    """
    old_indexes, new_indexes = previous.sensor_indexes.tolist(), candidate.sensor_indexes.tolist()
    if len(old_indexes) < QUORUM_NODE_COUNT and old_indexes != new_indexes:
        return select_new_committee(previous, candidate)
    revoked_indexes = set(filter(candidate.is_revoked, range(len(candidate))))
    if revoked_indexes.isdisjoint(old_indexes):
        return previous.initial_epoch
    chain = fetch_epoch_chain(network.settings.catalog_url, previous)
    # A gateway learns of a change at once, and the catalog only with a node's next upload.
    is_confirmed = extend_chain_from_members(chain, previous, network.read_signing_key())
    kept_members = [member for member in chain.current.members if member not in revoked_indexes]
    if chain.is_forked:
        # Only the members know which branch they follow.
        return select_new_committee(
            previous, candidate, _list_running_candidates(network, previous, candidate)
        )
    # Any two keys that were valid recently can have signed a change of which only the members know.
    recent_indexes = revoked_indexes.intersection(old_indexes) | {
        index
        for index, revoked_time in previous.revocation_times.items()
        if time.time() - revoked_time < _CATALOG_LAG_S_MAX
    }
    may_lack_changes = not is_confirmed and len(recent_indexes) >= 2
    if len(chain.current.members) - len(kept_members) >= 2 or may_lack_changes:
        running_members = _list_running_candidates(network, previous, candidate)
        return select_new_committee(previous, candidate, kept_members + running_members)
    for change in reversed(chain.changes):
        if any(vote.node_index in revoked_indexes for vote in change.votes):
            return change.successor
    return previous.initial_epoch


def select_new_committee(previous: Roster, candidate: Roster, kept_members: Sequence[int] = ()) -> Epoch:
    """Return the next root epoch, with `kept_members` and the best-ranked members of `candidate`."""
    number = (_get_root_index(previous.initial_epoch) + 1) * EPOCHS_PER_ROOT
    ranking = tuple(dict.fromkeys((*kept_members, *candidate.topology.committee_ranking)))
    return Epoch(number, ranking[:COMMITTEE_SIZE])


def _list_running_candidates(network: Network, previous: Roster, candidate: Roster) -> list[int]:
    """Return those that answer, best first. Only a running majority can replace failed members."""
    running_indexes = find_running_witnesses(previous, network.read_signing_key())
    return [index for index in candidate.topology.committee_ranking if index in running_indexes]


def _list_spare_candidates(network: Network, previous: Roster, candidate: Roster) -> list[int]:
    """Return those outside the failed committee. Nodes behind a router cannot answer the server."""
    failed_members = previous.initial_epoch.members
    with contextlib.suppress(InputError):  # A reset does not need the catalog.
        failed_members = fetch_epoch_chain(network.settings.catalog_url, previous).current.members
    return [index for index in candidate.topology.committee_ranking if index not in failed_members]


def fetch_epoch_chain(catalog_url: str, roster: Roster) -> EpochChain:
    chain = EpochChain(roster)
    try:
        response = send_request(catalog_url.rstrip("/") + ROSTER_EPOCHS_PATH, None, ROSTER_BYTES_MAX)
        for change in decode_untrusted(response, list[EpochChange], "list of epoch changes"):
            chain.add_change(change)
    except (OSError, VerificationError) as error:
        raise InputError(
            f"a revocation needs the committee's history from the catalog at "
            f"{catalog_url}: {error}; start the catalog and publish again"
        ) from error
    return chain
