"""The cases that the page's JavaScript port of the policy must pass too."""

import base64
import json
import math
from pathlib import Path

import msgspec
import pytest

from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.warning.policy import AppliedState, Position
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import AppliedTable, WarningTable
from support.protocol.signing import BALLOT, INITIAL_EPOCH, build_solution

VECTORS = json.loads(Path(__file__).with_name("vectors.json").read_text())


def build_state(record, deadline):
    alert = Alert(
        record["event_id"],
        record["version"],
        record["status"],
        round(1000 * record["issued_time"]),
        build_solution(record["origin_time"]),
        (),
        tuple(record["linked_ids"]),
        drill=record["drill"],
        alarm_area=base64.b64decode(record["alarm_area"]),
    )
    version = AlertVersion(Certificate(alert, INITIAL_EPOCH, BALLOT, ()), deadline or -math.inf)
    return WarningState(min([alert.event_id, *record["related_ids"]]), (version,))


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", VECTORS["cases"])
def test_alarm_actions(name, restarts):
    warnings, applied, position = WarningTable(), AppliedTable(), Position(**VECTORS["position"])
    for step in VECTORS["cases"][name]:
        warnings.add_state(build_state(step["alert"], step["deadline"]), step["now"])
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
