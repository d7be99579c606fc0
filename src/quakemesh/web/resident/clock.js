// An estimate of a gateway's clock that neither a delayed heartbeat nor a step of the phone's clock can shift.

const SAMPLE_LIFETIME_S = 60;
const STEP_S_MIN = 1;

const getMonotonicTime = () => performance.now() / 1000;
const getWallOffsetS = () => Date.now() / 1000 - getMonotonicTime();

export class GatewayClock {
  /** Each `offsetS` is the gateway's time minus the monotonic time. Delay only lowers it. */
  #samples = [];
  #requestTime = null;
  #wallOffsetS = 0;

  /** The gateway's time minus the phone's. */
  getOffsetS() {
    return this.#getBestOffsetS() - getWallOffsetS();
  }

  /** The monotonic clock can stop while the device sleeps, and only a new request tells a sleep from a step. */
  hasStepped() {
    return Math.abs(getWallOffsetS() - this.#wallOffsetS) > STEP_S_MIN;
  }

  recordRequest() {
    this.#requestTime = getMonotonicTime();
    this.#wallOffsetS = getWallOffsetS();
  }

  recordHeartbeat(gatewayTime) {
    const time = getMonotonicTime();
    if (this.#requestTime === null) {
      this.#samples = this.#samples.filter((sample) => time - sample.time < SAMPLE_LIFETIME_S);
    } else {
      // The reply was sent after the request, which can refute the earlier estimate.
      const offsetS = this.#getBestOffsetS();
      this.#samples = offsetS <= gatewayTime - this.#requestTime ? [{ time, offsetS }] : [];
    }
    this.#samples.push({ time, offsetS: gatewayTime - time });
    this.#requestTime = null;
    this.#wallOffsetS = getWallOffsetS();
  }

  #getBestOffsetS() {
    return Math.max(...this.#samples.map(({ offsetS }) => offsetS));
  }
}
