// A random sample of pages and service workers reports each alarm, anonymously and long after it. See docs/after-an-alert.md.

const OUTCOME_RANKS = { missed: 0, silent: 1, sounded: 2 };
const ENTRY_COUNT_MAX = 32;
const AGE_MS_MAX = 86_400_000;
const REQUEST_TIMEOUT_MS = 20_000;
const RETRY_DELAY_FACTOR_MAX = 16;
const GATEWAY_COUNT_MAX = 4;

const createId = () => [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** Each stored entry has a warning's `eventIds`, and a `receipt` if the device was sampled and has not sent it yet. */
export class ReceiptQueue {
  #channel;
  #storage;
  #sending = null;

  /** `storage` has loadEntries(), updateEntries(change), and loadSettings(), which returns the gateway's settings.json. */
  constructor(channel, storage) {
    this.#channel = channel;
    this.#storage = storage;
  }

  /**
   * Record the `outcome` of a warning now, with a probability of one in `weight`, and return whether a receipt is pending.
   * Another tab or gateway can still improve that outcome, but a warning is sampled only once.
   */
  async recordOutcome(eventIds, outcome, area, weight) {
    const fields = { outcome, time_ms: Date.now() };
    let isPending = false;
    await this.#storage.updateEntries((entries) => {
      const known = entries.find((entry) => entry.eventIds.some((eventId) => eventIds.includes(eventId)));
      if (OUTCOME_RANKS[outcome] > OUTCOME_RANKS[known?.receipt?.outcome]) Object.assign(known.receipt, fields);
      if (known) return entries;
      isPending = Math.random() * weight < 1;
      const receipt = { receipt_id: createId(), event_id: eventIds[0], channel: this.#channel, area, weight, ...fields };
      return [{ eventIds, receipt: isPending ? receipt : null }, ...entries].slice(0, ENTRY_COUNT_MAX);
    });
    return isPending;
  }

  /** Return when no receipt is pending, which can take a day. */
  sendPending() {
    return (this.#sending ??= this.#sendUntilEmpty().catch(console.warn).finally(() => (this.#sending = null)));
  }

  async #listPending() {
    const receipts = (await this.#storage.loadEntries()).flatMap(({ receipt }) => receipt ?? []);
    return receipts.filter(({ time_ms }) => Date.now() - time_ms < AGE_MS_MAX);
  }

  async #sendUntilEmpty() {
    for (let failureCount = 0, pending; (pending = await this.#listPending()).length > 0; ) {
      const { receipt_delay_s: delayS, backup_urls: backupUrls } = await this.#storage.loadSettings();
      if (!delayS) return;
      const factor = Math.min(2 ** Math.floor(failureCount / 2), RETRY_DELAY_FACTOR_MAX) * (1 + 2 * Math.random());
      await new Promise((resolve) => setTimeout(resolve, 1000 * delayS * factor));
      // A receipt that was added during the delay has not waited long enough.
      const dueIds = pending.map(({ receipt_id }) => receipt_id);
      const receipts = (await this.#listPending()).filter(({ receipt_id }) => dueIds.includes(receipt_id));
      const others = backupUrls.map((url) => [Math.random(), url.replace(/\/$/, "")]).sort().map(([, url]) => url);
      // The device's own gateway may refuse for good, as one that has lost its catalog does.
      const urls = (failureCount % 2 === 0 ? [".", ...others] : [...others, "."]).slice(0, GATEWAY_COUNT_MAX);
      let sentIds = receipts.length > 0 ? null : [];
      for (const url of urls) sentIds ??= await postReceipts(url, receipts);
      sentIds ??= [];
      failureCount = sentIds.length < receipts.length ? failureCount + 1 : 0;
      await this.#storage.updateEntries((entries) =>
        entries.map((entry) => (sentIds.includes(entry.receipt?.receipt_id) ? { ...entry, receipt: null } : entry)),
      );
    }
  }
}

/**
 * Return the IDs of those that the catalog has stored, or null if the gateway is unreachable. One that refuses may have a
 * live alert, which the others then have too. The first request converts the device's clock to the network's.
 */
async function postReceipts(gatewayUrl, receipts) {
  const [url, signal] = [`${gatewayUrl}/v1/receipts`, AbortSignal.timeout(REQUEST_TIMEOUT_MS)];
  try {
    const options = { signal, credentials: "omit", referrerPolicy: "no-referrer" };
    const timeResponse = await fetch(url, options);
    if (!timeResponse.ok) return [];
    const offsetMs = Math.round(1000 * (await timeResponse.json()).time) - Date.now();
    const body = JSON.stringify(receipts.map((receipt) => ({ ...receipt, time_ms: receipt.time_ms + offsetMs })));
    const response = await fetch(url, { ...options, method: "POST", body });
    if (!response.ok) return [];
    const { unknown_event_ids: unknownIds } = await response.json();
    return receipts.filter(({ event_id }) => !unknownIds.includes(event_id)).map(({ receipt_id }) => receipt_id);
  } catch {
    return null;
  }
}
