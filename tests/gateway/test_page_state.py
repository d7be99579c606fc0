"""The page's pure modules, run in Chromium on generated sequences of events and compared with a model."""

import base64
import copy
import json
import random
from dataclasses import dataclass

import numpy as np
import pytest

from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from support.browser import page  # noqa: F401

START_TIME = 1_800_000_000
ARRIVAL_DELAY_S = 15

RUN_SEQUENCES = """async (sequences) => {
  const { recordAlert, recordDismissals, recordExplanation } = await import("./alarms.js");
  const { getLatestAlert } = await import("./policy.js");
  const { restoreWarning } = await import("./warnings.js");
  const { selectAlarm, selectCards, selectDismissedAlarms } = await import("./selectors.js");
  const describe = (warning) => {
    const { event_id, status } = getLatestAlert(warning);
    return { index: parseInt(event_id), status, explanation: warning.explanation?.texts.en ?? null };
  };
  const describeDelivery = ({ event_id }) =>
    ({ clockOffsetS: 0, isOffsetConfirmed: true, source: event_id.endsWith("a") ? "primary" : event_id });
  const settings = { alarm_intensity: 4, notice_intensity: 2 };
  return JSON.stringify(JSON.parse(sequences).map((steps) => {
    let warnings = [];
    return steps.map(({ now, action, alerts, explanation }) => {
      const context = { now, position: null, settings };
      const raisedCount = alerts.filter(
        (alert) => recordAlert(warnings, alert, { ...context, ...describeDelivery(alert) }),
      ).length;
      if (explanation) recordExplanation(warnings, explanation);
      if (action === "reload") warnings = JSON.parse(JSON.stringify(warnings)).map(restoreWarning);
      const dismissed = action === "dismiss" ? selectDismissedAlarms(warnings, context) : [];
      if (action === "dismiss" && dismissed[0] !== selectAlarm(warnings, context).alarm?.warning) {
        throw new Error("Dismiss did not close the alarm on the screen");
      }
      recordDismissals(warnings, dismissed);
      const { alarm: shown, soundEndTime } = selectAlarm(warnings, context);
      const { notice, history } = selectCards(warnings, context);
      const [alarm, closed] = [shown ? describe(shown.warning) : null, dismissed.map(describe)];
      const cards = { notice: notice.map(describe), history: history.map(describe) };
      return { raisedCount, alarm, closed, soundEndTime, ...cards };
    });
  }));
}"""
RUN_STREAM = """async (steps) => {
  const { GatewayStream } = await import("./stream.js");
  const { GatewayChoice } = await import("./gateways.js");
  const { getLocalTime } = await import("./clock.js");
  let [source, timeMs] = [null, 0];
  const [originals, errorsS] = [[window.EventSource, Date.now, performance.now], []];
  window.EventSource = class extends EventTarget {
    constructor() { super(); source = this; }
    close() { this.dispatchEvent = () => {}; }
  };
  const [wallTimeMs, uptimeMs] = [Date.now(), performance.now()];
  [Date.now, performance.now] = [() => wallTimeMs + timeMs, () => uptimeMs + timeMs];
  const onAlert = (_, { clockOffsetS }) => errorsS.push(getLocalTime() + clockOffsetS - timeMs / 1000);
  const handlers = { getPosition() {}, listKnownAlerts: () => [], onStatus() {}, onAlert };
  const stream = new GatewayStream(new GatewayChoice([{ url: ".", domain: null }]), 0, handlers);
  stream.connect();
  for (const [type, sentS, receivedS] of steps) {
    timeMs = 1000 * receivedS;
    const alert = ["a", 1, "active", 0, [], [], sentS, 0, 30, 30, 0, 0, 5, "", []];
    const data = JSON.stringify(type === "status" ? { time: sentS } : alert);
    if (type === "connect") stream.connect();
    else source.dispatchEvent(new MessageEvent(type, { data }));
  }
  [window.EventSource, Date.now, performance.now] = originals;
  return errorsS;
}"""
PARSE_POSITIONS = """async (pairs) => {
  const { parsePosition } = await import("./coordinates.js");
  return pairs.map((pair) => Object.values(parsePosition(...pair)));
}"""


