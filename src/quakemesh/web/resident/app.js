import { recordAlert, recordDismissals, recordExplanation } from "./alarms.js";
import { getLastStepTime, getLocalTime } from "./clock.js";
import { parsePosition } from "./coordinates.js";
import { GatewayChoice, rankGateways } from "./gateways.js";
import { PageReceipts } from "./page-receipts.js";
import { formatAppLink, formatAreaTopic, formatTestTopic, isAppleMobile, requestNtfyTest, requestTestAlarm } from "./phone.js";
import { addPlace, buildPosition, listAreas } from "./places.js";
import { subscribeToPush, TICKET_HEADER, unsubscribeFromPush } from "./push.js";
import { selectAlarm, selectCards, selectDismissedAlarms, selectStatus } from "./selectors.js";
import { isCovered } from "./shaking.js";
import { audioContext, enableSound, startSiren, stopSiren } from "./siren.js";
import { loadValue, saveValue } from "./storage.js";
import { GatewayStream } from "./stream.js";
import { announceDismissals, announceSiren, isSirenElsewhere, listenToTabs, raiseClaim, repeatClaim } from "./tabs.js";
import * as view from "./view.js";
import { findWarning, isPlaceAlarmed, restoreWarning } from "./warnings.js";

const NOTICE_ID = "notice";
const NOTICE_LIFETIME_MS = 86_400_000;
const DOUBLE_TAP_INTERVAL_MS = 700;
const DOUBLE_TAP_DISTANCE_PX = 30;
const TEST_SOUND_S = 1.5;
const SIREN_END_TOLERANCE_S = 1;
const COUNTDOWN_INTERVAL_MS = 100;
const COMMIT_DELAY_MS = 100;
const IDLE_INTERVAL_MS = 1000;
const SETTINGS_RETRY_DELAY_MS = 3000;
const PUSH_FAILURES = ["failed", "unconfirmed", "unreachable"];
const PUSH_RETRY_DELAY_MS_MIN = 3000;
const PUSH_RETRY_DELAY_MS_MAX = 600_000;

const settings = await fetchSettings();
const state = {
  language: [loadValue("language"), ...navigator.languages.map((tag) => tag.split("-")[0]), "en"].find(
    (language) => language in settings.locales,
  ),
  places: loadPlaces(),
  get position() {
    return buildPosition(this.places);
  },
  locationError: null,
  lastLongitudeText: "",
  /** The last click among the places' controls, with the `places` before it. */
  lastPlaceClick: null,
  push: loadValue("push") ?? "off",
  isPushRequested: null,
  /** By route, the key of the text about its last test alarm. */
  tests: { push: null, ntfy: null },
  warnings: (loadValue("warnings") ?? []).map(restoreWarning),
  // An alarm that is restored by a reload stays silent until a tap or another alarm.
  isMuted: true,
  sirenEndTime: null,
  explanations: new Map([[NOTICE_ID, loadValue("notice")]].filter(([, notice]) => notice)),
  renderTimer: null,
  commitTimer: null,
  pushTimer: null,
  wakeLock: null,
};
// Their `clockOffsetS` is from an earlier load, and the phone's clock may have been set since.
const restoredWarnings = [...state.warnings];
const handlers = {
  // A gateway holds back the versions that cannot reach this threshold in the stream's area, which is the first place's.
  get alarmIntensity() {
    return listAreas(state.places).length > 1 ? null : settings.alarm_intensity;
  },
  getPosition: () => state.position,
  listKnownAlerts: () => state.warnings.flatMap(({ alerts }) => alerts),
  onAlert: handleAlert,
  onExplanation: handleExplanation,
  onStatus: handleStatus,
};
const receipts = new PageReceipts(settings);
const choice = new GatewayChoice(rankGateways(settings, new URL(".", location).href));
const streams = choice.current.map((_, index) => new GatewayStream(choice, index, handlers));
if (streams.length === 2) [streams[0].sibling, streams[1].sibling] = [streams[1], streams[0]];

async function fetchSettings() {
  while (true) {
    try {
      return await (await fetch("settings.json")).json();
    } catch {
      await new Promise((resolve) => setTimeout(resolve, SETTINGS_RETRY_DELAY_MS * (0.5 + Math.random())));
    }
  }
}

/** Earlier releases stored one position. */
function loadPlaces() {
  return loadValue("places") ?? [loadValue("position")].filter(Boolean).map((position) => ({ name: "", ...position }));
}

function getContext() {
  return { now: getLocalTime(), stepTime: getLastStepTime(), position: state.position, settings };
}

