// Groups alerts into one warning per quake, and decides when a warning sounds. No DOM and no clock.

import { computeDistanceKm, predictShaking } from "./shaking.js";

const WARNING_COUNT_MAX = 32;
// Gateways link duplicate event IDs, but two gateways on different sides of a partition cannot.
const SAME_QUAKE_INTERVAL_S = 4;
const SAME_QUAKE_DISTANCE_KM = 30;

function hasCommonId(a, b) {
  const ids = [a.event_id, ...a.related_ids];
  return [b.event_id, ...b.related_ids].some((id) => ids.includes(id));
}

export function isSameQuake(a, b) {
  if (hasCommonId(a, b)) return true;
  return (
    [a, b].every((alert) => !alert.drill && alert.status !== "cancelled") &&
    Math.abs(a.origin_time - b.origin_time) <= SAME_QUAKE_INTERVAL_S &&
    computeDistanceKm(a, b) <= SAME_QUAKE_DISTANCE_KM
  );
}

/** A warning is cancelled only when none of its event IDs is active. */
export function getCurrentAlert(warning) {
  const findByStatus = (status) => warning.alerts.find((alert) => alert.status === status);
  return findByStatus("active") ?? findByStatus("cancelled") ?? warning.alerts[0];
}

/**
 * Record `alert` in `warnings`, a list with the newest first, and return its warning if that must now be
 * raised: because it sounds for the first time, or because it had sounded and is now cancelled.
 */
export function recordAlert(warnings, alert, { isLive, position, settings }) {
  const hasSameId = (known) => known.event_id === alert.event_id;
  // A cancelled warning must not absorb a new quake through one of its merged IDs.
  const related = warnings.filter(({ alerts, isCancelled }) =>
    alerts.some((known) => (isCancelled ? hasCommonId : isSameQuake)(known, alert)),
  );
  const knownAlerts = related.flatMap(({ alerts }) => alerts);
  if (knownAlerts.some((known) => hasSameId(known) && known.version >= alert.version)) return null;

  const warning = related.find(({ hasSounded }) => hasSounded) ?? related[0] ?? {};
  const wasCancelled = warning.isCancelled;
  warning.alerts = [alert, ...knownAlerts.filter((known) => !hasSameId(known))];
  warning.isCancelled = getCurrentAlert(warning).status === "cancelled";
  const others = warnings.filter((other) => !related.includes(other));
  warnings.splice(0, Infinity, warning, ...others.slice(0, WARNING_COUNT_MAX - 1));

  if (warning.isCancelled) return warning.hasSounded && !wasCancelled ? warning : null;
  if (alert.status !== "active") return null;
  const { upperIntensity } = predictShaking(alert, position);
  const mustSound = isLive && !warning.hasSounded && upperIntensity >= settings.alarm_intensity;
  warning.hasSounded ||= mustSound;
  warning.isShown ||= mustSound || upperIntensity >= settings.notice_intensity;
  return mustSound ? warning : null;
}
