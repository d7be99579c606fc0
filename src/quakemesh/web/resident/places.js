// The resident's places. Each has a `name`, which is unique, may be empty and never leaves the device.

import { computeDistanceKm, roundToArea } from "./shaking.js";

const PLACE_COUNT_MAX = 3;
const NAME_LENGTH_MAX = 24;
const SAME_PLACE_DISTANCE_KM = 0.2;

export const hasSameName = (a, b) => a.name.toLowerCase() === b.name.toLowerCase();
export const hasSameLocation = (a, b) => computeDistanceKm(a, b) < SAME_PLACE_DISTANCE_KM;

/** Return `{ places }` with the place added or replaced, or `{ error }` with the key of a text. */
export function addPlace(places, typedName, { latitude, longitude }) {
  const place = { name: typedName.normalize().replace(/[\s\p{Cc}]+/gu, " ").trim(), latitude, longitude };
  if ([...place.name].length > NAME_LENGTH_MAX) return { error: "place_name_too_long" };
  // Saving clears the name's field, so this is a repeated tap, which must not move the unnamed place.
  if (!place.name && places.some((other) => other.name && hasSameLocation(other, place))) return { places };
  const replaced = places.find((other) => hasSameName(other, place)) ?? places.find((other) => !other.name && hasSameLocation(other, place));
  if (replaced) return { places: places.map((other) => (other === replaced ? place : other)) };
  return places.length < PLACE_COUNT_MAX ? { places: [...places, place] } : { error: "too_many_places" };
}

/** Return the first place, or null. It has all of them in `places` if an alarm must name them. */
export function buildPosition(places) {
  return places.some(({ name }) => name) ? { ...places[0], places } : (places[0] ?? null);
}

/** Return the distinct areas of `places`, in their order. */
export function listAreas(places) {
  return [...new Map(places.map(roundToArea).map((area) => [String(area), area])).values()];
}
