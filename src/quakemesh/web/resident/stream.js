// One gateway's event stream, with reconnection. It converts each alert's lifetime to a deadline.

import { getLastStepTime, getLocalTime } from "./clock.js";
import { unpackAlert } from "./packed.js";
import { roundToArea } from "./shaking.js";
import { mayConnect } from "./tabs.js";

const CONNECT_TIMEOUT_MS = 15_000;
// Heartbeats come every 10 s. The connection outlasts the status, because a reconnection costs a busy gateway 30 writes.
const STATUS_TIMEOUT_S = 13;
const SILENCE_TIMEOUT_S = 25;
const RETRY_DELAY_MS_MIN = 500;
const RETRY_DELAY_MS_MAX = 8000;
// The wait doubles, because all pages ask at once when the whole network cannot warn.
const PROBE_DELAY_MS_MIN = 4000;
const PROBE_DELAY_MS_MAX = 60_000;
// `since` selects by the time of issue, and a gateway that was cut off gets a version while the mesh still holds it.
const VERSION_DELAY_S_MAX = 24 * 3600;

export class GatewayStream {
  /** The latest `status` event of the current connection, or null. */
  heartbeat = null;
  hasFailed = false;
  #eventTime = 0;
  /** The local `time` of a recent heartbeat, and its `clockOffsetS`, which any delay has lowered. */
  #reference = null;
  #sinceTime = 0;
  #baseUrls;
  #urlIndex;
  #isBackup;
  #handlers;
  #source = null;
  #timer = null;
  #retryDelayMs = RETRY_DELAY_MS_MIN;

  /**
   * Holds a random one of `baseUrls`, and moves to another when that fails or only the other can warn. `handlers`
   * has alarmIntensity, getPosition(), onAlert(alert, { source, clockOffsetS, isOffsetConfirmed }), onExplanation(explanation) and
   * onStatus().
   */
  constructor(baseUrls, isBackup, handlers) {
    this.#baseUrls = baseUrls.map((url) => url.replace(/\/$/, ""));
    this.#urlIndex = Math.floor(Math.random() * baseUrls.length);
    this.#isBackup = isBackup;
    this.#handlers = handlers;
  }

  /** Whether the gateway has sent nothing for so long that it may hang. */
  isOverdue() {
    return this.heartbeat !== null && getLocalTime() - this.#eventTime > STATUS_TIMEOUT_S;
  }

  /** Call this periodically. It returns true if it drops the connection, whose buffered events may be old. */
  checkSilence() {
    const isSilent = getLocalTime() - this.#eventTime > SILENCE_TIMEOUT_S || getLastStepTime() > this.#eventTime;
    const isStale = this.#source !== null && (isSilent || !mayConnect());
    if (isStale) this.scheduleReconnect();
    return isStale;
  }

  connect() {
    if (!mayConnect()) return this.scheduleReconnect();
    this.#source?.close();
    this.heartbeat = null;
    const position = this.#handlers.getPosition();
    const area = position ? `&area=${roundToArea(position)}` : "";
    const query = `format=packed&alarm_intensity=${this.#handlers.alarmIntensity}&since=${this.#sinceTime}${area}${this.#isBackup ? "&backup=true" : ""}`;
    this.#source = new EventSource(`${this.#baseUrls[this.#urlIndex]}/v1/alerts?${query}`);
    this.#eventTime = getLocalTime();
    this.#addListener("status", (heartbeat) => this.#handleHeartbeat(heartbeat));
    this.#addListener("alert", (values) => this.#handleLiveAlert(unpackAlert(values)));
    this.#addListener("expired", (values) => this.#passAlert(unpackAlert(values), null, this.#reference.clockOffsetS));
    this.#addListener("explanation", ({ explanation }) => this.#handlers.onExplanation(explanation));
    this.#source.addEventListener("error", () => this.scheduleReconnect());
    this.#setTimer(() => this.scheduleReconnect(), CONNECT_TIMEOUT_MS);
  }

