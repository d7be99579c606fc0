"""`quakemesh sensor setup`, on emulated chips in virtual time."""

import itertools
import tomllib
from importlib.resources import files
from string import Template

import pytest
from typer.testing import CliRunner

from quakemesh.cli.main import build_app
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.node.config import NodeConfig
from quakemesh.node.sensors import calibration
from quakemesh.node.sensors.chip_reader import ChipReader
from quakemesh.node.sensors.chips import open_bus
from support.sensors.chip_emulators import EMULATOR_TYPES, GRAVITY_M_S2, EmulatedAdxl345, EmulatedMpu6050
from support.sensors.i2c_bus import attach_virtual_bus

ENROLLED_TEXT = Template((files("quakemesh.administration") / "templates/node.toml").read_text()).substitute(
    catalog_url='"http://127.0.0.1:1"', registrar_url='"http://127.0.0.1:2"', network_key='"00"', port=4000
)
SHAKE_TABLE = '[sensor]\nkind = "raspberry-shake"\nshake_address = "192.168.1.50"\ncounts_per_m_s2 = 1\n'
SIREN_TABLE = '\n# The bell in the hall.\n[siren]\ncommand = ["true"]\n'


@pytest.fixture
def config_file(tmp_path, monkeypatch):
    async def stream_without_thread(config):
        """A thread would run ahead in virtual time, and the check would take that for a delay."""
        for block in filter(None, ChipReader(config).read_blocks()):
            yield block

    monkeypatch.setattr("quakemesh.cli.sensor.open_sensor", stream_without_thread)
    monkeypatch.setattr(calibration, "SAMPLE_COUNT_MAX", 500)
    (tmp_path / "i2c").touch()
    (path := tmp_path / "node.toml").write_text(ENROLLED_TEXT)
    path.chmod(0o640)
    return path


def run_setup(config_file, *options, bus_name="i2c"):
    arguments = ["sensor", "setup", str(config_file), "--bus", str(config_file.parent / bus_name), *options]
    return CliRunner().invoke(build_app(("sensor",)), [*arguments, "--duration=600"], catch_exceptions=False)


@pytest.mark.parametrize("emulator_type", EMULATOR_TYPES)
def test_setup_finds_the_chip_writes_its_table_and_passes_the_check(config_file, monkeypatch, emulator_type):
    attach_virtual_bus(monkeypatch, [chip := emulator_type(rate_error=lambda _time: 0.07)])
    for _ in range(2):
        result = run_setup(config_file)
        assert result.exit_code == 0 and result.stdout.count("\nok ") == 5, result.output
    sensor = read_toml(config_file, NodeConfig).sensor
    assert (sensor.__struct_config__.tag, sensor.address) == (chip.kind, chip.address)
    assert config_file.read_text().startswith(ENROLLED_TEXT) and config_file.stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize(("gravity", "axis"), [((0, 0, -1), "z"), ((1, 0, 0), "x"), ((0.1, -0.995, 0), "y")])
@pytest.mark.parametrize("offset_g", [-0.24, 0.24])
def test_any_side_may_be_up_and_the_offset_is_removed(config_file, monkeypatch, gravity, axis, offset_g):
    motion = [
        GRAVITY_M_S2 * (value + offset_g * (name == axis)) for name, value in zip("xyz", gravity, strict=True)
    ]
    attach_virtual_bus(monkeypatch, [EmulatedAdxl345(lambda _time: motion)])
    assert run_setup(config_file).exit_code == 0
    sensor = read_toml(config_file, NodeConfig).sensor
    assert sensor.vertical_axis == axis
    assert sensor.vertical_offset_m_s2 == pytest.approx(offset_g * GRAVITY_M_S2, abs=0.05)


@pytest.mark.parametrize(
    ("gravity", "expected"),
    [
        ((0, 0, 0.5), "replace the board"),
        ((0, 0, 0), "replace the board"),
        ((0.5, 0, 0.87), "Level the board"),
    ],
)
def test_setup_does_not_hide_a_wrong_gain_or_a_tilt(config_file, monkeypatch, gravity, expected):
    attach_virtual_bus(
        monkeypatch, [EmulatedAdxl345(lambda _time: [GRAVITY_M_S2 * value for value in gravity])]
    )
    result = run_setup(config_file)
    assert result.exit_code == 1 and expected in result.stdout


def test_replacement_keeps_the_other_tables_and_their_comments(config_file, monkeypatch):
    attach_virtual_bus(monkeypatch, [EmulatedMpu6050()])
    config_file.write_text(ENROLLED_TEXT + SHAKE_TABLE + SIREN_TABLE)
    assert run_setup(config_file, "--replace").exit_code == 0
    text = config_file.read_text()
    assert text.startswith(ENROLLED_TEXT) and "address = 0x68" in text
    assert text.split()[-len(SIREN_TABLE.split()) :] == SIREN_TABLE.split()
    assert tomllib.loads(text)["sensor"].keys() <= {"kind", "bus", "address", "vertical_offset_m_s2"}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (SHAKE_TABLE, "has a sensor of kind 'raspberry-shake': pass --replace"),
        ("sensor = 5", "expected a table"),
        ("[mesh", r"node\.toml: .* line 1"),
        (None, "run `quakemesh enroll` first"),
    ],
)
def test_unsuitable_file_is_refused_and_kept(config_file, monkeypatch, text, message):
    attach_virtual_bus(monkeypatch, [EmulatedMpu6050()])
    config_file.unlink() if text is None else config_file.write_text(text)
    with pytest.raises(InputError, match=message):
        run_setup(config_file)
    assert (config_file.read_text() if config_file.exists() else None) == text


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("no bus", "turn on I2C"),
        ("no chip", "found no ADXL355 or ADXL345 or MPU6050 or LSM6DS3: check its power and wiring"),
        ("other chip", "0x68 has the unknown ID 0x12"),
        ("kernel driver", "0x68 belongs to a kernel driver"),
    ],
)
def test_missing_chip_names_the_cause_and_changes_nothing(config_file, monkeypatch, fault, message):
    chip = EmulatedMpu6050()
    bus, _ = attach_virtual_bus(monkeypatch, [] if fault == "no chip" else [chip])
    chip.registers[0x75] = 0x12
    bus.claimed_addresses = {0x68} if fault == "kernel driver" else set()
    with pytest.raises(InputError, match=message):
        run_setup(config_file, bus_name="absent" if fault == "no bus" else "i2c")
    assert config_file.read_text() == ENROLLED_TEXT and not bus.write_count


def test_loose_contact_ends_the_setup_with_its_cause(config_file, monkeypatch):
    bus, _ = attach_virtual_bus(monkeypatch, [EmulatedMpu6050()])
    read_numbers = itertools.count(1)

    def fail_some_reads(register):
        if register == 0x74 and next(read_numbers) % 20 == 0:
            raise OSError("no acknowledgement")

    bus.before_transfer = fail_some_reads
    with pytest.raises(InputError, match="check its contacts"):
        run_setup(config_file)
    assert config_file.read_text() == ENROLLED_TEXT


def test_file_that_is_no_bus_is_refused(config_file):
    with pytest.raises(InputError, match="expected an I2C bus"):
        run_setup(config_file)


def test_setup_leaves_the_chip_of_a_running_node_alone(config_file, monkeypatch):
    bus, _ = attach_virtual_bus(monkeypatch, [EmulatedMpu6050()])
    with open_bus(config_file.parent / "i2c"), pytest.raises(InputError, match="systemctl stop"):
        run_setup(config_file)
    assert not bus.write_count
