"""Finds a chip and its orientation, and writes the `[sensor]` table for them."""

import contextlib
import itertools
import math
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import tomlkit
from tomlkit.items import Table

from quakemesh.errors import InputError
from quakemesh.formats.toml_document import read_toml_document, write_toml_document
from quakemesh.node.sensors.checks import RestState
from quakemesh.node.sensors.chip_reader import ChipReader
from quakemesh.node.sensors.chips import CHIP_TYPES, find_chip, open_bus
from quakemesh.node.sensors.config import ChipConfig
from quakemesh.seismology.ground_motion import GRAVITY_M_S2

_BLOCK_COUNT, _POLL_COUNT_MAX = 64, 600
_AXES: tuple[Literal["x", "y", "z"], ...] = ("x", "y", "z")
_CHIP_KINDS = [chip_type.config_type.__struct_config__.tag for chip_type in CHIP_TYPES]


def set_up_chip(config_file: Path, bus_path: Path, can_replace: bool) -> ChipConfig:
    """Keep all else in `config_file`. Another kind of sensor is replaced only if `can_replace`."""
    if not config_file.exists():
        raise InputError(f"{config_file.absolute()} does not exist: run `quakemesh enroll` first")
    document = read_toml_document(config_file)
    table = document.get("sensor", {})
    if not isinstance(table, dict):
        raise InputError(f"{config_file}: `sensor` is {table!r}; expected a table")
    if table and table.get("kind") not in _CHIP_KINDS and not can_replace:
        raise InputError(f"{config_file} has a sensor of kind {table.get('kind')!r}: pass --replace")
    try:
        config = _measure_chip(bus_path.absolute())
    except OSError as error:
        raise InputError(str(error)) from error
    document["sensor"] = _build_table(config, table)
    write_toml_document(config_file, document)
    return config


def _build_table(config: ChipConfig, previous: object) -> Table:
    table = tomlkit.table()
    table.update(msgspec.to_builtins(config, enc_hook=str), address=tomlkit.value(f"0x{config.address:02x}"))
    if not config.vertical_offset_m_s2:
        table.pop("vertical_offset_m_s2", None)
    if isinstance(previous, Table):
        # The comments above the next table are the end of this one.
        trailing_items = itertools.takewhile(lambda entry: entry[0] is None, reversed(previous.value.body))
        table.value.body.extend(reversed(list(trailing_items)))
    return table


def _measure_chip(bus_path: Path) -> ChipConfig:
    """Gravity shows the vertical axis. The rest of its deviation is an offset, as far as the chip allows."""
    with open_bus(bus_path) as bus:
        chip = find_chip(bus, CHIP_TYPES)
    config = chip.config_type(bus_path, chip.address)
    with contextlib.closing(ChipReader(config).read_blocks()) as results:
        blocks = list(
            itertools.islice(filter(None, itertools.islice(results, _POLL_COUNT_MAX)), _BLOCK_COUNT)
        )
    if len(blocks) < _BLOCK_COUNT:
        raise OSError("the chip's transfers keep failing: check its contacts, and use shorter wires")
    gravity = RestState.from_samples(
        np.hstack([[item.east, item.north, item.vertical] for item in blocks])
    ).offset
    vertical = max(gravity, key=abs)
    horizontal_energy = math.hypot(*gravity) ** 2 - vertical**2
    expected = math.copysign(math.sqrt(max(0.0, GRAVITY_M_S2**2 - horizontal_energy)), vertical)
    offset_max = chip.offset_g_max * GRAVITY_M_S2
    return msgspec.structs.replace(
        config,
        vertical_axis=_AXES[gravity.index(vertical)],
        vertical_offset_m_s2=round(min(max(vertical - expected, -offset_max), offset_max), 2),
    )
