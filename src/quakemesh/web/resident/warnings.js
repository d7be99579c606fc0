// Groups alerts into one warning per quake. No DOM and no clock: times are the gateway's Unix seconds.
//
// A warning has `alerts`, the newest version of each of its event IDs, the `sources` (gateways) that sent them and
// an `updateTime`, and may have an `explanation`. One that has raised an alarm also has `alarmTime` and
// `soundEndTime`, and may have `cancelTime`, `isDismissed`, `isFinished`, `unconfirmedEnd` and `isPresumedDuplicate`.

import { computeDistanceKm, predictShaking, reachesIntensity } from "./shaking.js";

const WARNING_COUNT_MAX = 100;
const SOUND_DURATION_S_MIN = 20;
// Gateways link duplicate event IDs, but two gateways on different sides of a partition cannot.
const SAME_QUAKE_INTERVAL_S = 4;
const SAME_QUAKE_DISTANCE_KM = 30;

function hasCommonId(a, b) {
  const ids = [a.event_id, ...a.related_ids];
  return [b.event_id, ...b.related_ids].some((id) => ids.includes(id));
}

/** A gateway that has sent both warnings without linking them has decided that they are two quakes. */
export function mayBeDuplicates(a, b, allowsCancelled = false) {
  const [first, second] = [a, b].map(getCurrentAlert);
  return (
    !a.sources?.some((source) => b.sources?.includes(source)) &&
    [first, second].every((alert) => !alert.drill && (allowsCancelled || alert.status !== "cancelled")) &&
    Math.abs(first.origin_time - second.origin_time) <= SAME_QUAKE_INTERVAL_S &&
    computeDistanceKm(first, second) <= SAME_QUAKE_DISTANCE_KM
  );
}

/** A warning is cancelled only when none of its event IDs is active. */
export function getCurrentAlert(warning) {
  const findByStatus = (status) => warning.alerts.find((alert) => alert.status === status);
  return findByStatus("active") ?? findByStatus("cancelled") ?? warning.alerts[0];
}

export const isCancelled = (warning) => getCurrentAlert(warning).status === "cancelled";
export const isDrill = (warning) => getCurrentAlert(warning).drill;
const hasSounded = (warning) => Boolean(warning.alarmTime) && !warning.isPresumedDuplicate;
export const getOriginTime = (warning) => getCurrentAlert(warning).origin_time;

/** Return the one warning that holds `alert`, or a newer version of it, and all its relatives. */
export function mergeAlert(warnings, alert, source) {
  const related = warnings.filter((warning) => warning.alerts.some((known) => hasCommonId(known, alert)));
  const knownAlerts = related.flatMap(({ alerts }) => alerts);
  const isOutdated = knownAlerts.some((known) => known.event_id === alert.event_id && known.version > alert.version);

  const warning = related.find(hasSounded) ?? related.find(({ alarmTime }) => alarmTime) ?? related[0] ?? {};
  warning.alerts = isOutdated ? knownAlerts : [alert, ...knownAlerts.filter(({ event_id }) => event_id !== alert.event_id)];
  warning.sources = [...new Set([source, ...related.flatMap(({ sources }) => sources ?? [])])];
  warning.explanation ??= related.find(({ explanation }) => explanation)?.explanation;
  const merged = [warning, ...warnings.filter((other) => !related.includes(other))];
  merged.sort((a, b) => getOriginTime(b) - getOriginTime(a));
  warnings.splice(0, Infinity, ...merged.slice(0, WARNING_COUNT_MAX));
  return warning;
}

/** Mark `warning` as alarmed. Return false if it, or a possible duplicate from another gateway, has sounded. */
export function raiseAlarm(warnings, warning, now) {
  if (hasSounded(warning)) return false;
  // The cancellation of one side's ID does not turn the other side's into a new quake.
  const isOriginal = (other) => hasSounded(other) && mayBeDuplicates(other, warning, warning.isPresumedDuplicate);
  const original = warnings.find(isOriginal);
  const { alarmTime = now, soundEndTime = 0, isDismissed = false } = original ?? {};
  if (!original || !warning.alarmTime) Object.assign(warning, { alarmTime, soundEndTime, isDismissed });
  warning.isPresumedDuplicate = Boolean(original);
  return !original;
}

/** Record `alert` in `warnings`, a list with the newest first, and return whether that raises an alarm. */
export function recordAlert(warnings, alert, { isExpired, source, now, position, settings }) {
  const warning = mergeAlert(warnings, alert, source);
  warning.updateTime = now;
  if (warning.alarmTime && isCancelled(warning) !== Boolean(warning.cancelTime)) {
    const cancelTime = isCancelled(warning) ? now : null;
    Object.assign(warning, { cancelTime, soundEndTime: 0, isDismissed: false, isFinished: false, unconfirmedEnd: null });
  }
  const isLive = ({ status, expiry_time }) => status === "active" && now <= expiry_time;
  const candidates = warnings.filter((other) => other.isPresumedDuplicate && isLive(getCurrentAlert(other)));
  const isCurrent = warning.alerts.includes(alert) && alert.status === "active" && !isExpired;
  if (isCurrent && reachesIntensity(alert, position, settings.alarm_intensity)) candidates.push(warning);
  const raised = candidates.filter((candidate) => raiseAlarm(warnings, candidate, now));
  for (const alarm of raised) {
    const { arrivalTime } = predictShaking(getCurrentAlert(alarm), position);
    alarm.soundEndTime = Math.max(now + SOUND_DURATION_S_MIN, arrivalTime);
  }
  return raised.length > 0;
}

export function recordExplanation(warnings, explanation) {
  const subject = { event_id: explanation.event_id, related_ids: [] };
  const warning = warnings.find(({ alerts }) => alerts.some((alert) => hasCommonId(alert, subject)));
  if (warning && explanation.issued_time_ms > (warning.explanation?.issued_time_ms ?? 0)) {
    warning.explanation = explanation;
  }
}
