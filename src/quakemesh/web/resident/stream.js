// One of the page's event streams, which moves between gateways. It converts each alert's lifetime to a deadline.

import { getLastStepTime, getLocalTime } from "./clock.js";
import { computeVersionKey, unpackAlert } from "./packed.js";
import { roundToArea } from "./shaking.js";
import { mayConnect } from "./tabs.js";

const CONNECT_TIMEOUT_MS = 15_000;
// Heartbeats come every 10 s. The connection outlasts the status, because a reconnection costs a busy gateway 30 writes.
const STATUS_TIMEOUT_S = 13;
const SILENCE_TIMEOUT_S = 25;
// A backup gets one every 30 s while the first stream's gateway delivers.
const BACKUP_EXTRA_INTERVAL_S = 20;
const RETRY_DELAY_MS_MIN = 500;
const RETRY_DELAY_MS_MAX = 8000;
// All pages of a dead gateway lose it at once, maybe to the quake itself. Their handshakes would delay its alarm.
const POSTPONED_DELAY_MS_MIN = 5000;
const POSTPONED_DELAY_MS_MAX = 30_000;
// Each refusal costs a full gateway a handshake, so a page that has a stream must leave the time to those that have none.
const SPARE_RETRY_FACTOR = 4;
const SPARE_RETRY_DELAY_MS_MAX = 120_000;
// The wait doubles, because all pages ask at once when the whole network cannot warn.
const PROBE_DELAY_MS_MIN = 4000;
const PROBE_DELAY_MS_MAX = 60_000;
const REPLACEMENT_TIMEOUT_MS = 8000;
const DRAIN_RETRY_DELAY_MS = 1000;
// A stream corrects its role at each review. At some, it also returns to its preferred gateway, which evens the load.
const REVIEW_INTERVAL_MS = 60_000;
const RETURN_PROBABILITY = 0.1;
const KNOWN_VERSION_COUNT_MAX = 192;

const isDraining = (heartbeat) => (heartbeat.drain_s ?? null) !== null;

export class GatewayStream {
  /** The latest `status` event of the current connection, or null. */
  heartbeat = null;
  hasFailed = false;
  /** The page's other stream, if it has two. */
  sibling = null;
  /** Whether the reconnection is put off, because the sibling delivers. */
  #isPostponed = false;
  #eventTime = 0;
  /** Unlike `#eventTime`, an attempt to connect does not set it. */
  #receivedTime = -Infinity;
  #wasClosedByGateway = false;
  /** The local `time` of a recent heartbeat, and its `clockOffsetS`, which any delay has lowered. */
  #reference = null;
  #choice;
  #index;
  #handlers;
  #source = null;
  #role = "";
  /** A second connection, which takes over once its gateway has answered. */
  #replacement = null;
  #timer = null;
  #retryDelayMs = RETRY_DELAY_MS_MIN;

  /**
   * Stream `index` of the GatewayChoice `choice`. `handlers` has alarmIntensity, getPosition(), listKnownAlerts(),
   * onAlert(alert, { source, clockOffsetS, isOffsetConfirmed }), onExplanation(explanation) and
   * onStatus().
   */
  constructor(choice, index, handlers) {
    this.#choice = choice;
    this.#index = index;
    this.#handlers = handlers;
  }

