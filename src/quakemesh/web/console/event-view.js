// The page of one event: its solution, versions, map and arrival times.

import { downloadFile, fetchJson, pollTask } from "./api.js";
import { drawArrivalChart, ROLE_STYLES } from "./arrival-chart.js";
import { renderDelivery } from "./delivery.js";
import {
  createDescriptionList,
  createElement,
  createLegendItems,
  createNote,
  getElement,
  renderChildren,
} from "./dom.js";
import { createBadge } from "./event-list.js";
import { EventMap } from "./event-map.js";
import {
  classifyEvent,
  compareNames,
  formatCount,
  formatMagnitude,
  formatPosition,
  formatTime,
  parseTime,
} from "./format.js";
import { centerAreas, renderRescue } from "./rescue.js";
import { PHASE_STYLES } from "./wavefronts.js";

const EVENT_INTERVAL_MS = 2000;
const SHAKING_INTERVAL_MS = 1000;
// Picks and recordings go on arriving for hours without changing the event, but ever more rarely.
const REFRESH_INTERVAL_PER_AGE = 0.05;
const VERSION_COLUMNS = ["Version", "After origin", "Magnitude", "Depth", "Sites", "Status"];

export function showEventView(view, eventId) {
  const { network, signal } = view;
  const eventMap = new EventMap(view);
  const path = `events/${encodeURIComponent(eventId)}`;
  let renderedContent = "";
  let refreshTime = 0;
  let redrawChart = () => {};
  let quakeTime = null;
  let shakingRefreshTime = 0;

  /** It has its own task, since a large event's arrivals take far longer. */
  async function refreshShaking() {
    const now = network.getTime();
    if (quakeTime === null || now < shakingRefreshTime) return;
    const shaking = await network.fetchGrid(`v1/${path}/shaking`, signal);
    shakingRefreshTime = now + REFRESH_INTERVAL_PER_AGE * (now - quakeTime);
    eventMap.setShaking(centerAreas(shaking));
    if (shaking.facilities) renderRescue(shaking);
    getElement("rescue").hidden = !shaking.facilities;
  }

  async function refreshEvent() {
    let event;
    try {
      event = await fetchJson(`v1/${path}`, { signal });
    } catch (error) {
      if (error.status !== 400 && error.status !== 404) throw error;
      return renderChildren("event-summary", createNote(`The catalog has no event ${eventId}.`));
    }
    quakeTime = event.drill ? null : parseTime(event.origin_time);
    const content = JSON.stringify(event);
    const now = network.getTime();
    if (content === renderedContent && now < refreshTime) return;
    const [warnings, delivery, { arrivals, peaks, moved_nodes: movedNodes = {} }] = await Promise.all([
      network.fetchGrid(`console/${path}/warnings`, signal),
      fetchJson(`v1/${path}/delivery`, { signal }),
      network.isOperator && !event.drill
        ? fetchJson(`console/${path}/arrivals`, { signal })
        : { arrivals: null },
    ]);
    renderedContent = content;
    refreshTime = now + REFRESH_INTERVAL_PER_AGE * (now - parseTime(event.origin_time));
    getElement("event-details").hidden = false;
    getElement("export").hidden = !arrivals;
    const evidence = (arrivals ?? []).filter((arrival) => arrival.role === "evidence");
    network.projectMovedNodes(movedNodes);
    renderSummary(event, network.getNodes(evidence.map((arrival) => arrival.node_index), movedNodes));
    renderVersions(event);
    renderDelivery(delivery);
    eventMap.setEvent(event, warnings, delivery, arrivals, peaks, movedNodes);
    redrawChart = () => renderArrivals(event, arrivals, network.velocitiesKmS);
    redrawChart();
  }

  getElement("event-details").hidden = getElement("rescue").hidden = true;
  renderChildren("event-summary", createNote("Loading…"));
  renderChildren("legend");
  renderChildren("map-modes");
  setDownload("export-button", "export-error", `v1/${path}/replay.zip`, `${eventId}-replay.zip`);
  setDownload("geojson-button", "rescue-error", `v1/${path}/shaking.geojson?detailed=true`, `${eventId}-shaking.geojson`);
  setDownload("shakemap-button", "rescue-error", `v1/${path}/shakemap.zip`, `${eventId}-shakemap.zip`);
  addEventListener("resize", () => redrawChart(), { signal });
  pollTask(refreshEvent, EVENT_INTERVAL_MS, signal);
  pollTask(refreshShaking, SHAKING_INTERVAL_MS, signal);
}

