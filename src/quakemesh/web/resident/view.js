// Writes the state to the page. Every state has a text and a symbol, so none depends on color.

import { computeSignedIntensity } from "./alarms.js";
import { getLatestAlert } from "./policy.js";
import { drawShakingMap, findArea } from "./shaking-map.js";
import { predictShaking } from "./shaking.js";
import { isCancelled, isPlaceAlarmed } from "./warnings.js";

const STATUS_SYMBOLS = {
  ready: "✓",
  connecting: "…",
  checking: "…",
  no_sound: "!",
  no_location: "!",
  outside_coverage: "!",
  no_sensors: "!",
  shadow_mode: "!",
  cannot_warn: "✕",
  disconnected: "✕",
};

// The page can sound in these, and their own texts say nothing about its sound.
const LIMITED_STATUSES = ["outside_coverage", "no_sensors", "shadow_mode"];

// The signed area is an upper estimate, and also covers observed shaking that the source does not explain.
const SIGNED_INTENSITY_MARGIN = 1;
// The S wave covers about 200 km in this time.
const UNKNOWN_POSITION_TRAVEL_S = 60;

const renderedContents = new Map();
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

/** Return whether the element `id` was last rendered from another `value`, or in another language. */
function hasChanged(id, value) {
  const [previous, content] = [renderedContents.get(id), JSON.stringify([value, document.documentElement.lang])];
  renderedContents.set(id, content);
  return content !== previous;
}

export function renderLanguage(language, languageTexts) {
  texts = languageTexts;
  document.documentElement.lang = getElement("language").value = language;
  for (const element of document.querySelectorAll("[data-text]")) {
    element.textContent = formatText(element.dataset.text);
  }
  for (const id of ["advice-list", "alarm-advice-list"]) getElement(id).replaceChildren(createAdvice());
  getElement("language").hidden = getElement("settings").hidden = false;
}

export function renderStatus(status, hasSound) {
  setText("status-sound", !hasSound && LIMITED_STATUSES.includes(status) ? formatText("status_also_no_sound") : "");
  getElement("status").dataset.state = status;
  setText("status-symbol", STATUS_SYMBOLS[status]);
  setText("status-title", formatText(`status_${status}`));
  setText("status-detail", formatText(`status_${status}_detail`));
}

const formatPlaceName = ({ name }) => name || formatText("location_heading");

function describePosition({ latitude, longitude }) {
  const formatDegrees = (degrees, keys) =>
    formatText(keys[Number(degrees < 0)], { degrees: Math.abs(degrees).toFixed(3) });
  const values = { latitude: formatDegrees(latitude, ["north", "south"]), longitude: formatDegrees(longitude, ["east", "west"]) };
  return formatText("location_set", values);
}

/** `statuses` has the result of `selectStatus` for each place. `onChange` gets the places after a button has changed them. */
export function renderPlaces(places, statuses, errorKey, onChange) {
  setText("location-error", errorKey ? formatText(errorKey) : "");
  const problems = statuses.map((status) => (["outside_coverage", "no_sensors"].includes(status) ? status : null));
  if (!hasChanged("location-state", [places, problems])) return;
  const createButton = (key, place, changed) => {
    const ariaLabel = `${formatText(key)}: ${formatPlaceName(place)}`;
    return createElement("button", { type: "button", ariaLabel, onclick: () => onChange(changed) }, formatText(key));
  };
  const rows = places.map((place, index) => {
    const others = places.filter((other) => other !== place);
    return createElement(
      "div",
      { className: "place" },
      place.name || others.length > 0 ? createElement("h3", {}, formatPlaceName(place)) : "",
      createElement("p", {}, describePosition(place)),
      index > 0 && problems[index] ? createElement("p", {}, formatText(`place_${problems[index]}`)) : "",
      index > 0 ? createButton("move_place_first", place, [place, ...others]) : "",
      createButton("remove_place", place, others),
    );
  });
  getElement("location-state").replaceChildren(...(rows.length > 0 ? rows : [formatText("location_unset")]));
}

/** Each of `topics`, and `testTopic`, has a `label`. It has a `topic` and a `link` unless the network does not cover it. */
export function renderNtfy(serverUrl, topics, testTopic, hasPlace) {
  if (!hasChanged("ntfy", [topics, hasPlace])) return;
  const createItem = ({ label, topic, link }) =>
    createElement("p", {}, `${label}: `, topic ? createElement("a", { href: link }, topic) : formatText("place_outside_coverage"));
  const placeholder = formatText(hasPlace ? "status_connecting" : "push_needs_location");
  setText("ntfy-subscribe", formatText("ntfy_subscribe", { url: serverUrl }));
  getElement("ntfy-topics").replaceChildren(...(topics.length > 0 ? topics.map(createItem) : [placeholder]));
  getElement("ntfy-test-topic").replaceChildren(createItem(testTopic));
}

