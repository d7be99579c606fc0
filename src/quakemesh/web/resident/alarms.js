// Records the stream's events in the page's warnings. No DOM and no clock: `now` is a time of clock.js.
//
// Each warning has an `updateTime` on that clock, and a `clockOffsetS` that converts it to the clock of the warning's
// alerts. It may have an `explanation`. One that has alarmed also has `alarmTime` and `soundEndTime` on the alerts'
// clock, and may have `cancelTime` and `isDismissed`.

import * as policy from "./policy.js";
import { predictShaking } from "./shaking.js";
import { executeAction, findWarning, isPlaceAlarmed, mergeAlert } from "./warnings.js";

const SOUND_DURATION_S_MIN = 20;
const EVERYWHERE = { latitude: 0, longitude: 0, radiusKm: Infinity };

export const getWarningTime = (warning, now) => now + (warning.clockOffsetS ?? 0);

/** Without a position, assume the worst. */
export const computeSignedIntensity = (alert, position) => policy.computeAreaIntensity(alert.alarm_area, position ?? EVERYWHERE);

/** Return the version that the alarm's screen shows: its cancellation, or the open ID that is strongest at `position`. */
export function getAlarmAlert(warning, position) {
  const rankAlert = (alert) => [alert.status === "active", computeSignedIntensity(alert, position), alert.issued_time];
  const open = warning.cancelTime ? [] : policy.listOpenAlerts(warning);
  return policy.findHighest(open, rankAlert) ?? policy.getLastCancellation(warning) ?? policy.getLatestAlert(warning);
}

/** Return the `place` and the predicted shaking of each place that `warning` has alarmed, or else of `position`, the earliest first. */
export function listArrivals(warning, alert, position) {
  const alarmed = position?.places?.filter((place) => isPlaceAlarmed(warning, place)) ?? [];
  const arrivals = alarmed.map((place) => ({ place, ...predictShaking(alert, place) }));
  return arrivals.length > 0 ? arrivals.sort((a, b) => a.arrivalTime - b.arrivalTime) : [predictShaking(alert, position)];
}

/** Record `alert`, and return whether the siren must start. `stepTime` is that of the local clock's last step. */
export function recordAlert(warnings, alert, { source, clockOffsetS, isOffsetConfirmed, now, stepTime, position, settings }) {
  const warning = mergeAlert(warnings, alert, source);
  // A delayed copy must not set an alarm's time back, which would repeat its end.
  const isUsable = !warning.alarmTime || clockOffsetS > warning.clockOffsetS || stepTime > warning.updateTime;
  if (warning.clockOffsetS === undefined || (isOffsetConfirmed && isUsable)) warning.clockOffsetS = clockOffsetS;
  warning.updateTime = now;
  const alarmPosition = { ...(position ?? EVERYWHERE), alarmIntensity: settings.alarm_intensity };
  let isSounding = false;
  for (const item of new Set([warning, ...warnings.filter(({ isPresumedDuplicate }) => isPresumedDuplicate)])) {
    const [action, time] = [executeAction(warnings, item, alarmPosition, now), getWarningTime(item, now)];
    if (action?.kind === "cancel" && item.alarmTime) {
      Object.assign(item, { cancelTime: time, soundEndTime: 0, isDismissed: false });
    } else if (action?.original) {
      const { alarmTime, soundEndTime, isDismissed } = action.original;
      Object.assign(item, { alarmTime, soundEndTime, isDismissed, cancelTime: null });
    } else if (action?.kind === "sound") {
      const soundEndTime = Math.max(time + SOUND_DURATION_S_MIN, listArrivals(item, action.alert, position).pop().arrivalTime);
      Object.assign(item, { alarmTime: time, soundEndTime, isDismissed: false, cancelTime: null });
      isSounding = true;
    }
  }
  return isSounding;
}

export function recordExplanation(warnings, explanation) {
  const warning = findWarning(warnings, [explanation.event_id]);
  if (warning && explanation.issued_time_ms > (warning.explanation?.issued_time_ms ?? 0)) {
    warning.explanation = explanation;
  }
}

/** Each of `dismissals` has the `eventIds` of a warning, and the `alarm` that it had in the tab that dismissed it. */
export function recordDismissals(warnings, dismissals) {
  for (const { eventIds, alarm } of dismissals) {
    const warning = findWarning(warnings, eventIds);
    const isSameAlarm =
      warning?.alarm?.isCancelled === alarm?.isCancelled &&
      !(warning?.alarm?.issuedTime >= alarm?.issuedTime + policy.ALARM_DURATION_S);
    if (warning && isSameAlarm) warning.isDismissed = true;
  }
}
