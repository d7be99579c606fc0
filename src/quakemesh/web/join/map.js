// The map on which a host selects a building. It loads tiles only from a server that the organizer has configured.

// A pixel is at most 2.4 m at this zoom. A tap on a coarser map could miss the building by a block.
const SELECTION_ZOOM = 16;
const ZOOM_STEP = 3;
const ZOOM_MAX = 19;

/** Call `onTap` with the tapped position, or with null if the tap only zoomed in. Return the marker's setter. */
export function createMap(settings, onTap) {
  const center = L.latLng(settings.latitude, settings.longitude);
  const map = L.map("map", { maxZoom: ZOOM_MAX, preferCanvas: true, zoomAnimation: false, doubleClickZoom: false });
  map.attributionControl.setPrefix(false);
  map.fitBounds(center.toBounds(2000 * settings.radius_km));
  L.control.scale({ imperial: false }).addTo(map);
  if (settings.tile_attribution) map.attributionControl.addAttribution(createLabel(settings.tile_attribution).innerHTML);
  (settings.tile_url ? L.tileLayer(settings.tile_url, { maxZoom: ZOOM_MAX }) : new CoordinateGrid()).addTo(map);
  if (settings.has_map) addFeatures(map).catch(console.error);
  L.circle(center, { radius: 1000 * settings.radius_km, fill: false, dashArray: "6", interactive: false }).addTo(map);

  map.on("click", ({ latlng }) => {
    if (map.getZoom() >= SELECTION_ZOOM) return onTap({ latitude: latlng.lat, longitude: latlng.wrap().lng });
    map.setView(latlng, Math.min(map.getZoom() + ZOOM_STEP, SELECTION_ZOOM), { animate: false });
    onTap(null);
  });

  const marker = L.circleMarker(center, { radius: 9, color: "#fff", fillColor: "#b3261e", fillOpacity: 1, interactive: false });
  return (position) => {
    if (!position) return marker.remove();
    const point = L.latLng(position.latitude, position.longitude);
    marker.setLatLng(point).addTo(map);
    if (map.getZoom() < SELECTION_ZOOM || !map.getBounds().contains(point)) {
      map.setView(point, SELECTION_ZOOM, { animate: false });
    }
  };
}

function createLabel(text) {
  return Object.assign(document.createElement("span"), { textContent: text });
}

async function addFeatures(map) {
  const features = await (await fetch("map.geojson")).json();
  const layer = L.geoJSON(features, {
    style: { color: "#6b7785", weight: 1.5, fillOpacity: 0.1 },
    pointToLayer: (_feature, point) => L.circleMarker(point, { radius: 3 }),
    onEachFeature({ properties }, shape) {
      if (properties?.name) shape.bindTooltip(() => createLabel(properties.name), { sticky: true });
    },
  });
  layer.addTo(map).bringToBack();
}

/** Without tiles, each square shows the coordinates of its upper left corner. */
const CoordinateGrid = L.GridLayer.extend({
  createTile(coordinates) {
    const { lat, lng } = this._map.unproject(coordinates.scaleBy(this.getTileSize()), coordinates.z);
    const tile = createLabel(`${lat.toFixed(4)}, ${lng.toFixed(4)}`);
    tile.className = "grid-square";
    return tile;
  },
});