  // EventSource's own reconnection has no jitter, and gives up after a 503.
  scheduleReconnect() {
    this.#source?.close();
    this.#source = null;
    this.heartbeat = null;
    this.hasFailed = true;
    this.#urlIndex = this.#drawOtherIndex();
    this.#setTimer(() => this.connect(), this.#retryDelayMs * (0.1 + 0.9 * Math.random()));
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, RETRY_DELAY_MS_MAX);
    this.#handlers.onStatus();
  }

  // Adjacent entries often share a machine, and the next one would get all of a dead gateway's pages.
  #drawOtherIndex() {
    const offset = 1 + Math.floor(Math.random() * (this.#baseUrls.length - 1));
    return (this.#urlIndex + offset) % this.#baseUrls.length;
  }

  #scheduleProbe(delayMs) {
    this.#setTimer(() => this.#probeOtherUrl(delayMs), delayMs * (0.5 + Math.random()));
  }

  /** Keep the connection unless the other gateway can warn, which its `Network-Time` header shows. */
  async #probeOtherUrl(delayMs) {
    const [index, timer] = [this.#drawOtherIndex(), this.#timer];
    const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PROBE_DELAY_MS_MIN) };
    const response = await fetch(`${this.#baseUrls[index]}/settings.json`, options).catch(() => null);
    if (this.#timer !== timer || this.heartbeat?.can_warn !== false) return;
    if (!response?.headers.has("Network-Time")) return this.#scheduleProbe(Math.min(2 * delayMs, PROBE_DELAY_MS_MAX));
    this.#urlIndex = index;
    this.connect();
  }

  #addListener(type, handleData) {
    this.#source.addEventListener(type, (event) => {
      if (this.checkSilence()) return;
      this.#eventTime = getLocalTime();
      handleData(JSON.parse(event.data));
    });
  }

  /**
   * `lifetime_s` does not count the time in transit, which the last heartbeat shows. The alert was sent after that
   * heartbeat, so a longer delay than the time since then is an error of the gateway's clock.
   */
  #handleLiveAlert(alert) {
    const now = this.#eventTime;
    const delayS = now + this.#reference.clockOffsetS - (alert.expiry_time - alert.lifetime_s);
    const deadline = now + alert.lifetime_s - (delayS > 0 && delayS <= now - this.#reference.time ? delayS : 0);
    // The replay tells whether it has really expired.
    if (deadline < now) this.scheduleReconnect();
    else this.#passAlert(alert, deadline, alert.expiry_time - deadline);
  }

  #passAlert(alert, deadline, clockOffsetS) {
    // A gateway that cannot warn may not have corrected its clock yet.
    const isOffsetConfirmed = deadline !== null || this.heartbeat.can_warn;
    const source = this.#baseUrls[this.#urlIndex];
    this.#handlers.onAlert({ ...alert, deadline }, { source, clockOffsetS, isOffsetConfirmed });
  }

  #handleHeartbeat(heartbeat) {
    const sample = { time: this.#eventTime, clockOffsetS: heartbeat.time - this.#eventTime };
    const isDelayed =
      this.heartbeat &&
      sample.clockOffsetS < this.#reference.clockOffsetS &&
      sample.time - this.#reference.time < SILENCE_TIMEOUT_S;
    if (!isDelayed) this.#reference = sample;
    // The replay follows a connection's first heartbeat, so a later one proves it complete.
    if (this.heartbeat?.can_warn && heartbeat.can_warn) {
      this.#sinceTime = Math.max(0, Math.floor(this.heartbeat.time - VERSION_DELAY_S_MAX));
    }
    if (heartbeat.can_warn || this.#baseUrls.length === 1) {
      clearTimeout(this.#timer);
    } else if (this.heartbeat?.can_warn !== false) {
      this.#scheduleProbe(PROBE_DELAY_MS_MIN);
    }
    this.heartbeat = heartbeat;
    this.hasFailed = false;
    this.#retryDelayMs = RETRY_DELAY_MS_MIN;
    this.#handlers.onStatus();
  }

  #setTimer(callback, delayMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}
