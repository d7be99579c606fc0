"""Opens the configured sensor."""

from quakemesh.node.sensors.config import (
    ChipConfig,
    MiniseedConfig,
    OpenEewConfig,
    RaspberryShakeConfig,
    SeedLinkConfig,
    SensorConfig,
    StdinConfig,
)
from quakemesh.node.sensors.feed import BlockStream
from quakemesh.node.sensors.raspberry_shake import stream_raspberry_shake
from quakemesh.node.sensors.stdin import stream_command, stream_stdin


def open_sensor(config: SensorConfig) -> BlockStream:
    """Return the sensor's blocks. Only a file or standard input ends: the other inputs reconnect."""
    # The imports are here so that only nodes with such a sensor load its library.
    match config:
        case StdinConfig():
            return stream_stdin(config) if config.command is None else stream_command(config, config.command)
        case ChipConfig():
            from quakemesh.node.sensors.chip_reader import stream_chip

            return stream_chip(config)
        case MiniseedConfig():
            from quakemesh.node.sensors.miniseed import stream_miniseed

            return stream_miniseed(config)
        case RaspberryShakeConfig():
            return stream_raspberry_shake(config)
        case SeedLinkConfig():
            from quakemesh.node.sensors.seedlink import stream_seedlink

            return stream_seedlink(config)
        case OpenEewConfig():
            from quakemesh.node.sensors.openeew import stream_openeew

            return stream_openeew(config)
