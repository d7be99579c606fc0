// What the page shows, as pure functions of all its warnings and the time.

import { isCovered, predictShaking, reachesIntensity } from "./shaking.js";
import { getCurrentAlert, getOriginTime, isCancelled, isDrill, mayBeDuplicates } from "./warnings.js";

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
  if (position && coverage && !isCovered(coverage, position)) return "outside_coverage";
  if (!hasSound) return "no_sound";
  return position ? "ready" : "no_location";
}

export function getDisplayEndTime({ alarmTime, cancelTime }) {
  return Math.min((cancelTime ?? alarmTime) + ALARM_DISPLAY_S, alarmTime + NOTICE_DISPLAY_S);
}

/** A drill or a cancellation that begins before a real alarm has ended is only listed, even afterwards. */
function isSuppressed(warning, warnings) {
  if (!isDrill(warning) && !isCancelled(warning)) return false;
  const startTime = warning.cancelTime ?? warning.alarmTime;
  const quakes = warnings.filter((other) => !isDrill(other) && (isDrill(warning) || !isCancelled(other)));
  return quakes.some(({ alarmTime }) => startTime < alarmTime + ALARM_DISPLAY_S);
}

/** Return the open alarms: the next shaking first, then the strongest current one, then the latest past one. */
function listAlarms(warnings, { now, position }) {
  const open = warnings.filter(
    (warning) =>
      now < getDisplayEndTime(warning) && !warning.isFinished && !warning.isDismissed && !isSuppressed(warning, warnings),
  );
  const alarms = open.map((warning) => {
    const { arrivalTime, intensity } = predictShaking(getCurrentAlert(warning), position);
    const isSuperseded = open.some((other) => other.updateTime > warning.updateTime && mayBeDuplicates(other, warning));
    const isApproaching = now < arrivalTime;
    if (isCancelled(warning) || isSuperseded) return { warning, isApproaching, rank: 3, order: -arrivalTime };
    if (isApproaching) return { warning, isApproaching, rank: 0, order: arrivalTime };
    const isShaking = now < arrivalTime + SHAKING_DURATION_S;
    return { warning, isApproaching, rank: isShaking ? 1 : 2, order: isShaking ? -intensity : -arrivalTime };
  });
  return alarms.sort((a, b) => a.rank - b.rank || a.order - b.order);
}

/** Return the `warning` that fills the screen, if any, and the `soundEndTime` of the siren, or null for silence. */
export function selectAlarm(warnings, context) {
  const alarms = listAlarms(warnings, context).map(({ warning }) => warning);
  const soundEndTime = Math.max(...alarms.map((alarm) => alarm.soundEndTime));
  return { warning: alarms[0], soundEndTime: context.now < soundEndTime ? soundEndTime : null };
}

/** Dismiss closes the alarm on the screen, its duplicates, and those whose shaking has arrived. */
export function selectDismissedAlarms(warnings, context) {
  const [shown, ...others] = listAlarms(warnings, context);
  const closed = others.filter(({ warning, isApproaching }) => !isApproaching || mayBeDuplicates(warning, shown.warning));
  return shown ? [shown, ...closed].map(({ warning }) => warning) : [];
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
