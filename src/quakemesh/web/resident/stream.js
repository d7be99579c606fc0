// One gateway's event stream, with reconnection and an estimate of the gateway's clock.

import { roundToArea } from "./shaking.js";

const CONNECT_TIMEOUT_MS = 15_000;
const SILENCE_TIMEOUT_MS = 37_500;
const RETRY_DELAY_MS_MIN = 500;
const RETRY_DELAY_MS_MAX = 8000;
const CLOCK_SAMPLE_COUNT = 3;

export class GatewayStream {
  /** The latest `status` event of the current connection, or null. */
  heartbeat = null;
  hasFailed = false;
  #heartbeatTimeMs = 0;
  #sinceTime = 0;
  #baseUrls;
  #urlIndex;
  #isBackup;
  #handlers;
  #source = null;
  #timer = null;
  #retryDelayMs = RETRY_DELAY_MS_MIN;
  #clockOffsetsS = [];

  /**
   * Holds a random one of `baseUrls`, and moves to another when that fails. `handlers` has getPosition(),
   * onAlert(alert, isExpired), onExplanation(explanation) and onStatus().
   */
  constructor(baseUrls, isBackup, handlers) {
    this.#baseUrls = baseUrls.map((url) => url.replace(/\/$/, ""));
    this.#urlIndex = Math.floor(Math.random() * baseUrls.length);
    this.#isBackup = isBackup;
    this.#handlers = handlers;
  }

  /** The gateway's time minus the phone's. Delay only lowers it, so the highest recent sample is the best. */
  getClockOffsetS() {
    return Math.max(...this.#clockOffsetsS);
  }

  /** Call this periodically. A timer would not count the time for which the device sleeps. */
  checkSilence() {
    if (this.heartbeat && Math.abs(Date.now() - this.#heartbeatTimeMs) > SILENCE_TIMEOUT_MS) this.scheduleReconnect();
  }

  connect() {
    this.#source?.close();
    this.heartbeat = null;
    const position = this.#handlers.getPosition();
    const area = position ? `&area=${roundToArea(position)}` : "";
    const query = `format=compact&since=${this.#sinceTime}${area}${this.#isBackup ? "&backup=true" : ""}`;
    this.#source = new EventSource(`${this.#baseUrls[this.#urlIndex]}/v1/alerts?${query}`);
    this.#source.addEventListener("status", (event) => this.#handleHeartbeat(JSON.parse(event.data)));
    this.#source.addEventListener("alert", (event) => this.#handlers.onAlert(JSON.parse(event.data), false));
    this.#source.addEventListener("expired", (event) => this.#handlers.onAlert(JSON.parse(event.data), true));
    this.#source.addEventListener("explanation", (event) => {
      this.#handlers.onExplanation(JSON.parse(event.data).explanation);
    });
    this.#source.addEventListener("error", () => this.scheduleReconnect());
    this.#setTimer(() => this.scheduleReconnect(), CONNECT_TIMEOUT_MS);
  }

  // EventSource's own reconnection has no jitter, and gives up after a 503.
  scheduleReconnect() {
    this.#source.close();
    this.heartbeat = null;
    this.hasFailed = true;
    // Adjacent entries often share a machine, and the next one would get all of a dead gateway's pages.
    const offset = 1 + Math.floor(Math.random() * (this.#baseUrls.length - 1));
    this.#urlIndex = (this.#urlIndex + offset) % this.#baseUrls.length;
    this.#setTimer(() => this.connect(), this.#retryDelayMs * (0.1 + 0.9 * Math.random()));
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, RETRY_DELAY_MS_MAX);
    this.#handlers.onStatus();
  }

  #handleHeartbeat(heartbeat) {
    const offsetS = heartbeat.time - Date.now() / 1000;
    this.#clockOffsetsS = [...(this.heartbeat ? this.#clockOffsetsS : []), offsetS].slice(-CLOCK_SAMPLE_COUNT);
    // The replay follows a connection's first heartbeat, so a later one proves it complete.
    if (this.heartbeat?.can_warn && heartbeat.can_warn) this.#sinceTime = Math.floor(this.heartbeat.time);
    this.heartbeat = heartbeat;
    this.hasFailed = false;
    this.#heartbeatTimeMs = Date.now();
    this.#retryDelayMs = RETRY_DELAY_MS_MIN;
    clearTimeout(this.#timer);
    this.#handlers.onStatus();
  }

  #setTimer(callback, delayMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}
