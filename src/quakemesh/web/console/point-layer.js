// Tens of thousands of dots, painted on canvas tiles. Panning and zooming only move the tiles.

const SQUARE_RADIUS_PX_MAX = 1.5;
const RADIUS_PX_MIN = 0.6;
const RADIUS_PX_MAX = 4.5;
const RADIUS_TO_SPACING_RATIO = 0.13;

/** Give each node its `point`, the pixel position at zoom level 0. Return the typical spacing of the sensors. */
export function projectNodes(map, nodes) {
  for (const node of nodes) node.point = map.project([node.latitude, node.longitude], 0);
  const sensors = nodes.filter((node) => node.is_sensor);
  // The interquartile range ignores a member whose position was mistyped.
  const ranges = ["x", "y"].map((axis) => {
    const values = Float64Array.from(sensors, (node) => node.point[axis]).sort();
    return values[Math.floor(values.length * 0.75)] - values[Math.floor(values.length * 0.25)];
  });
  return (2 * Math.max(...ranges)) / Math.sqrt(sensors.length) || Infinity;
}

export class PointLayer extends L.GridLayer {
  #groups = [];
  #spacing = Infinity;
  #tileCoordinates = new Map();

  constructor(pane) {
    super({ pane, tileSize: 512, noWrap: true, updateWhenZooming: false, keepBuffer: 0 });
    this.on("tileunload", ({ tile }) => this.#tileCoordinates.delete(tile));
  }

  /** Paint `groups`, each `{ nodes, color, scale, opacity }`, in order. `spacing` is from `projectNodes`. */
  setGroups(groups, spacing) {
    this.#groups = groups;
    this.#spacing = spacing;
    for (const [tile, coordinates] of this.#tileCoordinates) this.#paintTile(tile, coordinates);
  }

  createTile(coordinates) {
    const tile = document.createElement("canvas");
    tile.width = tile.height = Math.round(this.options.tileSize * devicePixelRatio);
    this.#tileCoordinates.set(tile, coordinates);
    this.#paintTile(tile, coordinates);
    return tile;
  }

  #paintTile(tile, coordinates) {
    const size = this.options.tileSize;
    const zoomScale = 2 ** coordinates.z;
    const spacedRadius = RADIUS_TO_SPACING_RATIO * this.#spacing * zoomScale;
    const baseRadius = Math.min(Math.max(spacedRadius, RADIUS_PX_MIN), RADIUS_PX_MAX);
    const context = tile.getContext("2d");
    context.setTransform(tile.width / size, 0, 0, tile.height / size, 0, 0);
    context.clearRect(0, 0, size, size);
    for (const { nodes, color, scale = 1, opacity = 1 } of this.#groups) {
      const radius = baseRadius * scale;
      context.fillStyle = color;
      context.globalAlpha = opacity;
      for (const { point } of nodes) {
        const x = point.x * zoomScale - coordinates.x * size;
        const y = point.y * zoomScale - coordinates.y * size;
        if (x > -radius && y > -radius && x < size + radius && y < size + radius)
          paintDot(context, x, y, radius);
      }
    }
  }
}

/** A small dot is painted as a square, which looks the same and is cheaper. */
export function paintDot(context, x, y, radius) {
  if (radius <= SQUARE_RADIUS_PX_MAX) {
    context.fillRect(x - radius, y - radius, 2 * radius, 2 * radius);
  } else {
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill();
  }
}
