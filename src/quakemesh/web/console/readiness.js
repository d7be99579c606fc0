// Whether the network could warn now: its coverage, partitions and sirens, and the gateways' silent tests.

import { createElement, createSwatch, getElement, renderChildren } from "./dom.js";
import { compareNames, formatCount, formatQuantity, formatTime } from "./format.js";

// A gateway reports every 5 s.
const GATEWAY_TIMEOUT_S = 18;
const STATE_ORDER = ["failed", "warning", "ok"];
const USUAL_OFFLINE_SHARE_MAX = 0.1;
const FAILED_SIREN_SHARE_MAX = 0.25;
const STATE_COLORS = { ok: "#40c057", warning: "#f59f00", failed: "#ff5252" };

export const isGatewayOnline = (contactTime, now) => now - contactTime <= GATEWAY_TIMEOUT_S;

/** `report` is the response of `console/problems`. */
export function renderReadiness(report, network) {
  renderChecks([
    ...(network.isShadowMode ? [["warning", "Shadow mode: a quake would warn nobody."]] : []),
    describeCoverage(report),
    ...describePartitions(report.partitions, report.problems.offline.length, network.coverage.node_count),
    ...describeSirens(report),
    ...describeGateways(report, network.getTime()),
  ]);
}

export function renderUnknownReadiness() {
  renderChecks([["warning", "Unknown: there is no current report from the catalog."]]);
}

function renderChecks(checks) {
  getElement("readiness").hidden = false;
  renderChildren(
    "readiness-checks",
    ...checks.map(([state, text]) =>
      createElement("p", { className: `is-${state}` }, createSwatch(STATE_COLORS[state]), text),
    ),
  );
}

function describeCoverage({ area_count, covered_area_count, lost_area_count, has_coverage_outage }) {
  const state = has_coverage_outage ? "failed" : lost_area_count ? "warning" : "ok";
  const text = `A quorum in ${formatCount(covered_area_count)} of ${formatQuantity(area_count, "area")}.`;
  const loss = `Coverage lost in ${formatCount(lost_area_count)}, where nodes are quarantined or not working.`;
  return [state, lost_area_count ? `${text} ${loss}` : text];
}

function describeSirens({ problems, working_siren_count }) {
  const failedCount = problems.siren.length;
  const sirenCount = failedCount + working_siren_count;
  const state = failedCount > FAILED_SIREN_SHARE_MAX * sirenCount ? "failed" : "warning";
  return failedCount ? [[state, `${formatCount(failedCount)} of ${formatQuantity(sirenCount, "siren")} failed.`]] : [];
}

function describeGateways({ gateways, working_siren_count }, now) {
  const checks = gateways.map((gateway) => describeGateway(gateway, now));
  checks.sort((a, b) => STATE_ORDER.indexOf(a[0]) - STATE_ORDER.indexOf(b[0]) || compareNames(a[1], b[1]));
  if (checks.length) return checks;
  return working_siren_count
    ? [["warning", `No gateway: only ${formatQuantity(working_siren_count, "siren")} can warn.`]]
    : [["failed", "No gateway, and no node reports a working siren."]];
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

function describeGateway({ node_id, contact_time, silent_test, is_committee_reachable, has_sensor_quorum }, now) {
  if (!silent_test && is_committee_reachable === null) return ["failed", `${node_id}: no silent test reported yet.`];
  if (!isGatewayOnline(contact_time, now))
    return ["failed", `${node_id}: no report since ${formatTime(contact_time)}.`];
  if (is_committee_reachable === false) return ["failed", `${node_id}: cannot reach the committee.`];
  if (!has_sensor_quorum) return ["failed", `${node_id}: too few working sensors answer it.`];
  if (!silent_test) return ["warning", `${node_id}: running, and its first silent test is due.`];
  const timeOfDay = formatTime(silent_test.time_ms / 1000).replace(/^\S+ /, "");
  return silent_test.failure === null
    ? ["ok", `${node_id}: silent test passed, ${timeOfDay}.`]
    : ["failed", `${node_id}: silent test failed, ${timeOfDay}: ${silent_test.failure}.`];
}
