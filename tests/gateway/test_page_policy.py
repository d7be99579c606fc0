"""The page's port of the warning policy, run in Chromium and compared with the Python package."""

import base64
import json
import random

import msgspec
import numpy as np
import pytest

from quakemesh.gateway.frames import AlertFrames
from quakemesh.seismology.alarm_area import build_zone, compute_area_intensity, merge_areas
from quakemesh.simulation.cluster.residents import _decode_alert
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import AppliedState, Position, apply_action, merge_applied_states, plan_actions
from quakemesh.warning.state import merge_states
from support.browser import page  # noqa: F401
from support.gateway.network import LATITUDE, LONGITUDE, build_state
from support.warning_vectors import VECTORS, build_record_state

RUN_CASES = """async (input) => {
  const { executeAction, mergeAlert, restoreWarning } = await import("./warnings.js");
  const { cases, position: { alarm_intensity: alarmIntensity, ...position }, restarts } = JSON.parse(input);
  return JSON.stringify(cases.map((steps) => {
    let warnings = [];
    return steps.map(({ now, alert, deadline }) => {
      const warning = mergeAlert(warnings, { ...alert, deadline }, "gateway");
      const action = executeAction(warnings, warning, { ...position, alarmIntensity }, now);
      if (restarts) warnings = JSON.parse(JSON.stringify(warnings)).map(restoreWarning);
      return action?.kind ?? null;
    });
  }));
}"""
COMPUTE_INTENSITIES = """async (cases) => {
  const { computeAreaIntensity } = await import("./policy.js");
  return cases.map((item) => computeAreaIntensity(item.alarm_area, item));
}"""
UNPACK_ALERT = 'async (values) => (await import("./packed.js")).unpackAlert(values)'
LIST_ALARMS = """async ([alert, positions]) => {
  const { recordAlert } = await import("./alarms.js");
  const settings = await (await fetch("settings.json")).json();
  return positions.map(([latitude, longitude]) =>
    recordAlert([], { ...alert, deadline: 1 }, { now: 0, position: { latitude, longitude }, settings }));
}"""


async def run_cases(page, cases, restarts=False):  # noqa: F811
    arguments = {"cases": cases, "position": VECTORS["position"], "restarts": restarts}
    return json.loads(await page.evaluate(RUN_CASES, json.dumps(arguments)))


def draw_area(rng):
    zones = [
        build_zone(
            LATITUDE + rng.uniform(-0.5, 0.5),
            LONGITUDE + rng.uniform(-0.5, 0.5),
            rng.uniform(3, 9) - np.cumsum([rng.uniform(0, 0.7) for _ in range(14)]),
        )
        for _ in range(rng.randint(1, 3))
    ]
    return merge_areas(*zones)


def draw_steps(rng):
    """Return versions of four IDs, each of which can be lost, repeated, late or expired."""
    alerts, origin_times = [], {event_id: rng.choice([0, 1, 8, 16]) for event_id in "abcd"}
    for version in range(1, 10):
        event_id = rng.choice("abcd")
        linked_ids = rng.sample(sorted(set("abcd") - {event_id}), rng.choice([0, 0, 1]))
        alerts.append(
            {
                "event_id": event_id,
                "version": version,
                "status": rng.choices(["active", "merged", "cancelled"], [6, 1, 1])[0],
                "drill": False,
                "related_ids": linked_ids + rng.choice([[], ["a"]]),
                "linked_ids": linked_ids,
                "origin_time": origin_times[event_id],
                "issued_time": 12 * version,
                "alarm_area": base64.b64encode(draw_area(rng)).decode(),
            }
        )
    arrivals = sorted(rng.choices(alerts, k=12), key=lambda alert: alert["version"] + rng.gauss(0, 2))
    return [
        {"now": 10 * index, "alert": alert, "deadline": rng.choice([None, 10 * index + 25, 10 * index + 25])}
        for index, alert in enumerate(arrivals)
    ]


