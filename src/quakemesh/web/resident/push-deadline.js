// A push service does not tell how long it has held a message, so the service worker asks a gateway about a late one.

import { loadRecord } from "./records.js";

export const CLOCK_OFFSET_KEY = "clock-offset";
const CLOCK_TIMEOUT_MS = 1000;
const LONG_CLOCK_TIMEOUT_MS = 3000;
const CLOCK_TOLERANCE_MS = 10_000;
const CLOCK_GATEWAY_COUNT = 3;

/**
 * The phone's clock may be wrong, so only a gateway's can silence an alarm. The wait for that is long only if the alarm
 * has expired also by the offset that was measured at the last visit.
 */
export async function hasExpired({ expiry_time: expiryTime }) {
  const offsetsMs = [0, (await loadRecord(CLOCK_OFFSET_KEY)) ?? NaN];
  const verdicts = offsetsMs.map((offsetMs) => Date.now() + offsetMs > expiryTime * 1000);
  if (!verdicts.includes(true)) return false;
  const timeoutMs = verdicts.includes(false) ? CLOCK_TIMEOUT_MS : LONG_CLOCK_TIMEOUT_MS;
  return (await fetchGatewayTime(offsetsMs[1] || 0, AbortSignal.timeout(timeoutMs))) > expiryTime * 1000;
}

/**
 * Return the first confirmed time of the page's gateway or some of its backups, in milliseconds, or NaN. The clock of a
 * gateway that cannot warn is confirmed only by agreeing with the phone's, after `offsetMs` is added to that.
 */
async function fetchGatewayTime(offsetMs, signal) {
  const backupUrls = ((await loadRecord("settings.json"))?.backup_urls ?? [])
    .map((url) => ({ url: url.replace(/\/?$/, "/"), rank: Math.random() }))
    .sort((a, b) => a.rank - b.rank)
    .map(({ url }) => url);
  const urls = [...new Set([self.registration.scope, ...backupUrls])].slice(0, CLOCK_GATEWAY_COUNT);
  const times = urls.map(async (url) => {
    const response = await fetch(`${url}settings.json`, { method: "HEAD", cache: "no-store", signal });
    const [networkTimeMs, hostTimeMs] = ["Network-Time", "Date"].map((name) => Date.parse(response.headers.get(name)));
    if (networkTimeMs) return networkTimeMs;
    if (Math.abs(hostTimeMs - Date.now() - offsetMs) < CLOCK_TOLERANCE_MS) return hostTimeMs;
    throw new Error(`${url} has no confirmed time`);
  });
  return Promise.any(times).catch(() => NaN);
}
