// Starts the console and switches between the live map and an event's page, `#event=ID`.

import { pollTask } from "./api.js";
import { showDemoControls } from "./demo-controls.js";
import { getElement } from "./dom.js";
import { renderBanners, showEventList } from "./event-list.js";
import { showEventView } from "./event-view.js";
import { formatCount, formatTime } from "./format.js";
import { showLiveView } from "./live-view.js";
import { createMap, fitGrid } from "./map.js";
import { Network } from "./network.js";
import { authenticateVisitor, getFragmentParameter, takeTokenFromUrl } from "./sign-in.js";

const STATUS_INTERVAL_MS = 500;
const COVERAGE_INTERVAL_MS = 2000;
const START_RETRY_INTERVAL_MS = 2000;

const map = createMap();
let viewController = new AbortController();

function showView(network) {
  viewController.abort();
  viewController = new AbortController();
  const { signal } = viewController;
  const eventId = getFragmentParameter("event");
  getElement("live-panel").hidden = Boolean(eventId);
  getElement("event-panel").hidden = !eventId;
  fitGrid(map, network.coverage);
  const layers = L.layerGroup().addTo(map);
  signal.addEventListener("abort", () => layers.remove());
  if (eventId) showEventView({ map, layers, network, signal }, eventId);
  else showLiveView({ map, layers, network, signal });
}

async function startConsole() {
  const network = new Network(map, await authenticateVisitor());
  network.addEventListener("status", () => {
    getElement("clock").textContent = formatTime(network.getTime());
    getElement("shadow-notice").hidden = !network.isShadowMode;
    renderBanners(network.getCurrentEvents());
  });
  network.addEventListener("coverage", () => {
    const { working_count, node_count } = network.coverage;
    getElement("summary").textContent =
      `${formatCount(working_count)} of ${formatCount(node_count)} nodes working`;
  });
  await Promise.all([network.refreshStatus(), network.refreshCoverage()]);
  if (network.isOperator) await showDemoControls({ map, network });
  showView(network);
  showEventList();
  addEventListener("hashchange", () => (takeTokenFromUrl() ? location.reload() : showView(network)));
  pollTask(() => network.refreshStatus(), STATUS_INTERVAL_MS);
  pollTask(() => network.refreshCoverage(), COVERAGE_INTERVAL_MS);
}

takeTokenFromUrl();
const startController = new AbortController();
pollTask(
  () => startConsole().then(() => startController.abort()),
  START_RETRY_INTERVAL_MS,
  startController.signal,
);
