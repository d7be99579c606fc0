"""Builds and signs the next roster version from the registry."""

import time
from collections import ChainMap
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from msgspec.structs import asdict, replace
from nacl.signing import SigningKey

from quakemesh.administration.committee import select_epochs
from quakemesh.administration.explanation_log import renew_explanations
from quakemesh.administration.network import Network, describe_publication
from quakemesh.administration.positions import round_position
from quakemesh.administration.registry import Registry
from quakemesh.administration.roster_adoption import adopt_roster
from quakemesh.administration.roster_query import fetch_newest_roster
from quakemesh.errors import InputError
from quakemesh.protocol.alerts import COMMITTEE_SIZE, Epoch
from quakemesh.protocol.epoch_keys import get_appointed_key_ids
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.protocol.roster_header import FORMAT_VERSION, RosterTimeline

_FORMER_STATION_LIFETIME_S = 30 * 86_400


def publish_roster(
    network: Network, registry: Registry, reset_committee: bool = False, checkpoints: Sequence[Epoch] = ()
) -> int | None:
    """Replace the roster file and return its version, or return None if nothing has changed.

    A roster of an earlier release is replaced even without a change.
    `registry` must have no uncommitted enrollment: a rollback would free indexes that are already published.
    """
    previous = _read_previous_roster(network, registry)
    is_changed = reset_committee or checkpoints or registry.has_unpublished_changes()
    if previous is not None and previous.format_version >= FORMAT_VERSION and not is_changed:
        return None
    previous = catch_up_after_restore(network, registry)
    key = network.read_signing_key()
    key_chain = KeyChain(bytes(key.verify_key)) if previous is None else previous.key_chain
    version, content = _build_next_roster(
        network, registry, previous, key, key_chain, reset_committee, checkpoints
    )
    # The registry comes first, so that a disk without room for its journal publishes nothing.
    registry.record_publication(version, key_chain.current_key)
    suffix = " with a new committee" if reset_committee else ""
    suffix += f" with a checkpoint at epoch {checkpoints[-1].number}" if checkpoints else ""
    registry.log_action(describe_publication(version, key_chain) + suffix)
    network.write_roster(content)
    return version


def is_awaiting_first_committee(registry: Registry) -> bool:
    """The first version fixes the first committee, so the registrar waits for enough members to fill one."""
    if registry.get_published_version():
        return False
    members = registry.list_roster_members()
    return sum(not (member.is_gateway or member.is_revoked) for member in members) < COMMITTEE_SIZE


def publish_new_key(network: Network, registry: Registry, key: SigningKey) -> None:
    """Replace the signing key with `key`, and publish the roster version that announces it."""
    previous = catch_up_after_restore(network, registry) or network.read_roster()
    key_chain = previous.key_chain.append_key(network.read_signing_key(), bytes(key.verify_key))
    version, content = _build_next_roster(network, registry, previous, key, key_chain)
    registry.record_publication(version, key_chain.current_key)
    registry.log_action(describe_publication(version, key_chain))
    network.replace_signing_key(key, content)


def catch_up_after_restore(network: Network, registry: Registry) -> Roster | None:
    """Return the roster to continue. Until its first publication, a restored server seeks a later one."""
    previous = _read_previous_roster(network, registry)
    if previous is None or previous.version >= registry.get_version_min():
        return previous
    key = network.read_signing_key()
    with registry.release_lock():
        newest = fetch_newest_roster(previous, [key], network.settings.catalog_url)
    return continue_roster(network, registry, newest)


def continue_roster(network: Network, registry: Registry, newest: Roster) -> Roster:
    """Adopt `newest` unless the restored server has a later roster or has published. Return the result."""
    previous = network.read_roster()
    if previous.version >= registry.get_version_min():
        return previous
    base = Roster(registry.get_restored_state().roster_content, previous.network_key)
    newest = max(base, previous, newest, key=lambda roster: roster.version)
    if newest is not base:
        has_changes = registry.has_unpublished_changes()
        adopt_roster(registry, newest)
        # A change to a member that had no key in the registry was not yet one to publish.
        has_changes |= _round_positions(registry.list_roster_members()) != _round_positions(
            map(newest.get_member, range(len(newest)))
        )
        registry.record_publication(previous.version, previous.current_key, has_changes)
        registry.log_action(f"recover roster version {newest.version}, which the restore lacked")
        # The registry must have the members of a roster before the file does.
        registry.commit_changes()
    if network.read_roster().version < newest.version:
        registry.record_publication(newest.version, newest.current_key, has_changes=True)
        network.write_roster(bytes(newest.data))
    return network.read_roster()


