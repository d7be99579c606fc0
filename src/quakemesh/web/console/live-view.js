// The live map: coverage, wavefronts and, for an operator, nodes and picks.

import { fetchJson, pollTask } from "./api.js";
import { createLegendItems, getElement, renderChildren } from "./dom.js";
import { AreaLayer } from "./map.js";
import { NODE_STYLE, NodePanel } from "./node-panel.js";
import { PointLayer } from "./point-layer.js";
import { showRejectedClusters } from "./rejected-clusters.js";
import { PHASE_STYLES, WavefrontLayer } from "./wavefronts.js";

const COVERAGE_STYLES = {
  full: { label: "Covered", color: "#2f9e8f", opacity: 0.16 },
  reduced: { label: "Strong shaking only", color: "#f59f00", opacity: 0.3 },
  distant: { label: "Distant quorum only", color: "#9775fa", opacity: 0.3 },
  none: { label: "No quorum", color: "#e03131", opacity: 0.3 },
};
const PICK_STYLE = { label: "Pick", color: "#ffe066" };
const PICK_INTERVAL_MS = 500;
// A pick shrinks with age. A fading one would blend with its node into the color of a problem.
const PICK_SCALES = [1.5, 1.2, 0.9, 0.6];
const PICK_AGE_STEP_S = 5;

/** `view` is `{ map, layers, network, signal }`. Its layers are removed, and `signal` aborts, when it closes. */
export function showLiveView(view) {
  const { layers, network, signal } = view;
  const areaLayer = new AreaLayer().addTo(layers);
  const wavefrontLayer = new WavefrontLayer(network).addTo(layers);
  const getStyle = (area) => COVERAGE_STYLES[area.has_distant_quorum ? "distant" : area.coverage];
  const drawCoverage = () => areaLayer.setGrid(network.coverage, getStyle);
  const drawWavefronts = () =>
    wavefrontLayer.setEvents(network.getCurrentEvents().filter((event) => event.status === "active"));
  network.addEventListener("coverage", drawCoverage, { signal });
  network.addEventListener("status", drawWavefronts, { signal });
  drawCoverage();
  renderChildren(
    "legend",
    ...createLegendItems(network.isOperator ? [NODE_STYLE, PICK_STYLE] : [], "dot"),
    ...createLegendItems(Object.values(PHASE_STYLES), "line"),
    ...createLegendItems(Object.values(COVERAGE_STYLES), "square"),
  );
  getElement("public-note").hidden = network.isOperator;
  if (network.isOperator) {
    new NodePanel(view).start();
    showPicks(view);
    showRejectedClusters(view);
  }
}

function showPicks({ layers, network, signal }) {
  const layer = new PointLayer("picks").addTo(layers);
  const arrivalTimes = new Map();
  let after = 0;
  let drawnState = "";

  async function refreshPicks() {
    const page = await fetchJson(`console/picks?after=${after}`, { signal });
    for (const [nodeIndex, arrivalTime] of page.picks) arrivalTimes.set(nodeIndex, arrivalTime);
    const now = network.getTime();
    const indexesByAge = PICK_SCALES.map(() => []);
    for (const [nodeIndex, arrivalTime] of arrivalTimes) {
      const step = Math.floor(Math.max(0, now - arrivalTime) / PICK_AGE_STEP_S);
      if (step < indexesByAge.length) indexesByAge[step].push(nodeIndex);
      else arrivalTimes.delete(nodeIndex);
    }
    after = page.after;
    const state = [after, network.nodes.length, ...indexesByAge.map((indexes) => indexes.length)].join();
    if (state === drawnState) return;
    drawnState = state;
    const groups = indexesByAge.map((indexes, step) => ({
      ...PICK_STYLE,
      nodes: network.getNodes(indexes),
      scale: PICK_SCALES[step],
    }));
    layer.setGroups(groups, network.nodeSpacing);
  }

  pollTask(refreshPicks, PICK_INTERVAL_MS, signal);
}
