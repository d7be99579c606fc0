// Shows push messages, and serves the page from a cache while its gateway is unreachable.

import { computeAreaIntensity, getLatestAlert, INTENSITY_MIN } from "./policy.js";
import { CLOCK_OFFSET_KEY, hasExpired } from "./push-deadline.js";
import { loadPreferences, renewSubscription } from "./push.js";
import { ReceiptQueue } from "./receipts.js";
import { CACHE_NAME, loadRecord, saveRecord } from "./records.js";
import { getAreaCircle } from "./shaking.js";
import { executeAction, mergeAlert, restoreWarning } from "./warnings.js";

const NETWORK_TIMEOUT_MS = 3000;
const UPDATE_TIMEOUT_MS = 120_000;
// A browser has six connections for each host, and the alert stream must not wait for one.
const UPDATE_CONNECTION_COUNT = 2;
const PENDING_CACHE_NAME = "resident-pending";
const COMPLETE_KEY = "is-complete";
const HISTORY_KEY = "push-warnings";
const RELEASE_0_2_HISTORY_KEY = "push-history";
const NOTICES_KEY = "push-notices";
const NOTICE_COUNT_MAX = 100;
const ALARM_OPTIONS = { renotify: true, vibrate: [400, 100, 400, 100, 400] };
const RECEIPTS_KEY = "push-receipts";
const RENEWAL_SYNC_TAG = "renew-subscription";
const RENEWAL_RETRY_DELAYS_S = [1, 2, 4, 8, 15, 30, 30, 30, 30];

const loadReceipts = async () => (await loadRecord(RECEIPTS_KEY)) ?? [];
const receipts = new ReceiptQueue("push", {
  loadEntries: loadReceipts,
  updateEntries: (change) => navigator.locks.request(RECEIPTS_KEY, async () => saveRecord(RECEIPTS_KEY, change(await loadReceipts()))),
  loadSettings: () => loadRecord("settings.json"),
});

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
  await navigator.locks.request(PENDING_CACHE_NAME, async () => {
    await caches.delete(PENDING_CACHE_NAME);
    const cache = await caches.open(PENDING_CACHE_NAME);
    await Promise.all([...responses].map(([url, response]) => cache.put(url, response)));
    await cache.put(COMPLETE_KEY, new Response());
  });
  if (!Number.isNaN(clockOffsetMs)) await saveRecord(CLOCK_OFFSET_KEY, clockOffsetMs);
}

/** Serve the files of the last complete download. One that ends while the page loads must wait for the next navigation. */
function commitDownload() {
  return navigator.locks.request(PENDING_CACHE_NAME, async () => {
    if (!(await caches.match(COMPLETE_KEY, { cacheName: PENDING_CACHE_NAME }))) return;
    const [pending, cache] = await Promise.all([PENDING_CACHE_NAME, CACHE_NAME].map((name) => caches.open(name)));
    const requests = (await pending.keys()).filter(({ url }) => !url.endsWith(COMPLETE_KEY));
    await Promise.all(requests.map(async (request) => cache.put(request, await pending.match(request))));
    await caches.delete(PENDING_CACHE_NAME);
  });
}

/** A navigation replaces the whole cache or none of it, because the modules of two releases do not work together. */
async function fetchWithFallback(event) {
  if (event.request.mode === "navigate") {
    cacheUpdate ??= cachePage()
      .catch(console.warn)
      .finally(() => (cacheUpdate = null));
    event.waitUntil(cacheUpdate);
    event.waitUntil(receipts.sendPending());
    await Promise.race([cacheUpdate, new Promise((resolve) => setTimeout(resolve, NETWORK_TIMEOUT_MS))]);
    await commitDownload().catch(console.warn);
  }
  return (await caches.match(event.request, { ignoreSearch: true, cacheName: CACHE_NAME })) ?? fetch(event.request);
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
  if (message.type === "test") {
    const options = { body: message.body, tag: "test", requireInteraction: true, ...ALARM_OPTIONS };
    return self.registration.showNotification(message.title, options);
  }
  if (message.type) return showNotice(message);
  const preferences = await loadPreferences();
  // The gateway has applied its threshold to the circle of the message's area. Gateways of earlier releases name none.
  const area = message.area ?? preferences?.area ?? null;
  const isAddressed = (place) => String(place.area) === String(area);
  const places = preferences?.places?.map((place) => ({
    ...place,
    ...getAreaCircle(place.area),
    ...(isAddressed(place) && { alarmIntensity: INTENSITY_MIN }),
  }));
  const stored = await loadRecord(HISTORY_KEY);
  const warnings = stored?.map(restoreWarning) ?? convertHistory((await loadRecord(RELEASE_0_2_HISTORY_KEY)) ?? []);
  const received = { ...message, ...findStrongerText(warnings, message), deadline: isMessageExpired ? null : 0 };
  const warning = mergeAlert(warnings, received, message.sender_id);
  if (message.status === "cancelled") {
    // Merges are not pushed. The gateway cancels only if none of the IDs that it relates can still alarm this area.
    const isReached = (alert, place) => computeAreaIntensity(alert.alarm_area, place) >= place.alarmIntensity;
    const isEnded = (alert) =>
      alert.status === "active" &&
      message.related_ids.includes(alert.event_id) &&
      !places?.some((place) => isReached(alert, place) && !isReached(message, place));
    warning.alerts = warning.alerts.filter((alert) => !isEnded(alert));
  }
  const position = { ...getAreaCircle(area), places, alarmIntensity: INTENSITY_MIN };
  const action = executeAction(warnings, warning, position, 0);
  const isAlarm = action?.kind === "sound" && !action.original;
  const current = isAlarm ? action.alert : getLatestAlert(warning);
  const isExpired = current.status === "active" && isMessageExpired;
  warning.tag ??= message.event_id;
  const title = [(isExpired && current.expired_title) || current.title, places && warning.placeNames?.join(", ")];
  // The body describes the shaking in one area.
  const described = current.status === "active" && places?.length > 1 && places.find((place) => String(place.area) === String(current.area));
  await self.registration.showNotification(title.filter(Boolean).join(": "), {
    body: isExpired ? "" : [described?.name, current.body].filter(Boolean).join(": "),
    tag: warning.tag,
    timestamp: current.origin_time * 1000,
    requireInteraction: current.status === "active" && !isExpired,
    ...(isAlarm ? ALARM_OPTIONS : { silent: true }),
  });
  for (const notification of await self.registration.getNotifications()) {
    if (notification.tag !== warning.tag && warning.eventIds.includes(notification.tag)) notification.close();
  }
  await saveRecord(HISTORY_KEY, warnings);
  if (message.receipt_weight && (isAlarm || (isExpired && !warning.alarm))) {
    const outcome = isAlarm ? "sounded" : "missed";
    // A push event must not wait for the receipt, since a browser can hold the next message until that event has ended.
    if (await receipts.recordOutcome(warning.eventIds, outcome, area, message.receipt_weight)) {
      self.registration.sync?.register(RECEIPTS_KEY).catch(console.warn);
    }
  }
}

