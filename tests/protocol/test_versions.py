import itertools

from hypothesis import given
from hypothesis import strategies as st

from quakemesh.protocol.alerts import Ballot, Epoch
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.versions import compute_issuer_id, compute_next_version, is_valid_version

ISSUER_IDS = st.integers(0, 10**9 - 1)
ISSUER_SEQUENCES = st.lists(ISSUER_IDS, min_size=1)


def list_versions(status, issuer_ids):
    versions = [0]
    for issuer_id in issuer_ids:
        versions.append(compute_next_version(versions[-1], status, issuer_id))
    return versions[1:]


@given(st.sampled_from(["active", "merged", "cancelled"]), ISSUER_SEQUENCES)
def test_versions_increase_whoever_issues_them(status, issuer_ids):
    versions = list_versions(status, issuer_ids)
    assert versions == sorted(set(versions))
    assert all(is_valid_version(version, status, emergency=False) for version in versions)
    assert versions[-1] < 2**53


@given(ISSUER_SEQUENCES, ISSUER_SEQUENCES, ISSUER_IDS)
def test_cancellation_outranks_concurrent_merges_which_outrank_concurrent_updates(first, second, third):
    updates, merges = list_versions("active", first), list_versions("merged", second)
    assert updates[-1] < merges[0] <= merges[-1] < compute_next_version(0, "cancelled", third)


def test_linking_version_outranks_unseen_updates_and_cannot_exhaust_the_revisions():
    updates = list_versions("active", [10**9 - 1] * 60)
    version = compute_next_version(updates[0], "active", adds_links=True)
    assert version > updates[-1]
    for _ in range(1000):
        version = compute_next_version(version, "active", adds_links=True)
    assert is_valid_version(version, "active", emergency=True)


def test_concurrent_leaders_issue_different_versions():
    epochs = [Epoch(0, (0, 1, 2)), Epoch(1, (0, 1, 2)), Epoch(0, (0, 1, 2), True), Epoch(0, (0, 1, 3), True)]
    ballots = [Ballot(*fields) for fields in itertools.product(range(4), repeat=3)]
    issuer_ids = itertools.starmap(compute_issuer_id, itertools.product(epochs, ballots))
    assert len({compute_next_version(0, "active", issuer_id) for issuer_id in issuer_ids}) == 4 * 4**3


@given(st.integers(0, 2**43), st.integers(1, 2**40), ISSUER_IDS, ISSUER_IDS)
def test_event_ids_sort_by_creation_time(time_ms, interval_ms, first_bits, second_bits):
    later_id = build_event_id((time_ms + interval_ms) / 1000, second_bits)
    assert build_event_id(time_ms / 1000, first_bits) < later_id
