"""The registers of the accelerometer chips that a node reads over I²C. See journal/sensor-chips.md."""

import contextlib
import errno
import fcntl
import struct
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import ClassVar

from smbus2 import SMBus

from quakemesh.node.sensors.config import (
    Adxl345Config,
    Adxl355Config,
    ChipConfig,
    Lsm6ds3Config,
    Mpu6050Config,
)

Counts = Sequence[int]
"""One sample of the axes x, y and z."""

_WRITE_DELAY_S = 0.01
_SETTLING_S = 0.2
_BUS_ADVICE = {
    errno.ENOENT: "turn on I2C (on a Raspberry Pi: `sudo raspi-config nonint do_i2c 0`)",
    errno.EACCES: "add this user to the group i2c",
    errno.EAGAIN: "another process reads this sensor; stop it (`sudo systemctl stop quakemesh-node`)",
    errno.ENOTTY: "expected an I2C bus, such as /dev/i2c-1",
}


class FifoError(OSError):
    """The FIFO has lost samples, or its next value is not that of the x axis."""


class Chip(ABC):
    """Every method blocks, and raises OSError if the chip does not answer."""

    config_type: ClassVar[type[ChipConfig]]
    addresses: ClassVar[tuple[int, int]]
    id_register: ClassVar[int]
    ids: ClassVar[tuple[bytes, ...]]
    settings: ClassVar[tuple[tuple[int, int], ...]]
    """Registers and their values, in the order of writing. They do not rely on the power-on state."""
    sample_rate_hz: ClassVar[float]
    counts_per_g: ClassVar[float]
    filter_delay_s: ClassVar[float]
    offset_g_max: ClassVar[float] = 0.0
    """The vertical offset that the data sheet allows, if that matters to the check of the scale."""
    fifo_capacity: ClassVar[int]
    transfer_sample_count_max: ClassVar[int]
    """An SMBus transfer has at most 32 bytes."""

    def __init__(self, bus: SMBus, address: int) -> None:
        self._bus = bus
        self.address = address

    def read_id(self) -> bytes:
        return self._read_bytes(self.id_register, len(self.ids[0]))

    def start_sampling(self) -> None:
        """`clear_fifo` must follow."""
        for register, value in self.settings:
            self._write_byte(register, value)
            time.sleep(_WRITE_DELAY_S)
        time.sleep(_SETTLING_S)

    @abstractmethod
    def clear_fifo(self) -> None: ...

    @abstractmethod
    def count_samples(self) -> int:
        """Return the number of whole samples in the FIFO: at least `fifo_capacity` once it is full."""

    @abstractmethod
    def read_samples(self, sample_count: int) -> Iterator[Counts]:
        """Remove the oldest samples from the FIFO, in one transfer."""

    def _read_bytes(self, register: int, length: int) -> bytes:
        return bytes(self._bus.read_i2c_block_data(self.address, register, length))

    def _read_sample_bytes(self, register: int, sample_count: int) -> bytes:
        """Read 6 bytes a sample. If the chip leaves a transfer early, the rest silently reads as 0xFF."""
        data = self._read_bytes(register, 6 * sample_count)
        if data.endswith(6 * b"\xff"):
            raise FifoError(f"the chip left the transfer early: {data.hex()}")
        if data.endswith(b"\xff"):
            self.count_samples()  # It raises if the FIFO now starts within a sample.
        return data

    def _write_byte(self, register: int, value: int) -> None:
        self._bus.write_byte_data(self.address, register, value)


