// The buttons of `quakemesh demo`. A real catalog does not have these routes.

import { fetchJson, pollTask } from "./api.js";
import { createElement, createNote, getElement, renderChildren } from "./dom.js";
import { formatQuantity, formatTime } from "./format.js";

const PICK_INTERVAL_MS = 500;
const BUS_DISPLAY_MS = 30_000;
// A bus shakes its nodes for up to 6 s, and their clocks differ slightly.
const BUS_PICK_DELAYS_S = [-0.5, 6];
const BUS_ROW_COUNT_MAX = 5;
const BUS_MARGIN_M = 600;
const BUS_STYLE = { className: "demo-bus", color: "#ffe066", weight: 2, dashArray: "5", interactive: false };

let busController = new AbortController();

export async function showDemoControls(view) {
  let controls;
  try {
    controls = await fetchJson("demo/controls");
  } catch (error) {
    if (error.status === 404) return;
    throw error;
  }
  const buttons = controls.map(({ name, label }) =>
    createElement("button", { onclick: () => runControl(view, name) }, label),
  );
  renderChildren("demo-controls", ...buttons);
  getElement("demo").hidden = false;
}

async function runControl(view, name) {
  const result = await fetchJson(`demo/controls/${name}`, { method: "POST" }).catch((error) => error);
  getElement("demo-message").textContent = result.message;
  busController.abort();
  renderChildren("demo-result");
  if (result.bus) showBus(view, result.bus);
}

/** Circle the nodes that the bus passes, and list their picks as they reach the catalog. */
function showBus({ map, network }, { time, node_indexes }) {
  const positions = network.getNodes(node_indexes).map((node) => L.latLng(node.latitude, node.longitude));
  const center = L.latLngBounds(positions).getCenter();
  const radius = BUS_MARGIN_M + Math.max(...positions.map((position) => center.distanceTo(position)));
  const circle = L.circle(center, { ...BUS_STYLE, radius }).addTo(map);
  map.panInside(center);
  const controller = (busController = new AbortController());
  const { signal } = controller;
  setTimeout(() => controller.abort(), BUS_DISPLAY_MS);
  signal.addEventListener("abort", () => circle.remove());
  const arrivalTimes = new Map();

  async function refreshPicks() {
    const [startTime, endTime] = BUS_PICK_DELAYS_S.map((delay) => time + delay);
    const { picks } = await fetchJson("console/picks?after=0", { signal });
    for (const [nodeIndex, arrivalTime] of picks) {
      if (node_indexes.includes(nodeIndex) && startTime <= arrivalTime && arrivalTime <= endTime)
        arrivalTimes.set(network.nodes[nodeIndex], arrivalTime);
    }
    renderBusPicks([...arrivalTimes], node_indexes.length);
  }

  pollTask(refreshPicks, PICK_INTERVAL_MS, signal);
}

function renderBusPicks(picks, nodeCount) {
  const siteCount = new Set(picks.map(([node]) => node.site_id)).size;
  const summary = `${picks.length} of ${formatQuantity(nodeCount, "node")} in the circle picked`;
  renderChildren(
    "demo-result",
    createElement("p", {}, `${summary}, at ${formatQuantity(siteCount, "site")}.`),
    ...picks.slice(0, BUS_ROW_COUNT_MAX).map(([node, time]) => createNote(`${node.node_id} at ${formatTime(time)}`)),
    createNote("An alert needs 4 nodes at 3 sites. A group that comes close is listed under Rejected clusters."),
  );
}
