const EARTH_RADIUS_KM = 6371;
const AREA_SIZE_DEGREES = 0.05;

const toRadians = (degrees) => (degrees * Math.PI) / 180;

export function computeDistanceKm(a, b) {
  const haversine = (degrees) => Math.sin(toRadians(degrees) / 2) ** 2;
  const scale = Math.cos(toRadians(a.latitude)) * Math.cos(toRadians(b.latitude));
  const sum = haversine(b.latitude - a.latitude) + scale * haversine(b.longitude - a.longitude);
  return 2 * EARTH_RADIUS_KM * Math.asin(Math.sqrt(Math.min(sum, 1)));
}

/** Return the latitude and longitude of the grid cell of `position`: all that ever leaves the device. */
export function roundToArea(position) {
  const roundDegrees = (degrees) => Math.round(degrees / AREA_SIZE_DEGREES) * AREA_SIZE_DEGREES;
  return [position.latitude, position.longitude].map((degrees) => Number(roundDegrees(degrees).toFixed(2)));
}

/** Return the circle through the corners of `area`, a result of `roundToArea`. Without one, it covers the Earth. */
export function getAreaCircle(area) {
  const [latitude, longitude] = area ?? [0, 0];
  const radiusKm = toRadians(AREA_SIZE_DEGREES / 2) * EARTH_RADIUS_KM * Math.hypot(1, Math.cos(toRadians(latitude)));
  return { latitude, longitude, radiusKm: area ? radiusKm : Infinity };
}

/** Each of `rows` is a latitude and a range of longitudes, in grid cells from the center of the circle. */
export function isCovered(coverage, position) {
  if (!coverage.rows) return computeDistanceKm(coverage, position) <= coverage.radius_km;
  const [row, column] = ["latitude", "longitude"].map((axis) =>
    Math.round((position[axis] - coverage[axis]) / AREA_SIZE_DEGREES),
  );
  return coverage.rows.some(([index, first, last]) => index === row && first <= column && column <= last);
}

/**
 * Interpolate the alert's profile, which is only for display. Assume the worst: the nearest of the position's `places`, and
 * without a position the epicenter.
 */
export function predictShaking(alert, position) {
  const distanceKm = position ? Math.min(...(position.places ?? [position]).map((place) => computeDistanceKm(alert, place))) : 0;
  const rows = alert.profile;
  const farIndex = rows.findIndex(([rowDistanceKm]) => rowDistanceKm > distanceKm);
  if (farIndex < 0) return { distanceKm, arrivalTime: alert.origin_time, intensity: 1 };
  const [near, far] = [rows[farIndex - 1], rows[farIndex]];
  const fraction = (distanceKm - near[0]) / (far[0] - near[0]);
  const [, travelTimeS, intensity] = near.map((value, column) => value + fraction * (far[column] - value));
  return { distanceKm, arrivalTime: alert.origin_time + travelTimeS, intensity };
}
