import { subscribeToPush, unsubscribeFromPush } from "./push.js";
import { audioContext, enableSound, startSiren, stopSiren } from "./siren.js";
import { loadValue, saveValue } from "./storage.js";
import { GatewayStream } from "./stream.js";
import * as view from "./view.js";
import { getCurrentAlert, recordAlert } from "./warnings.js";

const ALARM_SOUND_S = 20;
const TEST_SOUND_S = 1.5;
const ALARM_DISPLAY_S = 180;
const NOTICE_DISPLAY_S = 900;
const COUNTDOWN_INTERVAL_MS = 100;

const settings = await (await fetch("settings.json")).json();
const dialog = view.getElement("alarm");
const state = {
  language: [loadValue("language"), ...navigator.languages.map((tag) => tag.split("-")[0]), "en"].find(
    (language) => language in settings.locales,
  ),
  position: loadValue("position"),
  hasLocationFailed: false,
  push: loadValue("push") ?? "off",
  warnings: loadValue("warnings") ?? [],
  explanation: loadValue("explanation"),
  alarm: null,
};
const handlers = {
  getPosition: () => state.position,
  onAlert: handleAlert,
  onExplanation: handleExplanation,
  onStatus: renderPage,
};
const streams = [new GatewayStream(["."], false, handlers)];
// All gateways can then share one list.
const backupUrls = settings.backup_urls.filter((url) => new URL(url).href !== new URL(".", location).href);
if (backupUrls.length > 0) streams.push(new GatewayStream(backupUrls, true, handlers));

function getStatus() {
  if (!streams.some((stream) => stream.isConnected)) return "disconnected";
  if (!streams.some((stream) => stream.canWarn)) return "cannot_warn";
  if (audioContext.state !== "running") return "no_sound";
  return state.position ? "ready" : "no_location";
}

function renderPage() {
  const now = streams.find((stream) => stream.isConnected)?.getTime() ?? Date.now() / 1000;
  const isRecent = (warning) => now < getCurrentAlert(warning).origin_time + NOTICE_DISPLAY_S;
  view.renderStatus(getStatus());
  view.renderLocation(state.position, state.hasLocationFailed);
  view.renderPush(state.push);
  view.renderNotice(state.warnings.find((warning) => warning.isShown && isRecent(warning)), state.position);
  const explanationAgeS = now - state.explanation?.issued_time_ms / 1000;
  view.renderExplanation(explanationAgeS < settings.explanation_lifetime_s ? state.explanation : null);
}

function handleExplanation(explanation) {
  if (explanation.issued_time_ms <= state.explanation?.issued_time_ms) return;
  state.explanation = explanation;
  renderPage();
  saveValue("explanation", explanation);
}

function handleAlert(alert, isLive, stream) {
  const warning = recordAlert(state.warnings, alert, { isLive, position: state.position, settings });
  const isQuake = (candidate) => candidate && !candidate.isCancelled && !getCurrentAlert(candidate).drill;
  // Neither a drill nor another warning's cancellation replaces the alarm of a real quake.
  if (warning && (isQuake(warning) || !isQuake(state.alarm?.warning))) raiseAlarm(warning, stream);
  renderPage();
  saveValue("warnings", state.warnings);
}

function raiseAlarm(warning, stream) {
  clearAlarm();
  if (!warning.isCancelled) startSiren(ALARM_SOUND_S);
  const endTime = stream.getTime() + ALARM_DISPLAY_S;
  const updateAlarm = () => {
    view.renderAlarm(warning, state.position, stream.getTime());
    if (stream.getTime() > endTime) dialog.close();
  };
  state.alarm = { warning, timer: setInterval(updateAlarm, COUNTDOWN_INTERVAL_MS) };
  updateAlarm();
  // Reopening makes a screen reader announce the new content.
  dialog.close();
  dialog.showModal();
}

function clearAlarm() {
  stopSiren();
  clearInterval(state.alarm?.timer);
  state.alarm = null;
}

async function setPush(isEnabled) {
  try {
    if (isEnabled && !state.position) {
      state.push = "needs_location";
    } else {
      await (isEnabled ? subscribeToPush(settings.push_key, state.position, state.language) : unsubscribeFromPush());
      state.push = isEnabled ? "on" : "off";
      saveValue("push", state.push);
    }
  } catch (error) {
    console.warn(error);
    state.push = "failed";
  }
  renderPage();
}

function refreshPush() {
  if (settings.push_key && loadValue("push") === "on") setPush(true);
}

function setPosition({ latitude, longitude }) {
  state.position = { latitude, longitude };
  state.hasLocationFailed = false;
  if (state.push === "needs_location") state.push = "off";
  saveValue("position", state.position);
  connectStreams();
  refreshPush();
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
}

view.getElement("language").addEventListener("change", (event) => {
  saveValue("language", event.target.value);
  setLanguage(event.target.value);
});
view.getElement("locate").addEventListener("click", () => {
  navigator.geolocation.getCurrentPosition(
    (result) => setPosition(result.coords),
    () => {
      state.hasLocationFailed = true;
      renderPage();
    },
  );
});
view.getElement("location-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const { latitude, longitude } = event.target.elements;
  setPosition({ latitude: latitude.valueAsNumber, longitude: longitude.valueAsNumber });
});
view.getElement("test-sound").addEventListener("click", () => enableSound().then(() => startSiren(TEST_SOUND_S)));
view.getElement("toggle-push").addEventListener("click", () => setPush(state.push !== "on"));
dialog.addEventListener("close", () => {
  if (!dialog.open) clearAlarm();
});
document.addEventListener("click", enableSound);
// A phone can drop the connections of a hidden page without an error event.
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) connectStreams();
});
audioContext.addEventListener("statechange", renderPage);
window.addEventListener("online", connectStreams);
window.addEventListener("offline", () => streams.forEach((stream) => stream.scheduleReconnect()));

for (const [language, texts] of Object.entries(settings.locales)) {
  view.getElement("language").add(new Option(texts.language_name, language));
}
view.getElement("push").hidden = !(settings.push_key && "PushManager" in window);
setLanguage(state.language);
connectStreams();
navigator.serviceWorker?.register("service-worker.js", { type: "module" }).catch(console.warn);
