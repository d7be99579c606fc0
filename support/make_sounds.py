"""Writes the siren's sounds: `./run python -m support.make_sounds`. It needs Debian's espeak-ng.

Each is a tone, by which a listener knows its kind in any language, and then the speech.
"""

import io
import subprocess
import wave

import numpy as np
from scipy.signal import resample_poly

from quakemesh.node.siren_config import SOUND_DIRECTORY

SAMPLE_RATE_HZ = 16_000
VOICES = {"en": "en-us", "es": "es-419"}
TEXTS = {
    "en": {
        "alarm": "Earthquake! Drop, cover, hold on!",
        "drill": "This is a drill. Drop, cover, hold on.",
        "cancellation": "The warning is cancelled.",
    },
    "es": {
        "alarm": "¡Sismo! ¡Agáchese, cúbrase, sujétese!",
        "drill": "Esto es un simulacro. Agáchese, cúbrase, sujétese.",
        "cancellation": "La alerta queda cancelada.",
    },
}


def synthesize_sweep():
    """The page's rising tone, at full volume from the first sample."""
    frequencies_hz = np.linspace(520, 1300, round(0.4 * SAMPLE_RATE_HZ))
    phases = 2 * np.pi * np.cumsum(np.tile(frequencies_hz, 2)) / SAMPLE_RATE_HZ
    return np.tanh(3 * np.sin(phases))


def synthesize_notes(frequencies_hz, duration_s):
    times_s = np.arange(round(duration_s * SAMPLE_RATE_HZ)) / SAMPLE_RATE_HZ
    envelope = np.minimum(1, times_s / 0.005) * (1 - times_s / duration_s)
    return np.concatenate(
        [envelope * np.sin(2 * np.pi * frequency_hz * times_s) for frequency_hz in frequencies_hz]
    )


def synthesize_speech(text, voice):
    command = ["espeak-ng", "--stdout", "-v", voice, "-s", "155", text]
    with wave.open(io.BytesIO(subprocess.run(command, capture_output=True, check=True).stdout)) as speech:
        samples = np.trim_zeros(np.frombuffer(speech.readframes(speech.getnframes()), "<i2"))
        samples = resample_poly(samples.astype(float), SAMPLE_RATE_HZ, speech.getframerate())
    # Compressed, so that it is about as loud as the tone.
    return np.tanh(2 * samples / np.abs(samples).max())


def write_sounds():
    tones = {
        "alarm": synthesize_sweep(),
        "drill": synthesize_notes([880, 880, 880], 0.2),
        "cancellation": synthesize_notes([784, 659, 523], 0.35),
    }
    pause = np.zeros(round(0.1 * SAMPLE_RATE_HZ))
    for language, texts in TEXTS.items():
        for kind, text in texts.items():
            samples = np.concatenate(
                [tones[kind], pause, synthesize_speech(text, VOICES[language]), pause, pause]
            )
            with wave.open(str(SOUND_DIRECTORY / f"{kind}-{language}.wav"), "wb") as sound:
                sound.setparams((1, 1, SAMPLE_RATE_HZ, 0, "NONE", ""))
                sound.writeframes(np.round(128 + 127 * samples).astype(np.uint8).tobytes())


if __name__ == "__main__":
    write_sounds()
