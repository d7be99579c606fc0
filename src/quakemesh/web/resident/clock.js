// The page's only clock, for deadlines. It starts at the phone's Unix time, never goes back, and counts suspension.

const STEP_S_MIN = 1;

const getWallOffsetS = () => (Date.now() - performance.now()) / 1000;
let wallOffsetS = getWallOffsetS();
let offsetS = wallOffsetS;
let stepTime = -Infinity;

/** The monotonic clock can stop while the device sleeps, so a forward step of the phone's clock counts as a sleep. */
export function getLocalTime() {
  const stepS = getWallOffsetS() - wallOffsetS;
  if (Math.abs(stepS) > STEP_S_MIN) {
    wallOffsetS += stepS;
    offsetS += Math.max(0, stepS);
    if (stepS > 0) stepTime = performance.now() / 1000 + offsetS;
  }
  return performance.now() / 1000 + offsetS;
}

/** Return the local time at which the last sleep or forward step was noticed. */
export const getLastStepTime = () => stepTime;
