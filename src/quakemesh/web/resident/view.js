// Writes the state to the page. Every state has a text and a symbol, so none depends on color.

import { predictShaking } from "./shaking.js";
import { getCurrentAlert } from "./warnings.js";

const STATUS_SYMBOLS = { ready: "✓", no_sound: "!", no_location: "!", cannot_warn: "✕", disconnected: "✕" };

let texts = {};

export const getElement = (id) => document.getElementById(id);

function formatText(key, values = {}) {
  return texts[key].replace(/\{(\w+)\}/g, (_, name) => values[name]);
}

/** Unchanged text is left alone, or a screen reader would announce it again. */
function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

export function renderLanguage(language, languageTexts) {
  texts = languageTexts;
  document.documentElement.lang = getElement("language").value = language;
  for (const element of document.querySelectorAll("[data-text]")) {
    element.textContent = formatText(element.dataset.text);
  }
}

export function renderStatus(status) {
  getElement("status").dataset.state = status;
  setText("status-symbol", STATUS_SYMBOLS[status]);
  setText("status-title", formatText(`status_${status}`));
  setText("status-detail", formatText(`status_${status}_detail`));
}

export function renderLocation(position, hasFailed) {
  const values = { latitude: position?.latitude.toFixed(3), longitude: position?.longitude.toFixed(3) };
  const text = formatText(position ? "location_set" : "location_unset", values);
  setText("location-state", hasFailed ? `${text} ${formatText("location_failed")}` : text);
}

export function renderPush(pushState) {
  setText("push-state", formatText(`push_${pushState}`));
  setText("toggle-push", formatText(pushState === "on" ? "disable_push" : "enable_push"));
}

function formatTitle(alert, activeKey) {
  if (alert.status === "cancelled") return formatText(alert.drill ? "drill_cancelled_title" : "cancelled_title");
  return formatText(alert.drill ? "drill_title" : activeKey);
}

function describeShaking(alert, position) {
  const { intensity, distanceKm } = predictShaking(alert, position);
  const values = {
    level: formatText(`intensity_${Math.min(10, Math.max(1, Math.round(intensity)))}`),
    magnitude: alert.magnitude.toFixed(1),
    distance: Math.round(distanceKm),
  };
  const keys = position ? ["shaking_here", "magnitude_and_distance"] : ["shaking_at_epicenter", "magnitude"];
  return keys.map((key) => formatText(key, values)).join("\n");
}

export function renderNotice(warning, position) {
  getElement("notice").hidden = !warning;
  if (!warning) return;
  const alert = getCurrentAlert(warning);
  const time = new Date(alert.origin_time * 1000).toLocaleTimeString(document.documentElement.lang, {
    timeStyle: "short",
  });
  setText("notice-title", `${formatTitle(alert, "notice_title")} (${time})`);
  setText("notice-detail", warning.isCancelled ? formatText("cancelled_detail") : describeShaking(alert, position));
}

export function renderExplanation(explanation) {
  getElement("explanation").hidden = !explanation;
  if (!explanation) return;
  const pageLanguage = document.documentElement.lang;
  const language = pageLanguage in explanation.texts ? pageLanguage : Object.keys(explanation.texts)[0];
  const time = new Date(explanation.issued_time_ms).toLocaleString(pageLanguage, {
    dateStyle: "medium",
    timeStyle: "short",
  });
  getElement("explanation-text").lang = language;
  setText("explanation-text", explanation.texts[language]);
  setText("explanation-source", formatText("explanation_source", { time }));
}

export function renderAlarm(warning, position, now) {
  const alert = getCurrentAlert(warning);
  const remainingS = position ? Math.floor(predictShaking(alert, position).arrivalTime - now) : 0;
  const countdownKey = remainingS === 1 ? "countdown_one" : "countdown_other";
  getElement("alarm").dataset.kind = warning.isCancelled ? "cancelled" : alert.drill ? "drill" : "quake";
  getElement("alarm-timer").hidden = warning.isCancelled;
  setText("alarm-title", formatTitle(alert, "alarm_title"));
  setText("alarm-action", formatText(warning.isCancelled ? "cancelled_detail" : "action"));
  setText("alarm-shaking", warning.isCancelled ? "" : describeShaking(alert, position));
  setText("countdown", remainingS > 0 ? String(remainingS) : "");
  setText("countdown-label", formatText(remainingS > 0 ? countdownKey : "shaking_now"));
}
