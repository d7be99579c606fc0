"""The `[siren]` table of a node, and the commands that it stands for."""

import json
import math
import os
import shutil
import sys
import wave
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec

from quakemesh.errors import InputError
from quakemesh.node.siren_player import release_relay
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY, Intensity

SOUND_DIRECTORY = Path(__file__).with_name("sounds")

_PLAYER_COMMAND = (sys.executable, "-I", "-S", str(Path(__file__).with_name("siren_player.py")))
_CANCELLATION_DURATION_S = 8.0

Command = Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
"""A program and its arguments. No shell interprets them."""


class SirenConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It has either `command`, or one or both of the built-in outputs `audio_device` and `relay_file`."""

    command: Command | None = None
    cancel_command: Command | None = None
    """Runs if an alert that sounded is cancelled."""
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 300.0
    audio_device: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    """The name of an ALSA device."""
    languages: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=8)] = ("en",)
    relay_file: Path | None = None
    """Gets `1` to close the relay, and `0` to open it."""
    relay_powers_amplifier: bool = False
    """The relay then also closes for the spoken cancellation. It is off because that would start a siren."""
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=240)] = 30.0

    def __post_init__(self) -> None:
        has_outputs = self.audio_device is not None or self.relay_file is not None
        if has_outputs == (self.command is not None) or (has_outputs and self.cancel_command):
            raise ValueError("expected either audio_device and/or relay_file, or command and cancel_command")
        if has_outputs and self.duration_s + 60 > self.timeout_s:
            raise ValueError("timeout_s: expected at least 60 s more than duration_s")


class SirenCommands(NamedTuple):
    alarm: Command
    drill: Command
    cancellation: Command | None
    is_exclusive: bool
    """Whether they are the built-in outputs, of which only one alarm can run at a time."""
    release_relay: Callable[[], None] | None = None


def build_commands(config: SirenConfig, data_directory: Path) -> SirenCommands:
    """Raise InputError if a program, the relay or a language is missing."""
    if config.command is not None:
        for command in filter(None, (config.command, config.cancel_command)):
            if shutil.which(command[0]) is None:
                raise InputError(f"siren command {command[0]!r} is not an executable file or on PATH")
        return SirenCommands(config.command, config.command, config.cancel_command, is_exclusive=False)
    if config.relay_file is not None and not os.access(config.relay_file, os.W_OK):
        raise InputError(f"siren.relay_file: {config.relay_file} does not exist or is not writable")
    prefix = (*_PLAYER_COMMAND, str(data_directory), str(config.relay_file or ""))
    alarm, drill, cancellation = (
        _build_audio_command(config, "alarm", config.duration_s),
        _build_audio_command(config, "drill", config.duration_s),
        _build_audio_command(config, "cancellation", _CANCELLATION_DURATION_S),
    )
    has_amplifier = config.relay_powers_amplifier and config.audio_device is not None
    relay_load = "none" if config.relay_file is None else "amplifier" if has_amplifier else "siren"
    return SirenCommands(
        (*prefix, relay_load, str(config.duration_s), *alarm),
        (*prefix, relay_load, str(config.duration_s), *drill),
        (*prefix, relay_load if has_amplifier else "none", "0", *cancellation),
        is_exclusive=True,
        release_relay=partial(release_relay, *prefix[-2:]) if config.relay_file else None,
    )


def list_languages() -> list[str]:
    return sorted(path.stem.removeprefix("alarm-") for path in SOUND_DIRECTORY.glob("alarm-*.wav"))


def _build_audio_command(
    config: SirenConfig, kind: Literal["alarm", "drill", "cancellation"], duration_s: float
) -> tuple[str, ...]:
    """It plays all languages in turn, until `duration_s` has passed."""
    if config.audio_device is None:
        return ()
    if shutil.which("aplay") is None:
        raise InputError("siren.audio_device needs the program aplay; install the package alsa-utils")
    if not set(config.languages) <= set(list_languages()):
        raise InputError(f"siren.languages: expected some of {', '.join(list_languages())}")
    paths = [str(SOUND_DIRECTORY / f"{kind}-{language}.wav") for language in config.languages]
    repeat_count = math.ceil(duration_s / sum(map(_read_duration_s, paths)))
    # The files are 8-bit mono at 16 kHz, which a device such as `hw:` takes only through ALSA's conversion.
    device = f"plug:{{SLAVE={json.dumps(config.audio_device, ensure_ascii=False)}}}"
    return "aplay", "--quiet", f"--device={device}", *(repeat_count * paths)


def _read_duration_s(path: str) -> float:
    with wave.open(path) as sound:
        return float(sound.getnframes() / sound.getframerate())
