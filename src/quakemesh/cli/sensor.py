"""`quakemesh sensor setup` and `quakemesh sensor check`."""

import asyncio
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from quakemesh.formats.toml_file import read_toml
from quakemesh.node.sensors.calibration import check_recording, record_blocks
from quakemesh.node.sensors.chip_setup import set_up_chip
from quakemesh.node.sensors.config import DEFAULT_BUS, SensorConfig
from quakemesh.node.sensors.factory import open_sensor

_DEFAULT_CONFIG_FILE = Path("node.toml")
_Duration = Annotated[int, typer.Option("--duration", min=1, max=600, help="Seconds to record.")]


class _SensorFile(msgspec.Struct):
    """Other tables are ignored, so a sensor can be checked before its node is enrolled."""

    sensor: SensorConfig


def register_commands(app: typer.Typer) -> None:
    sensor_app = typer.Typer(no_args_is_help=True, help="Work with a node's accelerometer.")
    sensor_app.command("setup")(set_up_sensor)
    sensor_app.command("check")(check_sensor)
    app.add_typer(sensor_app, name="sensor")


def set_up_sensor(
    config_file: Annotated[Path, typer.Argument(help="The node's TOML file.")] = _DEFAULT_CONFIG_FILE,
    bus: Annotated[Path, typer.Option(help="The I2C bus.")] = DEFAULT_BUS,
    can_replace: Annotated[bool, typer.Option("--replace", help="Replace another kind of sensor.")] = False,
    duration_s: _Duration = 15,
) -> None:
    """Find an ADXL355, ADXL345, MPU-6050 or LSM6DS3, write the sensor table for it, and check it."""
    typer.echo(f"Searching {bus}. Keep the sensor still.", err=True)
    config = set_up_chip(config_file, bus, can_replace)
    name = str(config.__struct_config__.tag).upper()
    typer.echo(f"Found an {name} at 0x{config.address:02x}, with its {config.vertical_axis} axis vertical.")
    typer.echo(f"Wrote [sensor] in {config_file.absolute()}")
    check_sensor(config_file, duration_s)


def check_sensor(
    config_file: Annotated[
        Path, typer.Argument(help="The node's TOML file. Only its sensor table is read.")
    ] = _DEFAULT_CONFIG_FILE,
    duration_s: _Duration = 15,
) -> None:
    """Check the scale, tilt, noise, sample rate and delay of a sensor at rest. Exit 1 on a fault."""
    config = read_toml(config_file, _SensorFile).sensor
    blocks = open_sensor(config)
    typer.echo(f"Recording for {duration_s} s. Keep the sensor still.", err=True)
    findings = check_recording(asyncio.run(record_blocks(blocks, duration_s)), config)
    for finding in findings:
        typer.echo(f"{'FAIL' if finding.remedy else 'ok':<5}{finding.name}: {finding.measurement}")
        if finding.remedy:
            typer.echo(f"     {finding.remedy}")
    if any(finding.remedy for finding in findings):
        raise typer.Exit(1)
