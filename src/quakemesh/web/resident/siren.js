// The alarm's sound and vibration. The tone is synthesized, so there is no file to load at alert time.

const PULSE_S = 0.5;
const LOW_FREQUENCY_HZ = 520;
const HIGH_FREQUENCY_HZ = 1300;

export const audioContext = new AudioContext();
let oscillator = null;

/** Browsers allow this only in response to a tap or a key press. */
export function enableSound() {
  // On iOS, this type of session plays even with the ringer switch set to silent.
  if (navigator.audioSession) navigator.audioSession.type = "playback";
  return audioContext.resume();
}

export function startSiren(durationS) {
  stopSiren();
  const pulseCount = Math.ceil(durationS / PULSE_S);
  navigator.vibrate?.(Array.from({ length: pulseCount }, () => [PULSE_S * 800, PULSE_S * 200]).flat());
  // A tone scheduled on a suspended context would play at the next tap, possibly hours later.
  if (audioContext.state !== "running") return;
  oscillator = new OscillatorNode(audioContext, { type: "square" });
  for (let index = 0; index < pulseCount; index += 1) {
    const startTime = audioContext.currentTime + index * PULSE_S;
    oscillator.frequency.setValueAtTime(LOW_FREQUENCY_HZ, startTime);
    oscillator.frequency.linearRampToValueAtTime(HIGH_FREQUENCY_HZ, startTime + 0.8 * PULSE_S);
  }
  oscillator.connect(audioContext.destination);
  oscillator.start();
  oscillator.stop(audioContext.currentTime + durationS);
}

export function stopSiren() {
  oscillator?.stop();
  oscillator = null;
  navigator.vibrate?.(0);
}
