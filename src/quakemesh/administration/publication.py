"""Builds and signs the next roster version from the registry."""

from functools import partial

from quakemesh.administration.committee import select_initial_epoch, select_new_committee
from quakemesh.administration.network import Network
from quakemesh.administration.registry import Registry
from quakemesh.errors import InputError
from quakemesh.protocol.roster import Member, Roster, build_roster, read_roster


def publish_roster(network: Network, registry: Registry, reset_committee: bool = False) -> int | None:
    """Replace the roster file and return its version, or return None if no member has changed.

    `registry` must have no uncommitted changes: a rollback would free indexes that are already published.
    """
    previous = _read_previous_roster(network, registry)
    if previous is not None and not (reset_committee or registry.has_unpublished_changes()):
        return None
    members = registry.list_roster_members()
    if previous is None:
        version, content = 1, build_roster(network.read_signing_key(), members)
    else:
        _validate_successor(network, previous, members)
        version, content = previous.version + 1, _build_successor(network, previous, members, reset_committee)
    network.write_roster(content)
    registry.record_publication(version)
    registry.log_action(f"publish roster version {version}")
    return version


def _build_successor(
    network: Network, previous: Roster, members: list[Member], reset_committee: bool
) -> bytes:
    build = partial(build_roster, network.read_signing_key(), members, previous.version + 1)
    catalog_url = network.settings.catalog_url
    if reset_committee:
        return build(select_new_committee(catalog_url, previous, Roster(build(), previous.network_key)))
    return build(select_initial_epoch(catalog_url, previous, members))


def _read_previous_roster(network: Network, registry: Registry) -> Roster | None:
    """The file is one version ahead of the registry if a publication was interrupted before its commit."""
    path, published_version = network.roster_file, registry.get_published_version()
    roster = read_roster(path, network.settings.network_key) if path.exists() else None
    if (0 if roster is None else roster.version) < published_version:
        raise InputError(f"{path} is missing or older than version {published_version}; copy it from a node")
    return roster


def _validate_successor(network: Network, previous: Roster, members: list[Member]) -> None:
    for node_index in range(len(previous)):
        published = previous.get_member(node_index)
        if (
            node_index >= len(members)
            or members[node_index].public_key != published.public_key
            or (published.is_revoked and not members[node_index].is_revoked)
        ):
            raise InputError(
                f"the registry is older than {network.roster_file}, which differs in member "
                f"{published.station.node_id!r}; use `quakemesh network restore`"
            )
