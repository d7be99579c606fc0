// Registers the browser's push subscription with the gateway.

import { roundToArea } from "./shaking.js";

async function sendSubscription(method, body) {
  const response = await fetch("v1/push", { method, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(`${method} v1/push: ${response.status} ${await response.text()}`);
}

export async function subscribeToPush(applicationServerKey, position, language) {
  const { pushManager } = await navigator.serviceWorker.ready;
  const subscription = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey });
  const { endpoint, keys } = subscription.toJSON();
  await sendSubscription("PUT", { endpoint, ...keys, area: roundToArea(position), language });
}

export async function unsubscribeFromPush() {
  const { pushManager } = await navigator.serviceWorker.ready;
  const subscription = await pushManager.getSubscription();
  if (!subscription) return;
  await subscription.unsubscribe();
  // If this fails, the record is deleted when the push service next reports the subscription gone.
  await sendSubscription("DELETE", { endpoint: subscription.endpoint }).catch(console.warn);
}
