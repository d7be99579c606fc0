import math

from hypothesis import given
from hypothesis import strategies as st

from quakemesh.protocol.explanations import Explanation, sign_explanation
from quakemesh.warning.policy import AppliedState
from quakemesh.warning.state import AlertVersion, WarningState, merge_states
from quakemesh.warning.tables import AppliedTable, WarningTable
from support.protocol.signing import NETWORK_SIGNING_KEY, build_alert, sign_certificate

CERTIFICATES = [
    sign_certificate(build_alert(event_id, revision, status), voters=voters)
    for event_id in "abc"
    for revision, status in ((1, "active"), (2, "active"), (1, "merged"), (1, "cancelled"))
    for voters in ((0, 1, 2), (2, 3, 4))
]
EXPLANATIONS = [
    sign_explanation(NETWORK_SIGNING_KEY, Explanation("a", issued_time_ms, {"en": text}))
    for issued_time_ms, text in ((1, "Thunder."), (1, "A truck."), (2, "Thunder."), (3, "A blast."))
]

versions = st.builds(
    AlertVersion, st.sampled_from(CERTIFICATES), st.sampled_from([-math.inf, 10.0, 10.1]), st.booleans()
)
states = st.builds(
    WarningState,
    st.sampled_from("abc"),
    st.lists(versions, min_size=1, unique_by=lambda item: item.alert.event_id).map(
        lambda items: tuple(sorted(items, key=lambda item: item.alert.event_id))
    ),
    st.none() | st.sampled_from(EXPLANATIONS),
)


@given(states, states, states)
def test_merge_is_commutative_associative_and_idempotent(a, b, c):
    assert merge_states(a, b) == merge_states(b, a)
    assert merge_states(merge_states(a, b), c) == merge_states(a, merge_states(b, c))
    assert merge_states(a, a) == a


@given(states, states)
def test_merge_keeps_the_newest_version_of_each_id(a, b):
    merged = merge_states(a, b)
    for version in (*a.versions, *b.versions):
        (newest,) = (item for item in merged.versions if item.alert.event_id == version.alert.event_id)
        assert newest.alert.version >= version.alert.version
        if (newest.alert.version, newest.is_released) == (version.alert.version, version.is_released):
            assert newest.deadline >= version.deadline


def test_only_a_later_explanation_with_new_texts_is_planned():
    warnings, applied, texts = WarningTable(), AppliedTable(), []
    assert warnings.add_explanation(EXPLANATIONS[0], 0.0) is None
    warnings.add_version(AlertVersion(CERTIFICATES[0]), 0.0)
    for index in (0, 0, 2, 3, 0):
        warnings.add_explanation(EXPLANATIONS[index], 0.0)
        for action in applied.plan_actions(warnings.get_state("a"), None, 0.0):
            applied.record_action(action)
            if action.kind == "explain":
                texts.append(action.state.explanation.explanation.get_text("en"))
    assert texts == ["Thunder.", "A blast."]


def test_applied_table_evicts_the_least_recently_used_record():
    applied = AppliedTable(event_count_max=2)
    applied.add_states(AppliedState(event_id, frozenset(event_id)) for event_id in "abc")
    assert [state.warning_id for state in applied] == ["b", "c"]
