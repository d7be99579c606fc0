// A node's details on the map, refreshed for as long as they are open.

import { fetchJson, pollTask } from "./api.js";
import { createDescriptionList, createElement, createNote } from "./dom.js";
import { formatCount, formatPosition, formatTime } from "./format.js";
import { PROBLEM_STYLES } from "./problem-styles.js";
import { isGatewayOnline } from "./readiness.js";

const DETAILS_INTERVAL_MS = 2000;
const POPUP_WIDTH_PX = 300;
const POPUP_MARGIN_PX = 70;

export function openNodePopup({ map, network }, nodeId) {
  const nodeIndex = network.nodes.findIndex((node) => node.node_id === nodeId);
  // A gateway has no position.
  const center = network.nodes[nodeIndex].is_gateway ? map.getCenter() : null;
  const getPosition = () => center ?? [network.nodes[nodeIndex].latitude, network.nodes[nodeIndex].longitude];
  const createContent = (...parts) => createElement("div", {}, createElement("strong", {}, nodeId), ...parts);
  const width = Math.min(POPUP_WIDTH_PX, map.getSize().x - POPUP_MARGIN_PX);
  const options = { minWidth: width, maxWidth: width, maxHeight: map.getSize().y - POPUP_MARGIN_PX };
  const controller = new AbortController();
  const popup = L.popup(getPosition(), { ...options, content: createContent() })
    .on("remove", () => controller.abort())
    .openOn(map);
  // On a phone the list is below the map.
  map.getContainer().scrollIntoView({ block: "nearest" });

  async function refreshDetails() {
    const details = await fetchJson(`console/nodes/${nodeIndex}`, { signal: controller.signal });
    const node = network.nodes[nodeIndex];
    const describeMember = node.is_gateway ? describeGateway : describeNode;
    const content = createContent(...describeProblems(details), describeMember(node, details, network.getTime()));
    if (!content.isEqualNode(popup.getContent())) popup.setLatLng(getPosition()).setContent(content);
    // A later refresh must not undo the operator's own panning.
    popup.options.autoPan = false;
  }

  pollTask(refreshDetails, DETAILS_INTERVAL_MS, controller.signal);
}

function describeProblems({ problems, is_revoked }) {
  if (is_revoked) return [createNote("Revoked. This node is no longer a member of the network.")];
  return problems.map((problem) => {
    const { label, advice } = PROBLEM_STYLES[problem];
    return createNote(`${label}. ${advice}`);
  });
}

function describeGateway(node, { contact_time, health }, now) {
  const isOnline = isGatewayOnline(contact_time, now);
  const test = health?.silent_test;
  const currentState = {
    Committee: { true: "reachable", false: "unreachable" }[health?.is_committee_reachable] ?? "unknown",
    "Silent test": test ? `${formatTime(test.time_ms / 1000)}: ${test.failure ?? "passed"}` : "none yet",
  };
  return createDescriptionList({
    Role: "gateway",
    Site: node.site_id,
    "Last report": contact_time ? formatTime(contact_time) : "never",
    ...(isOnline ? currentState : { State: "offline" }),
  });
}

function describeNode(node, { contact_time, health, pick_count, findings }) {
  const formatOptional = (value, format) => (value === undefined ? "unknown" : format(value));
  return createDescriptionList({
    ...(findings.length ? { Measured: findings.join("; ") } : {}),
    Site: node.site_id,
    Release: health ? (health.release ?? "0.1") : "unknown",
    Position: formatPosition(node.latitude, node.longitude),
    "Last report": contact_time ? formatTime(contact_time) : "never",
    "Picks in 1 h": formatCount(pick_count),
    Noise: formatOptional(health?.noise_m_s2, (noise) => `${noise.toPrecision(2)} m/s²`),
    "Clock offset": formatOptional(health?.clock_offset_s, (offset) => `${formatCount(Math.round(1000 * offset) || 0)} ms`),
    "Peers reached": health?.reachable_peer_count ?? "unknown",
    Backlog: health?.backlog_count ?? "unknown",
    "Roster version": health?.roster_version ?? "unknown",
  });
}