@dataclass
class Quake:
    """What is true of one quake or drill, whatever its event IDs and the order of their versions."""

    index: int
    origin_time: float
    is_drill: bool
    is_cancelled: bool = False
    alarm_time: float | None = None
    explanation: str | None = None
    intensity_max: float = 1

    def build_alert(self, suffix, version, status, intensity, related_suffixes=""):
        self.intensity_max = max(self.intensity_max, intensity)
        intensities = np.full(len(ZONE_DISTANCES_KM), self.intensity_max)
        return {
            "event_id": f"{self.index}{suffix}",
            "version": version,
            "status": status,
            "drill": self.is_drill,
            "related_ids": [f"{self.index}{other}" for other in related_suffixes],
            "linked_ids": [f"{self.index}{other}" for other in related_suffixes],
            "origin_time": self.origin_time,
            "issued_time": self.origin_time + version / 100,
            "deadline": self.origin_time + 30,
            "alarm_area": base64.b64encode(build_zone(0, 0, intensities)).decode(),
            "latitude": 0,
            "longitude": 0,
            "profile": [[0, ARRIVAL_DELAY_S, intensity, intensity], [1000, 300, 1, 1]],
        }

    def is_alarming(self, now):
        return not self.is_cancelled and self.alarm_time is not None and now < self.alarm_time + 180


def generate_steps(rng):
    """Yield each input of the page, with the quakes as they are after it."""
    now, quakes, sent_alerts = START_TIME, [], []
    actions = ["start", "update", "duplicate", "cancel", "explain", "replay", "dismiss", "reload"]
    for version in range(1, 40):
        now += rng.choices([0.25, 3, 25, 200, 2000], [10, 10, 2, 1, 0.3])[0]
        action, alerts, explanation = rng.choice(actions) if quakes else "start", [], None
        if action == "start":
            quakes.append(Quake(len(quakes), now, is_drill=rng.random() < 0.35))
        quake, intensity = quakes[-1] if action == "start" else rng.choice(quakes[-3:]), rng.choice([3, 6, 6])
        if action in ("start", "update", "duplicate") and not quake.is_cancelled:
            if action == "duplicate" and not quake.is_drill:
                alerts.append(quake.build_alert(f"x{version}", 1, "active", intensity))
                alerts.append(quake.build_alert(f"x{version}", 2, "merged", intensity, "a"))
            alerts.append(quake.build_alert("a", version, "active", intensity))
            if intensity >= 4 and now <= quake.origin_time + 30:
                quake.alarm_time = quake.alarm_time or now
        elif action == "cancel":
            quake.is_cancelled = True
            alerts.append(quake.build_alert("a", version, "cancelled", intensity))
        elif action == "explain":
            quake.explanation = f"text {version}"
            texts = {"en": quake.explanation}
            explanation = {"event_id": f"{quake.index}a", "issued_time_ms": now * 1000, "texts": texts}
        elif action == "replay":
            alerts = rng.choices(sent_alerts, k=4)
        sent_alerts += alerts
        yield (
            {"now": now, "action": action, "alerts": alerts, "explanation": explanation},
            copy.deepcopy(quakes),
        )


def check_alarm(now, quakes, dismissed_indexes, output):
    assert output["raisedCount"] == sum(quake.alarm_time == now for quake in quakes)
    alarming = [quake for quake in quakes if quake.is_alarming(now)]
    real_times = [quake.alarm_time for quake in quakes if quake.alarm_time and not quake.is_drill]
    foremost = [
        quake
        for quake in alarming
        if not (quake.is_drill and quake.alarm_time < max(real_times, default=0) + 180)
    ]
    expected = {quake.index: quake for quake in foremost if quake.index not in dismissed_indexes}
    if expected:
        assert output["alarm"]["index"] in expected and output["alarm"]["status"] == "active"
        approaching = [
            index for index, quake in expected.items() if now < quake.origin_time + ARRIVAL_DELAY_S
        ]
        assert approaching[:1] in ([], [output["alarm"]["index"]])
    elif any(not quake.is_drill for quake in alarming):
        assert output["alarm"] is None
    elif output["alarm"]:
        quake = quakes[output["alarm"]["index"]]
        assert quake.is_cancelled and quake.alarm_time and output["alarm"]["status"] == "cancelled"
    assert bool(output["soundEndTime"]) == any(now < quake.alarm_time + 20 for quake in expected.values())


def check_cards(now, quakes, output):
    assert sorted(tuple(card.values()) for card in output["notice"] + output["history"]) == [
        (quake.index, "cancelled" if quake.is_cancelled else "active", quake.explanation) for quake in quakes
    ]
    real = [quake for quake in quakes if not (quake.is_drill or quake.is_cancelled)]
    notice_indexes = [card["index"] for card in output["notice"]]
    if real and now < real[-1].origin_time + 900:
        recent = [quake for quake in real if now < quake.origin_time + 900]
        strongest = max(recent, key=lambda quake: (quake.intensity_max, quake.origin_time))
        assert strongest is real[-1] or notice_indexes[0] == strongest.index
        expected_indexes = {strongest.index, real[-1].index}
        corrections = [quakes[index] for index in notice_indexes if index not in expected_indexes]
        assert len(corrections) == len(notice_indexes) - len(expected_indexes) <= 1
        assert all(not quake.is_drill and (quake.is_cancelled or quake.explanation) for quake in corrections)
    else:
        assert notice_indexes in ([], [quakes[-1].index])