def plan_python_actions(steps):
    """The page groups the IDs that the gateway relates, which a `WarningTable` would estimate itself."""
    groups, kinds = {}, []
    for step in steps:
        state, applied = build_record_state(step["alert"], step["deadline"]), AppliedState()
        event_ids = state.event_ids.union(step["alert"]["related_ids"])
        for known_ids in [item for item in groups if item & event_ids]:
            known_state, known_applied = groups.pop(known_ids)
            state, applied = merge_states(state, known_state), merge_applied_states(applied, known_applied)
            event_ids |= known_ids
        actions = plan_actions(state, applied, Position(**VECTORS["position"]), step["now"])
        action = next((item for item in actions if item.kind != "report"), None)
        groups[event_ids] = state, apply_action(applied, action) if action else applied
        kinds.append(action and action.kind)
    return kinds


@pytest.mark.parametrize("restarts", [False, True])
async def test_alarm_actions_of_the_vectors(page, gateway, restarts):  # noqa: F811
    await page.goto(gateway.url)
    cases = VECTORS["cases"]
    results = dict(zip(cases, await run_cases(page, list(cases.values()), restarts), strict=True))
    assert results == {name: [step["action"] for step in steps] for name, steps in cases.items()}


async def test_random_versions_give_the_actions_of_the_python_policy(page, gateway):  # noqa: F811
    await page.goto(gateway.url)
    cases = [draw_steps(random.Random(seed)) for seed in range(400)]
    expected = list(map(plan_python_actions, cases))
    assert {kind for kinds in expected for kind in kinds} == {None, "sound", "update", "cancel"}
    assert await run_cases(page, cases) == expected


async def test_intensities_of_the_vectors_and_of_random_areas(page, gateway):  # noqa: F811
    rng, cases = random.Random(0), list(VECTORS["intensities"])
    for _ in range(200):
        area, radius_km = draw_area(rng), rng.choice([0, 3.5])
        latitude, longitude = (
            value + rng.gauss(0, 10 ** rng.uniform(-1, 1)) for value in (LATITUDE, LONGITUDE)
        )
        cases.append(
            {
                "alarm_area": base64.b64encode(area).decode(),
                "latitude": latitude,
                "longitude": longitude,
                "radiusKm": radius_km,
                "intensity": float(compute_area_intensity(area, latitude, longitude, radius_km)),
            }
        )
    await page.goto(gateway.url)
    expected = pytest.approx([case["intensity"] for case in cases], abs=0.001)
    assert await page.evaluate(COMPUTE_INTENSITIES, cases) == expected


async def test_simulated_residents_are_alarmed_where_the_page_sounds(page, network, gateway):  # noqa: F811
    await page.goto(gateway.url)
    state = build_state(network.issue_alert(magnitude=5.5))
    data = AlertFrames(state, *state.versions).get_frame("packed", get_uptime_s()).partition(b"data: ")[2]
    positions = np.random.default_rng(0).normal([LATITUDE, LONGITUDE], 0.4, (500, 2))
    expected = _decode_alert(data).apply_page_rule(positions).tolist()
    assert 50 < sum(expected) < 450
    alert = await page.evaluate(UNPACK_ALERT, msgspec.json.decode(data))
    assert await page.evaluate(LIST_ALARMS, [alert, positions.tolist()]) == expected


@pytest.mark.parametrize("fields", [{}, {"drill": True, "status": "cancelled", "linked_event_ids": ("b",)}])
async def test_page_unpacks_the_compact_record(page, network, gateway, fields):  # noqa: F811
    await page.goto(gateway.url)
    state = build_state(network.issue_alert(age_s=3.3, **fields))
    frames, now = AlertFrames(state, *state.versions), get_uptime_s()
    packed, compact = (frames.get_frame(name, now).partition(b"data: ")[2] for name in ("packed", "compact"))
    expected = msgspec.json.decode(compact)
    expected["profile"] = [row[:3] for row in expected["profile"]]
    assert await page.evaluate(UNPACK_ALERT, msgspec.json.decode(packed)) == expected
    assert len(packed) < len(compact) / 2
