"""The built-in audio and relay outputs, with the real `aplay` and pipes in place of devices."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import wave

import numpy as np
import pytest

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.texts import load_locales
from quakemesh.node.siren import Siren
from quakemesh.node.siren_config import SOUND_DIRECTORY, SirenConfig, build_commands, list_languages
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import WarningState
from support.fake_outputs import DEVICE_NAME, HARDWARE_NAME, Pipe, write_alsa_config
from support.virtual_siren import SCHOOL, Committee
from support.waiting import cancel_task, wait_until

pytestmark = pytest.mark.skipif(shutil.which("aplay") is None, reason="aplay is not installed")

KINDS = ("alarm", "drill", "cancellation")


def read_samples(name):
    with wave.open(str(SOUND_DIRECTORY / f"{name}.wav")) as sound:
        return sound.readframes(sound.getnframes())


class School:
    def __init__(self, directory):
        self.audio, self.relay = Pipe(directory / "audio"), Pipe(directory / "relay")
        self._directory, self._committee = directory, Committee()

    async def start_siren(self, **fields):
        defaults = {"audio_device": DEVICE_NAME, "relay_file": self.relay.path, "duration_s": 200}
        self.siren = Siren(SirenConfig(**defaults | fields), self._directory)
        self.task = asyncio.create_task(self.siren.run())
        await self.siren.store.wait_until_loaded()
        self.siren.set_station(SCHOOL)
        # The node opens the relay at its start.
        self.states_at_start = self.relay.read_content().split()
        self.relay.chunks.clear()

    def list_outcomes(self):
        return [receipt.outcome for receipt in self.siren.receipts.list_receipts()]

    def send_version(self, *arguments, **fields):
        self._committee.now = get_uptime_s()
        version = self._committee.issue_version(*arguments, **fields)
        self.siren.handle_state(WarningState(version.alert.event_id, (version,)))

    def list_played_sounds(self):
        """Return the names of the files that were played whole, in the order of their first plays."""
        content = self.audio.read_content()
        names = [f"{kind}-{language}" for kind in KINDS for language in list_languages()]
        offsets = {name: content.find(read_samples(name)) for name in names}
        return sorted((name for name in names if offsets[name] >= 0), key=offsets.get)

    async def wait_for_sound(self, name):
        await wait_until(lambda: name in self.list_played_sounds())

    async def read_final_relay_states(self):
        await wait_until(lambda: self.siren.is_idle)
        return [int(state) for state, _ in itertools.groupby(self.relay.read_content().split())]


@pytest.fixture
async def school(tmp_path, monkeypatch):
    school = School(tmp_path)
    for name, value in write_alsa_config(school.audio).items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(school.audio), contextlib.closing(school.relay):
        yield school
        await cancel_task(school.task)


@pytest.mark.parametrize(("is_drill", "kind"), [(False, "alarm"), (True, "drill")])
async def test_each_language_is_spoken_while_the_relay_is_closed(school, is_drill, kind):
    await school.start_siren(languages=("es", "en"), duration_s=0.1)
    school.send_version(drill=is_drill)
    assert await school.read_final_relay_states() == [1, 0]
    assert school.list_played_sounds() == [f"{kind}-es", f"{kind}-en"]
    assert school.siren.failure is None


@pytest.mark.parametrize(("powers_amplifier", "expected_states"), [(False, [1, 0]), (True, [1, 0, 1, 0])])
async def test_cancellation_stops_the_alarm_and_is_spoken(school, powers_amplifier, expected_states):
    await school.start_siren(relay_powers_amplifier=powers_amplifier)
    school.send_version()
    await school.wait_for_sound("alarm-en")
    school.send_version(status="cancelled")
    assert await school.read_final_relay_states() == expected_states
    assert school.list_played_sounds() == ["alarm-en", "cancellation-en"]


async def test_quake_interrupts_a_drill_and_no_drill_interrupts_the_quake(school):
    await school.start_siren()
    school.send_version("drill", drill=True)
    await school.wait_for_sound("drill-en")
    school.send_version("quake")
    await school.wait_for_sound("alarm-en")
    assert school.relay.read_content().split() == [b"1", b"0", b"1"]
    school.send_version("second", drill=True)
    [run] = await wait_until(lambda: len(runs := school.siren._driver.runs) == 1 and runs)
    assert run.request.warning_id == "quake" and run.process.poll() is None
    assert school.list_outcomes() == ["sounded", "sounded", "silent"]
    await cancel_task(school.task)
    assert school.relay.read_content().split() == [b"1", b"0", b"1", b"0"]


async def test_late_cancellation_of_a_drill_is_not_spoken_after_a_real_alarm(school):
    await school.start_siren(duration_s=0.1)
    for event_id, is_drill in [("drill", True), ("quake", False)]:
        school.send_version(event_id, drill=is_drill)
        await wait_until(lambda: school.siren.is_idle)
    school.send_version("drill", status="cancelled")
    assert await school.read_final_relay_states() == [1, 0, 1, 0]
    assert school.list_played_sounds() == ["drill-en", "alarm-en"]


async def test_failure_of_one_output_is_reported_and_leaves_the_other_working(school):
    await school.start_siren(audio_device="absent", duration_s=0.1)
    school.send_version()
    assert await school.read_final_relay_states() == [1, 0]
    assert school.siren.failure.startswith("could not play on audio_device: aplay: ")
    await cancel_task(school.task)
    await school.start_siren(duration_s=0.1)
    school.relay.path.unlink()
    await school.siren.run_test()
    assert school.list_played_sounds() == ["drill-en"]
    assert school.siren.failure == "could not write to relay_file: No such file or directory"


@pytest.mark.parametrize(
    ("failed_output", "powers_amplifier", "expected_outcome"),
    [
        ("audio_device", True, "silent"),
        ("relay_file", True, "silent"),
        ("audio_device", False, "sounded"),
        ("relay_file", False, "sounded"),
    ],
)
async def test_failure_is_known_during_the_alarm_and_outlasts_its_cancellation(
    school, failed_output, powers_amplifier, expected_outcome
):
    device_name = "absent" if failed_output == "audio_device" else DEVICE_NAME
    await school.start_siren(audio_device=device_name, relay_powers_amplifier=powers_amplifier)
    school.audio.pause_reading()
    if failed_output == "relay_file":
        school.relay.path.unlink()
    school.send_version(drill=True)
    assert failed_output in await wait_until(lambda: school.siren.failure)
    await wait_until(lambda: school.list_outcomes() == [expected_outcome])
    school.send_version(status="cancelled")
    school.audio.resume_reading()
    await wait_until(lambda: school.siren.is_idle)
    assert failed_output in school.siren.failure and school.list_outcomes() == [expected_outcome]


async def test_failed_cancel_command_is_a_failure_of_the_siren(school):
    await school.start_siren(audio_device=None, relay_file=None, command=("true",), cancel_command=("false",))
    for status in ("active", "cancelled"):
        school.send_version(status=status)
        await wait_until(lambda: school.siren.is_idle)
    assert school.siren.failure == "exited with code 1 (at a cancellation)"


async def test_device_without_conversions_plays(school):
    await school.start_siren(audio_device=HARDWARE_NAME, duration_s=0.1)
    await school.siren.run_test()
    assert school.siren.failure is None
    assert len(school.audio.read_content()) >= 2 * len(read_samples("drill-en"))


async def test_relay_opens_at_the_start_and_after_its_player_is_killed(school):
    await school.start_siren(audio_device=None)
    assert school.states_at_start == [b"0"]
    school.send_version()
    await wait_until(school.relay.read_content)
    os.kill(school.siren._driver.last_alarm.process.pid, signal.SIGKILL)
    assert await school.read_final_relay_states() == [1, 0]


async def test_start_leaves_the_relay_to_an_alarm_that_outlived_the_node(school, tmp_path):
    commands = build_commands(SirenConfig(relay_file=school.relay.path, duration_s=200), tmp_path)
    with subprocess.Popen(commands.alarm) as player:
        try:
            await wait_until(school.relay.read_content)
            await school.start_siren()
            assert school.states_at_start == [b"1"]
        finally:
            player.kill()
    assert await school.read_final_relay_states() == [0]


async def test_alarm_needs_no_write_to_the_data_directory(tmp_path):
    """A write to a hung disk would block before the relay closes."""
    (data_directory := tmp_path / "data").mkdir()
    with contextlib.closing(Pipe(tmp_path / "relay")) as relay:
        commands = build_commands(SirenConfig(relay_file=relay.path, duration_s=0.01), data_directory)
        subprocess.run(commands.alarm, check=True)
    assert list(data_directory.iterdir()) == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("alarm_intensity = 5", "expected either audio_device"),
        ('audio_device = "fake"\ncommand = ["true"]', "expected either audio_device"),
        ('audio_device = "fake"\nlanguages = ["fr"]', "expected some of en, es"),
        ('audio_device = "fake"\ntimeout_s = 20', "more than duration_s"),
        ('relay_file = "absent"', "absent does not exist"),
    ],
)
def test_invalid_table_is_refused_at_the_start(tmp_path, text, message):
    (path := tmp_path / "siren.toml").write_text(text)
    with pytest.raises(InputError, match=message):
        Siren(read_toml(path, SirenConfig), tmp_path)


def test_each_language_of_the_page_has_three_sounds_that_differ_from_the_start():
    assert list_languages() == sorted(load_locales())
    for language in list_languages():
        starts = [
            np.frombuffer(read_samples(f"{kind}-{language}")[:3200], np.uint8) - 128.0 for kind in KINDS
        ]
        assert all(np.abs(start[:160]).max() > 100 for start in starts)
        assert np.abs(np.corrcoef(starts) - np.eye(3)).max() < 0.3


async def test_relay_that_is_a_named_pipe_waits_for_its_reader(tmp_path):
    """A script that reads it with `cat` has it closed between two values."""
    os.mkfifo(path := tmp_path / "relay")
    siren = Siren(config := SirenConfig(relay_file=path, duration_s=200), tmp_path)
    siren._drive_siren()
    assert siren.failure is None
    with subprocess.Popen(build_commands(config, tmp_path).alarm) as player:
        try:
            await asyncio.sleep(0.5)
            assert player.poll() is None
            with contextlib.closing(open(os.open(path, os.O_RDWR | os.O_NONBLOCK), "rb", 0)) as reader:
                assert await wait_until(reader.read) == b"1\n"
        finally:
            player.kill()
