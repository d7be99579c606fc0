// Registers the browser's push subscription with the gateway.

import { listAreas } from "./places.js";
import { loadRecord } from "./records.js";
import { roundToArea } from "./shaking.js";

const CACHE_NAME = "push";
const PREFERENCES_KEY = "push-preferences";
export const TICKET_HEADER = "Push-Ticket";
const REQUEST_TIMEOUT_MS = 20_000;
const FAILURE_TAG = "renewal-failure";

async function sendSubscription(method, body, headers) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch("v1/push", { method, headers, body: JSON.stringify(body), signal });
  if (!response.ok) throw Object.assign(new Error(`${method} v1/push: ${response.status} ${await response.text()}`), { status: response.status });
  return response;
}

export const loadPreferences = () => loadRecord(PREFERENCES_KEY);

/** A browser refuses a subscription while it has one for another key, to which no gateway can send any longer. */
async function subscribeWithKey(pushManager, applicationServerKey) {
  const options = { userVisibleOnly: true, applicationServerKey };
  try {
    return await pushManager.subscribe(options);
  } catch (error) {
    if (error.name !== "InvalidStateError") throw error;
    await removeSubscription(pushManager);
    return pushManager.subscribe(options);
  }
}

/** Return the body and the ticket of the registration. An error has `wasRegistered` if the last one had the same body. */
async function registerSubscription(registration, preferences) {
  const { applicationServerKey, area, furtherAreas, language, ticket = "", priorityCode } = preferences;
  const subscription = await subscribeWithKey(registration.pushManager, applicationServerKey);
  const { endpoint, keys } = subscription.toJSON();
  const body = { endpoint, ...keys, area, further_areas: furtherAreas, language, priority_code: priorityCode };
  const response = await sendSubscription("PUT", body, { [TICKET_HEADER]: ticket }).catch(async (error) => {
    // The browser would offer the ended subscription again at each attempt.
    if (error.status === 410) await subscription.unsubscribe();
    throw Object.assign(error, { wasRegistered: JSON.stringify(body) === preferences.registeredBody });
  });
  const saved = JSON.stringify({ ...preferences, registeredBody: JSON.stringify(body), ticket: response.headers.get(TICKET_HEADER) });
  await (await caches.open(CACHE_NAME)).put(PREFERENCES_KEY, new Response(saved));
  for (const notification of await registration.getNotifications({ tag: FAILURE_TAG })) notification.close();
  return { body, ticket: response.headers.get(TICKET_HEADER) };
}

/** The service worker has no other record of the names of `position.places`. */
export async function subscribeToPush(settings, position, language) {
  const [area, ...furtherAreas] = listAreas(position.places ?? [position]);
  const places = position.places?.map((place) => ({
    name: place.name || settings.locales[language].location_heading,
    area: roundToArea(place),
    alarmIntensity: settings.push_alarm_intensity,
  }));
  const preferences = { ...(await loadPreferences()), applicationServerKey: settings.push_key, area, furtherAreas, places, language };
  preferences.priorityCode = new URLSearchParams(location.search).get("code") ?? preferences.priorityCode;
  return registerSubscription(await navigator.serviceWorker.ready, preferences);
}

/** Register the subscription that replaces one that the push service has ended. The resident sees a failure. */
export async function renewSubscription(registration) {
  const preferences = await loadPreferences();
  try {
    if (preferences) await registerSubscription(registration, preferences);
  } catch (error) {
    const texts = (await loadRecord("settings.json")).locales[preferences.language];
    await registration.showNotification(texts.push_lost_title, { body: texts.push_lost, tag: FAILURE_TAG, silent: true });
    throw error;
  }
}

export async function unsubscribeFromPush() {
  await caches.delete(CACHE_NAME);
  await removeSubscription((await navigator.serviceWorker.ready).pushManager);
}

async function removeSubscription(pushManager) {
  const subscription = await pushManager.getSubscription();
  if (!subscription) return;
  await subscription.unsubscribe();
  // If this fails, the record is deleted when the push service next reports the subscription gone.
  await sendSubscription("DELETE", { endpoint: subscription.endpoint }).catch(console.warn);
}