export function renderTests(tests) {
  for (const [route, key] of Object.entries(tests)) {
    setText(`${route}-test-state`, key ? formatText(key) : "");
    getElement(`test-${route}`).disabled = key === "test_pending";
  }
}

export function renderPush(pushState, isEnabled) {
  setText("push-state", formatText(`push_${pushState}`));
  setText("toggle-push", formatText(isEnabled ? "disable_push" : "enable_push"));
  getElement("push-test").hidden = !isEnabled;
}

function formatTitle(alert, activeKey) {
  if (alert.status === "cancelled") return formatText(alert.drill ? "drill_cancelled_title" : "cancelled_title");
  return formatText(alert.drill ? "drill_title" : activeKey);
}

const formatLevel = (intensity) => formatText(`intensity_${Math.min(10, Math.max(1, Math.round(intensity)))}`);

/** With `time`, on the alert's clock, each of several places has its own countdown. */
function describeShaking(alert, position, time = Infinity) {
  const getRemainingS = (place) => Math.floor(predictShaking(alert, place).arrivalTime - time);
  const hasCountdown = (place) => getRemainingS(place) > 0 && Math.round(predictShaking(alert, place).intensity) > 1;
  const formatLine = (key, place) => {
    const { intensity, distanceKm } = predictShaking(alert, place);
    return formatText(key, {
      name: place && formatPlaceName(place),
      level: formatLevel(Math.max(intensity, computeSignedIntensity(alert, place) - SIGNED_INTENSITY_MARGIN)),
      seconds: getRemainingS(place),
      magnitude: alert.magnitude.toFixed(1),
      distance: Math.round(distanceKm),
    });
  };
  const lines = position?.places?.[1]
    ? [formatText("shaking_at_places"), ...position.places.map((place) => formatLine(hasCountdown(place) ? "shaking_at_place_in" : "shaking_at_place", place))]
    : [formatLine(position ? "shaking_here" : "shaking_at_epicenter", position)];
  return [...lines, formatLine(!position || lines.length > 1 ? "magnitude" : "magnitude_and_distance", position)].join("\n");
}

function createAdvice() {
  const keys = ["aftershocks", "injuries", "gas", "building", "coast", "trapped", "phone"];
  return createElement("ul", { className: "advice" }, ...keys.map((key) => createElement("li", {}, formatText(`advice_${key}`))));
}

function formatTime(timeMs) {
  return new Date(timeMs).toLocaleString(document.documentElement.lang, { dateStyle: "medium", timeStyle: "short" });
}

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

function createExplanation({ texts: translations, issued_time_ms: issuedTimeMs }) {
  const pageLanguage = document.documentElement.lang;
  const lang = pageLanguage in translations ? pageLanguage : Object.keys(translations)[0];
  const source = formatText("explanation_source", { time: formatTime(issuedTimeMs) });
  const text = createElement("p", { lang }, translations[lang]);
  return createElement("blockquote", {}, text, createElement("p", { className: "note" }, source));
}

export function renderOrganizerNotice(notice) {
  if (!hasChanged("organizer-notice", notice)) return;
  getElement("organizer-notice").hidden = !notice;
  getElement("organizer-text").replaceChildren(notice ? createExplanation(notice) : "");
}

function describeShakingMap(map, position) {
  if (!map?.areas.length) {
    const key = !map ? "map_failed" : map.is_expected === false ? "map_none" : "map_unavailable";
    return [createElement("p", {}, formatText(key))];
  }
  const homeArea = position && findArea(map, position);
  const { intensity } = homeArea ?? map.areas.reduce((a, b) => (a.intensity > b.intensity ? a : b));
  return [
    createElement("p", {}, formatText(homeArea ? "map_here" : "map_strongest", { level: formatLevel(intensity) })),
    drawShakingMap(map, homeArea),
    createElement("p", { className: "note" }, formatText("map_legend")),
  ];
}

