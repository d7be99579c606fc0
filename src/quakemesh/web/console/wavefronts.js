// The epicenters of current events, and their P and S wavefronts on the surface.

import { parseTime } from "./format.js";
import { createEpicenterMarker } from "./map.js";

export const PHASE_STYLES = {
  P: { label: "P wave", color: "#5cc8ff" },
  S: { label: "S wave", color: "#ff6b6b" },
};

const FRAME_INTERVAL_MS = 40;

export class WavefrontLayer extends L.LayerGroup {
  #network;
  #fronts = [];
  #drawnContent = "";
  #timer;

  constructor(network) {
    super();
    this.#network = network;
    this.on("add", () => (this.#timer = setInterval(() => this.#advanceFronts(), FRAME_INTERVAL_MS)));
    this.on("remove", () => clearInterval(this.#timer));
  }

  setEvents(events) {
    const content = JSON.stringify(events);
    if (content === this.#drawnContent) return;
    this.#drawnContent = content;
    this.clearLayers();
    this.#fronts = events.flatMap((event) => {
      this.addLayer(createEpicenterMarker(event));
      return Object.entries(PHASE_STYLES).map(([phase, { color }]) => {
        const style = {
          radius: 0,
          color,
          weight: 2.5,
          fill: false,
          interactive: false,
          className: `wavefront-${phase}`,
        };
        return { event, phase, circle: L.circle([event.latitude, event.longitude], style).addTo(this) };
      });
    });
    this.#advanceFronts();
  }

  #advanceFronts() {
    for (const { event, phase, circle } of this.#fronts) {
      const elapsedS = Math.max(0, this.#network.getTime() - parseTime(event.origin_time));
      const pathKm = elapsedS * this.#network.velocitiesKmS[phase];
      const radiusM = 1000 * Math.sqrt(Math.max(0, pathKm ** 2 - event.depth_km ** 2));
      // A front that has left the view would still make the browser repaint all of it.
      if (Math.min(radiusM, circle.getRadius()) < this.#computeViewRadiusM(circle.getLatLng()))
        circle.setRadius(radiusM);
    }
  }

  #computeViewRadiusM(center) {
    const bounds = this._map.getBounds().pad(0.05);
    return center.distanceTo(bounds.getCenter()) + bounds.getCenter().distanceTo(bounds.getNorthEast());
  }
}
