// The links to the ntfy topics, and the test alarms. `gateway/outputs/ntfy_areas.py` names the topics alike.

import { roundToArea } from "./shaking.js";
import { loadValue, saveValue } from "./storage.js";

const TEST_TIMEOUT_MS = 30_000;
const TEST_STATES = { 429: "test_limited", 409: "test_during_alert", 410: "push_gone" };

/** Whoever knows it can send a test alarm to this device, so it is random. */
const testCode = loadValue("ntfy-test-code") ?? createTestCode();

function createTestCode() {
  const code = [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  saveValue("ntfy-test-code", code);
  return code;
}

/** Safari offers push only to a page on the Home Screen. An iPad calls itself a Mac. */
export const isAppleMobile = () => /iPhone|iPad|Macintosh/.test(navigator.userAgent) && navigator.maxTouchPoints > 0;

export function formatAreaTopic({ topic_prefix: prefix, languages }, language, position) {
  const coordinates = roundToArea(position).map(
    (degrees, axis) => Math.round(100 * Math.abs(degrees)) + ["ns", "ew"][axis][Number(degrees < 0)],
  );
  return [prefix, languages.includes(language) ? language : languages[0], ...coordinates].join("-");
}

export const formatTestTopic = ({ topic_prefix: prefix }) => `${prefix}-test-${testCode}`;

/** Only the Android app opens such a link. It keeps `displayName` on the phone. */
export function formatAppLink(serverUrl, topic, displayName) {
  const { host, protocol } = new URL(serverUrl);
  return `ntfy://${host}/${topic}?display=${encodeURIComponent(displayName)}${protocol === "http:" ? "&secure=false" : ""}`;
}

/** Return the key of the text that describes the outcome. The gateway answers once it has sent the alarm. */
export async function requestTestAlarm(path, body, headers = {}) {
  const options = { method: "POST", headers, body: JSON.stringify(body), signal: AbortSignal.timeout(TEST_TIMEOUT_MS) };
  // A locked phone can drop the connection, and the gateway sends the alarm all the same.
  const response = await fetch(path, options).catch(() => null);
  return !response ? "test_unknown" : response.ok ? "test_sent" : (TEST_STATES[response.status] ?? "test_failed");
}

export const requestNtfyTest = (language) => requestTestAlarm("v1/ntfy/test", { code: testCode, language });
