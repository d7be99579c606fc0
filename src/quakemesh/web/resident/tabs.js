// A browser has six connections for each host, and each tab's stream holds one. So only the tabs last used connect,
// and the last one whose sound is on. Tabs also share the siren and the dismissals.

import { audioContext } from "./siren.js";

const CONNECTED_TAB_COUNT_MAX = 4;
// A tab can crash without a message. A hidden one runs its timers at least once a minute.
const CLAIM_LIFETIME_MS = 75_000;
// A tab that sounds is not throttled, and repeats its claim every second.
const SIREN_CLAIM_LIFETIME_MS = 2500;

const channel = globalThis.BroadcastChannel && new BroadcastChannel("tabs");
const ownClaim = { tabId: Math.random(), rank: Date.now(), isSounding: false };
const claims = new Map();
const canSound = () => audioContext.state === "running";

export function mayConnect() {
  const precedes = ({ rank, timeMs }) => rank > ownClaim.rank && performance.now() - timeMs < CLAIM_LIFETIME_MS;
  const others = [...claims.values()].filter(precedes);
  return others.length < CONNECTED_TAB_COUNT_MAX || (canSound() && !others.some(({ hasSound }) => hasSound));
}

/** Only a siren that is already sounding silences another, so a tab that has missed the alarm silences none. */
export function isSirenElsewhere() {
  const precedes = ({ rank, tabId }) =>
    !ownClaim.isSounding || rank > ownClaim.rank || (rank === ownClaim.rank && tabId > ownClaim.tabId);
  return [...claims.values()].some(
    (claim) => claim.isSounding && performance.now() - claim.timeMs < SIREN_CLAIM_LIFETIME_MS && precedes(claim),
  );
}

export function announceSiren(isSounding) {
  if (isSounding === ownClaim.isSounding) return;
  ownClaim.isSounding = isSounding;
  repeatClaim();
}

export const announceDismissals = (dismissals) => channel?.postMessage({ dismissals });

/** `onSirenChange()` is called when another tab starts or stops its siren. */
export function listenToTabs({ onDismissals, onSirenChange }) {
  channel?.addEventListener("message", ({ data }) => {
    if (data.dismissals) return onDismissals(data.dismissals);
    const wasSounding = claims.get(data.tabId)?.isSounding ?? false;
    claims.set(data.tabId, { ...data, timeMs: performance.now() });
    if (data.isSounding !== wasSounding) onSirenChange();
  });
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
  channel?.postMessage({ ...ownClaim, rank: -Infinity, isSounding: false });
}

window.addEventListener("pagehide", withdrawClaim);
document.addEventListener("freeze", withdrawClaim);
