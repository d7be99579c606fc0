"""Builds rosters and signed values with keys that the test holds."""

from functools import cache

from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.protocol import wire
from quakemesh.protocol.alerts import (
    Alert,
    Ballot,
    Certificate,
    Epoch,
    EpochChange,
    LinkBatch,
    LinkCertificate,
)
from quakemesh.protocol.picks import sign_pick
from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.protocol.versions import compute_next_version
from quakemesh.protocol.votes import NULL_BALLOT, sign_vote
from quakemesh.seismology.types import Solution, Station, Trigger

NOW = 1_800_000_000.0
BALLOT = Ballot(1, 0, 1)
INITIAL_EPOCH = Epoch(0, (0, 1, 2, 3, 4))
NETWORK_SIGNING_KEY = SigningKey(b"n" * 32)
NETWORK_KEY = bytes(NETWORK_SIGNING_KEY.verify_key)


@cache
def derive_key(node_index):
    return SigningKey(node_index.to_bytes(32))


def build_member(index, latitude=None, longitude=None, site_id=None, **fields):
    """The default position is on a grid with four columns and a spacing of about 1 km."""
    station = Station(
        f"node-{index}",
        site_id or f"site-{index}",
        37.8 + 0.01 * (index // 4) if latitude is None else latitude,
        -122.2 + 0.01 * (index % 4) if longitude is None else longitude,
        0.0,
    )
    return Member(station, bytes(derive_key(index).verify_key), ("127.0.0.1", 1024 + index), **fields)


def build_members(count=12, revoked=()):
    return [build_member(index, is_revoked=index in revoked) for index in range(count)]


def sign_roster(members, initial_epoch=INITIAL_EPOCH, **options):
    data = build_roster(NETWORK_SIGNING_KEY, members, initial_epoch=initial_epoch, **options)
    return Roster(data, NETWORK_KEY)


def build_solution(origin_time=NOW - 2, **fields):
    return replace(Solution(origin_time, 37.8, -122.2, 8.0, 6.0, 1.0, 2.0, 0.3, 40), **fields)


def sign_evidence(nodes=(5, 6, 7, 8), arrival_time=NOW, get_key=derive_key):
    return tuple(sign_pick(get_key(node), node, 1000, Trigger(arrival_time, 0.2, 0.9)) for node in nodes)


def build_alert(event_id="a", revision=1, status="active", evidence=None, **fields):
    """The alert is issued at the arrival time of `evidence`, 2 s after the origin time."""
    evidence = sign_evidence() if evidence is None else evidence
    arrival_time = evidence[0].arrival_time if evidence else NOW
    version = 0
    for _ in range(revision):
        version = compute_next_version(version, status)
    solution = build_solution(arrival_time - 2)
    return replace(Alert(event_id, version, status, round(arrival_time * 1000), solution, evidence), **fields)


def sign_votes(epoch, value, voters=None, ballot=BALLOT, get_key=derive_key):
    voters = epoch.members[: epoch.majority] if voters is None else voters
    return tuple(sign_vote(get_key(voter), voter, epoch, ballot, value) for voter in voters)


def sign_certificate(alert, epoch=INITIAL_EPOCH, voters=None, get_key=derive_key):
    return Certificate(alert, epoch, BALLOT, sign_votes(epoch, alert, voters, get_key=get_key))


def sign_links(*groups, issued_time=NOW + 3600, epoch=INITIAL_EPOCH, voters=None, get_key=derive_key):
    batch = LinkBatch(round(issued_time * 1000), groups)
    return LinkCertificate(batch, epoch, sign_votes(epoch, batch, voters, NULL_BALLOT, get_key))


def sign_epoch_change(epoch, successor, voters=None, ballot=BALLOT, get_key=derive_key, key_ids=b""):
    value = (successor, key_ids) if key_ids else successor
    return EpochChange(successor, ballot, sign_votes(epoch, value, voters, ballot, get_key), key_ids)


def build_epoch_history(epoch, spare, change_count, get_key=derive_key):
    """Each change replaces the oldest member with the spare node, so the members repeat every six changes."""
    changes = []
    for _ in range(change_count):
        successor, spare = Epoch(epoch.number + 1, (*epoch.members[1:], spare)), epoch.members[0]
        changes.append(sign_epoch_change(epoch, successor, epoch.members[1:4], get_key=get_key))
        epoch = successor
    return changes


@cache
def derive_link_key(key, peer_key):
    return wire.derive_link_key(key.to_curve25519_private_key(), bytes(peer_key.verify_key))


def encode_datagram(sender, receiver, message, counter=1, key=None):
    """The datagram asks for an acknowledgement. `key` replaces the key of `sender`."""
    link_key = derive_link_key(key or derive_key(sender), derive_key(receiver))
    return wire.encode_datagram(link_key, wire.Header(sender, counter, needs_ack=True), message)