  get #gateway() {
    return this.#choice.current[this.#index];
  }

  get #isSiblingDelivering() {
    return Boolean(this.sibling?.isWithinHeartbeatInterval() && this.sibling.heartbeat.can_warn);
  }

  get #extraIntervalS() {
    return this.#role.includes("first_url") ? BACKUP_EXTRA_INTERVAL_S : 0;
  }

  /** Whether the next heartbeat is not due yet. A backup's last one may still be too old to count. */
  isWithinHeartbeatInterval() {
    return this.heartbeat !== null && getLocalTime() - this.#eventTime <= STATUS_TIMEOUT_S + this.#extraIntervalS;
  }

  /** Whether any gateway's event has arrived lately, even on a connection that has ended since. */
  hasRecentEvent() {
    return getLocalTime() - this.#receivedTime <= STATUS_TIMEOUT_S;
  }

  /** Whether the gateway has closed this stream, and the backup's next heartbeat is not due yet. */
  isAwaitingBackup() {
    return this.#wasClosedByGateway && this.#isSiblingDelivering;
  }

  /** The network's time minus the local time, or null unless a gateway that can warn has told it. */
  get clockOffsetS() {
    return this.heartbeat?.can_warn ? this.#reference.clockOffsetS : null;
  }

  /** Whether the gateway has sent nothing for so long that it may hang. */
  isOverdue() {
    return this.heartbeat !== null && getLocalTime() - this.#eventTime > STATUS_TIMEOUT_S;
  }

  /** Call this periodically. It returns true if it drops the connection, whose buffered events may be old. */
  checkSilence() {
    const timeoutS = SILENCE_TIMEOUT_S + this.#extraIntervalS;
    const isSilent = getLocalTime() - this.#eventTime > timeoutS || getLastStepTime() > this.#eventTime;
    const isStale = this.#source !== null && (isSilent || !mayConnect());
    if (isStale) this.scheduleReconnect();
    return isStale;
  }

  connect() {
    this.#isPostponed = false;
    if (!mayConnect()) return this.scheduleReconnect();
    const role = this.#choice.formatRole(this.#index);
    this.#adoptSource(this.#openSource(this.#gateway, role), role);
    this.#setTimer(() => this.scheduleReconnect(true), CONNECT_TIMEOUT_MS);
  }

  // EventSource's own reconnection has no jitter, and gives up after a 503.
  scheduleReconnect(mayPostpone = false) {
    const { sibling } = this;
    this.#isPostponed = mayPostpone && this.#gateway.domain !== null && this.#isSiblingDelivering;
    if (sibling?.#isPostponed) sibling.#setTimer(() => sibling.connect(), RETRY_DELAY_MS_MIN * Math.random());
    this.#closeSources();
    this.hasFailed = true;
    this.#choice.recordFailure(this.#gateway);
    this.#choice.current[this.#index] = this.#choice.findAlternative(this.#index) ?? this.#gateway;
    const [minMs, maxMs] = this.#isPostponed ? this.#computePostponedDelaysMs() : [this.#retryDelayMs / 10, this.#retryDelayMs];
    this.#setTimer(() => this.connect(), minMs + (maxMs - minMs) * Math.random());
    this.#retryDelayMs = this.#isPostponed ? RETRY_DELAY_MS_MIN : Math.min(2 * this.#retryDelayMs, RETRY_DELAY_MS_MAX);
    this.#handlers.onStatus();
  }

  #computePostponedDelaysMs() {
    const attemptCount = this.#choice.failureCounts[this.#index] - 1;
    const maxMs = Math.min(RETRY_DELAY_MS_MIN * SPARE_RETRY_FACTOR ** attemptCount, SPARE_RETRY_DELAY_MS_MAX);
    return attemptCount === 0 ? [POSTPONED_DELAY_MS_MIN, POSTPONED_DELAY_MS_MAX] : [maxMs / 10, maxMs];
  }

  #openSource(gateway, role) {
    const position = this.#handlers.getPosition();
    const known = this.#handlers.listKnownAlerts().slice(0, KNOWN_VERSION_COUNT_MAX).map(computeVersionKey).join(".");
    const { alarmIntensity } = this.#handlers;
    const isSpare = this.#choice.isSpare(this.#index, this.#isSiblingDelivering);
    const query = `format=packed${alarmIntensity ? `&alarm_intensity=${alarmIntensity}` : ""}&spare=${isSpare}&since=0&known=${known}`;
    return new EventSource(`${gateway.url}/v1/alerts?${query}${position ? `&area=${roundToArea(position)}` : ""}${role}`);
  }

  #closeSources() {
    for (const source of [this.#source, this.#replacement]) source?.close();
    this.#source = this.#replacement = this.heartbeat = null;
  }

  #adoptSource(source, role) {
    this.#closeSources();
    [this.#source, this.#role, this.#eventTime] = [source, role, getLocalTime()];
    this.#addListener("status", (heartbeat) => this.#handleHeartbeat(heartbeat));
    this.#addListener("alert", (values) => this.#handleLiveAlert(unpackAlert(values)));
    this.#addListener("expired", (values) => this.#passAlert(unpackAlert(values), null, this.#reference.clockOffsetS));
    this.#addListener("explanation", ({ explanation }) => this.#handlers.onExplanation(explanation));
    source.addEventListener("error", () => {
      // A gateway's close is a packet too. A link that fails silently makes the stream overdue first.
      if (this.heartbeat && !this.isOverdue()) [this.#receivedTime, this.#wasClosedByGateway] = [getLocalTime(), true];
      this.scheduleReconnect(true);
    });
  }

  /** Keep the connection until `gateway` has answered and is no worse. Otherwise call `onFailure`. */
  #replaceSource(gateway, role, onFailure) {
    const source = (this.#replacement = this.#openSource(gateway, role));
    const fail = () => {
      if (this.#replacement !== source) return;
      source.close();
      this.#replacement = null;
      if (!this.#choice.current.includes(gateway)) this.#choice.recordFailure(gateway);
      onFailure();
    };
    const takeOver = ({ data }) => {
      if (this.checkSilence()) return;
      const heartbeat = JSON.parse(data);
      const isWorse = isDraining(heartbeat) || (!heartbeat.can_warn && (this.heartbeat.can_warn || !isDraining(this.heartbeat)));
      if (isWorse || !this.#choice.isAllowed(this.#index, gateway)) return fail();
      [this.#replacement, this.#choice.current[this.#index]] = [null, gateway];
      this.#adoptSource(source, role);
      this.#handleHeartbeat(heartbeat);
    };
    source.addEventListener("status", takeOver, { once: true });
    source.addEventListener("error", fail);
    this.#setTimer(fail, REPLACEMENT_TIMEOUT_MS);
  }

  /** The timer of a connected stream does one of three things, which its gateway's status selects. */
  #scheduleMaintenance() {
    this.#replacement?.close();
    this.#replacement = null;
    if (isDraining(this.heartbeat)) {
      this.#setTimer(() => this.#leaveGateway(DRAIN_RETRY_DELAY_MS), 1000 * this.heartbeat.drain_s * Math.random());
    } else if (this.heartbeat.can_warn) {
      this.#setTimer(() => this.#reviewConnection(), REVIEW_INTERVAL_MS * (0.5 + Math.random()));
    } else {
      this.#scheduleLeave(PROBE_DELAY_MS_MIN, 2 * PROBE_DELAY_MS_MIN);
    }
  }

  #reviewConnection() {
    const role = this.#choice.isFirstDown ? "" : this.#choice.formatRole(this.#index);
    const gateway = Math.random() < RETURN_PROBABILITY ? this.#choice.findPreferred(this.#index) : this.#gateway;
    if (role === this.#role && gateway === this.#gateway) this.#scheduleMaintenance();
    else this.#replaceSource(gateway, role, () => this.#scheduleMaintenance());
  }

  #scheduleLeave(delayMs, nextDelayMs) {
    this.#setTimer(() => this.#leaveGateway(nextDelayMs), delayMs * (0.5 + Math.random()));
  }

  /** While no gateway may be able to warn, a `Network-Time` header shows at little cost that one can. */
  async #leaveGateway(retryDelayMs) {
    const [gateway, timer] = [this.#choice.findAlternative(this.#index), this.#timer];
    const retry = () => this.#scheduleLeave(retryDelayMs, Math.min(2 * retryDelayMs, PROBE_DELAY_MS_MAX));
    if (!gateway) return retry();
    if (!isDraining(this.heartbeat)) {
      const options = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PROBE_DELAY_MS_MIN) };
      const response = await fetch(`${gateway.url}/settings.json`, options).catch(() => null);
      if (this.#timer !== timer) return;
      if (!response?.headers.has("Network-Time")) {
        this.#choice.recordFailure(gateway);
        return retry();
      }
    }
    this.#replaceSource(gateway, this.#choice.formatRole(this.#index), retry);
  }

  #addListener(type, handleData) {
    this.#source.addEventListener(type, (event) => {
      if (this.checkSilence()) return;
      this.#eventTime = this.#receivedTime = getLocalTime();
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
    this.#handlers.onAlert({ ...alert, deadline }, { source: this.#gateway.url, clockOffsetS, isOffsetConfirmed });
  }

  #handleHeartbeat(heartbeat) {
    const sample = { time: this.#eventTime, clockOffsetS: heartbeat.time - this.#eventTime };
    const isDelayed =
      this.heartbeat &&
      sample.clockOffsetS < this.#reference.clockOffsetS &&
      sample.time - this.#reference.time < SILENCE_TIMEOUT_S + this.#extraIntervalS;
    if (!isDelayed) this.#reference = sample;
    const previous = this.heartbeat;
    this.heartbeat = heartbeat;
    const isUnchanged = previous && previous.can_warn === heartbeat.can_warn && previous.drain_s === heartbeat.drain_s;
    if (!isUnchanged) this.#scheduleMaintenance();
    this.hasFailed = this.#wasClosedByGateway = false;
    this.#choice.failureCounts[this.#index] = 0;
    this.#retryDelayMs = RETRY_DELAY_MS_MIN;
    this.#handlers.onStatus();
  }

  #setTimer(callback, delayMs) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}
