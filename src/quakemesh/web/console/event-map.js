// An event's map, in one of its modes: the possible or the measured warning time, predicted intensity or observed acceleration.

import { CHANNEL_LABELS, describeDelivery } from "./delivery.js";
import { createElement, createLegendItems, renderChildren } from "./dom.js";
import { AreaLayer, createEpicenterMarker } from "./map.js";
import { PointLayer } from "./point-layer.js";
import { describeCell } from "./rescue.js";

// A value belongs to the first class whose `limit` it is below.
const OUTSIDE_ALARM_AREA = -Infinity;
const NOT_REPORTED = -1e9;
const WARNING_CLASSES = [
  { limit: NOT_REPORTED, label: "Outside the alarm area", color: "#56677a" },
  { limit: NOT_REPORTED + 1, label: "No alert reported", color: "#a61e4d" },
  { limit: 0, label: "No warning", color: "#e03131" },
  { limit: 2, label: "Under 2 s", color: "#f08c3a" },
  { limit: 4, label: "2 to 4 s", color: "#e9d66b" },
  { limit: 6, label: "4 to 6 s", color: "#74c69d" },
  { limit: 10, label: "6 to 10 s", color: "#3aa6b9" },
  { limit: Infinity, label: "10 s or more", color: "#3b6fc4" },
];
const RESIDENT_MODE = createWarningMode(
  "Residents' warning",
  "resident_warning_s",
  "No gateway reported the alert",
  "From when a gateway had the first version that sounds in the area, at intensity IV, to the predicted S wave. " +
    "The delivery from the gateway to phones is not included.",
);
const SIREN_MODE = createWarningMode(
  "Sirens' warning",
  "warning_s",
  "No node reported the alert",
  "From when a node in or near the area had the first version that sounds there, at intensity IV, to the predicted S wave. " +
    "Nodes report that within a minute. It applies only where a node has a siren.",
);
const DELIVERY_CLASSES = [
  { ...WARNING_CLASSES[0], label: "Unknown" },
  { ...WARNING_CLASSES[1], label: "None sounded" },
  ...WARNING_CLASSES.slice(2),
];
const DELIVERY_MODES = Object.entries(CHANNEL_LABELS).map(([channel, label]) => ({
  label: `${label}, measured`,
  channel,
  note: "The median time from the alarms in the receipts to the predicted S wave at the area's center.",
  getAreaValue: ({ channels: { [channel]: report } }) => (report?.receipt_count ? (report.warning_s?.p50 ?? NOT_REPORTED) : -Infinity),
  classes: DELIVERY_CLASSES,
}));
const INTENSITY_MODE = {
  label: "Predicted intensity",
  note: "The Modified Mercalli intensity that the magnitude and distance predict on soil.",
  getAreaValue: (area) => area.intensity,
  classes: [
    { limit: 1.5, label: "I Not felt", color: "#56677a" },
    { limit: 3.5, label: "II–III Weak", color: "#5b9bd5" },
    { limit: 4.5, label: "IV Light", color: "#5fd4d0" },
    { limit: 5.5, label: "V Moderate", color: "#8ce07a" },
    { limit: 6.5, label: "VI Strong", color: "#ffe14d" },
    { limit: 7.5, label: "VII Very strong", color: "#ffa23a" },
    { limit: Infinity, label: "VIII+ Severe", color: "#f03e3e" },
  ],
};
const MEASURED_MODE = {
  label: "Measured intensity",
  note:
    "From the sensors' peak accelerations. A square that is not drawn is unknown, not calm. For operators, a darker one is an " +
    "estimate from the sites around it, and one with a white outline has sites that went silent while shaking.",
  getAreaValue: (area) => area.intensity,
  classes: [
    ...INTENSITY_MODE.classes.slice(0, -1),
    { limit: 8.5, label: "VIII Severe", color: "#f03e3e" },
    { limit: 9.5, label: "IX Violent", color: "#c2185b" },
    { limit: Infinity, label: "X Extreme", color: "#8e24aa" },
  ],
};
const OBSERVED_MODE = {
  label: "Observed shaking",
  note: "Each node's peak acceleration. A gray node picked, but its recording has not arrived or is incomplete.",
  classes: [
    { limit: 0, label: "Peak unknown", color: "#98a2ad" },
    { limit: 0.03, label: "Under 0.03 m/s²", color: "#5f5aa2" },
    { limit: 0.1, label: "0.03 to 0.1 m/s²", color: "#a14fa8" },
    { limit: 0.3, label: "0.1 to 0.3 m/s²", color: "#e8597a" },
    { limit: 1, label: "0.3 to 1 m/s²", color: "#fd9a5a" },
    { limit: 3, label: "1 to 3 m/s²", color: "#fcdf6a" },
    { limit: Infinity, label: "3 m/s² or more", color: "#ffffff" },
  ],
};
const SHADOW_MODE_NOTE = "Nobody was warned: these are the times that a live network would have given. ";
const AREA_OPACITY = 0.9;
const ESTIMATE_OPACITY = 0.7;
const BACKGROUND_AREA_STYLE = { color: "#56677a", opacity: 0.15 };

export class EventMap {
  #network;
  #areaLayer = new AreaLayer();
  #pointLayer = new PointLayer("picks");
  #epicenterLayer = L.layerGroup();
  #mode = RESIDENT_MODE;
  #warnings;
  #delivery;
  #shaking = null;
  #arrivals;
  #peaks;
  #movedNodes;