/** The map is downloaded each time it is opened, because sensors go on reporting for minutes. */
function createMapDisclosure(eventId, position) {
  const content = createElement("div", {});
  const details = createElement("details", {}, createElement("summary", {}, formatText("map_heading")), content);
  details.addEventListener("toggle", async () => {
    if (!details.open) return;
    const download = fetch(`v1/events/${eventId}/shaking`).then((response) =>
      response.status === 404 ? { areas: [], is_expected: false } : response.json(),
    );
    content.replaceChildren(...describeShakingMap(await download.catch(() => null), position));
  });
  return details;
}

function createCard(warning, { position, settings }, isRecent) {
  const alert = getLatestAlert(warning);
  const needsAdvice = isRecent && !isCancelled(warning) && !alert.drill && computeSignedIntensity(alert, position) >= settings.alarm_intensity;
  return createElement(
    "article",
    {},
    createElement("h3", {}, formatTitle(alert, "notice_title")),
    createElement("p", { className: "note" }, formatTime(alert.origin_time * 1000)),
    isCancelled(warning) ? "" : createElement("p", {}, describeShaking(alert, position)),
    warning.explanation ? createExplanation(warning.explanation) : "",
    needsAdvice ? createElement("h4", {}, formatText("advice_heading")) : "",
    needsAdvice ? createAdvice() : "",
    isCancelled(warning) || alert.drill || !settings.has_maps ? "" : createMapDisclosure(alert.event_id, position),
  );
}

/** Fill the section `id` with one card for each of `warnings`. Unchanged cards are left alone. */
export function renderWarnings(id, warnings, context) {
  const cards = warnings.map((warning) => {
    const { event_id, version } = getLatestAlert(warning);
    return [event_id, version, warning.explanation];
  });
  if (!hasChanged(id, [cards, context.position])) return;
  getElement(id).hidden = warnings.length === 0;
  getElement(`${id}-cards`).replaceChildren(...warnings.map((warning) => createCard(warning, context, id === "notice")));
}

/** Scroll once to the card of `warning`, which is one of `noticeWarnings`. */
export function revealCancellation(warning, noticeWarnings) {
  if (!hasChanged("revealed-cancellation", warning.cancelTime)) return;
  getElement("notice-cards").children[noticeWarnings.indexOf(warning)].scrollIntoView({ block: "nearest" });
}

/** `alarm` is a result of `selectAlarm`. `needsTap` says that it should sound, but cannot. */
export function renderAlarm(alarm, position, needsTap) {
  const dialog = getElement("alarm");
  if (!alarm) return dialog.close();
  const { alert } = alarm;
  const remainingS = position ? Math.floor(alarm.remainingS) : 0;
  const hasPassed = alarm.hasPassed && (position || -alarm.remainingS > UNKNOWN_POSITION_TRAVEL_S);
  const countdownKey = remainingS === 1 ? "countdown_one" : "countdown_other";
  const kind = alert.status === "cancelled" ? "cancelled" : alert.drill ? "drill" : "quake";
  const time = new Date(alert.origin_time * 1000).toLocaleTimeString(document.documentElement.lang);
  const shaking = describeShaking(alert, position, alarm.time);
  const alarmedPlaces = position?.places?.filter((place) => isPlaceAlarmed(alarm.warning, place)) ?? [];
  setText("alarm-places", alarmedPlaces.map(formatPlaceName).join(", "));
  getElement("alarm-advice").hidden = !(kind === "quake" && hasPassed);
  getElement("alarm-timer").hidden = kind === "cancelled";
  setText("alarm-title", formatTitle(alert, "alarm_title"));
  setText("alarm-action", formatText(kind === "cancelled" ? "cancelled_detail" : "action"));
  setText("alarm-shaking", kind === "cancelled" ? formatText("cancelled_subject", { time }) : shaking);
  setText("countdown", remainingS > 0 ? String(remainingS) : "");
  const countdownLabel = formatText(countdownKey) + (alarm.place && position.places[1] ? ` (${formatPlaceName(alarm.place)})` : "");
  setText("countdown-label", remainingS > 0 ? countdownLabel : formatText(hasPassed ? "shaking_past" : "shaking_now"));
  setText("alarm-sound", needsTap ? formatText("tap_for_sound") : "");
  const explanation = kind === "cancelled" && alarm.warning.explanation;
  if (hasChanged("alarm-explanation", explanation)) {
    getElement("alarm-explanation").replaceChildren(explanation ? createExplanation(explanation) : "");
  }
  // Reopening makes a screen reader announce the new content.
  if (dialog.dataset.kind !== kind) dialog.close();
  dialog.dataset.kind = kind;
  if (!dialog.open) dialog.showModal();
}
