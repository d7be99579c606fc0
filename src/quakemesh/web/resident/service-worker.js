// Shows push messages, and serves the page from a cache while its gateway is unreachable.

import { renewSubscription } from "./push.js";
import { getCurrentAlert, mergeAlert, raiseAlarm } from "./warnings.js";

const CACHE_NAME = "resident";
const NETWORK_TIMEOUT_MS = 3000;
const UPDATE_TIMEOUT_MS = 120_000;
// A browser has six connections for each host, and the alert stream must not wait for one.
const UPDATE_CONNECTION_COUNT = 2;
const HISTORY_KEY = "push-warnings";
const RELEASE_0_2_HISTORY_KEY = "push-history";
const NOTICES_KEY = "push-notices";
const NOTICE_COUNT_MAX = 100;
const CLOCK_TIMEOUT_MS = 1000;
const LONG_CLOCK_TIMEOUT_MS = 3000;
const CLOCK_TOLERANCE_MS = 10_000;
const CLOCK_GATEWAY_COUNT = 3;
const CLOCK_OFFSET_KEY = "clock-offset";
const RENEWAL_SYNC_TAG = "renew-subscription";
const RENEWAL_RETRY_DELAYS_S = [1, 2, 4, 8, 15, 30, 30, 30, 30];

let cacheUpdate = null;

async function cachePage() {
  const [signal, responses] = [AbortSignal.timeout(UPDATE_TIMEOUT_MS), new Map()];
  let clockOffsetMs;
  async function downloadFile(url) {
    const response = await fetch(url, { signal });
    if (!response.ok) throw new Error(`${url} has status ${response.status}`);
    clockOffsetMs = Date.parse(response.headers.get("Network-Time")) - Date.now();
    responses.set(url, response.clone());
    return response.text();
  }
  const urls = ["./", ...JSON.parse(await downloadFile("settings.json")).files];
  const downloads = Array.from({ length: UPDATE_CONNECTION_COUNT }, async () => {
    while (urls.length > 0) await downloadFile(urls.pop());
  });
  await Promise.all(downloads);
  const cache = await caches.open(CACHE_NAME);
  await Promise.all([...responses].map(([url, response]) => cache.put(url, response)));
  if (!Number.isNaN(clockOffsetMs)) await saveRecord(CLOCK_OFFSET_KEY, clockOffsetMs);
}

/** A navigation replaces the whole cache or none of it, because the modules of two releases do not work together. */
async function fetchWithFallback(event) {
  if (event.request.mode === "navigate") {
    cacheUpdate ??= cachePage()
      .catch(console.warn)
      .finally(() => (cacheUpdate = null));
    event.waitUntil(cacheUpdate);
    await Promise.race([cacheUpdate, new Promise((resolve) => setTimeout(resolve, NETWORK_TIMEOUT_MS))]);
  }
  return (await caches.match(event.request, { ignoreSearch: true })) ?? fetch(event.request);
}

/**
 * The phone's clock may be wrong, so only a gateway's can silence an alarm. The wait for that is long only if the alarm
 * has expired also by the offset that was measured at the last visit.
 */
