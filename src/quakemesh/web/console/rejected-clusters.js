// The clusters of picks that the detector examined and refused, each with its reason and its circle on the map.

import { fetchJson, pollTask } from "./api.js";
import { createElement, createNote, getElement, renderChildren } from "./dom.js";
import { formatQuantity, formatTime } from "./format.js";

const CLUSTER_INTERVAL_MS = 2000;
// `radius_km` is a root mean square, so a circle of that radius would leave out about half of the sites.
const CIRCLE_METERS_PER_RADIUS_KM = 1500;
const CIRCLE_STYLE = { className: "rejected-cluster", color: "#fff", weight: 2, dashArray: "5", interactive: false };

export function showRejectedClusters({ map, layers, signal }) {
  const circleLayer = L.layerGroup().addTo(layers);
  let clusters = [];
  let selectedTime = null;

  function toggleCluster({ time, latitude, longitude, radius_km }) {
    selectedTime = selectedTime === time ? null : time;
    circleLayer.clearLayers();
    if (selectedTime !== null) {
      const radius = radius_km * CIRCLE_METERS_PER_RADIUS_KM;
      circleLayer.addLayer(L.circle([latitude, longitude], { ...CIRCLE_STYLE, radius }));
      map.panInside([latitude, longitude]);
    }
    renderClusters();
  }

  function renderClusters() {
    const rows = clusters.map((cluster) =>
      createElement(
        "button",
        { ariaPressed: String(cluster.time === selectedTime), onclick: () => toggleCluster(cluster) },
        createElement("strong", {}, formatQuantity(cluster.site_count, "site")),
        createElement("time", {}, formatTime(cluster.time)),
        createElement("span", {}, cluster.reason),
      ),
    );
    const note = createNote("Nothing came close to an alert in the last week.");
    renderChildren("rejected-clusters", ...(rows.length ? rows : [note]));
  }

  async function refreshClusters() {
    ({ clusters } = await fetchJson("console/rejected-clusters", { signal }));
    renderClusters();
  }

  getElement("rejected").hidden = false;
  // The buttons of a previous view look the same but draw on that view's layer.
  renderChildren("rejected-clusters");
  pollTask(refreshClusters, CLUSTER_INTERVAL_MS, signal);
}