/** The only function that decides which alarm the resident sees and hears. It returns that alarm. */
function renderAlarm(context) {
  const { alarm, soundEndTime } = selectAlarm(state.warnings, context);
  const isOwnSiren = soundEndTime !== null && !isSirenElsewhere();
  const canSound = !state.isMuted && audioContext.state === "running";
  updateSiren(isOwnSiren && !state.isMuted ? soundEndTime : null, context.now);
  announceSiren(isOwnSiren && canSound);
  view.renderAlarm(alarm, state.position, isOwnSiren && !canSound);
  return alarm;
}

function renderPage() {
  const context = getContext();
  const alarm = renderAlarm(context);
  const hasSound = audioContext.state === "running";
  view.renderStatus(selectStatus(streams, state.position, hasSound), hasSound);
  const statuses = state.places.map((place) => selectStatus(streams, place, true));
  view.renderPlaces(state.places, statuses, state.locationError, savePlaces);
  view.renderPush(state.push, isPushEnabled());
  if (settings.ntfy) renderNtfy();
  view.renderTests(state.tests);
  const cards = selectCards(state.warnings, context);
  for (const [id, warnings] of Object.entries(cards)) view.renderWarnings(id, warnings, context);
  // Soon after a real alarm, a cancellation gets no screen of its own.
  const cancelled = cards.notice.find(({ cancelTime, isDismissed }) => cancelTime && !isDismissed);
  if (cancelled && !alarm) view.revealCancellation(cancelled, cards.notice);
  const notice = state.explanations.get(NOTICE_ID);
  const networkTime = streams.find(({ heartbeat }) => heartbeat)?.heartbeat.time ?? Date.now() / 1000;
  view.renderOrganizerNotice(1000 * networkTime < notice?.issued_time_ms + NOTICE_LIFETIME_MS ? notice : null);
  clearTimeout(state.renderTimer);
  state.renderTimer = setTimeout(renderPage, alarm ? COUNTDOWN_INTERVAL_MS : IDLE_INTERVAL_MS);
}

/** The gateways publish to the areas that the network would cover if all its sensors worked. */
function renderNtfy() {
  const { ntfy, locales } = settings;
  const coverages = streams.flatMap(({ heartbeat }) => heartbeat?.coverage ?? []);
  const hasTopic = (place) =>
    coverages.some((coverage) => isCovered({ ...coverage, rows: [...(coverage.rows ?? []), ...(coverage.lost_rows ?? [])] }, place));
  const describeTopic = (label, topic) => ({ label, topic, link: topic && formatAppLink(ntfy.url, topic, label) });
  const texts = locales[state.language];
  const topics = (coverages.length > 0 ? state.places : []).map((place) =>
    describeTopic(place.name || texts.location_heading, hasTopic(place) && formatAreaTopic(ntfy, state.language, place)),
  );
  view.renderNtfy(ntfy.url, topics, describeTopic(texts.ntfy_test_topic, formatTestTopic(ntfy)), state.places.length > 0);
}

async function runTest(route, requestAlarm) {
  state.tests[route] = "test_pending";
  renderPage();
  state.tests[route] = await requestAlarm().catch(() => "test_failed");
  renderPage();
}

/** It registers first, so that the test also covers the stored subscription. */
async function requestPushTest() {
  const { body, ticket } = await subscribeToPush(settings, state.position, state.language);
  const result = await requestTestAlarm("v1/push/test", body, { [TICKET_HEADER]: ticket });
  if (result !== "push_gone") return result;
  await setPush(false);
  if (state.push === "off") state.push = "gone";
  return null;
}

function updateSiren(endTime, now) {
  // Each copy of an alert shifts the time slightly.
  if (Math.abs(endTime - state.sirenEndTime) < SIREN_END_TOLERANCE_S) return;
  state.sirenEndTime = endTime;
  if (endTime) startSiren(endTime - now);
  else stopSiren();
}

function commitWarnings() {
  state.commitTimer = clearTimeout(state.commitTimer);
  renderPage();
  saveValue("warnings", state.warnings);
}

/** The cards and the storage take time for every warning, and a replay has over 100 events. Only the alarm cannot wait. */
function scheduleCommit() {
  renderAlarm(getContext());
  state.commitTimer ??= setTimeout(commitWarnings, COMMIT_DELAY_MS);
}

function handleStatus() {
  const clockOffsetS = streams.find((stream) => stream.clockOffsetS !== null)?.clockOffsetS;
  if (clockOffsetS === undefined || restoredWarnings.length === 0) return renderPage();
  const now = getLocalTime();
  for (const warning of restoredWarnings.splice(0)) Object.assign(warning, { clockOffsetS, updateTime: Math.min(warning.updateTime ?? now, now) });
  commitWarnings();
}

