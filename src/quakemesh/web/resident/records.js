// The service worker has no localStorage, so its records are in the cache storage.

export const CACHE_NAME = "resident";

/** A failed storage must not keep an alarm from sounding. */
export async function loadRecord(key) {
  try {
    return await (await caches.match(key))?.json();
  } catch (error) {
    console.warn(`cannot load ${key}`, error);
  }
}

export async function saveRecord(key, value) {
  await (await caches.open(CACHE_NAME)).put(key, new Response(JSON.stringify(value)));
}
