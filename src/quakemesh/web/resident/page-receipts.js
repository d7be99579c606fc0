// Decides what a page's receipt says about a warning.

import { computeSignedIntensity } from "./alarms.js";
import { getLocalTime } from "./clock.js";
import { listOpenAlerts } from "./policy.js";
import { ReceiptQueue } from "./receipts.js";
import { roundToArea } from "./shaking.js";
import { loadValue, saveValue } from "./storage.js";

const STORAGE_KEY = "receipts";

export class PageReceipts {
  #queue;
  #alarmIntensity;
  #startTime = getLocalTime();

  constructor(settings) {
    const loadEntries = () => loadValue(STORAGE_KEY) ?? [];
    const updateEntries = (change) => saveValue(STORAGE_KEY, change(loadEntries()));
    this.#queue = new ReceiptQueue("page", { loadEntries, updateEntries, loadSettings: () => settings });
    this.#alarmIntensity = settings.alarm_intensity;
    this.#queue.sendPending();
  }

  /** Call it when the position changes. The page has missed no quake that began before. */
  restartWatch() {
    this.#startTime = getLocalTime();
  }

  /** Call it after each alert of `warning`. `isAlarm` tells whether that has started an alarm. */
  async recordAlert(warning, { isAlarm, canSound, position, weight }) {
    const wasDue = (alert) =>
      alert.origin_time - warning.clockOffsetS > this.#startTime &&
      computeSignedIntensity(alert, position) >= this.#alarmIntensity;
    if (!warning || !weight || !(isAlarm || (!warning.alarm && listOpenAlerts(warning).some(wasDue)))) return;
    const outcome = !isAlarm ? "missed" : canSound ? "sounded" : "silent";
    const area = position ? roundToArea(position) : null;
    if (await this.#queue.recordOutcome(warning.eventIds, outcome, area, weight)) this.#queue.sendPending();
  }
}
