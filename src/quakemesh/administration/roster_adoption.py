"""Brings a restored registry up to a roster that was published after its backup."""

from typing import TypeVar

import msgspec
from msgspec.structs import asdict, replace

from quakemesh.administration.positions import round_position
from quakemesh.administration.registry import Entry, Registry
from quakemesh.protocol.roster import Roster

_StructT = TypeVar("_StructT", bound=msgspec.Struct)


def adopt_roster(registry: Registry, roster: Roster, base: Roster | None = None) -> None:
    """Copy `roster` into `registry`, or only its differences from `base`, which keeps newer local changes."""
    _adopt_members(registry, roster, base)
    site_ids = registry.get_quarantined_sites()
    if base is None:
        added_ids, removed_ids = roster.quarantined_site_ids, site_ids - roster.quarantined_site_ids
    else:
        added_ids = roster.quarantined_site_ids - base.quarantined_site_ids
        removed_ids = set(base.quarantined_site_ids - roster.quarantined_site_ids)
    if not roster.lists_quarantined_sites:
        removed_ids &= {roster.get_member(node_index).station.site_id for node_index in roster.sensor_indexes}
    registry.save_quarantined_sites(site_ids - removed_ids | added_ids)
    settings = registry.get_detector_settings()
    base_settings = settings if base is None else base.detector_settings
    registry.save_detector_settings(_merge_fields(base_settings, settings, roster.detector_settings))
    if base is None or roster.is_shadow_mode != base.is_shadow_mode:
        registry.save_shadow_mode(roster.is_shadow_mode)


def _adopt_members(registry: Registry, roster: Roster, base: Roster | None) -> None:
    """A member that enrolled after the restore gives its unpublished index to the published owner."""
    published_entries = _list_entries(roster)
    owners = {(entry.node_index, entry.node_id, entry.public_key) for entry in published_entries}
    displaced_entries = [
        entry
        for entry in registry.list_entries()
        if entry.public_key is not None and (entry.node_index, entry.node_id, entry.public_key) not in owners
    ]
    for entry in displaced_entries:
        registry.save_entry(replace(entry, public_key=None, node_index=None, invitation=None))
    base_entries = {} if base is None else {entry.node_id: entry for entry in _list_entries(base)}
    for entry in published_entries:
        known = registry.find_by_id(entry.node_id) or entry
        if (base_entry := base_entries.get(entry.node_id)) == entry:
            continue
        if base_entry is not None:
            is_unmoved = round_position(known.station) == base_entry.station
            entry = _merge_fields(
                base_entry, replace(known, station=base_entry.station) if is_unmoved else known, entry
            )
        station = known.station if round_position(known.station) == entry.station else entry.station
        registry.save_entry(replace(entry, station=station, is_revoked=known.is_revoked or entry.is_revoked))
    published_ids = {entry.node_id for entry in published_entries}
    published_keys = {entry.public_key for entry in published_entries}
    for entry in displaced_entries:
        if entry.node_id not in published_ids and entry.public_key not in published_keys:
            registry.save_entry(replace(entry, node_index=registry.get_next_index()))


def _merge_fields(base: _StructT, local: _StructT, published: _StructT) -> _StructT:
    """Return `published` with the fields in which `local` differs from `base`."""
    return replace(published, **dict(asdict(local).items() - asdict(base).items()))


def _list_entries(roster: Roster) -> list[Entry]:
    return [
        replace(msgspec.convert(roster.get_member(index), Entry, from_attributes=True), node_index=index)
        for index in range(len(roster))
    ]
