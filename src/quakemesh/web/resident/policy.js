// The port of the Python package `warning` and of `seismology/alarm_area.py`, which describe the rules. Both must pass
// tests/warning/vectors.json. No DOM and no clock.
//
// A state has `eventIds`, and in `alerts` the newest compact record of each ID. A record's `deadline` is on the clock of
// `now`, and null if it has expired. An applied alarm is null, or has `issuedTime`, `intensity` and `isCancelled`.
// A position has `latitude`, `longitude` and `alarmIntensity`, and may have `radiusKm`. With `places`, it is all of those.

import { computeDistanceKm } from "./shaking.js";

export const ALARM_DURATION_S = 30;
const REPEAT_INTENSITY_RISE = 1;
const SAME_ORIGIN_INTERVAL_S_MAX = 2;

const ZONE_DISTANCES_KM = [0, 3, 6, 10, 15, 22, 32, 46, 66, 94, 135, 200, 380, 1000];
const CENTER_BYTES = 4;
const CENTER_STEP_DEGREES = 0.02;
const INTENSITY_STEP = 0.04;
export const INTENSITY_MIN = 1;

/** Return the highest intensity within the radius of `position`. `alarmArea` is in base64. */
export function computeAreaIntensity(alarmArea, position) {
  if (position.places) return Math.max(...position.places.map((place) => computeAreaIntensity(alarmArea, place)));
  const bytes = Uint8Array.from(atob(alarmArea), (character) => character.charCodeAt(0));
  const view = new DataView(bytes.buffer);
  let intensity = INTENSITY_MIN;
  for (let offset = 0; offset < bytes.length; offset += CENTER_BYTES + ZONE_DISTANCES_KM.length) {
    const [latitude, longitude] = [offset, offset + 2].map((index) => view.getInt16(index) * CENTER_STEP_DEGREES);
    const distanceKm = Math.max(0, computeDistanceKm({ latitude, longitude }, position) - (position.radiusKm ?? 0));
    const farIndex = ZONE_DISTANCES_KM.findIndex((knotKm) => knotKm > distanceKm);
    if (farIndex < 0) continue;
    const [nearKm, farKm] = ZONE_DISTANCES_KM.slice(farIndex - 1);
    const [near, far] = [farIndex - 1, farIndex].map((index) => bytes[offset + CENTER_BYTES + index] * INTENSITY_STEP);
    intensity = Math.max(intensity, near + ((far - near) / (farKm - nearKm)) * (distanceKm - nearKm));
  }
  return intensity;
}

/** Return the item whose array `getRank(item)` is lexicographically highest, or undefined if there is none. */
export function findHighest(items, getRank) {
  const isHigher = (first, second) => {
    const index = first.findIndex((value, column) => value !== second[column]);
    return first[index] > second[index];
  };
  return items.reduce((best, item) => (isHigher(getRank(item), getRank(best)) ? item : best), items[0]);
}

export const hasCommonId = (firstIds, secondIds) => firstIds.some((eventId) => secondIds.includes(eventId));
const listLinkedIds = (alert) => [alert.event_id, ...alert.linked_ids];
export const isLive = (alert, now) => alert.status === "active" && now <= (alert.deadline ?? -Infinity);
const isDuring = (alarm, alert) => Math.abs(alert.issued_time - alarm.issuedTime) < ALARM_DURATION_S;

export function buildState(alert) {
  return { eventIds: [...new Set([...listLinkedIds(alert), ...alert.related_ids])].sort(), alerts: [alert] };
}

/** Commutative, associative and idempotent. */
export function mergeStates(first, second) {
  const eventIds = [...new Set([...first.eventIds, ...second.eventIds])].sort();
  const rankAlert = (alert) => [alert.version, alert.deadline ?? -Infinity, alert.alarm_area];
  const findNewest = (eventId) =>
    findHighest([...first.alerts, ...second.alerts].filter(({ event_id }) => event_id === eventId), rankAlert);
  return { eventIds, alerts: eventIds.map(findNewest).filter(Boolean) };
}

const listCancellations = ({ alerts }) => alerts.filter(({ status }) => status === "cancelled");
export const getLastCancellation = (state) => findHighest(listCancellations(state), (alert) => [alert.issued_time]);

/** A cancellation ends the IDs that signed links connect with it, and those with the same origin time. */
export function listOpenAlerts(state) {
  const ended = new Set(listCancellations(state));
  for (const alert of ended) {
    for (const other of state.alerts) {
      const isSameOrigin = Math.abs(alert.origin_time - other.origin_time) <= SAME_ORIGIN_INTERVAL_S_MAX;
      if (isSameOrigin || hasCommonId(listLinkedIds(alert), listLinkedIds(other))) ended.add(other);
    }
  }
  return state.alerts.filter((alert) => !ended.has(alert));
}

/** Return the last cancellation if no ID is open, or else the last active version. */
export function getLatestAlert(state) {
  const rankAlert = (alert) => [alert.status === "active", alert.issued_time];
  return findHighest(listOpenAlerts(state), rankAlert) ?? getLastCancellation(state);
}

/** Return the due action, with its `kind` (sound, update or cancel), `alert` and `intensity`, or null. */
export function planAlarmAction(state, alarm, position, now) {
  const computeIntensity = (alert) => computeAreaIntensity(alert.alarm_area, position);
  const isReached = (alert) => computeIntensity(alert) >= position.alarmIntensity;
  const findStrongest = (alerts) => findHighest(alerts, (alert) => [computeIntensity(alert), alert.event_id]);
  const buildAction = (kind, alert) => (alert ? { kind, alert, intensity: computeIntensity(alert) } : null);
  const reaching = listOpenAlerts(state).filter(isReached);
  const [strongest, live] = [reaching, reaching.filter((alert) => isLive(alert, now))].map(findStrongest);
  if (!strongest) {
    const needsCancellation = alarm ? !alarm.isCancelled : state.alerts.some(isReached);
    return needsCancellation ? buildAction("cancel", getLastCancellation(state)) : null;
  }
  if (!alarm || alarm.isCancelled) return buildAction("sound", live);
  if (live && !isDuring(alarm, live) && computeIntensity(live) >= alarm.intensity + REPEAT_INTENSITY_RISE) {
    return buildAction("sound", live);
  }
  return isDuring(alarm, strongest) && computeIntensity(strongest) > alarm.intensity ? buildAction("update", strongest) : null;
}

/** Return the applied alarm after `action` has been executed. */
export function applyAction(alarm, { kind, alert, intensity }) {
  if (kind === "update") return { ...alarm, intensity };
  return { issuedTime: alert.issued_time, intensity: kind === "sound" ? intensity : 0, isCancelled: kind === "cancel" };
}

/** The highest rank is that of the record to keep when warnings prove to be one. An alarm outranks a cancellation. */
export const rankAlarm = (alarm) => (alarm ? [Number(!alarm.isCancelled), alarm.issuedTime, alarm.intensity] : [-1, 0, 0]);
