// The join page: the application form, or with an enrollment code as the URL's fragment, the node's boot file.

import { parsePosition } from "./coordinates.js";
import { createMap } from "./map.js";
import { LANGUAGE, formatText } from "./texts.js";

const CODE_PATTERN = /^[0-9A-Z]{5}(-[0-9A-Z]{5}){3}$/i;
// Three digits after a separator could be thousands.
const ELEVATION_PATTERN = /^(-?\d+([.,]\d{1,2})?)?$/;
const ACCURACY_M_MAX = 100;
const DECIMAL_COUNT = 5;
const TIMEOUT_MS = 30_000;
const ERROR_KEYS = { 403: "closed", 404: "closed", 413: "invalidText", 422: "outside", 429: "limited" };

const getElement = (id) => document.getElementById(id);

function showText(id, key, values) {
  getElement(id).textContent = key ? formatText(key, values) : "";
}

function readPosition() {
  const position = parsePosition(getElement("latitude").value, getElement("longitude").value);
  if (position.latitude === null || position.longitude === null) return null;
  const roundDegrees = (degrees) => Number(degrees.toFixed(DECIMAL_COUNT));
  return { latitude: roundDegrees(position.latitude), longitude: roundDegrees(position.longitude) };
}

function showForm(settings) {
  getElement("form").hidden = false;
  const setMarker = createMap(settings, (position) =>
    position ? selectPosition(position) : showText("position-status", "zoomed"),
  );

  function showPosition() {
    const position = readPosition();
    setMarker(position);
    showText("position-status", position && "selected", position);
  }

  function selectPosition(position) {
    for (const name of ["latitude", "longitude"]) getElement(name).value = position?.[name].toFixed(DECIMAL_COUNT) ?? "";
    showPosition();
  }

  function applyLocation({ coords }) {
    if (coords.accuracy <= ACCURACY_M_MAX) return selectPosition(coords);
    // An estimate from the IP address only moves the map.
    setMarker(coords);
    selectPosition(null);
    showText("position-status", "imprecise", { accuracy: Math.round(coords.accuracy) });
  }

  for (const name of ["latitude", "longitude"]) getElement(name).addEventListener("input", showPosition);
  getElement("locate").hidden = !isSecureContext;
  getElement("locate").addEventListener("click", () =>
    navigator.geolocation.getCurrentPosition(applyLocation, () => showText("position-status", "noLocation"), {
      enableHighAccuracy: true,
      timeout: TIMEOUT_MS,
    }),
  );
  getElement("form").addEventListener("input", () => showText("error", null));
  getElement("form").addEventListener("submit", async (event) => {
    event.preventDefault();
    showText("error", null);
    getElement("submit").disabled = true;
    showText("error", await submitApplication().catch(() => "unconfirmed"));
    getElement("submit").disabled = false;
    getElement("error").scrollIntoView({ block: "nearest" });
  });
}

/** Return the key of an error's text, or null once the receipt is shown. */
async function submitApplication() {
  const position = readPosition();
  if (!position) return "invalidPosition";
  const [name, contact, note, elevation] = ["name", "contact", "note", "elevation"].map((id) => getElement(id).value.trim());
  if (!name) return "missingName";
  if (!ELEVATION_PATTERN.test(elevation)) return "invalidElevation";
  const elevationM = elevation ? Number(elevation.replace(",", ".")) : null;
  const response = await fetch("applications", {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ name, contact, note, ...position, elevation_m: elevationM }),
    signal: AbortSignal.timeout?.(TIMEOUT_MS),
  });
  if (response.status === 400) {
    const field = /contact|elevation_m/.exec(await response.text())?.[0];
    return { contact: "invalidContact", elevation_m: "invalidElevation" }[field] ?? "invalidText";
  }
  if (response.status !== 201) return ERROR_KEYS[response.status] ?? "unconfirmed";
  showText("receipt-text", "receipt", { nodeId: (await response.json()).node_id, contact });
  getElement("form").hidden = true;
  getElement("receipt").hidden = false;
  getElement("receipt").firstElementChild.focus();
  return null;
}

function showBootFile({ name, template, placeholder }, code) {
  if (!CODE_PATTERN.test(code)) return showText("error", "invalidLink");
  const file = new Blob([template.replace(placeholder, code)], { type: "application/octet-stream" });
  Object.assign(getElement("download"), { href: URL.createObjectURL(file), download: name });
  getElement("approval").hidden = false;
}

async function startPage() {
  const settings = await (await fetch("settings.json")).json();
  if (location.hash) showBootFile(settings.boot_file, location.hash.slice(1));
  else if (settings.is_open) showForm(settings);
  else showText("error", "closed");
}

document.documentElement.lang = LANGUAGE;
document.title = formatText("title");
for (const element of document.querySelectorAll("[data-text]")) element.textContent = formatText(element.dataset.text);
addEventListener("hashchange", () => location.reload());
startPage().catch(() => showText("error", "unavailable"));