async function hasExpired({ expiry_time: expiryTime }) {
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

/** The check precedes the lock, so that a late message does not hold up a live alarm. */
async function handlePush(message) {
  const isExpired = message.status === "active" && (await hasExpired(message));
  await navigator.locks.request(HISTORY_KEY, () => showMessage(message, isExpired));
}

/**
 * Two gateways send every message. Browsers require a notification for each, so the second is silent.
 * None has an icon, for whose download from the gateway the browser would delay it.
 */
async function showMessage(message, isMessageExpired) {
  if (message.type) return showNotice(message);
  const warnings = (await loadRecord(HISTORY_KEY)) ?? convertHistory((await loadRecord(RELEASE_0_2_HISTORY_KEY)) ?? []);
  const warning = mergeAlert(warnings, message, message.sender_id);
  const eventIds = warning.alerts.map(({ event_id }) => event_id);
  // Merges are not pushed, so a cancellation also ends the other IDs of its warning.
  const current = warning.alerts.find(({ status }) => status === "cancelled") ?? getCurrentAlert(warning);
  const isExpired = current.status === "active" && isMessageExpired;
  const isAlarm = current.status === "active" && !isExpired && raiseAlarm(warnings, warning, Date.now() / 1000);
  warning.tag ??= message.event_id;
  await self.registration.showNotification((isExpired && current.expired_title) || current.title, {
    body: isExpired ? "" : current.body,
    tag: warning.tag,
    timestamp: current.origin_time * 1000,
    requireInteraction: current.status === "active" && !isExpired,
    ...(isAlarm ? { renotify: true, vibrate: [400, 100, 400, 100, 400] } : { silent: true }),
  });
  for (const notification of await self.registration.getNotifications()) {
    if (notification.tag !== warning.tag && eventIds.includes(notification.tag)) notification.close();
  }
  await saveRecord(HISTORY_KEY, warnings);
}

/** A gateway that has missed a correction can send the earlier text after it. */
async function showNotice(message) {
  const tag = [message.type, message.event_id].filter(Boolean).join("-");
  const notices = (await loadRecord(NOTICES_KEY)) ?? [];
  const latest = notices.find((known) => known.tag === tag && known.issued_time > message.issued_time) ?? { ...message, tag };
  await self.registration.showNotification(latest.title, { body: latest.body, tag, silent: true });
  await saveRecord(NOTICES_KEY, [latest, ...notices.filter((known) => known.tag !== tag)].slice(0, NOTICE_COUNT_MAX));
}

/** Releases 0.1 and 0.2 stored the messages that they had shown, the newest first. */
function convertHistory(messages) {
  const warnings = [];
  for (const message of messages.reverse()) {
    const warning = mergeAlert(warnings, message, RELEASE_0_2_HISTORY_KEY);
    warning.tag = message.tag;
    if (message.status === "active") warning.alarmTime = message.origin_time;
  }
  return warnings;
}

/** A failed storage must not keep an alarm from sounding. */
async function loadRecord(key) {
  try {
    return await (await caches.match(key))?.json();
  } catch (error) {
    console.warn(`cannot load ${key}`, error);
  }
}

async function saveRecord(key, value) {
  await (await caches.open(CACHE_NAME)).put(key, new Response(JSON.stringify(value)));
}

/** A browser stops the worker within minutes. Where it has Background Sync, that starts it again. */
async function retryRenewal() {
  for (const delayS of RENEWAL_RETRY_DELAYS_S) {
    try {
      return await renewSubscription(self.registration);
    } catch {
      self.registration.sync?.register(RENEWAL_SYNC_TAG).catch(console.warn);
      await new Promise((resolve) => setTimeout(resolve, 1000 * delayS));
    }
  }
  await renewSubscription(self.registration);
}

/** A further tab would sound every later alarm too. */
async function showPage() {
  const tabs = await self.clients.matchAll({ type: "window", includeUncontrolled: true });
  const scopePath = new URL(self.registration.scope).pathname;
  const tab = tabs.find(({ url }) => [scopePath, `${scopePath}index.html`].includes(new URL(url).pathname));
  await (tab ? tab.focus() : self.clients.openWindow("./"));
}

self.addEventListener("install", (event) => event.waitUntil(cachePage().then(() => self.skipWaiting())));

self.addEventListener("fetch", (event) => {
  if (!new URL(event.request.url).pathname.includes("/v1/")) event.respondWith(fetchWithFallback(event));
});

self.addEventListener("push", (event) => event.waitUntil(handlePush(event.data.json())));

self.addEventListener("pushsubscriptionchange", (event) => event.waitUntil(retryRenewal()));

self.addEventListener("sync", (event) => event.waitUntil(renewSubscription(self.registration)));

self.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(showPage());
});
