"""Accelerometer chips at the level of their registers. They share no code or constant with the drivers.

A chip takes its rate, range and FIFO contents from its registers, so a wrong setting gives wrong samples.
"""

import random
import struct
from collections import deque

import numpy as np

GRAVITY_M_S2 = 9.80665


def build_motion(times, axes):
    """Return the `get_motion` of a level chip on which the east, north and vertical `axes` act."""

    def get_motion(time):
        x, y, z = (float(np.interp(time, times, axis, left=0, right=0)) for axis in axes)
        return x, y, z + GRAVITY_M_S2

    return get_motion


class EmulatedChip:
    """`get_motion(time)` returns x, y and z in m/s². `rate_error(time)` is the oscillator's relative error.

    `sample_times` has the instant of ground motion that each sample shows.
    """

    def __init__(self, get_motion=lambda time: (0, 0, GRAVITY_M_S2), rate_error=lambda time: 0.0, seed=0):
        self.get_motion, self.rate_error = get_motion, rate_error
        self.sample_times = deque(maxlen=200_000)
        self._random = random.Random(seed)
        self.cycle_power()

    def cycle_power(self):
        self.registers = bytearray(128)
        for register, value in self.reset_values.items():
            self.registers[register] = value
        self.fifo, self.has_overflowed, self._next_time = bytearray(), False, None

    def advance_to(self, now):
        if not (rate_hz := self.get_rate_hz()):
            self._next_time = None
            return
        if self._next_time is None:
            self._next_time = now + self._random.random() / rate_hz
        while self._next_time <= now:
            self.sample_times.append(motion_time := self._next_time - self.filter_delay_s)
            counts_per_g, count_max = self.get_scale()
            values = (
                self._random.gauss(value, sigma) / GRAVITY_M_S2 * counts_per_g
                for value, sigma in zip(self.get_motion(motion_time), self.get_noise_m_s2(), strict=True)
            )
            self.fifo += self.encode_sample(
                [min(max(round(value), -count_max - 1), count_max) for value in values]
            )
            if len(self.fifo) > self.fifo_bytes:
                del self.fifo[: -self.fifo_bytes]
                self.has_overflowed = True
            self._next_time += 1 / (rate_hz * (1 + self.rate_error(self._next_time)))

    def write_register(self, register, value):
        self.registers[register] = value

    def read_registers(self, register, length):
        return bytes(self.registers[register : register + length])

    def pop_bytes(self, length, filler=b"\0"):
        data, self.fifo = bytes(self.fifo[:length]), self.fifo[length:]
        return data.ljust(length, filler)


class EmulatedAdxl355(EmulatedChip):
    kind, address, filter_delay_s, fifo_bytes = "adxl355", 0x1D, 0.0123, 96 * 3
    reset_values = {0x00: 0xAD, 0x01: 0x1D, 0x02: 0xED, 0x29: 0x60, 0x2C: 0x81, 0x2D: 0x01}  # noqa: RUF012

    def get_rate_hz(self):
        return 0 if self.registers[0x2D] & 1 else 4000 / 2 ** (self.registers[0x28] & 0x0F)

    def get_scale(self):
        return {1: 256_000, 2: 128_000, 3: 64_000}[self.registers[0x2C] & 3], 2**19 - 1

    def get_noise_m_s2(self):
        return [25e-6 * GRAVITY_M_S2 * (self.get_rate_hz() / 4) ** 0.5] * 3

    def encode_sample(self, counts):
        return b"".join(
            (count << 4 | (axis == 0)).to_bytes(3, signed=True) for axis, count in enumerate(counts)
        )

    def write_register(self, register, value):
        if register == 0x2D or self.registers[0x2D] & 1:
            self.registers[register] = value

    def read_registers(self, register, length):
        self.registers[0x05] = len(self.fifo) // 3
        # Bit 1 marks an entry that was read from the empty FIFO.
        return self.pop_bytes(length, b"\2") if register == 0x11 else super().read_registers(register, length)


class EmulatedAdxl345(EmulatedChip):
    kind, address, filter_delay_s, fifo_bytes = "adxl345", 0x53, 0.005, 32 * 6
    reset_values = {0x00: 0xE5, 0x2C: 0x0A}  # noqa: RUF012

    def get_rate_hz(self):
        return 3200 / 2 ** (15 - (self.registers[0x2C] & 0x0F)) if self.registers[0x2D] & 0x08 else 0

    def get_scale(self):
        range_code, is_full_resolution = self.registers[0x31] & 3, self.registers[0x31] & 0x08
        return (256, (512 << range_code) - 1) if is_full_resolution else (256 >> range_code, 511)

    def get_noise_m_s2(self):
        return 0.027, 0.027, 0.041

    def encode_sample(self, counts):
        return struct.pack("<3h", *counts) if self.registers[0x38] >> 6 else b""

    def write_register(self, register, value):
        self.registers[register] = value
        if not self.registers[0x38] >> 6:
            self.fifo.clear()

    def read_registers(self, register, length):
        self.registers[0x39] = len(self.fifo) // 6
        if register == 0x32 and self.fifo:  # A transfer of any length removes one entry.
            self.registers[0x32:0x38] = self.pop_bytes(6)
        return super().read_registers(register, length)


