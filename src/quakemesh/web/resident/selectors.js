// What the page shows, as pure functions of all its warnings and the time.

import { computeSignedIntensity, getAlarmAlert, getWarningTime, listArrivals } from "./alarms.js";
import { ALARM_DURATION_S, findHighest, getLastCancellation } from "./policy.js";
import { isCovered, predictShaking } from "./shaking.js";
import { getOriginTime, isCancelled, isDrill, mayBeDuplicates } from "./warnings.js";

const ALARM_DISPLAY_S = 180;
const SHAKING_DURATION_S = 20;
const FELT_INTENSITY_MIN = 1.5;
const NOTICE_DISPLAY_S = 900;
const CORRECTION_DISPLAY_S = 24 * 3600;

export function selectStatus(streams, position, hasSound) {
  // A backup's heartbeats are rare. While the first stream shows that the page's link works, the last one counts until the next is due.
  const isCurrent = (stream) => (streams[0].hasRecentEvent() ? stream.isWithinHeartbeatInterval() : !stream.isOverdue());
  const heartbeats = streams.filter((stream) => stream.heartbeat && isCurrent(stream)).map(({ heartbeat }) => heartbeat);
  const isDown = (stream) => stream.hasFailed || (stream.isOverdue() && !(streams[0].hasFailed && stream.isWithinHeartbeatInterval()));
  if (heartbeats.length === 0 && streams[0].isAwaitingBackup()) return "checking";
  if (heartbeats.length === 0) return streams.every(isDown) ? "disconnected" : "connecting";
  if (heartbeats.every(({ shadow_mode }) => shadow_mode)) return "shadow_mode";
  const coverages = heartbeats.filter(({ can_warn, shadow_mode }) => can_warn && !shadow_mode).map(({ coverage }) => coverage);
  if (coverages.length === 0) return "cannot_warn";
  if (position && !coverages.some((coverage) => !coverage || isCovered(coverage, position))) {
    const isLost = coverages.some((coverage) => isCovered({ ...coverage, rows: coverage.lost_rows ?? [] }, position));
    return isLost ? "no_sensors" : "outside_coverage";
  }
  if (!hasSound) return "no_sound";
  return position ? "ready" : "no_location";
}

function getDisplayEndTime({ alarmTime, cancelTime }) {
  return Math.min((cancelTime ?? alarmTime) + ALARM_DISPLAY_S, alarmTime + NOTICE_DISPLAY_S);
}

/** A drill or a cancellation that begins before a real alarm has ended is only listed, even afterwards. */
function isSuppressed(warning, warnings) {
  if (!isDrill(warning) && !warning.cancelTime) return false;
  const startTime = warning.cancelTime ?? warning.alarmTime;
  const quakes = warnings.filter((other) => !isDrill(other) && (isDrill(warning) || !other.cancelTime));
  return quakes.some(({ alarmTime }) => startTime < alarmTime + ALARM_DISPLAY_S);
}

/** Return the open alarms: the next shaking first, then the strongest current one, then the latest past one. */
function listAlarms(warnings, { now, position }) {
  // A stored alarm lies in the future if the phone's clock has been set back since. The next heartbeat corrects that.
  const isCurrent = (warning, time) => warning.alarmTime - ALARM_DURATION_S < time && time < getDisplayEndTime(warning);
  const open = warnings.filter(
    (warning) => isCurrent(warning, getWarningTime(warning, now)) && !warning.isDismissed && !isSuppressed(warning, warnings),
  );
  const alarms = open.map((warning) => {
    const [alert, time] = [getAlarmAlert(warning, position), getWarningTime(warning, now)];
    const arrivals = listArrivals(warning, alert, position);
    const { place, arrivalTime } = arrivals.find((arrival) => arrival.arrivalTime > time) ?? arrivals[0];
    const { intensity } = predictShaking(alert, position);
    const felt = (position?.places ?? []).map((item) => predictShaking(alert, item)).filter((item) => item.intensity >= FELT_INTENSITY_MIN);
    const lastArrivalTime = Math.max(...[...arrivals, ...felt].map((arrival) => arrival.arrivalTime));
    const isSuperseded = open.some(
      (other) => !other.cancelTime && other.updateTime > warning.updateTime && mayBeDuplicates(other, warning),
    );
    const remainingS = arrivalTime - time;
    // An alarm can follow the source's S wave, because observed shaking has caused it.
    const hasPassed = time >= Math.max(lastArrivalTime, warning.alarmTime) + SHAKING_DURATION_S;
    const alarm = { warning, alert, time, place, remainingS, hasPassed, isApproaching: remainingS > 0 };
    if (warning.cancelTime || isSuperseded) return { ...alarm, rank: 3, order: -arrivalTime };
    if (alarm.isApproaching) return { ...alarm, rank: 0, order: arrivalTime };
    return { ...alarm, rank: hasPassed ? 2 : 1, order: hasPassed ? -arrivalTime : -intensity };
  });
  return alarms.sort((a, b) => a.rank - b.rank || a.order - b.order);
}

