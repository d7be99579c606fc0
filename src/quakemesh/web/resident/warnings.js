// The list of warnings that the page and the service worker each store, with the newest first. No DOM and no clock.
//
// A warning is a state of policy.js, with its applied `alarm`, the `sources` (gateways) that sent it, and possibly
// `isPresumedDuplicate` and the `placeNames` and `alarmedLocations` that it has alarmed.
// The page adds the fields that alarms.js describes.

import { hasSameLocation, hasSameName } from "./places.js";
import * as policy from "./policy.js";
import { computeDistanceKm } from "./shaking.js";

// As many as a gateway has, which replays those that the page lacks at every reconnection.
const WARNING_COUNT_MAX = 128;
// The highest, so that an alarm that an earlier release stored is not repeated.
const UNKNOWN_INTENSITY = 10;
// Gateways relate duplicate event IDs, but two gateways on different sides of a partition cannot.
const SAME_QUAKE_INTERVAL_S = 4;
const SAME_QUAKE_DISTANCE_KM = 30;

export const isCancelled = (warning) => policy.listOpenAlerts(warning).length === 0;
export const isDrill = (warning) => warning.alerts[0].drill;
export const getOriginTime = (warning) => policy.getLatestAlert(warning).origin_time;
export const findWarning = (warnings, eventIds) => warnings.find((known) => policy.hasCommonId(known.eventIds, eventIds));

/** A place stays alarmed if the resident renames or moves it. */
export function isPlaceAlarmed({ placeNames = [], alarmedLocations = [] }, place) {
  return placeNames.some((name) => hasSameName({ name }, place)) || alarmedLocations.some((location) => hasSameLocation(location, place));
}

/** A gateway that has sent both warnings without relating them has decided that they are two quakes. */
export function mayBeDuplicates(a, b) {
  if (policy.hasCommonId(a.sources, b.sources) || isDrill(a) || isDrill(b)) return false;
  const [first, second] = [a, b].map(policy.getLatestAlert);
  return (
    Math.abs(first.origin_time - second.origin_time) <= SAME_QUAKE_INTERVAL_S &&
    computeDistanceKm(first, second) <= SAME_QUAKE_DISTANCE_KM
  );
}

/** Return a stored warning without its deadlines. Earlier releases stored no area, signed links or applied alarm. */
export function restoreWarning(stored) {
  const states = stored.alerts.map((alert) => {
    const defaults = { alarm_area: "", linked_ids: alert.related_ids, issued_time: alert.origin_time };
    return policy.buildState({ ...defaults, ...alert, deadline: null });
  });
  const { alarmTime, cancelTime } = stored;
  const alarm = alarmTime ? { issuedTime: alarmTime, intensity: UNKNOWN_INTENSITY, isCancelled: Boolean(cancelTime) } : null;
  const state = states.reduce(policy.mergeStates, { eventIds: stored.eventIds ?? [], alerts: [] });
  return { alarm, sources: [], ...stored, ...state };
}

/** Merge `alert` and all warnings that share one of its IDs, and return the result. */
export function mergeAlert(warnings, alert, source) {
  const state = policy.buildState(alert);
  const related = warnings.filter(({ eventIds }) => policy.hasCommonId(eventIds, state.eventIds));
  const rankWarning = ({ alarm, isPresumedDuplicate }) => [Boolean(alarm) && !isPresumedDuplicate, ...policy.rankAlarm(alarm)];
  const warning = policy.findHighest(related, rankWarning) ?? { alarm: null };
  Object.assign(warning, related.reduce(policy.mergeStates, state));
  warning.sources = [...new Set([source, ...related.flatMap(({ sources }) => sources ?? [])])];
  const explanations = related.flatMap(({ explanation }) => explanation ?? []);
  warning.explanation = policy.findHighest(explanations, ({ issued_time_ms }) => [issued_time_ms]);
  const merged = [warning, ...warnings.filter((other) => !related.includes(other))];
  const originTimes = new Map(merged.map((item) => [item, getOriginTime(item)]));
  merged.sort((a, b) => originTimes.get(b) - originTimes.get(a));
  warnings.splice(0, Infinity, ...merged.slice(0, WARNING_COUNT_MAX));
  return warning;
}

/**
 * Plan and apply the action of `warning`, and return it or null. If another gateway's possible duplicate has just
 * sounded, a `sound` action names that warning in `original`, and must be silent.
 */
export function executeAction(warnings, warning, position, now) {
  const action = executePolicy(warnings, warning, position, now);
  if (!warning.alarm || warning.alarm.isCancelled) return action;
  const getLocation = ({ latitude, longitude }) => ({ latitude, longitude });
  if (!position.places) {
    if (action?.kind === "sound") Object.assign(warning, { placeNames: undefined, alarmedLocations: [getLocation(position)] });
    return action;
  }
  // A further place sounds again: the resident may be there, and may have dismissed the alarm of another.
  const isNewAlarm = action?.kind === "sound" && !action.original;
  const known = isNewAlarm ? {} : (action?.original ?? warning);
  const live = policy.listOpenAlerts(warning).filter((alert) => policy.isLive(alert, now));
  const findAlert = (place) =>
    live.find((alert) => policy.computeAreaIntensity(alert.alarm_area, place) >= (place.alarmIntensity ?? position.alarmIntensity));
  const added = position.places.filter((place) => !isPlaceAlarmed(known, place) && findAlert(place));
  warning.placeNames = [...(known.placeNames ?? []), ...added.map(({ name }) => name)];
  warning.alarmedLocations = [...(known.alarmedLocations ?? []), ...added.map(getLocation)];
  return added.length > 0 && !isNewAlarm ? { kind: "sound", alert: findAlert(added[0]) } : action;
}

function executePolicy(warnings, warning, position, now) {
  const candidates = warnings.filter((other) => other.alarm && !other.isPresumedDuplicate && mayBeDuplicates(other, warning));
  if (warning.isPresumedDuplicate && candidates.length === 0) Object.assign(warning, { alarm: null, isPresumedDuplicate: false });
  const action = policy.planAlarmAction(warning, warning.alarm, position, now);
  if (action) warning.alarm = policy.applyAction(warning.alarm, action);
  if (action?.kind !== "sound") return action;
  const original = candidates.find(
    ({ alarm }) => !alarm.isCancelled && Math.abs(alarm.issuedTime - action.alert.issued_time) < policy.ALARM_DURATION_S,
  );
  warning.isPresumedDuplicate = Boolean(original);
  return { ...action, original };
}