function handleAlert(alert, delivery) {
  const isAlarm = recordAlert(state.warnings, alert, { ...delivery, ...getContext() });
  if (isAlarm) state.isMuted = false;
  for (const eventId of [alert.event_id, ...alert.related_ids]) {
    if (state.explanations.has(eventId)) recordExplanation(state.warnings, state.explanations.get(eventId));
  }
  scheduleCommit();
  // A reload must not sound it again.
  if (isAlarm) saveValue("warnings", state.warnings);
  const warning = findWarning(state.warnings, [alert.event_id]);
  const weight = Math.max(...streams.map(({ heartbeat }) => heartbeat?.receipt_weight ?? 0));
  // A receipt names an area, and the gateway must learn only that of the first place.
  const [position = null] = state.places;
  const isFirstPlaceAlarmed = isAlarm && (!warning?.placeNames || !position || isPlaceAlarmed(warning, position));
  receipts.recordAlert(warning, { isAlarm: isFirstPlaceAlarmed, canSound: audioContext.state === "running", position, weight });
}

/** An explanation can precede its warning. */
function handleExplanation(explanation) {
  const known = state.explanations.get(explanation.event_id);
  if (!(known?.issued_time_ms > explanation.issued_time_ms)) state.explanations.set(explanation.event_id, explanation);
  if (explanation.event_id === NOTICE_ID) saveValue("notice", state.explanations.get(NOTICE_ID));
  recordExplanation(state.warnings, explanation);
  scheduleCommit();
}

function dismissAlarm(event) {
  // The second tap of a double tap would close an alarm that the resident has not seen.
  if (event.detail > 1) return;
  const dismissals = selectDismissedAlarms(state.warnings, getContext()).map(({ eventIds, alarm }) => ({ eventIds, alarm }));
  // Before this tab's siren stops, or another tab would take it over for a moment.
  announceDismissals(dismissals);
  handleDismissals(dismissals);
}

function handleDismissals(dismissals) {
  recordDismissals(state.warnings, dismissals);
  commitWarnings();
}

function handleTap() {
  state.isMuted = false;
  enableSound();
  raiseClaim();
  requestWakeLock();
  renderPage();
}

function handleSoundChange() {
  // A siren that was started before the browser allowed sound has no tone.
  if (audioContext.state === "running") state.sirenEndTime = null;
  else stopSiren();
  renderPage();
}

/** A phone suspends the page when its screen turns off. The browser releases the lock of a hidden page. */
async function requestWakeLock() {
  if (state.wakeLock && !state.wakeLock.released) return;
  state.wakeLock = await navigator.wakeLock?.request("screen").catch(console.warn);
}

async function setPush(isEnabled, retryDelayMs = PUSH_RETRY_DELAY_MS_MIN) {
  clearTimeout(state.pushTimer);
  state.isPushRequested = isEnabled;
  try {
    if (isEnabled && !state.position) {
      state.push = "needs_location";
    } else {
      await (isEnabled ? subscribeToPush(settings, state.position, state.language) : unsubscribeFromPush());
      // A slow request may have undone the resident's later choice.
      if (isEnabled !== state.isPushRequested) return setPush(state.isPushRequested);
      state.push = isEnabled ? "on" : "off";
      saveValue("push", state.push);
    }
  } catch (error) {
    console.warn(error);
    if (isEnabled !== state.isPushRequested) return setPush(state.isPushRequested);
    state.push = error.name === "NotAllowedError" ? "failed" : error.wasRegistered ? "unconfirmed" : "unreachable";
    const retry = () => refreshPush(Math.min(2 * retryDelayMs, PUSH_RETRY_DELAY_MS_MAX));
    if (isEnabled) state.pushTimer = setTimeout(retry, retryDelayMs * (0.5 + Math.random()));
  }
  renderPage();
}

/** A subscription that could not be registered again still gets notifications. */
function isPushEnabled() {
  return state.push === "on" || (PUSH_FAILURES.includes(state.push) && loadValue("push") === "on");
}

function refreshPush(retryDelayMs) {
  if (settings.push_key && loadValue("push") === "on" && state.isPushRequested !== false) setPush(true, retryDelayMs);
}

/** `nameAtTap` is the name that was typed when the browser was asked for `position`. */
function setPosition(position, nameAtTap = "") {
  const nameField = view.getElement("place-name");
  const name = nameAtTap || nameField.value;
  const { places, error } = addPlace(state.places, name, position);
  if (error) return setLocationError(error);
  if (nameField.value === name) nameField.value = "";
  savePlaces(places);
  // The status, which says whether the network covers the first place, is off a phone's screen by now.
  if (places.length === 1) scrollTo(0, 0);
}

function savePlaces(places) {
  state.places = places;
  receipts.restartWatch();
  state.locationError = null;
  if (state.push === "needs_location") state.push = "off";
  saveValue("places", places);
  saveValue("position", null);
  connectStreams();
  if (places.length === 0 && isPushEnabled()) setPush(false);
  else refreshPush();
}

