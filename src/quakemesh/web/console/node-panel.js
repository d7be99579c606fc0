// The operator's view of the nodes: their dots, the problem filters, the search and each node's details.

import { fetchJson, pollTask } from "./api.js";
import {
  createDescriptionList,
  createElement,
  createNote,
  createSwatch,
  getElement,
  renderChildren,
} from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { PointLayer } from "./point-layer.js";
import { renderReadiness } from "./readiness.js";

export const NODE_STYLE = { label: "Node", color: "#6f93b3" };

// The keys are those of `Problem` in catalog/console/node_health.py, most serious first.
const PROBLEM_STYLES = {
  offline: {
    label: "Offline",
    color: "#ff5252",
    advice: "It has not reported recently. Ask the host to check its power and Wi-Fi.",
  },
  sensor: {
    label: "No signal",
    color: "#ff922b",
    advice: "Its sensor sends no samples. Check the cable and the [sensor] table.",
  },
  isolated: {
    label: "No peers",
    color: "#f783ac",
    advice: "It reaches the catalog but not the mesh. Check that the router allows UDP.",
  },
  partitioned: {
    label: "Partitioned",
    color: "#e64dff",
    advice: "It reaches the catalog but not the committee. Its group alerts only if it has a quorum of its own.",
  },
  clock: {
    label: "Bad clock",
    color: "#b197fc",
    advice: "Its clock differs from its peers' clocks. Check that NTP is running.",
  },
  quarantined: {
    label: "Quarantined",
    color: "#4263eb",
    advice: "An operator has quarantined its site. It logs and sounds, but its picks are no evidence.",
  },
  disk: {
    label: "Disk failed",
    color: "#d9a679",
    advice: "It cannot save picks. Free some space or replace the memory card.",
  },
  noisy: {
    label: "Noisy",
    color: "#a9e34b",
    advice: "It triggers far more often than the others. Move it away from doors and appliances.",
  },
  backlog: {
    label: "Backlog",
    color: "#3bc9db",
    advice: "It is uploading picks from an outage. This clears by itself.",
  },
  roster: {
    label: "Old roster",
    color: "#dee2e6",
    advice: "It has not loaded the newest roster. This normally clears within 10 minutes.",
  },
};
const PROBLEM_INTERVAL_MS = 2000;
const LISTED_NODE_COUNT_MAX = 50;
const CLICK_RADIUS_PX = 12;

export class NodePanel {
  #view;
  #layer = new PointLayer("nodes");
  /** The node indexes that have each problem. */
  #problems = {};
  #drawnNodes = null;
  #selectedProblem = null;

  constructor(view) {
    this.#view = view;
  }

  start() {
    const { map, layers, signal } = this.#view;
    layers.addLayer(this.#layer);
    getElement("nodes").hidden = false;
    getElement("node-search").oninput = () => this.#renderList();
    const handleClick = ({ latlng }) => this.#openNearestNode(latlng);
    map.on("click", handleClick);
    signal.addEventListener("abort", () => map.off("click", handleClick).closePopup());
    // The buttons of a previous panel look the same but call that panel.
    renderChildren("problems");
    renderChildren("node-list");
    pollTask(() => this.#refreshProblems(), PROBLEM_INTERVAL_MS, signal);
  }

  async #refreshProblems() {
    const { network, signal } = this.#view;
    const report = await fetchJson("console/problems", { signal });
    const { problems } = report;
    renderReadiness(report, network);
    if (this.#drawnNodes === network.nodes && JSON.stringify(problems) === JSON.stringify(this.#problems))
      return;
    this.#problems = problems;
    this.#drawnNodes = network.nodes;
    this.#renderPanel();
  }

  #renderPanel() {
    renderChildren(
      "problems",
      ...Object.keys(PROBLEM_STYLES).map((problem) => this.#createFilterButton(problem)),
    );
    getElement("problem-advice").textContent = PROBLEM_STYLES[this.#selectedProblem]?.advice ?? "";
    this.#renderList();
    this.#drawNodes();
  }

  #createFilterButton(problem) {
    const { label, color } = PROBLEM_STYLES[problem];
    const nodeCount = this.#problems[problem].length;
    const isSelected = problem === this.#selectedProblem;
    const onclick = () => {
      this.#selectedProblem = isSelected ? null : problem;
      this.#renderPanel();
    };
    return createElement(
      "button",
      { className: nodeCount ? "" : "is-clear", ariaPressed: String(isSelected), onclick },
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
    if (!query && !this.#selectedProblem) return renderChildren("node-list");
    const candidates = this.#selectedProblem
      ? network.getNodes(this.#problems[this.#selectedProblem])
      : network.nodes;
    const matches = candidates.filter(
      (node) => node.is_sensor && `${node.node_id}\n${node.site_id}`.toLowerCase().includes(query),
    );
    const rows = matches
      .slice(0, LISTED_NODE_COUNT_MAX)
      .map((node) =>
        createElement(
          "button",
          { onclick: () => this.#openNode(node) },
          node.node_id,
          createElement("span", {}, node.site_id),
        ),
      );
    renderChildren(
      "node-list",
      ...rows,
      createNote(`Showing ${rows.length} of ${formatCount(matches.length)}.`),
    );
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
    if (nearest) this.#openNode(nearest);
  }

  async #openNode({ node_id }) {
    const { map, network } = this.#view;
    const nodeIndex = network.nodes.findIndex((node) => node.node_id === node_id);
    const node = network.nodes[nodeIndex];
    const content = createElement("div", {}, createElement("strong", {}, node_id));
    const popup = L.popup([node.latitude, node.longitude], { content, minWidth: 300 }).openOn(map);
    try {
      content.append(describeNode(node, await fetchJson(`console/nodes/${nodeIndex}`)));
    } catch (error) {
      content.append(createNote(`The details are unavailable: ${error.message}`));
    }
    for (const [problem, { label, advice }] of Object.entries(PROBLEM_STYLES)) {
      if (this.#problems[problem]?.includes(nodeIndex)) content.append(createNote(`${label}. ${advice}`));
    }
    popup.update();
  }
}

function describeNode(node, { contact_time, health, pick_count }) {
  return createDescriptionList({
    Site: node.site_id,
    Position: `${node.latitude.toFixed(5)}, ${node.longitude.toFixed(5)}`,
    "Last report": contact_time ? formatTime(contact_time) : "never",
    "Picks in 1 h": formatCount(pick_count),
    "Clock offset":
      health?.clock_offset_s === undefined ? "unknown" : `${health.clock_offset_s.toFixed(3)} s`,
    "Peers reached": health?.reachable_peer_count ?? "unknown",
    Backlog: health?.backlog_count ?? "unknown",
    "Roster version": health?.roster_version ?? "unknown",
  });
}
