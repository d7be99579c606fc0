// A scatter plot of each pick's travel time against its epicentral distance, with the predicted P and S curves.

import { paintDot } from "./point-layer.js";
import { PHASE_STYLES } from "./wavefronts.js";

// In painting order.
export const ROLE_STYLES = {
  other: { label: "Other", color: "#66788a" },
  s_wave: { label: "S pick", color: "#ffb08a" },
  associated: { label: "P pick", color: "#ffe066" },
  evidence: { label: "Signed quorum", color: "#ff5fd2", radius: 4 },
};

const MARGIN_PX = { left: 44, right: 12, top: 8, bottom: 38 };
const TICK_COUNT_MAX = 7;
const CURVE_SEGMENT_COUNT = 60;
const DENSE_PICK_COUNT = 3000;

export function drawArrivalChart(canvas, arrivals, depthKm, velocitiesKmS) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);

  const predictTravelTime = (phase, distanceKm) => Math.hypot(distanceKm, depthKm) / velocitiesKmS[phase];
  const distanceKmMax = 1.03 * arrivals.reduce((max, arrival) => Math.max(max, arrival.distance_km), 1);
  const xAxis = createAxis(0, distanceKmMax, MARGIN_PX.left, width - MARGIN_PX.right);
  const yAxis = createAxis(
    -1,
    predictTravelTime("S", distanceKmMax) + 1,
    height - MARGIN_PX.bottom,
    MARGIN_PX.top,
  );
  drawAxes(context, xAxis, yAxis);

  context.beginPath();
  context.rect(xAxis.startPx, yAxis.startPx, xAxis.endPx - xAxis.startPx, yAxis.endPx - yAxis.startPx);
  context.clip();
  const defaultRadius = arrivals.length > DENSE_PICK_COUNT ? 0.6 : 1.8;
  for (const [role, { color, radius = defaultRadius }] of Object.entries(ROLE_STYLES)) {
    context.fillStyle = color;
    for (const arrival of arrivals) {
      if (arrival.role === role)
        paintDot(context, xAxis.toPixel(arrival.distance_km), yAxis.toPixel(arrival.travel_time_s), radius);
    }
  }
  context.lineWidth = 1.5;
  for (const [phase, { color }] of Object.entries(PHASE_STYLES)) {
    context.strokeStyle = color;
    context.beginPath();
    for (let segment = 0; segment <= CURVE_SEGMENT_COUNT; segment++) {
      const distanceKm = (distanceKmMax * segment) / CURVE_SEGMENT_COUNT;
      context.lineTo(xAxis.toPixel(distanceKm), yAxis.toPixel(predictTravelTime(phase, distanceKm)));
    }
    context.stroke();
  }
}

function createAxis(min, max, startPx, endPx) {
  const stepMin = (max - min) / TICK_COUNT_MAX;
  const power = 10 ** Math.floor(Math.log10(stepMin));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((candidate) => candidate >= stepMin);
  const ticks = [];
  for (let index = Math.ceil(min / step); index * step <= max; index++)
    ticks.push(Number((index * step).toFixed(3)));
  return {
    startPx,
    endPx,
    ticks,
    toPixel: (value) => startPx + ((value - min) / (max - min)) * (endPx - startPx),
  };
}

function drawAxes(context, xAxis, yAxis) {
  const style = getComputedStyle(context.canvas);
  context.fillStyle = style.getPropertyValue("--border");
  for (const tick of xAxis.ticks)
    context.fillRect(Math.round(xAxis.toPixel(tick)), yAxis.endPx, 1, yAxis.startPx - yAxis.endPx);
  for (const tick of yAxis.ticks)
    context.fillRect(xAxis.startPx, Math.round(yAxis.toPixel(tick)), xAxis.endPx - xAxis.startPx, 1);

  Object.assign(context, {
    fillStyle: style.getPropertyValue("--muted"),
    font: `11px ${style.fontFamily}`,
    textAlign: "center",
    textBaseline: "middle",
  });
  for (const tick of xAxis.ticks) context.fillText(tick, xAxis.toPixel(tick), yAxis.startPx + 11);
  for (const tick of yAxis.ticks) context.fillText(tick, xAxis.startPx - 13, yAxis.toPixel(tick));
  context.fillText("Distance from the epicenter (km)", (xAxis.startPx + xAxis.endPx) / 2, yAxis.startPx + 27);
  context.save();
  context.translate(8, (yAxis.startPx + yAxis.endPx) / 2);
  context.rotate(-Math.PI / 2);
  context.fillText("Time after the origin (s)", 0, 0);
  context.restore();
}
