// The operator's view of the nodes: their dots, the problem filters, the search and each node's details.

import { fetchJson, pollTask } from "./api.js";
import { createElement, createNote, createSwatch, getElement, renderChildren } from "./dom.js";
import { compareNames, formatCount, formatQuantity } from "./format.js";
import { openNodePopup } from "./node-popup.js";
import { PointLayer } from "./point-layer.js";
import { PROBLEM_STYLES } from "./problem-styles.js";
import { renderReadiness, renderUnknownReadiness } from "./readiness.js";

export const NODE_STYLE = { label: "Node", color: "#6f93b3" };

const PROBLEM_INTERVAL_MS = 2000;
const INITIAL_ROW_COUNT = 50;
const CLICK_RADIUS_PX = 12;

export class NodePanel {
  #view;
  #layer = new PointLayer("nodes");
  /** The node indexes that have each problem. */
  #problems = {};
  #drawnNodes = null;
  #selectedProblem = null;
  #rowCountMax = INITIAL_ROW_COUNT;

  constructor(view) {
    this.#view = view;
  }

  start() {
    const { map, layers, signal } = this.#view;
    layers.addLayer(this.#layer);
    getElement("nodes").hidden = false;
    getElement("node-search").oninput = () => this.#showRows(INITIAL_ROW_COUNT);
    const handleClick = ({ latlng }) => this.#openNearestNode(latlng);
    map.on("click", handleClick);
    signal.addEventListener("abort", () => map.off("click", handleClick).closePopup());
    // The buttons of a previous panel look the same but call that panel.
    renderChildren("problems");
    renderChildren("node-list");
    renderUnknownReadiness();
    pollTask(() => this.#refreshProblems(), PROBLEM_INTERVAL_MS, signal);
  }

  async #refreshProblems() {
    const { network, signal } = this.#view;
    const report = await fetchJson("console/problems", { signal }).catch((error) => {
      renderUnknownReadiness();
      throw error;
    });
    const { problems } = report;
    renderReadiness(report, network);
    if (this.#drawnNodes === network.nodes && JSON.stringify(problems) === JSON.stringify(this.#problems))
      return;
    this.#problems = problems;
    this.#drawnNodes = network.nodes;
    this.#renderPanel();
  }

  #renderPanel() {
    const buttons = Object.keys(PROBLEM_STYLES)
      .filter((problem) => this.#problems[problem].length || problem === this.#selectedProblem)
      .map((problem) => this.#createFilterButton(problem));
    renderChildren("problems", ...(buttons.length ? buttons : [createNote("No node has a problem.")]));
    getElement("problem-advice").textContent = PROBLEM_STYLES[this.#selectedProblem]?.advice ?? "";
    this.#renderList();
    this.#drawNodes();
  }

  #createFilterButton(problem) {
    const { label, color } = PROBLEM_STYLES[problem];
    const nodeCount = this.#problems[problem].length;
    const isSelected = problem === this.#selectedProblem;
    const onclick = () => this.#selectProblem(isSelected ? null : problem);
    return createElement(
      "button",
      { ariaPressed: String(isSelected), onclick },
      createSwatch(color),
      label,
      createElement("strong", {}, formatCount(nodeCount)),
    );
  }

  #drawNodes() {
    const { network } = this.#view;
    const selected = this.#selectedProblem;
    const sensors = {
      ...NODE_STYLE,
      nodes: network.nodes.filter((node) => node.is_sensor),
      opacity: selected ? 0.3 : 1,
    };
    const flagged = (selected ? [selected] : Object.keys(PROBLEM_STYLES).reverse()).map((problem) => ({
      nodes: network.getNodes(this.#problems[problem]),
      color: PROBLEM_STYLES[problem].color,
      scale: selected ? 2 : 1.2,
    }));
    this.#layer.setGroups([sensors, ...flagged], network.nodeSpacing);
  }

  #renderList() {
    const { network } = this.#view;
    const query = getElement("node-search").value.trim().toLowerCase();
    const problem = this.#selectedProblem;
    if (!query && !problem) return renderChildren("node-list");
    const isMatch = (node) =>
      (node.is_sensor || node.is_gateway) && `${node.node_id}\n${describeSite(node)}`.toLowerCase().includes(query);
    const matches = (problem ? network.getNodes(this.#problems[problem]) : network.nodes).filter(isMatch);
    matches.sort((a, b) => compareNames(a.node_id, b.node_id));
    const rows = matches.slice(0, this.#rowCountMax).map((node) => this.#createRow(node));
    const footer = [createNote(`Showing ${formatCount(rows.length)} of ${formatCount(matches.length)}.`)];
    if (rows.length < matches.length)
      footer.push(createLinkButton("Show more", () => this.#showRows(4 * rows.length)));
    const hiddenCount = query ? network.nodes.filter(isMatch).length - matches.length : 0;
    if (hiddenCount) {
      const label = `Clear the filter to find ${formatQuantity(hiddenCount, "other node")}`;
      footer.push(createLinkButton(label, () => this.#selectProblem(null)));
    }
    renderChildren("node-list", ...rows, ...footer);
  }

  #createRow(node) {
    return createElement(
      "button",
      { onclick: () => openNodePopup(this.#view, node.node_id) },
      node.node_id,
      createElement("span", {}, describeSite(node)),
    );
  }

  #showRows(rowCountMax) {
    this.#rowCountMax = rowCountMax;
    this.#renderList();
  }

  #selectProblem(problem) {
    this.#selectedProblem = problem;
    this.#rowCountMax = INITIAL_ROW_COUNT;
    this.#renderPanel();
  }

  #openNearestNode(latlng) {
    const { map, network } = this.#view;
    const point = map.project(latlng, 0);
    let nearest = null;
    let distanceMin = CLICK_RADIUS_PX / 2 ** map.getZoom();
    for (const node of network.nodes) {
      const distance = point.distanceTo(node.point);
      if (node.is_sensor && distance < distanceMin) [nearest, distanceMin] = [node, distance];
    }
    if (nearest) openNodePopup(this.#view, nearest.node_id);
  }
}

const describeSite = (node) => (node.is_gateway ? `gateway, ${node.site_id}` : node.site_id);

function createLinkButton(label, onclick) {
  return createElement("button", { className: "link", onclick }, label);
}