class EmulatedMpu6050(EmulatedChip):
    kind, address, filter_delay_s, fifo_bytes = "mpu6050", 0x68, 0.0049, 1024
    reset_values = {0x6B: 0x40, 0x75: 0x68}  # noqa: RUF012
    filter_register = 0x1A

    def get_rate_hz(self):
        internal_rate_hz = 8000 if self.registers[0x1A] & 7 in (0, 7) else 1000
        return 0 if self.registers[0x6B] & 0x40 else internal_rate_hz / (1 + self.registers[0x19])

    def get_scale(self):
        return 16384 >> (self.registers[0x1C] >> 3 & 3), 32767

    def get_noise_m_s2(self):
        bandwidth_hz = (260, 184, 94, 44, 21, 10, 5)[self.registers[self.filter_register] & 7]
        return [400e-6 * GRAVITY_M_S2 * bandwidth_hz**0.5] * 3

    def encode_sample(self, counts):
        sources = self.registers[0x23] if self.registers[0x6A] & 0x40 else 0
        return struct.pack(">3h", *counts) * bool(sources & 0x08) + bytes(2 * (sources >> 4).bit_count())

    def write_register(self, register, value):
        if register == 0x6A and value & 0x04 and not (self.registers[0x6A] | value) & 0x40:
            self.fifo.clear()
        if register == 0x6B or not self.registers[0x6B] & 0x40:
            self.registers[register] = value

    def read_registers(self, register, length):
        self.registers[0x72:0x74] = len(self.fifo).to_bytes(2)
        return self.pop_bytes(length) if register == 0x74 else super().read_registers(register, length)


class EmulatedMpu6500(EmulatedMpu6050):
    address, fifo_bytes, filter_register = 0x69, 512, 0x1D
    reset_values = {0x6B: 0x01, 0x75: 0x70}  # noqa: RUF012


class EmulatedLsm6ds3(EmulatedChip):
    kind, address, filter_delay_s, fifo_bytes = "lsm6ds3", 0x6A, 0.005, 8192
    reset_values = {0x0F: 0x69, 0x12: 0x04}  # noqa: RUF012

    def get_rate_hz(self):
        code = min(self.registers[0x10] >> 4, self.registers[0x0A] >> 3 & 0x0F)
        return 13 * 2 ** (code - 1) if code else 0

    def get_scale(self):
        return 1000 / (0.061, 0.488, 0.122, 0.244)[self.registers[0x10] >> 2 & 3], 32767

    def get_noise_m_s2(self):
        return [90e-6 * GRAVITY_M_S2 * 50**0.5] * 3

    def encode_sample(self, counts):
        if self.registers[0x0A] & 7 != 6:
            return b""
        if self._is_first_sample:
            counts, self._is_first_sample = [32767] * 3, False
        sources = self.registers[0x08]
        return bytes(6 * bool(sources & 0x38)) + struct.pack("<3h", *counts) * (sources & 7 == 1)

    def write_register(self, register, value):
        self.registers[register] = value
        if not self.registers[0x0A] & 7:
            self.fifo, self.has_overflowed, self._is_first_sample = bytearray(), False, True

    def read_registers(self, register, length):
        word_count = len(self.fifo) // 2
        # The count of a full FIFO wraps to 0.
        status = word_count % (self.fifo_bytes // 2) | (not word_count) << 12 | self.has_overflowed << 14
        self.registers[0x3A:0x3E] = struct.pack("<2H", status, -word_count % 3)
        if register != 0x3E:
            return super().read_registers(register, length)
        self.has_overflowed = False
        return self.pop_bytes(length)


class EmulatedLsm6ds3trc(EmulatedLsm6ds3):
    address, fifo_bytes = 0x6B, 4096
    reset_values = {0x0F: 0x6A, 0x12: 0x04}  # noqa: RUF012


EMULATOR_TYPES = (
    EmulatedAdxl355,
    EmulatedAdxl345,
    EmulatedMpu6050,
    EmulatedMpu6500,
    EmulatedLsm6ds3,
    EmulatedLsm6ds3trc,
)
