"""Runs a `quakemesh` command in real time, with an emulated chip on every I²C bus file that it opens.

python -m support.sensors.emulated_command KIND MOTION_FILE ARGUMENT...

MOTION_FILE is `-` for rest, or a NumPy file with the rows time, x, y and z, without gravity.
"""

import sys
import time

import numpy as np
import smbus2

from quakemesh.cli.main import main
from support.sensors.chip_emulators import EMULATOR_TYPES, build_motion
from support.sensors.i2c_bus import EmulatedBus

if __name__ == "__main__":
    kind, motion_file = sys.argv.pop(1), sys.argv.pop(1)
    times, *axes = np.zeros((4, 1)) if motion_file == "-" else np.load(motion_file)
    emulator_type = next(item for item in EMULATOR_TYPES if item.kind == kind)
    chip = emulator_type(build_motion(times, axes), rate_error=lambda _time: 0.02)
    smbus2.smbus2.ioctl = EmulatedBus([chip], time.time, time.sleep).handle_ioctl
    main()