function setDownload(buttonId, errorId, path, fileName) {
  const button = getElement(buttonId);
  renderChildren(errorId);
  button.onclick = async () => {
    button.disabled = true;
    renderChildren(errorId);
    await downloadFile(path, fileName).catch((error) => renderChildren(errorId, `The download failed: ${error.message}`));
    button.disabled = false;
  };
}

function renderSummary(event, evidenceNodes) {
  const firstIssuedTime = Math.min(...event.versions.map((version) => parseTime(version.issued_time)));
  const descriptions = {
    "Origin time": formatTime(parseTime(event.origin_time)),
    Epicenter: `${formatPosition(event.latitude, event.longitude)} ± ${event.horizontal_uncertainty_km} km`,
    Depth: `${event.depth_km} ± ${event.depth_uncertainty_km} km`,
    Solution: `${formatCount(event.site_count)} sites${event.refined ? ", refined by the catalog" : ""}`,
    "First alert": event.versions.length
      ? `${formatDelay(event, firstIssuedTime)} after the origin`
      : "none: found later, in uploaded picks",
    "Event ID": event.event_id,
  };
  if (event.linked_event_ids.length) descriptions["Merged IDs"] = event.linked_event_ids.join(", ");
  if (evidenceNodes.length)
    descriptions["Quorum sites"] = [...new Set(evidenceNodes.map((node) => node.site_id))].sort(compareNames).join(", ");
  const title = createElement("h2", {}, formatMagnitude(event), createBadge(event));
  const notes = event.shadow_mode ? [createNote("The network was in shadow mode, so nobody was warned.")] : [];
  renderChildren("event-summary", title, ...notes, createDescriptionList(descriptions));
}

function renderVersions(event) {
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell)));
  const eventIds = new Set(event.versions.map((version) => version.event_id));
  const tables = [...eventIds].map((eventId) => {
    const rows = event.versions
      .filter((version) => version.event_id === eventId)
      .map((version, index) =>
        createRow("td", [
          createElement("span", { title: `In the alert: ${version.version}` }, index + 1),
          formatDelay(event, parseTime(version.issued_time)),
          formatMagnitude(version),
          `${version.depth_km.toFixed(1)} km`,
          formatCount(version.site_count),
          classifyEvent({ ...version, shadow_mode: event.shadow_mode }).label + (version.emergency ? " (in a partition)" : ""),
        ]),
      );
    return createElement(
      "table",
      {},
      createElement("caption", {}, eventId),
      createRow("th", VERSION_COLUMNS),
      ...rows,
    );
  });
  renderChildren("versions", ...(tables.length ? tables : [createNote("No alert was issued.")]));
}

function renderArrivals(event, arrivals, velocitiesKmS) {
  getElement("arrivals").hidden = event.drill;
  getElement("chart").hidden = getElement("chart-legend").hidden = !arrivals;
  if (!arrivals)
    return renderChildren("chart-note", "Distances would locate members' homes. Sign in to see the picks.");
  drawArrivalChart(getElement("chart"), arrivals, event.depth_km, velocitiesKmS);
  renderChildren(
    "chart-legend",
    ...createLegendItems(Object.values(ROLE_STYLES).reverse(), "dot"),
    ...createLegendItems(Object.values(PHASE_STYLES), "line"),
  );
  const pickCount = arrivals.filter((arrival) => arrival.role !== "other").length;
  renderChildren(
    "chart-note",
    `${formatCount(pickCount)} picks are from this event's P and S waves. A quake's picks follow the P curve across the network; ` +
      "local noise stays at one distance.",
  );
}

function formatDelay(event, time) {
  return `${(time - parseTime(event.origin_time)).toFixed(2)} s`;
}