/** A version is pushed once for each area. Return the `area` and `body` of a stored copy with a higher intensity. */
function findStrongerText(warnings, message) {
  const computeIntensity = ({ area }) => computeAreaIntensity(message.alarm_area, getAreaCircle(area));
  const copy = warnings.flatMap(({ alerts }) => alerts).find((known) => known.event_id === message.event_id && known.version === message.version);
  const isStronger = copy?.area && message.area && computeIntensity(copy) > computeIntensity(message);
  return isStronger ? { area: copy.area, body: copy.body } : {};
}

const listNoticeTags = ({ type, event_id, related_ids = [] }) => [event_id, ...related_ids].map((id) => [type, id].filter(Boolean).join("-"));

/** A correction can name another ID of the warning. A gateway that has missed it can send the earlier text after it. */
async function showNotice(message) {
  const tags = listNoticeTags(message);
  const notices = (await loadRecord(NOTICES_KEY)) ?? [];
  const related = notices.filter((known) => listNoticeTags(known).some((item) => tags.includes(item)));
  const tag = related[0]?.tag ?? tags[0];
  const latest = { ...related.reduce((newest, known) => (known.issued_time > newest.issued_time ? known : newest), message), tag };
  await self.registration.showNotification(latest.title, { body: latest.body, tag, silent: true });
  for (const known of related.slice(1)) for (const shown of await self.registration.getNotifications({ tag: known.tag })) shown.close();
  await saveRecord(NOTICES_KEY, [latest, ...notices.filter((known) => !related.includes(known))].slice(0, NOTICE_COUNT_MAX));
}

/** Releases 0.1 and 0.2 stored the messages that they had shown, the newest first. */
function convertHistory(messages) {
  const warnings = [];
  for (const message of messages.reverse()) {
    const alarmTime = message.status === "active" ? message.origin_time : null;
    const { alerts, alarm } = restoreWarning({ alerts: [message], alarmTime });
    const warning = mergeAlert(warnings, alerts[0], RELEASE_0_2_HISTORY_KEY);
    Object.assign(warning, { tag: message.tag, alarm: warning.alarm ?? alarm });
  }
  return warnings;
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

async function showPage() {
  const tabs = await self.clients.matchAll({ type: "window", includeUncontrolled: true });
  const scopePath = new URL(self.registration.scope).pathname;
  const tab = tabs.find(({ url }) => [scopePath, `${scopePath}index.html`].includes(new URL(url).pathname));
  await (tab ? tab.focus() : self.clients.openWindow("./"));
}

self.addEventListener("install", (event) => event.waitUntil(cachePage().then(commitDownload).then(() => self.skipWaiting())));

self.addEventListener("fetch", (event) => {
  if (!new URL(event.request.url).pathname.includes("/v1/")) event.respondWith(fetchWithFallback(event));
});

self.addEventListener("push", (event) => event.waitUntil(handlePush(event.data.json())));

self.addEventListener("pushsubscriptionchange", (event) => event.waitUntil(retryRenewal()));

self.addEventListener("sync", (event) =>
  event.waitUntil(event.tag === RECEIPTS_KEY ? receipts.sendPending() : renewSubscription(self.registration)),
);

self.addEventListener("notificationclose", (event) => event.waitUntil(receipts.sendPending()));

self.addEventListener("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(showPage());
  event.waitUntil(receipts.sendPending());
});