async def test_any_sequence_of_events_shows_only_what_is_true(page, gateway):  # noqa: F811
    await page.goto(gateway.url)
    sequences = [list(generate_steps(random.Random(seed))) for seed in range(500)]
    inputs = json.dumps([[step for step, _ in sequence] for sequence in sequences])
    shown_statuses = set()
    for sequence, outputs in zip(
        sequences, json.loads(await page.evaluate(RUN_SEQUENCES, inputs)), strict=True
    ):
        dismissed_indexes = set()
        for (step, quakes), output in zip(sequence, outputs, strict=True):
            for unseen in output["closed"][1:]:
                assert quakes[unseen["index"]].origin_time + ARRIVAL_DELAY_S <= step["now"]
            dismissed_indexes.update(card["index"] for card in output["closed"])
            check_alarm(step["now"], quakes, dismissed_indexes, output)
            check_cards(step["now"], quakes, output)
            shown_statuses.add(output["alarm"] and output["alarm"]["status"])
    assert shown_statuses == {None, "active", "cancelled"}


@pytest.mark.parametrize(
    ("steps", "expected_errors_s"),
    [
        ([("connect", 5, 5), ("status", 5, 11), ("alert", 12, 12)], [0]),
        ([("status", 10, 24), ("status", 11, 24), ("status", 12, 24), ("alert", 24, 24)], [0]),
        ([("status", 15, 110), ("status", 30, 110), ("status", 45, 110), ("alert", 50, 110)], []),
        ([("alert", 1, 35)], []),
        ([("connect", 1, 1), ("status", -109, 11), ("alert", -108, 12)], [-120]),
        ([("alert", 1, 7)], [0]),
        ([("status", 5, 11), ("alert", 6, 11)], [0]),
        ([("connect", 1, 1), ("status", 601, 1), ("alert", 9, 9)], [0]),
    ],
    ids=[
        "late first reply",
        "short pause",
        "long pause",
        "expiry in transit",
        "slow request",
        "slow alert",
        "slow heartbeat and alert",
        "fast clock on the gateway",
    ],
)
async def test_delayed_heartbeats_do_not_set_the_clock_back(page, gateway, steps, expected_errors_s):  # noqa: F811
    await page.goto(gateway.url)
    errors_s = await page.evaluate(RUN_STREAM, [["status", 0, 0], *map(list, steps)])
    assert errors_s == pytest.approx(expected_errors_s, abs=0.001)


async def test_coordinates_are_read_as_typed_or_refused(page, gateway):  # noqa: F811
    home = pytest.approx([37.5, -122.12])
    expected = {
        ("37.5", "-122.12"): home,
        (" 37.5 N", "122.12 W "): home,
        ("37,5n", "122,12 O"): home,
        ("+37.5°", "\N{MINUS SIGN}122.12°"): home,
        ("N 37 30", "122° 7' 12\" west"): home,
        ("37°30'N", "-122.12 W"): home,
        ("37.5, -122.12", ""): home,
        ("37°30'00\"N 122°07'12\"W", ""): home,
        ("37°30'N,122°7.2'W", ""): home,
        ("N 37° 30' W 122° 7.2'", ""): home,
        ("37,5 norte 122,12 oeste", ""): home,
        ("37.5 -122.12", ""): home,
        ("33.9 151.2", ""): [33.9, 151.2],
        ("37 30", ""): [37.5, None],
        ("37°30'W 122°07'N", ""): [None, None],
        ("37,5; 122,12 oeste", ""): home,
        ("-33.9,151.2", ""): [-33.9, 151.2],
        ("33.9 S", "151.2 E"): [-33.9, 151.2],
        ("122.12 W", "37.5 N"): [None, None],
        ("-37.5 N", "+122.12 W"): [None, None],
        ("91", "181"): [None, None],
        ("37 61", "122.5 30"): [None, None],
        ("1e1", "Main Street 12"): [None, None],
        ("37,5", ""): [37.5, None],
    }
    await page.goto(gateway.url)
    results = await page.evaluate(PARSE_POSITIONS, [list(pair) for pair in expected])
    assert dict(zip(expected, results, strict=True)) == expected
