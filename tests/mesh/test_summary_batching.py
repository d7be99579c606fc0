"""How long summaries wait for a slow associator."""

import pytest

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.summary_pacer import SummaryPacer
from quakemesh.protocol.messages import Ack

PEER = 1


def build_pacer(backlog_s):
    clock = Clock()
    detector = FailureDetector(0, clock)
    detector.record_round_trip(PEER, 0.0, Ack(1, 0, backlog_ms=round(backlog_s * 1000)))
    return SummaryPacer(clock, detector, PhaseTracker(clock, lambda: False)), clock


def test_summary_for_a_fast_associator_does_not_wait():
    pacer, _ = build_pacer(backlog_s=0.08)
    pacer.add_weight(1)
    assert pacer.try_start_summary(PEER) == 0


def test_new_picks_shorten_the_wait_of_the_current_summary_only():
    pacer, clock = build_pacer(backlog_s=0.4)
    pacer.add_weight(1)
    assert pacer.try_start_summary(PEER) == pytest.approx(0.3)
    clock.advance(Instant(0.1, 0.1))
    assert pacer.try_start_summary(PEER) == pytest.approx(0.2)
    pacer.add_weight(14)
    assert pacer.try_start_summary(PEER) == 0
    pacer.add_weight(1)
    assert pacer.try_start_summary(PEER) == pytest.approx(0.3)
