"""The `[sensor]` table of a node's configuration. Its `kind` selects one of these structs."""

from datetime import datetime
from ipaddress import IPv4Address
from pathlib import Path
from typing import Annotated, Literal

import msgspec

DEFAULT_BUS = Path("/dev/i2c-1")
"""Pins 3 and 5 of a Raspberry Pi."""

Host = Annotated[str, msgspec.Meta(pattern=r"(?a)^[\w:-]{1,63}(\.[\w-]{1,63})*\.?\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
SampleRate = Annotated[float, msgspec.Meta(ge=10, le=2000)]
SeedCode = Annotated[str, msgspec.Meta(pattern=r"^[A-Z0-9]{1,5}\Z")]
AxisSensitivity = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
# msgspec crashes on a union of a constrained number and a fixed-length tuple, hence the length constraint.
Sensitivity = (
    AxisSensitivity | Annotated[tuple[AxisSensitivity, ...], msgspec.Meta(min_length=3, max_length=3)]
)
"""Counts per m/s²: one value for all axes, or east, north and vertical."""


class _Sensor(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, tag_field="kind"):
    pass


class StdinConfig(_Sensor, frozen=True, tag="stdin"):
    """Lines of `east north vertical` or `time east north vertical` on standard input, or from `command`.

    `is_professional` marks an instrument that is quieter than any MEMS board.
    """

    sample_rate_hz: SampleRate
    counts_per_m_s2: Sensitivity
    command: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] | None = None
    is_professional: bool = False


class MiniseedConfig(_Sensor, frozen=True, tag="miniseed"):
    """A recording. It keeps its recorded times, and so cannot raise an alert, unless `play_at` is set."""

    file: Path
    station: str
    counts_per_m_s2: Sensitivity
    play_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None


class RaspberryShakeConfig(_Sensor, frozen=True, tag="raspberry-shake"):
    """The UDP datacast of a Raspberry Shake 4D. Datagrams are accepted only from `shake_address`."""

    shake_address: str
    counts_per_m_s2: Sensitivity
    listen_host: Host = "0.0.0.0"
    listen_port: Port = 8888
    sample_rate_hz: SampleRate = 100.0

    def __post_init__(self) -> None:
        try:
            IPv4Address(self.shake_address)
        except ValueError:
            raise ValueError(f"shake_address {self.shake_address!r} is not an IPv4 address") from None


class OpenEewConfig(_Sensor, frozen=True, tag="openeew"):
    """One OpenEEW device through an MQTT broker. `sample_rate_hz` applies to messages without `sr`.

    Without `allow_whole_seconds`, `sensor check` fails on a device whose times have no fraction.
    """

    host: Host
    device_id: Annotated[str, msgspec.Meta(pattern=r"^[^/+#]+\Z")]
    port: Port = 1883
    topic: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    username: str | None = None
    password_file: Path | None = None
    use_tls: bool = False
    sample_rate_hz: SampleRate = 31.25
    vertical_axis: Literal["x", "y", "z"] = "x"
    allow_whole_seconds: bool = False


class SeedLinkConfig(_Sensor, frozen=True, tag="seedlink"):
    """One accelerometer on a SeedLink 3 server. Its channels are `channel_prefix` and an axis letter."""

    host: Host
    network: SeedCode
    station: SeedCode
    counts_per_m_s2: Sensitivity
    port: Port = 18000
    location: Annotated[str, msgspec.Meta(pattern=r"^([A-Z0-9]{2})?\Z")] = ""
    channel_prefix: Annotated[str, msgspec.Meta(pattern=r"^[A-Z][NGL]\Z")] = "HN"


class ChipConfig(_Sensor, frozen=True):
    """An accelerometer on the I²C bus `bus`. Without `address`, both of the chip's addresses are tried.

    `vertical_offset_m_s2` is subtracted from the samples of `vertical_axis`.
    """

    bus: Path = DEFAULT_BUS
    address: Annotated[int, msgspec.Meta(ge=0x08, le=0x77)] | None = None
    vertical_axis: Literal["x", "y", "z"] = "z"
    vertical_offset_m_s2: Annotated[float, msgspec.Meta(ge=-20, le=20)] = 0.0


class Adxl355Config(ChipConfig, frozen=True, tag="adxl355"):
    pass


class Adxl345Config(ChipConfig, frozen=True, tag="adxl345"):
    pass


class Mpu6050Config(ChipConfig, frozen=True, tag="mpu6050"):
    pass


class Lsm6ds3Config(ChipConfig, frozen=True, tag="lsm6ds3"):
    pass


SensorConfig = (
    StdinConfig
    | MiniseedConfig
    | RaspberryShakeConfig
    | OpenEewConfig
    | SeedLinkConfig
    | Adxl355Config
    | Adxl345Config
    | Mpu6050Config
    | Lsm6ds3Config
)
