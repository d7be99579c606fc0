// One gateway's event stream, with reconnection and an estimate of the gateway's clock.

import { roundToArea } from "./shaking.js";

const SILENCE_TIMEOUT_MS = 37_500;
const RETRY_DELAY_MS_MIN = 500;
const RETRY_DELAY_MS_MAX = 8000;
const CLOCK_SAMPLE_COUNT = 3;

export class GatewayStream {
  isConnected = false;
  canWarn = false;
  #baseUrls;
  #urlIndex;
  #isBackup;
  #handlers;
  #source = null;
  #timer = null;
  #retryDelayMs = RETRY_DELAY_MS_MIN;
  #clockOffsetsS = [];

  /**
   * Holds a random one of `baseUrls`, and moves to the next when that fails. `handlers` has getPosition(),
   * onAlert(alert, isLive, stream), onExplanation(explanation) and onStatus().
   */
  constructor(baseUrls, isBackup, handlers) {
    this.#baseUrls = baseUrls.map((url) => url.replace(/\/$/, ""));
    this.#urlIndex = Math.floor(Math.random() * baseUrls.length);
    this.#isBackup = isBackup;
    this.#handlers = handlers;
  }

  /** The gateway's Unix time. Delay only lowers an offset, so the highest recent one is the best. */
  getTime() {
    return Date.now() / 1000 + Math.max(...this.#clockOffsetsS);
  }

  connect() {
    this.#source?.close();
    const position = this.#handlers.getPosition();
    const area = position ? `&area=${roundToArea(position)}` : "";
    const backup = this.#isBackup ? "&backup=true" : "";
    this.#source = new EventSource(`${this.#baseUrls[this.#urlIndex]}/v1/alerts?format=compact${area}${backup}`);
    this.#source.addEventListener("status", (event) => this.#handleHeartbeat(JSON.parse(event.data)));
    this.#source.addEventListener("alert", (event) => this.#handleAlert(event));
    this.#source.addEventListener("expired", (event) => this.#handleAlert(event));
    this.#source.addEventListener("explanation", (event) => {
      this.#handlers.onExplanation(JSON.parse(event.data).explanation);
    });
    this.#source.addEventListener("error", () => this.scheduleReconnect());
    this.#setTimer(() => this.scheduleReconnect(), SILENCE_TIMEOUT_MS);
  }

  // EventSource's own reconnection has no jitter, and gives up after a 503.
  scheduleReconnect() {
    this.#source.close();
    this.isConnected = this.canWarn = false;
    this.#urlIndex = (this.#urlIndex + 1) % this.#baseUrls.length;
    this.#setTimer(() => this.connect(), this.#retryDelayMs * (0.1 + 0.9 * Math.random()));
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, RETRY_DELAY_MS_MAX);
    this.#handlers.onStatus();
  }

  #handleHeartbeat(heartbeat) {
    const offsetS = heartbeat.time - Date.now() / 1000;
    this.#clockOffsetsS = [...(this.isConnected ? this.#clockOffsetsS : []), offsetS].slice(-CLOCK_SAMPLE_COUNT);
    this.isConnected = true;
    this.canWarn = heartbeat.can_warn;
    this.#retryDelayMs = RETRY_DELAY_MS_MIN;
    this.#setTimer(() => this.scheduleReconnect(), SILENCE_TIMEOUT_MS);
    this.#handlers.onStatus();
  }

  #handleAlert(event) {
    const alert = JSON.parse(event.data);
    // A live frame can still expire in a buffer while the phone sleeps.
    this.#handlers.onAlert(alert, event.type === "alert" && this.getTime() <= alert.expiry_time, this);
  }

  #setTimer(callback, delayMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}