class Adxl355(Chip):
    config_type = Adxl355Config
    addresses = 0x1D, 0x53
    id_register, ids = 0x00, (b"\xad\x1d\xed",)
    settings = (
        (0x2D, 0x01),  # POWER_CTL: standby, without which the settings do not apply
        (0x28, 0x05),  # FILTER: 125 Hz, no high-pass
        (0x2B, 0x00),  # SYNC: the internal clock
        (0x2C, 0x02),  # RANGE: ±4 g, no high-speed I²C
        (0x2E, 0x00),  # SELF_TEST: off
        (0x2D, 0x06),  # POWER_CTL: measure, without the temperature and the DRDY pin
    )
    sample_rate_hz, counts_per_g, filter_delay_s = 125.0, 128_000.0, 0.012
    fifo_capacity, transfer_sample_count_max = 32, 3
    _FIFO_ENTRIES, _FIFO_DATA = 0x05, 0x11
    _MARKER_MASK, _X_MARKER = 0x03, 0x01

    def clear_fifo(self) -> None:
        """It has no command for that."""
        for remaining_count in range(self._count_entries(), 0, -9):
            self._read_bytes(self._FIFO_DATA, 3 * min(9, remaining_count))

    def count_samples(self) -> int:
        return self._count_entries() // 3

    def read_samples(self, sample_count: int) -> Iterator[Counts]:
        data = self._read_bytes(self._FIFO_DATA, 9 * sample_count)
        if [byte & self._MARKER_MASK for byte in data[2::3]] != [self._X_MARKER, 0, 0] * sample_count:
            raise FifoError(f"the FIFO's axis markers are wrong in {data.hex()}")
        counts = [high << 4 | low >> 4 for high, low in struct.iter_unpack(">hB", data)]
        return zip(counts[0::3], counts[1::3], counts[2::3], strict=True)

    def _count_entries(self) -> int:
        """An entry holds one axis."""
        return self._read_bytes(self._FIFO_ENTRIES, 1)[0] & 0x7F


class Adxl345(Chip):
    config_type = Adxl345Config
    addresses = 0x53, 0x1D
    id_register, ids = 0x00, (b"\xe5",)
    settings = (
        (0x2D, 0x00),  # POWER_CTL: standby
        (0x2C, 0x0A),  # BW_RATE: 100 Hz, normal power
        (0x31, 0x0B),  # DATA_FORMAT: ±16 g at the full resolution
        (0x2D, 0x08),  # POWER_CTL: measure
    )
    sample_rate_hz, counts_per_g, filter_delay_s, offset_g_max = 100.0, 256.0, 0.005, 0.25
    fifo_capacity, transfer_sample_count_max = 32, 1
    _DATAX0, _FIFO_CTL, _FIFO_STATUS = 0x32, 0x38, 0x39

    def clear_fifo(self) -> None:
        self._write_byte(self._FIFO_CTL, 0x00)  # Bypass mode
        self._write_byte(self._FIFO_CTL, 0x90)  # Stream mode

    def count_samples(self) -> int:
        return self._read_bytes(self._FIFO_STATUS, 1)[0] & 0x3F

    def read_samples(self, sample_count: int) -> Iterator[Counts]:
        return struct.iter_unpack("<3h", self._read_sample_bytes(self._DATAX0, sample_count))


class Mpu6050(Chip):
    """Many boards with this name carry an MPU-6500, MPU-9250, MPU-9255 or ICM-20689, which work alike.

    The ID 0x72 is that of a clone without a data sheet, which only the calibration check can vouch for.
    """

    config_type = Mpu6050Config
    addresses = 0x68, 0x69
    id_register, ids = 0x75, (b"\x68", b"\x70", b"\x71", b"\x72", b"\x73", b"\x98")
    settings = (
        (0x6B, 0x01),  # PWR_MGMT_1: awake, on the gyroscope's clock
        (0x6C, 0x00),  # PWR_MGMT_2: no axis in standby
        (0x1A, 0x03),  # CONFIG: the 44 Hz filter, at 1 kHz
        (0x1D, 0x03),  # ACCEL_CONFIG_2: that filter in the later chips; an unused threshold in the MPU-6050
        (0x19, 0x09),  # SMPLRT_DIV: 100 Hz
        (0x1C, 0x08),  # ACCEL_CONFIG: ±4 g
        (0x23, 0x08),  # FIFO_EN: the accelerometer only
    )
    sample_rate_hz, counts_per_g, filter_delay_s, offset_g_max = 100.0, 8192.0, 0.005, 0.08
    # The later chips have 512 bytes instead of 1,024.
    fifo_capacity, transfer_sample_count_max = 85, 5
    _USER_CTRL, _FIFO_COUNT, _FIFO_R_W = 0x6A, 0x72, 0x74

    def clear_fifo(self) -> None:
        for value in (0x00, 0x04, 0x40):  # Disable, reset, enable
            self._write_byte(self._USER_CTRL, value)

    def count_samples(self) -> int:
        for _ in range(2):  # The chip may be writing a sample during one of the counts.
            byte_count = int.from_bytes(self._read_bytes(self._FIFO_COUNT, 2))
            if byte_count % 6 == 0 or byte_count // 6 >= self.fifo_capacity:
                return byte_count // 6
        raise FifoError(f"the FIFO has {byte_count} bytes; expected a multiple of 6")

    def read_samples(self, sample_count: int) -> Iterator[Counts]:
        return struct.iter_unpack(">3h", self._read_sample_bytes(self._FIFO_R_W, sample_count))


