// Whether the network could warn now: its coverage, its partitions and the gateways' silent tests.

import { createElement, createSwatch, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const STATE_COLORS = { ok: "#40c057", warning: "#f59f00", failed: "#ff5252" };

/** `report` is the response of `console/problems`. */
export function renderReadiness(report, network) {
  const checks = [
    describeCoverage(report.lost_area_count, network.coverage.areas),
    ...describePartitions(report.partitions),
  ];
  getElement("readiness").hidden = false;
  renderChildren(
    "readiness-checks",
    ...checks.map(([state, text]) => createElement("p", {}, createSwatch(STATE_COLORS[state]), text)),
  );
}

function describeCoverage(lostCount, areas) {
  const total = formatQuantity(areas.length, "area");
  if (lostCount) return ["failed", `Coverage lost in ${formatCount(lostCount)} of ${total}.`];
  const coveredCount = areas.filter((area) => area.coverage !== "none").length;
  return [coveredCount ? "ok" : "failed", `A quorum in ${formatCount(coveredCount)} of ${total}.`];
}

function describePartitions(partitions) {
  if (!partitions.length) return [["ok", "No partition among the online nodes."]];
  return partitions.map(({ node_count, has_quorum }) => {
    const subject = `A partition of ${formatQuantity(node_count, "node")}`;
    return has_quorum ? ["warning", `${subject} can alert by itself.`] : ["failed", `${subject} lacks a quorum.`];
  });
}
