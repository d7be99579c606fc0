"""The ioctls of Linux's i2c-dev, for emulated chips behind an ordinary file."""

import errno
import os
import random

# From <linux/i2c-dev.h> and <linux/i2c.h>.
I2C_SLAVE, I2C_FUNCS, I2C_SMBUS = 0x0703, 0x0705, 0x0720
SMBUS_WRITE, SMBUS_READ, SMBUS_BYTE_DATA, SMBUS_I2C_BLOCK_DATA = 0, 1, 2, 8
# Nine clock cycles at a Raspberry Pi's default of 100 kHz.
BYTE_S = 9 / 100_000


class VirtualTime:
    """Replaces the module `time`. A sleep lasts up to `lateness_s_max` longer than requested."""

    def __init__(self, lateness_s_max=0.001):
        self.now, self.wall_offset_s = 0.0, 1_800_000_000.0
        self._lateness_s_max, self._random = lateness_s_max, random.Random(0)

    def monotonic(self):
        return self.now

    def time(self):
        return self.now + self.wall_offset_s

    def sleep(self, duration_s):
        self.now += duration_s + self._random.uniform(0, self._lateness_s_max)

    def wait_for_bus(self, duration_s):
        self.now += duration_s


class EmulatedBus:
    """`before_transfer(register)` can pause the caller or raise. `claimed_addresses` have a kernel driver."""

    def __init__(self, chips, get_time, wait_for_bus):
        self.chips = {chip.address: chip for chip in chips}
        self.claimed_addresses, self.write_count = set(), 0
        self.before_transfer = lambda register: None
        self.get_time, self._wait_for_bus, self._addresses = get_time, wait_for_bus, {}

    def handle_ioctl(self, descriptor, request, argument):
        if request == I2C_FUNCS:
            argument.value = 0x0EFF0009
        elif request == I2C_SLAVE:
            if argument in self.claimed_addresses:
                raise OSError(errno.EBUSY, os.strerror(errno.EBUSY))
            self._addresses[descriptor] = argument
        else:
            assert request == I2C_SMBUS
            self._transfer_data(self._addresses[descriptor], argument)

    def _transfer_data(self, address, request):
        self.before_transfer(request.command)
        if (chip := self.chips.get(address)) is None:
            raise OSError(errno.EREMOTEIO, os.strerror(errno.EREMOTEIO))
        data = request.data.contents
        chip.advance_to(self.get_time())
        if (request.read_write, request.size) == (SMBUS_WRITE, SMBUS_BYTE_DATA):
            chip.write_register(request.command, data.byte)
            chip.advance_to(self.get_time())
            self.write_count += 1
            self._wait_for_bus(3 * BYTE_S)
        else:
            assert (request.read_write, request.size) == (SMBUS_READ, SMBUS_I2C_BLOCK_DATA)
            length = data.block[0]
            assert 1 <= length <= 32
            data.block[1 : length + 1] = chip.read_registers(request.command, length)
            self._wait_for_bus((3 + length) * BYTE_S)


def attach_virtual_bus(monkeypatch, chips, lateness_s_max=0.001):
    """Return the bus and its time, which the drivers and the calibration check then use."""
    clock = VirtualTime(lateness_s_max)
    bus = EmulatedBus(chips, clock.time, clock.wait_for_bus)
    monkeypatch.setattr("smbus2.smbus2.ioctl", bus.handle_ioctl)
    for module in ("chips", "chip_reader", "calibration"):
        monkeypatch.setattr(f"quakemesh.node.sensors.{module}.time", clock)
    return bus, clock
