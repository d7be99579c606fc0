"""The cases that the warning policy and the page's port of it must both pass."""

import base64
import json
import math
from pathlib import Path

from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.warning.state import AlertVersion, WarningState
from support.protocol.signing import BALLOT, INITIAL_EPOCH, build_solution

VECTORS = json.loads((Path(__file__).parents[1] / "tests/warning/vectors.json").read_text())


def build_record_state(record, deadline):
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
