// Whether the network could warn now: its coverage, its partitions and the gateways' silent tests.

import { createElement, createSwatch, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";

// A gateway reports at least once a minute.
const GATEWAY_TIMEOUT_S = 180;
const USUAL_OFFLINE_SHARE_MAX = 0.1;
const STATE_COLORS = { ok: "#40c057", warning: "#f59f00", failed: "#ff5252" };

/** `report` is the response of `console/problems`. */
export function renderReadiness(report, network) {
  const checks = [
    describeCoverage(report, network.coverage.areas),
    ...describePartitions(report.partitions, report.problems.offline.length, network.coverage.node_count),
    ...report.gateways.map((gateway) => describeSilentTest(gateway, network.getTime())),
  ];
  getElement("readiness").hidden = false;
  renderChildren(
    "readiness-checks",
    ...checks.map(([state, text]) =>
      createElement("p", { className: `is-${state}` }, createSwatch(STATE_COLORS[state]), text),
    ),
  );
}

function describeCoverage({ lost_area_count, has_coverage_outage }, areas) {
  const coveredCount = areas.filter((area) => area.coverage !== "none").length;
  const text = `A quorum in ${formatCount(coveredCount)} of ${formatQuantity(areas.length, "area")}.`;
  if (!lost_area_count) return [coveredCount ? "ok" : "failed", text];
  const loss = `Coverage lost in ${formatCount(lost_area_count)}, where nodes are not working.`;
  return [has_coverage_outage ? "failed" : "warning", `${text} ${loss}`];
}

function describePartitions(partitions, offlineCount, nodeCount) {
  if (!partitions.length) {
    return offlineCount <= USUAL_OFFLINE_SHARE_MAX * nodeCount
      ? [["ok", "No partition among the online nodes."]]
      : [["warning", `${formatQuantity(offlineCount, "node")} offline: a power cut or a partition.`]];
  }
  return partitions.map(({ node_count, has_quorum }) => {
    const subject = `A partition of ${formatQuantity(node_count, "node")}`;
    return has_quorum ? ["warning", `${subject} can alert by itself.`] : ["failed", `${subject} lacks a quorum.`];
  });
}

function describeSilentTest({ node_id, contact_time, silent_test }, now) {
  if (!silent_test) return ["warning", `${node_id}: no silent test reported yet.`];
  if (now - contact_time > GATEWAY_TIMEOUT_S)
    return ["failed", `${node_id}: no report since ${formatTime(contact_time)}.`];
  const timeOfDay = formatTime(silent_test.time_ms / 1000).replace(/^\S+ /, "");
  return silent_test.failure === null
    ? ["ok", `${node_id}: silent test passed, ${timeOfDay}.`]
    : ["failed", `${node_id}: silent test failed, ${timeOfDay}: ${silent_test.failure}.`];
}