  constructor({ layers, network }) {
    this.#network = network;
    layers.addLayer(this.#areaLayer).addLayer(this.#pointLayer).addLayer(this.#epicenterLayer);
  }

  /** `arrivals` is null for the public and for a drill. `peaks` are accelerations by node index. */
  setEvent(event, warnings, delivery, arrivals, peaks, movedNodes) {
    this.#warnings = warnings;
    this.#delivery = delivery;
    this.#arrivals = arrivals;
    this.#peaks = peaks;
    this.#movedNodes = movedNodes;
    this.#epicenterLayer.clearLayers().addLayer(createEpicenterMarker(event));
    this.#showMode(this.#mode);
  }

  /** `shaking` is a grid of measured intensities. */
  setShaking(shaking) {
    this.#shaking = shaking;
    if (this.#warnings) this.#showMode(this.#mode);
  }

  #showMode(mode) {
    this.#mode = mode;
    const isObserved = mode === OBSERVED_MODE;
    const measuredModes = DELIVERY_MODES.filter(({ channel }) => this.#delivery.channels[channel]);
    const modes = [RESIDENT_MODE, SIREN_MODE, ...measuredModes, INTENSITY_MODE];
    modes.push(...(this.#shaking ? [MEASURED_MODE] : []), ...(this.#arrivals ? [OBSERVED_MODE] : []));
    const buttons = modes.map((option) =>
      createElement(
        "button",
        { ariaPressed: String(option === mode), onclick: () => this.#showMode(option) },
        option.label,
      ),
    );
    renderChildren("map-modes", ...buttons);
    const isHypothetical = this.#warnings.shadow_mode;
    const alarmedAreas = this.#warnings.areas.filter((area) => area.is_in_alarm_area);
    const isUnreported = alarmedAreas.length > 0 && alarmedAreas.every((area) => area[mode.field] === null);
    renderChildren(
      "map-note",
      isHypothetical && mode.field ? SHADOW_MODE_NOTE : "",
      isUnreported ? createElement("strong", {}, `${mode.unreportedText}. `) : "",
      mode.note,
    );
    renderChildren(
      "legend",
      createElement("strong", {}, mode.label),
      ...createLegendItems(mode.classes, isObserved ? "dot" : "square"),
    );
    const getStyle = (area) => ({
      color: findClass(mode.classes, mode.getAreaValue(area)).color,
      opacity: area.is_estimated ? ESTIMATE_OPACITY : AREA_OPACITY,
      isOutlined: area.silent_count > 0,
    });
    if (mode === MEASURED_MODE) {
      this.#areaLayer.setGrid(this.#shaking, (area) => ({ ...getStyle(area), label: describeCell(area) }));
    } else if (mode.channel) {
      this.#areaLayer.setGrid(this.#delivery, (area) => ({ ...getStyle(area), label: describeDelivery(area.channels[mode.channel]) }));
    } else {
      this.#areaLayer.setGrid(this.#warnings, (area) => ({
        ...(isObserved ? BACKGROUND_AREA_STYLE : getStyle(area)),
        label: describeArea(area, mode.field ? mode : RESIDENT_MODE, isHypothetical),
      }));
    }
    this.#pointLayer.setGroups(isObserved ? this.#groupNodesByAmplitude() : [], this.#network.nodeSpacing);
  }

  #groupNodesByAmplitude() {
    // The amplitude at a pick's onset can be a hundredth of the peak, so it is not shown.
    const unknownPeaks = this.#arrivals
      .filter(({ node_index, role }) => role !== "other" && !(node_index in this.#peaks))
      .map(({ node_index }) => [node_index, -Infinity]);
    return [...this.#groupNodes(unknownPeaks, 1), ...this.#groupNodes(Object.entries(this.#peaks), 1.8)];
  }

  /** `amplitudes` are pairs of a node index and an acceleration. */
  #groupNodes(amplitudes, scale) {
    const groups = OBSERVED_MODE.classes.map((amplitudeClass) => ({ ...amplitudeClass, nodeIndexes: [] }));
    for (const [nodeIndex, amplitude] of amplitudes) findClass(groups, amplitude).nodeIndexes.push(nodeIndex);
    return groups.map(({ color, nodeIndexes }) => ({
      color,
      nodes: this.#network.getNodes(nodeIndexes, this.#movedNodes),
      scale,
    }));
  }
}

function findClass(classes, value) {
  return classes.find(({ limit }) => value < limit);
}

function createWarningMode(label, field, unreportedText, note) {
  const getAreaValue = (area) => (area.is_in_alarm_area ? (area[field] ?? NOT_REPORTED) : OUTSIDE_ALARM_AREA);
  return { label, field, unreportedText, note, getAreaValue, classes: WARNING_CLASSES };
}

function describeArea(area, { field, unreportedText }, isHypothetical) {
  const prefix = isHypothetical ? "Not warned (shadow mode); would have had " : "";
  const failure = !area.is_in_alarm_area ? "Outside the alarm area" : area[field] === null ? unreportedText : "No warning";
  const warning = area[field] > 0 ? `${prefix}${area[field].toFixed(1)} s of warning` : failure;
  return `${warning}, predicted intensity ${area.intensity.toFixed(1)}`;
}
