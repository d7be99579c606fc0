"""When a node sheds load after a warning."""

from types import SimpleNamespace

import pytest

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.phase import Phase, PhaseTracker


@pytest.mark.parametrize(("is_network_small", "expected"), [(True, Phase.DETECTING), (False, Phase.WARNED)])
def test_only_a_small_network_treats_picks_after_a_warning_as_urgent(is_network_small, expected):
    phase = PhaseTracker(Clock(), lambda: is_network_small)
    phase.record_warning(SimpleNamespace(evidence=[SimpleNamespace(arrival_time=0.0)]))
    phase.record_pick()
    assert phase.current is expected