/** A change of the places moves the controls, so the second tap of a double tap would hit another one. */
function ignoreDoubleTap(event) {
  if (event.detail === 0) return;
  const last = state.lastPlaceClick;
  const isRepeat =
    last &&
    last.places !== state.places &&
    event.timeStamp - last.event.timeStamp < DOUBLE_TAP_INTERVAL_MS &&
    Math.hypot(event.clientX - last.event.clientX, event.clientY - last.event.clientY) < DOUBLE_TAP_DISTANCE_PX;
  state.lastPlaceClick = { event, places: isRepeat ? last.places : state.places };
  if (!isRepeat) return;
  event.preventDefault();
  event.stopPropagation();
}

/** Another tab has saved a setting, and has also updated the push subscription. */
function handleStorageChange({ key }) {
  if (key === "places") {
    state.places = loadPlaces();
    receipts.restartWatch();
    connectStreams();
  } else if (key === "push") {
    Object.assign(state, { push: loadValue(key), isPushRequested: null });
    renderPage();
  }
}

function setLocationError(errorKey) {
  state.locationError = errorKey;
  renderPage();
}

function setLanguage(language) {
  state.language = language;
  view.renderLanguage(language, settings.locales[language]);
  refreshPush();
  renderPage();
}

function connectStreams() {
  for (const stream of streams) stream.connect();
  renderPage();
}

function disconnectStreams() {
  for (const stream of streams) stream.scheduleReconnect();
}

view.getElement("language").addEventListener("change", (event) => {
  saveValue("language", event.target.value);
  setLanguage(event.target.value);
});
view.getElement("location").addEventListener("click", ignoreDoubleTap, { capture: true });
view.getElement("location").addEventListener("input", () => (state.lastPlaceClick = null));
view.getElement("locate").addEventListener("click", () => {
  const name = view.getElement("place-name").value;
  navigator.geolocation.getCurrentPosition(
    (result) => setPosition(result.coords, name),
    () => setLocationError("location_failed"),
  );
});
view.getElement("location-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const { latitude, longitude } = event.target.elements;
  // A pair in the first field replaces the longitude that is left from the last place.
  const hasPair = !Object.values(parsePosition(latitude.value, "")).includes(null);
  if (hasPair && longitude.value === state.lastLongitudeText) longitude.value = "";
  state.lastLongitudeText = longitude.value;
  const position = parsePosition(latitude.value, longitude.value);
  const invalidAxis = Object.keys(position).find((axis) => position[axis] === null);
  if (invalidAxis) setLocationError(`${invalidAxis}_invalid`);
  else setPosition(position);
});
view.getElement("test-sound").addEventListener("click", () => enableSound().then(() => startSiren(TEST_SOUND_S)));
view.getElement("toggle-push").addEventListener("click", () => setPush(!isPushEnabled()));
view.getElement("test-push").addEventListener("click", () => runTest("push", requestPushTest));
view.getElement("test-ntfy").addEventListener("click", () => runTest("ntfy", () => requestNtfyTest(state.language)));
view.getElement("dismiss").addEventListener("click", dismissAlarm);
view.getElement("alarm").addEventListener("cancel", dismissAlarm);
document.addEventListener("click", handleTap);
// Escape dismisses the alarm, and a browser does not take it for permission to sound.
document.addEventListener("keydown", ({ key }) => key === "Escape" || handleTap());
// A phone can drop the connections of a hidden page without an error event.
document.addEventListener("visibilitychange", () => {
  if (document.hidden) return;
  raiseClaim();
  connectStreams();
  requestWakeLock();
});
// A frozen tab can neither sound nor give its connection up later.
document.addEventListener("freeze", disconnectStreams);
document.addEventListener("resume", connectStreams);
audioContext.addEventListener("statechange", handleSoundChange);
listenToTabs({ onDismissals: handleDismissals, onSirenChange: renderPage });
window.addEventListener("storage", handleStorageChange);
window.addEventListener("online", connectStreams);
window.addEventListener("offline", disconnectStreams);

for (const [language, texts] of Object.entries(settings.locales)) {
  view.getElement("language").add(new Option(texts.language_name, language));
}
const canPush = "PushManager" in window;
view.getElement("push").hidden = !(settings.push_key && canPush);
// On the Home Screen of iOS before 16.4, the steps are done and cannot help.
view.getElement("home-screen").hidden = !(settings.push_key && !canPush && isSecureContext && isAppleMobile() && !navigator.standalone);
view.getElement("ntfy").hidden = !settings.ntfy;
setLanguage(state.language);
connectStreams();
setInterval(() => streams.forEach((stream) => stream.checkSilence()), IDLE_INTERVAL_MS);
repeatClaim();
setInterval(repeatClaim, IDLE_INTERVAL_MS);
requestWakeLock();
navigator.serviceWorker?.register("service-worker.js", { type: "module" }).catch(console.warn);
