// An event's delivery report: the table of its channels, and the description of one area.

import { createElement, createNote, renderChildren } from "./dom.js";
import { formatCount } from "./format.js";

export const CHANNEL_LABELS = { siren: "Sirens", page: "Pages", push: "Push" };

const UNKNOWN = "unknown";
const formatSeconds = (value) => (value === undefined ? "–" : `${value.toFixed(1)} s`);
// Each receipt of a sample stands for several residents.
const isSampled = (report) => report.sounded_count + report.silent_count + report.missed_count > report.receipt_count;
const formatEstimate = (field) => (report) => `${isSampled(report) ? "≈ " : ""}${formatCount(report[field])}`;

function formatInTime(report) {
  if (report.before_s_wave_count === null) return UNKNOWN;
  const total = report.timed_count < report.sounded_count ? ` of ${formatCount(report.timed_count)} known` : "";
  return formatEstimate("before_s_wave_count")(report) + total;
}

const ROWS = {
  Sounded: formatEstimate("sounded_count"),
  "Before the S wave": formatInTime,
  "In time, without sound": formatEstimate("silent_count"),
  Missed: formatEstimate("missed_count"),
  "Not heard from": (report) => (report.unknown_count === null ? UNKNOWN : formatCount(report.unknown_count)),
  "After the first alert, median": (report) => formatSeconds(report.delay_s?.p50),
  "After the first alert, p99": (report) => formatSeconds(report.delay_s?.p99),
  "Warning, median": (report) => formatSeconds(report.warning_s?.p50),
  "Warning, worst tenth": (report) => formatSeconds(report.warning_s?.p10),
  Receipts: (report) => formatCount(report.receipt_count),
};

export function renderDelivery({ channels }) {
  const reports = Object.keys(CHANNEL_LABELS).map((channel) => channels[channel]);
  if (reports.every((report) => report === null)) {
    return renderChildren("delivery", createNote("Unknown: no receipt has arrived. Most take one to three minutes."));
  }
  const createRow = (label, tagName, cells) =>
    createElement("tr", {}, createElement("th", {}, label), ...cells.map((cell) => createElement(tagName, {}, cell)));
  const rows = Object.entries(ROWS).map(([label, format]) =>
    createRow(label, "td", reports.map((report) => (report ? format(report) : UNKNOWN))),
  );
  renderChildren("delivery", createElement("table", {}, createRow("", "th", Object.values(CHANNEL_LABELS)), ...rows));
}

export function describeDelivery(report) {
  if (!report) return "Unknown: no receipts";
  const counts = [`${ROWS.Sounded(report)} sounded`, `${ROWS["In time, without sound"](report)} silent`, `${ROWS.Missed(report)} missed`];
  if (report.unknown_count) counts.push(`${formatCount(report.unknown_count)} not heard from`);
  const times = report.warning_s && `; median ${formatSeconds(report.delay_s.p50)} after the first alert, warning ${formatSeconds(report.warning_s.p50)}`;
  return counts.join(", ") + (times ?? "");
}
