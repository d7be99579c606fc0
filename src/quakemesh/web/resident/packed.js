// The stream's `packed` format, which `gateway/frames.py` encodes.

const PROFILE_DISTANCES_KM = [0, 3, 6, 10, 15, 25, 40, 65, 100, 200, 400, 1000];

/** Return the `compact` record, without the profile's upper intensities. */
export function unpackAlert(values) {
  const [event_id, version, status, drill, related_ids, linked_ids, issued_time, originOffsetS, expiryOffsetS] = values;
  const [lifetime_s, latitude, longitude, magnitude, alarm_area, tenths] = values.slice(9);
  const [origin_time, expiry_time] = [originOffsetS, expiryOffsetS].map((offsetS) => Math.round(100 * (issued_time + offsetS)) / 100);
  const profile = PROFILE_DISTANCES_KM.map((distanceKm, row) => [distanceKm, tenths[2 * row] / 10, tenths[2 * row + 1] / 10]);
  const identity = { event_id, version, status, drill: Boolean(drill), related_ids, linked_ids };
  return { ...identity, issued_time, origin_time, expiry_time, lifetime_s, latitude, longitude, magnitude, alarm_area, profile };
}

/** Return the hash by which `known` names a version. */
export function computeVersionKey({ event_id, version }) {
  const addCharacter = (key, character) => (key * 65599 + character.charCodeAt(0)) % 2 ** 32;
  return [...`${event_id}.${version}`].reduce(addCharacter, 0).toString(16);
}
