// What the page shows, as pure functions of all its warnings and the time.

import { computeDistanceKm, predictShaking, reachesIntensity } from "./shaking.js";
import { getCurrentAlert, getOriginTime, isCancelled, isDrill } from "./warnings.js";

const ALARM_DISPLAY_S = 180;
const SHAKING_DURATION_S = 20;
const NOTICE_DISPLAY_S = 900;
const CORRECTION_DISPLAY_S = 24 * 3600;

export function selectStatus(streams, position, hasSound) {
  const heartbeats = streams.map(({ heartbeat }) => heartbeat).filter(Boolean);
  if (heartbeats.length === 0) return streams.every(({ hasFailed }) => hasFailed) ? "disconnected" : "connecting";
  if (heartbeats.every(({ shadow_mode }) => shadow_mode)) return "shadow_mode";
  const heartbeat = heartbeats.find(({ can_warn, shadow_mode }) => can_warn && !shadow_mode);
  if (!heartbeat) return "cannot_warn";
  const { coverage } = heartbeat;
  if (position && coverage && computeDistanceKm(coverage, position) > coverage.radius_km) return "outside_coverage";
  if (!hasSound) return "no_sound";
  return position ? "ready" : "no_location";
}

/** Active warnings exclude cancellations, and then quakes exclude drills, even once they are dismissed. */
function listAlarms(warnings, now) {
  const active = warnings.filter((warning) => !isCancelled(warning) && now < warning.alarmTime + ALARM_DISPLAY_S);
  const cancellations = warnings.filter(
    ({ alarmTime, cancelTime }) => now < Math.min(cancelTime + ALARM_DISPLAY_S, alarmTime + NOTICE_DISPLAY_S),
  );
  const candidates = active.length > 0 ? active : cancellations;
  const quakes = candidates.filter((warning) => !isDrill(warning));
  return quakes.length > 0 ? quakes : candidates;
}

/** Return the `warning` that fills the screen, if any, and the `soundEndTime` of the siren, or null for silence. */
export function selectAlarm(warnings, { now, position }) {
  const getArrivalTime = (warning) => predictShaking(getCurrentAlert(warning), position).arrivalTime;
  const alarms = listAlarms(warnings, now).filter(({ isDismissed }) => !isDismissed);
  alarms.sort((a, b) => getArrivalTime(a) - getArrivalTime(b));
  const warning = alarms.find((alarm) => now < getArrivalTime(alarm) + SHAKING_DURATION_S) ?? alarms.at(-1);
  const soundEndTime = Math.max(...alarms.map((alarm) => alarm.soundEndTime));
  return { warning, soundEndTime: now < soundEndTime ? soundEndTime : null };
}

/** Return the warnings of the `notice` at the top of the page (at most one), and those of the `history`. */
export function selectCards(warnings, { now, position, settings }) {
  const isFelt = ({ alerts }) => alerts.some((alert) => reachesIntensity(alert, position, settings.notice_intensity));
  const relevant = warnings.filter((warning) => warning.alarmTime || warning.explanation || isFelt(warning));
  const isRecent = (warning) => now < getOriginTime(warning) + NOTICE_DISPLAY_S;
  const isCorrection = (warning) =>
    (isCancelled(warning) || warning.explanation) && now < getOriginTime(warning) + CORRECTION_DISPLAY_S;
  const notice =
    relevant.find((warning) => isRecent(warning) && !isCancelled(warning) && !isDrill(warning)) ??
    relevant.slice(0, 1).find((newest) => isRecent(newest) || isCorrection(newest));
  return { notice: notice ? [notice] : [], history: relevant.filter((warning) => warning !== notice) };
}
