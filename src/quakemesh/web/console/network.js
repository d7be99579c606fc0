// What both views know about the network: its clock, events, coverage and, for an operator, the nodes.

import { fetchJson } from "./api.js";
import { parseTime } from "./format.js";
import { projectNodes } from "./point-layer.js";

const CURRENT_EVENT_DURATION_S = 45;

/** Dispatches "status" after each `refreshStatus`, and "coverage" after each `refreshCoverage`. */
export class Network extends EventTarget {
  events = [];
  /** Indexed by node index, and empty for the public. */
  nodes = [];
  nodeSpacing = Infinity;
  velocitiesKmS;
  coverage;
  isShadowMode = false;
  #map;
  #rosterVersion = null;
  #clockOffsetS = 0;

  constructor(map, isOperator) {
    super();
    this.#map = map;
    this.isOperator = isOperator;
  }

  /** Return the catalog's time, since the browser's clock may be wrong by more than a wave's travel time. */
  getTime() {
    return performance.now() / 1000 + this.#clockOffsetS;
  }

  getCurrentEvents() {
    const startTime = this.getTime() - CURRENT_EVENT_DURATION_S;
    return this.events.filter(
      (event) => event.source !== "backlog" && parseTime(event.origin_time) > startTime,
    );
  }

  async refreshStatus() {
    const status = await fetchJson("console/status");
    this.#clockOffsetS = status.time - performance.now() / 1000;
    this.events = status.events;
    this.isShadowMode = status.shadow_mode;
    this.velocitiesKmS = status.velocities_km_s;
    if (this.isOperator && status.roster_version !== this.#rosterVersion) {
      const roster = await fetchJson("console/nodes");
      this.nodeSpacing = projectNodes(this.#map, roster.nodes);
      this.nodes = roster.nodes;
      this.#rosterVersion = roster.roster_version;
    }
    this.dispatchEvent(new Event("status"));
  }

  async refreshCoverage() {
    this.coverage = await this.fetchGrid("console/coverage");
    this.dispatchEvent(new Event("coverage"));
  }

  /** Fetch a grid of areas, at the resolution that the visitor may see. */
  fetchGrid(path, signal) {
    return fetchJson(`${path}?detailed=${this.isOperator}`, { signal });
  }

  /** Indexes of a roster version that is not loaded yet are skipped. */
  getNodes(nodeIndexes, movedNodes = {}) {
    return nodeIndexes.map((nodeIndex) => movedNodes[nodeIndex] ?? this.nodes[nodeIndex]).filter(Boolean);
  }

  /** Prepare the positions that nodes had during an event, by node index, for `getNodes`. */
  projectMovedNodes(movedNodes) {
    projectNodes(this.#map, Object.values(movedNodes));
  }
}
