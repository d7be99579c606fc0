"""Brings a restored registry up to a roster that was published after its backup."""

from typing import TypeVar

import msgspec
from msgspec.structs import asdict, replace

from quakemesh.administration.positions import round_position
from quakemesh.administration.quarantine import find_lost_quorum
from quakemesh.administration.registry import Entry, Registry, RestoredState, build_gateway_station
from quakemesh.protocol.roster import Roster

_StructT = TypeVar("_StructT", bound=msgspec.Struct)


def record_restored_state(registry: Registry, roster: Roster) -> None:
    """Later changes to `registry` take precedence over the rosters that it adopts."""
    state = RestoredState(
        bytes(roster.data),
        {entry.node_id: entry for entry in registry.list_entries()},
        registry.get_quarantined_sites(),
        registry.get_detector_settings(),
        was_published_live=not registry.is_shadow_mode(),
    )
    registry.save_mode_selected(False)
    registry.save_restored_state(state, roster.version)


def adopt_roster(registry: Registry, roster: Roster) -> None:
    """Copy `roster` into `registry`, and keep the changes since `record_restored_state`."""
    base = registry.get_restored_state()
    entries = _list_entries(roster, base)
    _adopt_members(registry, entries, base)
    state = _build_state(roster, entries, base)
    _adopt_detection_state(registry, roster, base, state)
    registry.save_restored_state(replace(state, was_published_live=not roster.is_shadow_mode), roster.version)


def adopt_superseded_roster(registry: Registry, roster: Roster) -> str:
    """Copy a roster that the restored server has published over, and describe the result.

    A published index keeps its owner, so a recovered member gets the next free one. A returning node must
    not silence the network, so shadow mode and quarantines that leave no quorum are omitted.
    """
    base, changed_ids = registry.get_restored_state(), []
    entries = _list_entries(roster, base)
    for entry in entries:
        known = registry.find_by_key(entry.public_key or b"") or registry.find_by_id(entry.node_id)
        if known is None:
            merged = replace(entry, node_index=registry.get_next_index())
        elif known.public_key not in (None, entry.public_key):
            continue  # The member has enrolled again with a new key.
        elif known.node_id != entry.node_id:
            merged = replace(known, is_revoked=known.is_revoked or entry.is_revoked)
        else:
            node_index = registry.get_next_index() if known.node_index is None else known.node_index
            merged = _merge_entry(base, known, replace(entry, node_index=node_index))
        if known is None or replace(merged, invitation=known.invitation) != known:
            registry.save_entry(merged)
            changed_ids.append(merged.node_id)
    notes = [f"changed members: {', '.join(changed_ids) or 'none'}"]
    owners = {(entry.node_index, entry.public_key) for entry in registry.list_entries()}
    if any((entry.node_index, entry.public_key) not in owners for entry in entries if not entry.is_gateway):
        # The members' epochs may name indexes that have other keys now.
        registry.save_reset_pending(True)
        notes.append("reset the committee")
    site_ids, was_shadow_mode = registry.get_quarantined_sites(), registry.is_shadow_mode()
    state = _build_state(roster, entries, base)
    _adopt_detection_state(registry, roster, base, state)
    omissions = []
    if (added_ids := registry.get_quarantined_sites() - site_ids) and find_lost_quorum(registry, added_ids):
        registry.save_quarantined_sites(registry.get_quarantined_sites() - added_ids)
        omissions.append(f"quarantine {', '.join(sorted(added_ids))}")
    if base.was_published_live and roster.is_shadow_mode and not registry.is_mode_selected():
        registry.save_shadow_mode(False)
        omissions.append("shadow mode")
    if registry.is_shadow_mode() != was_shadow_mode:
        notes.append(f"switch to {'live' if was_shadow_mode else 'shadow'} mode")
    if omissions:
        notes.append(f"not repeated: {'; '.join(omissions)}")
    registry.save_restored_state(state, roster.version, skips_versions=False)
    return "; ".join(notes)


def _build_state(roster: Roster, entries: list[Entry], base: RestoredState) -> RestoredState:
    site_ids = set(roster.quarantined_site_ids)
    if not roster.lists_quarantined_sites:
        active_site_ids = {entry.station.site_id for entry in entries if entry.is_active_node}
        site_ids |= base.quarantined_site_ids - active_site_ids
    return RestoredState(
        bytes(roster.data),
        base.entries | {entry.node_id: entry for entry in entries},
        site_ids,
        roster.detector_settings,
        base.was_published_live,
    )


def _adopt_detection_state(
    registry: Registry, roster: Roster, base: RestoredState, state: RestoredState
) -> None:
    """Copy the quarantines, settings and mode, except those that changed since the restore."""
    site_ids = registry.get_quarantined_sites()
    added_ids, released_ids = site_ids - base.quarantined_site_ids, base.quarantined_site_ids - site_ids
    registry.save_quarantined_sites(state.quarantined_site_ids - released_ids | added_ids)
    registry.save_detector_settings(
        _merge_fields(base.detector_settings, registry.get_detector_settings(), state.detector_settings)
    )
    if not registry.is_mode_selected():
        registry.save_shadow_mode(roster.is_shadow_mode)


def _adopt_members(registry: Registry, published_entries: list[Entry], base: RestoredState) -> None:
    """A member that enrolled after the restore gives its unpublished index to the published owner."""
    owners = {(entry.node_index, entry.node_id, entry.public_key) for entry in published_entries}
    displaced_entries = [
        entry
        for entry in registry.list_entries()
        if entry.public_key is not None and (entry.node_index, entry.node_id, entry.public_key) not in owners
    ]
    for entry in displaced_entries:
        registry.save_entry(replace(entry, public_key=None, node_index=None, invitation=None))
    for entry in published_entries:
        registry.save_entry(_merge_entry(base, registry.find_by_id(entry.node_id) or entry, entry))
    published_ids = {entry.node_id for entry in published_entries}
    published_keys = {entry.public_key for entry in published_entries}
    for entry in displaced_entries:
        if entry.node_id not in published_ids and entry.public_key not in published_keys:
            registry.save_entry(replace(entry, node_index=registry.get_next_index()))


def _merge_entry(base: RestoredState, known: Entry, published: Entry) -> Entry:
    return replace(
        _merge_fields(base.entries.get(known.node_id, known), known, published),
        public_key=published.public_key,
        node_index=published.node_index,
        is_revoked=known.is_revoked or published.is_revoked,
    )


def _merge_fields(base: _StructT, local: _StructT, published: _StructT) -> _StructT:
    """Return `published` with the fields in which `local` differs from `base`."""
    return replace(published, **dict(asdict(local).items() - asdict(base).items()))


def _list_entries(roster: Roster, base: RestoredState) -> list[Entry]:
    """A member that has not moved keeps its exact position."""
    entries = []
    for node_index in range(len(roster)):
        entry = msgspec.convert(roster.get_member(node_index), Entry, from_attributes=True)
        exact_station = base.entries.get(entry.node_id, entry).station
        station = exact_station if round_position(exact_station) == entry.station else entry.station
        # A roster does not record the kind of a revoked member.
        is_gateway = entry.is_gateway or (
            entry.is_revoked and station == build_gateway_station(entry.node_id)
        )
        entries.append(replace(entry, station=station, node_index=node_index, is_gateway=is_gateway))
    return entries
