"""The cases that the page's JavaScript port of the policy must pass too."""

import base64

import msgspec
import pytest

from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.warning.policy import AppliedState, Position
from quakemesh.warning.tables import AppliedTable, WarningTable
from support.warning_vectors import VECTORS, build_record_state


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", VECTORS["cases"])
def test_alarm_actions(name, restarts):
    warnings, applied, position = WarningTable(), AppliedTable(), Position(**VECTORS["position"])
    for step in VECTORS["cases"][name]:
        warnings.add_state(build_record_state(step["alert"], step["deadline"]), step["now"])
        state = warnings.get_state(step["alert"]["event_id"])
        actions = [
            item for item in applied.plan_actions(state, position, step["now"]) if item.kind != "report"
        ]
        assert [action.kind for action in actions] == ([step["action"]] if step["action"] else []), step
        for action in actions:
            applied.record_action(action)
        if restarts:
            content, applied = msgspec.msgpack.encode(list(applied)), AppliedTable()
            applied.add_states(msgspec.msgpack.decode(content, type=list[AppliedState]))


@pytest.mark.parametrize("case", VECTORS["intensities"])
def test_intensity(case):
    intensity = compute_area_intensity(
        base64.b64decode(case["alarm_area"]), case["latitude"], case["longitude"]
    )
    assert intensity == pytest.approx(case["intensity"], abs=0.001)
