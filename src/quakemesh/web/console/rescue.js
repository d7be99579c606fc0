// An event's measured shaking: the ranked facilities, the silent sites and the description of one cell.

import { createElement, createNote, renderChildren } from "./dom.js";
import { formatCount, formatPosition, formatQuantity } from "./format.js";

const ROW_COUNT_MAX = 25;

function formatIntensity({ intensity, is_estimated }) {
  return intensity === null ? "Unknown: no sensor near" : `${is_estimated ? "≈ " : ""}${intensity.toFixed(1)}`;
}

/** Give the squares of the public map a center, as those of the other grids have. */
export function centerAreas({ areas, area_degrees: size }) {
  const center = (area) => ({ latitude: area.south + size / 2, longitude: area.west + size / 2, ...area });
  return { areas: areas.map(center), area_degrees: size };
}

export function describeCell(cell) {
  const silence = cell.silent_count ? `, ${formatCount(cell.silent_count)} went silent` : "";
  return `Intensity ${formatIntensity(cell)}; ${formatQuantity(cell.site_count, "site")} measured${silence}`;
}

export function renderRescue({ facilities, facilities_error: error, silent_sites: sites }) {
  const emptyText = error ?? "To rank schools, hospitals or bridges, set facilities_file in catalog.toml.";
  const getFacilityCells = (item) => [item.name, formatIntensity(item), item.damage_intensity, item.silent_count];
  renderChildren(
    "facilities",
    ...(error && facilities.length > 0 ? [createNote(error)] : []),
    ...createTable(["Facility", "Intensity", "Damage from", "Silent sites near"], facilities, getFacilityCells, emptyText),
  );
  const getSiteCells = (site) => [site.site_id, formatPosition(site.latitude, site.longitude), formatIntensity(site)];
  renderChildren(
    "silent-sites",
    ...createTable(["Silent site", "Position", "Intensity"], sites, getSiteCells, "No site is known to have gone silent."),
  );
}

function createTable(columns, items, getCells, emptyText) {
  if (items.length === 0) return [createNote(emptyText)];
  const createRow = (tagName, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell)));
  const rows = items.slice(0, ROW_COUNT_MAX).map((item) => createRow("td", getCells(item)));
  const notes = items.length > rows.length ? [createNote(`The first ${rows.length} of ${formatCount(items.length)}. The GeoJSON has all.`)] : [];
  return [createElement("table", {}, createRow("th", columns), ...rows), ...notes];
}
