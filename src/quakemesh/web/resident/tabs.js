// A browser has six connections for each host, and each tab's stream holds one. So only the tabs last used connect,
// and the last one whose sound is on.

import { audioContext } from "./siren.js";

const CONNECTED_TAB_COUNT_MAX = 4;
// A tab can crash without a message. A hidden one runs its timers at least once a minute.
const CLAIM_LIFETIME_MS = 75_000;

const channel = globalThis.BroadcastChannel && new BroadcastChannel("tabs");
const ownClaim = { tabId: Math.random(), rank: Date.now() };
const claims = new Map();
const canSound = () => audioContext.state === "running";

export function mayConnect() {
  const precedes = ({ rank, timeMs }) => rank > ownClaim.rank && performance.now() - timeMs < CLAIM_LIFETIME_MS;
  const others = [...claims.values()].filter(precedes);
  return others.length < CONNECTED_TAB_COUNT_MAX || (canSound() && !others.some(({ hasSound }) => hasSound));
}

/** Call this periodically. */
export function repeatClaim() {
  channel?.postMessage({ ...ownClaim, hasSound: canSound() });
}

/** Call this when the resident returns to this tab. */
export function raiseClaim() {
  ownClaim.rank = 1 + Math.max(ownClaim.rank, ...[...claims.values()].map(({ rank }) => rank));
  repeatClaim();
}

function withdrawClaim() {
  channel?.postMessage({ ...ownClaim, rank: -Infinity });
}

channel?.addEventListener("message", ({ data }) => claims.set(data.tabId, { ...data, timeMs: performance.now() }));
window.addEventListener("pagehide", withdrawClaim);
document.addEventListener("freeze", withdrawClaim);
