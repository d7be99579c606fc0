// Draws the measured intensities as a grid with north at the top. Each cell has its number, not only a color.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CELL_HEIGHT = 40;
// For intensities 1 to 10. Black digits are legible on each.
const COLORS = ["#fff", "#bfccff", "#a0e6ff", "#80ffff", "#7aff93", "#ff0", "#ffc800", "#ff9100", "#ff5a36", "#f02020"];

function createShape(tagName, attributes, ...children) {
  const shape = document.createElementNS(SVG_NAMESPACE, tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

export function findArea({ areas, area_degrees: size }, { latitude, longitude }) {
  const isWithinCell = (offset) => offset >= 0 && offset < size;
  return areas.find(({ south, west }) => isWithinCell(latitude - south) && isWithinCell(longitude - west));
}

/** The cell `homeArea`, if any, is outlined. Empty cells fill the gaps, so that the grid reads as a map. */
export function drawShakingMap({ areas, area_degrees: size }, homeArea) {
  const [width, height] = [CELL_HEIGHT * Math.cos((areas[0].south * Math.PI) / 180), CELL_HEIGHT];
  const westMin = Math.min(...areas.map(({ west }) => west));
  const southMax = Math.max(...areas.map(({ south }) => south));
  const getColumn = ({ west }) => 1 + Math.round((west - westMin) / size);
  const getRow = ({ south }) => 1 + Math.round((southMax - south) / size);
  const [columnCount, rowCount] = [getColumn, getRow].map((getIndex) => Math.max(...areas.map(getIndex)) + 2);
  const svg = createShape("svg", { viewBox: [0, 0, columnCount * width, rowCount * height], "aria-hidden": true });
  const drawCell = (column, row, attributes) =>
    svg.append(createShape("rect", { x: column * width, y: row * height, width, height, ...attributes }));
  for (let index = 0; index < columnCount * rowCount; index += 1) {
    drawCell(index % columnCount, Math.floor(index / columnCount), { class: "empty" });
  }
  for (const area of areas) {
    const [column, row, level] = [getColumn(area), getRow(area), Math.round(area.intensity)];
    drawCell(column, row, { fill: COLORS[level - 1] });
    svg.append(createShape("text", { x: (column + 0.5) * width, y: (row + 0.5) * height }, level));
  }
  if (homeArea) drawCell(getColumn(homeArea), getRow(homeArea), { class: "home" });
  return svg;
}