class Lsm6ds3(Chip):
    """The second ID is that of the LSM6DS3TR-C, LSM6DSL and LSM6DSM."""

    config_type = Lsm6ds3Config
    addresses = 0x6A, 0x6B
    id_register, ids = 0x0F, (b"\x69", b"\x6a")
    settings = (
        (0x12, 0x44),  # CTRL3_C: whole values, little-endian, incrementing addresses
        (0x13, 0x00),  # CTRL4_C: the filter follows the rate
        (0x15, 0x00),  # CTRL6_C: high performance
        (0x17, 0x00),  # CTRL8_XL: no further filter
        (0x10, 0x48),  # CTRL1_XL: 104 Hz, ±4 g
        (0x08, 0x01),  # FIFO_CTRL3: every sample of the accelerometer, and none of the gyroscope
        (0x09, 0x00),  # FIFO_CTRL4: no other data
    )
    sample_rate_hz, counts_per_g, filter_delay_s = 104.0, 1000 / 0.122, 0.005
    fifo_capacity, transfer_sample_count_max = 682, 5
    _FIFO_CTRL5, _FIFO_STATUS, _FIFO_DATA_OUT = 0x0A, 0x3A, 0x3E
    _OVERRUN = 0x4000

    def clear_fifo(self) -> None:
        self._write_byte(self._FIFO_CTRL5, 0x00)  # Bypass mode
        self._write_byte(self._FIFO_CTRL5, 0x26)  # Continuous mode at 104 Hz

    def count_samples(self) -> int:
        status, next_axis = struct.unpack("<2H", self._read_bytes(self._FIFO_STATUS, 4))
        if status & self._OVERRUN:
            return self.fifo_capacity
        if (sample_count := int(status & 0x0FFF) // 3) and next_axis & 0x03FF:
            raise FifoError(f"the FIFO continues with axis {next_axis}; expected 0")
        return sample_count

    def read_samples(self, sample_count: int) -> Iterator[Counts]:
        return struct.iter_unpack("<3h", self._read_sample_bytes(self._FIFO_DATA_OUT, sample_count))


CHIP_TYPES: tuple[type[Chip], ...] = (Adxl355, Adxl345, Mpu6050, Lsm6ds3)


@contextlib.contextmanager
def open_bus(path: Path) -> Iterator[SMBus]:
    """Lock the bus against other quakemesh processes, since two readers would take each other's samples."""
    with SMBus() as bus:
        try:
            bus.open(str(path))
            fcntl.flock(bus.fd or -1, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            raise OSError(f"{path}: {_BUS_ADVICE.get(error.errno or 0, error.strerror)}") from error
        yield bus


def find_chip(bus: SMBus, chip_types: Sequence[type[Chip]], address: int | None = None) -> Chip:
    """Return the first of `chip_types` that answers with its ID. Nothing is written to any register."""
    results: dict[int, str] = {}
    for chip_type in chip_types:
        for candidate in chip_type.addresses if address is None else (address,):
            chip = chip_type(bus, candidate)
            try:
                if (chip_id := chip.read_id()) in chip.ids:
                    return chip
                results[candidate] = f"0x{candidate:02x} has the unknown ID 0x{chip_id.hex()}"
            except OSError as error:
                if error.errno == errno.EBUSY:
                    results[candidate] = f"0x{candidate:02x} belongs to a kernel driver: remove its dtoverlay"
    names = " or ".join(chip_type.__name__.upper() for chip_type in chip_types)
    raise OSError(f"found no {names}: {'; '.join(results.values()) or 'check its power and wiring'}")
