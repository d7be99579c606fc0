"""What a member's runtime learns about the expiry of each version."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.versions import compute_next_version
from quakemesh.warning.policy import AppliedState, Position, plan_actions
from support.protocol.signing import (
    NOW,
    build_alert,
    build_members,
    derive_key,
    encode_datagram,
    sign_certificate,
    sign_roster,
)

RECEIVER, SENDER = 9, 10
ROSTER = sign_roster(build_members(12))


@pytest.fixture
def node():
    node = MeshNode(ROSTER, RECEIVER, derive_key(RECEIVER), seed=1)
    node.start(Instant(0.0, NOW))
    return node


def announce_alert(node, alert, now, counter=1, is_expired=False):
    # A node whose timers have not run takes that for a pause.
    while (deadline := node.get_next_deadline()) < now.monotonic:
        node.run_timers(Instant(deadline, NOW + deadline))
    age_ms = 60_000 if is_expired else round(max(0, NOW + now.monotonic - alert.expiry_time + 30) * 1000)
    announcement = Announcement(Role.MEMBER, sign_certificate(alert), age_ms)
    payload = encode_datagram(SENDER, RECEIVER, announcement, counter)
    return node.receive_datagram(payload, ROSTER.get_address(SENDER), now)


@pytest.mark.parametrize(
    ("age_s", "clock_step_s", "is_reported_expired"),
    [(45, 0, True), (45, 0, False), (45, -30, True), (22, 3600, False), (22, 0, True)],
    ids=["late", "buffered", "late after a step back", "live after a step forward", "wrong sender"],
)
def test_update_of_a_warning_that_started_late_has_the_deadline_of_its_picks(
    node, age_s, clock_step_s, is_reported_expired
):
    first = build_alert()
    announce_alert(node, first, Instant(20.0, NOW + 20))
    update = build_alert(version=compute_next_version(first.version, "active"))
    now = Instant(age_s, NOW + age_s + clock_step_s)
    (delivery,) = announce_alert(node, update, now, 2, is_reported_expired).deliveries
    assert delivery.deadline == pytest.approx(update.expiry_time - NOW)


def test_cancellation_of_an_earlier_boots_warning_reaches_the_runtime(node):
    cancellation = build_alert(version=compute_next_version(0, "cancelled"), status="cancelled")
    effects = announce_alert(node, cancellation, Instant(60.0, NOW + 60), is_expired=True)
    assert effects.deliveries == []
    assert [state.latest.alert for state in effects.warnings] == [cancellation]


@pytest.mark.parametrize(("age_s", "expected_action"), [(22, "sound"), (31, "report")])
def test_alarm_follows_the_deadline_from_the_mesh(node, age_s, expected_action):
    first = build_alert()
    announce_alert(node, first, Instant(20.0, NOW + 20))
    update = build_alert(version=compute_next_version(first.version, "active"))
    (state,) = announce_alert(node, update, Instant(age_s, NOW + age_s), 2).warnings
    position = Position(first.solution.latitude, first.solution.longitude)
    assert plan_actions(state, AppliedState(), position, age_s)[0].kind == expected_action


def test_stored_cancellation_reaches_the_runtime_without_any_peer(node):
    cancellation = sign_certificate(build_alert(status="cancelled"))
    (state,) = node.restore_certificates([cancellation], Instant(0.0, NOW)).warnings
    assert state.is_cancelled


def test_update_that_was_issued_after_its_expiry_is_expired_on_a_slow_clock(node):
    first = build_alert()
    announce_alert(node, first, Instant(1.0, NOW + 1))
    version, issued_time_ms = (
        compute_next_version(first.version, "active"),
        round(first.expiry_time + 1) * 1000,
    )
    update = replace(first, version=version, issued_time_ms=issued_time_ms, linked_event_ids=("other",))
    (delivery,) = announce_alert(node, update, Instant(2.0, NOW + 2), 2).deliveries
    assert delivery.deadline < 2.0