def _build_next_roster(
    network: Network,
    registry: Registry,
    previous: Roster | None,
    key: SigningKey,
    key_chain: KeyChain,
    reset_committee: bool = False,
    checkpoints: Sequence[Epoch] = (),
) -> tuple[int, bytes]:
    predecessors = [] if previous is None else [previous]
    if previous is not None and registry.get_version_min():
        predecessors.insert(0, Roster(registry.get_restored_state().roster_content, previous.network_key))
    members = _round_positions(registry.list_roster_members())
    version_min = max(
        key_chain.roster_versions.start, registry.get_version_min(), registry.get_recovered_version() + 1
    )
    version = max(version_min, 0 if previous is None else previous.version + 1)
    build = partial(
        build_roster,
        key,
        members,
        version,
        key_chain=key_chain,
        detector_settings=registry.get_detector_settings(),
        is_shadow_mode=registry.is_shadow_mode(),
        quarantined_site_ids=tuple(sorted(registry.get_quarantined_sites())),
        renewed_explanations=renew_explanations(registry, previous, key),
        timeline=replace(
            _extend_timeline(previous, members, registry.is_shadow_mode()),
            former_indexes=_list_former_indexes(predecessors, members),
            rotation_times=_list_rotation_times(previous, key_chain),
            detection_changes=_list_detection_changes(previous, registry),
        ),
    )
    if previous is None:
        return version, build()
    _validate_successor(network, previous, members)
    build = partial(build, key_ids=dict(ChainMap(*map(get_appointed_key_ids, predecessors))))
    content = build(previous.initial_epoch, root_epochs=previous.root_epochs)
    candidate = Roster(content, previous.network_key)
    epoch, root_epochs = select_epochs(
        network, registry, predecessors, candidate, reset_committee, checkpoints
    )
    if (epoch, root_epochs) != (previous.initial_epoch, previous.root_epochs):
        content = build(epoch, root_epochs=root_epochs)
    return version, content


def _round_positions(members: Iterable[Member]) -> list[Member]:
    return [replace(member, station=round_position(member.station)) for member in members]


def _extend_timeline(previous: Roster | None, members: list[Member], is_shadow_mode: bool) -> RosterTimeline:
    now, timeline = time.time(), RosterTimeline() if previous is None else previous.timeline
    # The limit keeps the times in order if the clock was ahead at an earlier publication.
    change_times = [min(change_time, now) for change_time in timeline.mode_change_times]
    if is_shadow_mode != (len(change_times) % 2 == 1):
        change_times.append(now)
    revocations = list(timeline.revocation_times)
    moves = [move for move in timeline.former_stations if now - move[1] < _FORMER_STATION_LIFETIME_S]
    stations = [] if previous is None else previous.list_stations()
    for node_index, member in enumerate(members):
        published = stations[node_index] if node_index < len(stations) else None
        if member.is_revoked and not (previous and previous.is_revoked(node_index)):
            revocations.append((node_index, now))
        # The rounding of release 0.1's exact positions is not a move, and must not keep them published.
        if published and member.station != published and member.station != round_position(published):
            moves.append((node_index, now, round_position(published)))
    return RosterTimeline(now, tuple(revocations), tuple(change_times), tuple(moves))


def _list_rotation_times(previous: Roster | None, key_chain: KeyChain) -> tuple[tuple[int, float], ...]:
    if previous is None:
        return ()
    retired_indexes = range(len(previous.key_chain.rotations), len(key_chain.rotations))
    return (*previous.timeline.rotation_times, *((index, time.time()) for index in retired_indexes))


def _list_detection_changes(
    previous: Roster | None, registry: Registry
) -> tuple[tuple[float, tuple[str, ...], dict[str, Any]], ...]:
    if previous is None:
        return ()
    now = time.time()
    changes = [
        item for item in previous.timeline.detection_changes if now - item[0] < _FORMER_STATION_LIFETIME_S
    ]
    site_ids = tuple(sorted(previous.quarantined_site_ids ^ registry.get_quarantined_sites()))
    settings = dict(
        sorted(asdict(previous.detector_settings).items() - asdict(registry.get_detector_settings()).items())
    )
    if site_ids or settings:
        changes.append((now, site_ids, settings))
    return tuple(changes)


def _list_former_indexes(predecessors: list[Roster], members: list[Member]) -> tuple[tuple[int, int], ...]:
    """Of two predecessors, the first is the roster that was recovered after a restore."""
    pairs = [pair for roster in predecessors[-1:] for pair in roster.timeline.former_indexes]
    indexes = {member.public_key: index for index, member in enumerate(members)}
    for recovered in predecessors[:-1]:
        for former_index in range(len(recovered)):
            key = recovered.get_public_key(former_index, allow_revoked=True)
            if indexes.get(key, former_index) != former_index:
                pairs.append((indexes[key], former_index))
    return tuple(dict.fromkeys(pairs))


def _read_previous_roster(network: Network, registry: Registry) -> Roster | None:
    path, published_version = network.roster_file, registry.get_published_version()
    roster = network.read_roster() if path.exists() else None
    if (0 if roster is None else roster.version) < published_version:
        raise InputError(f"{path} is missing or older than version {published_version}; copy it from a node")
    return roster


def _validate_successor(network: Network, previous: Roster, members: list[Member]) -> None:
    for node_index in range(len(previous)):
        if (
            node_index >= len(members)
            or members[node_index].public_key != previous.get_public_key(node_index, allow_revoked=True)
            or (previous.is_revoked(node_index) and not members[node_index].is_revoked)
        ):
            raise InputError(
                f"the registry is older than {network.roster_file}, which differs in member "
                f"{previous.get_node_id(node_index)!r}; use `quakemesh network restore`"
            )