/** Return the `alarm` that fills the screen, if any, and the local `soundEndTime` of the siren, or null for silence. */
export function selectAlarm(warnings, context) {
  const alarms = listAlarms(warnings, context);
  const soundEndTime = Math.max(...alarms.map(({ warning }) => warning.soundEndTime - getWarningTime(warning, 0)));
  return { alarm: alarms[0], soundEndTime: context.now < soundEndTime ? soundEndTime : null };
}

/** Dismiss closes the alarm on the screen, its duplicates, and those whose shaking has arrived. */
export function selectDismissedAlarms(warnings, context) {
  const [shown, ...others] = listAlarms(warnings, context);
  const isDuplicate = (warning) => !shown.warning.cancelTime && mayBeDuplicates(warning, shown.warning);
  const closed = others.filter(({ warning, isApproaching }) => !isApproaching || isDuplicate(warning));
  return shown ? [shown, ...closed].map(({ warning }) => warning) : [];
}

/** Return the warnings of the `notice` at the top of the page (at most three), and those of the `history`. */
export function selectCards(warnings, { now, position, settings }) {
  const computeIntensity = (alert) =>
    Math.max(computeSignedIntensity(alert, position), predictShaking(alert, position).intensity);
  const isFelt = ({ alerts }) => alerts.some((alert) => computeIntensity(alert) >= settings.notice_intensity);
  const relevant = warnings.filter((warning) => warning.alarmTime || warning.explanation || isFelt(warning));
  const isRecent = (warning) => getWarningTime(warning, now) < getOriginTime(warning) + NOTICE_DISPLAY_S;
  const isCorrection = (warning) =>
    (isCancelled(warning) || warning.explanation) && getWarningTime(warning, now) < getOriginTime(warning) + CORRECTION_DISPLAY_S;
  const quakes = relevant.filter((warning) => isRecent(warning) && !isCancelled(warning) && !isDrill(warning));
  const [quake] = quakes;
  const strongest = findHighest(quakes, ({ alerts }) => [Math.round(Math.max(...alerts.map(computeIntensity)))]);
  const first = quake ?? relevant.slice(0, 1).find((newest) => isRecent(newest) || isCorrection(newest));
  // What the operator has said about a false alarm since that quake is news too.
  const getCorrectionTime = (warning) =>
    Math.max(getLastCancellation(warning)?.issued_time ?? 0, (warning.explanation?.issued_time_ms ?? 0) / 1000);
  const isNews = (warning) => warning !== quake && !isDrill(warning) && getCorrectionTime(warning) > getOriginTime(quake);
  const correction = quake && findHighest(relevant.filter(isNews), (warning) => [getCorrectionTime(warning)]);
  const latest = relevant.filter((warning) => warning === first || warning === correction);
  // A weak aftershock must not take the top from the quake whose advice the resident needs.
  const notice = strongest === quake ? latest : [...new Set([strongest, ...latest])];
  return { notice, history: relevant.filter((warning) => !notice.includes(warning)) };
}
