// The Leaflet map. It has no base tiles: it must work offline and must not tell a tile server where nodes are.

import { createElement, getElement } from "./dom.js";
import { formatPosition } from "./format.js";

const PANE_Z_INDEXES = { areas: 310, nodes: 320, picks: 330 };
const FIT_PADDING_PX = 24;
const LEGEND_WIDTH_PX = 160;

export function createMap() {
  const map = L.map("map", {
    attributionControl: false,
    fadeAnimation: false,
    minZoom: 2,
    maxZoom: 18,
    zoomSnap: 0.1,
  });
  for (const [name, zIndex] of Object.entries(PANE_Z_INDEXES)) map.createPane(name).style.zIndex = zIndex;
  L.control.scale({ imperial: false, position: "bottomright" }).addTo(map);
  const readout = createElement("div", { className: "pointer-position" });
  Object.assign(L.control({ position: "bottomright" }), { onAdd: () => readout }).addTo(map);
  map.on("mousemove", ({ latlng }) => (readout.textContent = formatPosition(latlng.lat, latlng.wrap().lng)));
  return map;
}

export function fitGrid(map, grid) {
  const corners = grid.areas.flatMap((area) => getAreaCorners(grid, area));
  const isLegendOverMap = getComputedStyle(getElement("legend")).position === "absolute";
  map.invalidateSize().fitBounds(corners, {
    animate: false,
    paddingTopLeft: [FIT_PADDING_PX + (isLegendOverMap ? LEGEND_WIDTH_PX : 0), FIT_PADDING_PX],
    paddingBottomRight: [FIT_PADDING_PX, FIT_PADDING_PX],
  });
}

export function createEpicenterMarker(event) {
  const icon = L.divIcon({ className: "epicenter", html: "★", iconSize: [28, 28] });
  return L.marker([event.latitude, event.longitude], { icon, interactive: false, keyboard: false });
}

/** The cells of a grid from the catalog, `{ area_degrees, areas }`. */
export class AreaLayer extends L.LayerGroup {
  #drawnContent = "";
  #renderer = L.canvas({ pane: "areas" });

  /** `describeArea(area)` returns the cell's `{ color, opacity, label }`, and may add `isOutlined`. */
  setGrid(grid, describeArea) {
    const cells = grid.areas.map((area) => ({ corners: getAreaCorners(grid, area), ...describeArea(area) }));
    const content = JSON.stringify(cells);
    if (content === this.#drawnContent) return;
    this.#drawnContent = content;
    // As a member of the group, the renderer's canvas leaves the map with it.
    this.clearLayers().addLayer(this.#renderer);
    cells.sort((a, b) => Boolean(a.isOutlined) - Boolean(b.isOutlined));
    for (const { corners, color, opacity, label, isOutlined } of cells) {
      const style = {
        renderer: this.#renderer,
        color: isOutlined ? "#ffffff" : "#0d131a",
        weight: isOutlined ? 2 : 1,
        fillColor: color,
        fillOpacity: opacity,
      };
      const cell = L.rectangle(corners, style).bindTooltip(() => createElement("span", {}, label), { sticky: true });
      this.addLayer(cell.on("mouseover mousemove click", () => moveIntoMap(cell.getTooltip().getElement())));
    }
  }
}

/** Leaflet only chooses a tooltip's side of the pointer. */
function moveIntoMap(tooltip) {
  if (!tooltip) return;
  tooltip.style.translate = "";
  const [box, frame] = [tooltip, getElement("map")].map((element) => element.getBoundingClientRect());
  const getShiftPx = (start, end) => Math.max(frame[start] - box[start], Math.min(0, frame[end] - box[end]));
  tooltip.style.translate = `${getShiftPx("left", "right")}px ${getShiftPx("top", "bottom")}px`;
}

function getAreaCorners(grid, { latitude, longitude }) {
  const halfSize = grid.area_degrees / 2;
  return [
    [latitude - halfSize, longitude - halfSize],
    [latitude + halfSize, longitude + halfSize],
  ];
}
