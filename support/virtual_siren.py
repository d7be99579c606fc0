"""A siren in virtual time, with a modelled device and disk, and the unsigned alerts that drive it."""

import signal
from pathlib import Path

import msgspec

from quakemesh.node import siren, siren_driver
from quakemesh.node.siren_history import decode_history
from quakemesh.protocol.alerts import Alert, Certificate, Redaction
from quakemesh.protocol.versions import compute_next_version
from quakemesh.seismology.alarm_area import merge_areas
from quakemesh.seismology.alarm_rule import forecast_source_area
from quakemesh.seismology.types import PICK_AGE_S_MAX, Station
from quakemesh.warning.state import AlertVersion, WarningState
from support.protocol.signing import BALLOT, INITIAL_EPOCH, NOW, build_solution

SCHOOL = Station("school-1", "school", 37.85, -122.2, 0.0)
STEP_S = 0.05


class Committee:
    """Issues complete versions. `now` is the uptime, and the network's time is `wall_offset_s` ahead."""

    def __init__(self):
        self.now, self.wall_offset_s, self.newest = 10_000.0, NOW, {}

    def issue_version(self, event_id="a", status="active", age_s=None, magnitude=6.0, **fields):
        """A version keeps its event's evidence and origin, unless `age_s` gives new evidence."""
        wall_time = self.now + self.wall_offset_s
        arrival_time = wall_time - (age_s or 0.0)
        redaction = Redaction(bytes(32), round(1000 * arrival_time))
        previous = self.newest.get(event_id)
        alert = previous or Alert(event_id, 0, status, 0, build_solution(arrival_time - 2), ())
        alert = msgspec.structs.replace(
            alert,
            version=compute_next_version(alert.version, status),
            status=status,
            issued_time_ms=round(1000 * wall_time),
            redaction=redaction if previous is None or age_s is not None else alert.redaction,
            first_issue=previous and previous.get_first_issue(),
            **fields,
        )
        solution = msgspec.structs.replace(alert.solution, magnitude=magnitude)
        areas = [self.newest[key].alarm_area for key in alert.related_event_ids if key in self.newest]
        area = merge_areas(forecast_source_area(solution), *areas)
        alert = self.newest[event_id] = msgspec.structs.replace(alert, solution=solution, alarm_area=area)
        deadline = alert.redaction.arrival_time_ms / 1000 + PICK_AGE_S_MAX - self.wall_offset_s
        return AlertVersion(Certificate(alert, INITIAL_EPOCH, BALLOT, ()), deadline)


class Process:
    """It takes effect after `effect_s`, and exits after `duration_s` unless it is signalled."""

    def __init__(self, device, pid, name, effect_s, duration_s):
        self.pid, self.name, self.returncode, self.stdout = pid, name, None, None
        self.effect_time, self.exit_time = device.now + effect_s, device.now + duration_s

    def poll(self):
        return self.returncode


class VirtualSiren(Committee):
    """`is_on` is a latching relay's state. `get_delays_s` returns a command's `effect_s` and `duration_s`.

    With `is_remote`, a command takes effect even if it has been killed, like a request that is under way.
    """

    def __init__(self, monkeypatch, get_delays_s=lambda _name: (0.0, 0.0), is_remote=False, **config_fields):
        super().__init__()
        self.commands, self.processes, self.is_on, self.is_catching_up = [], [], False, False
        self.get_delays_s, self._is_remote = get_delays_s, is_remote
        fields = {"command": ("true", "sound"), "cancel_command": ("true", "cancel")} | config_fields
        self._config, self.siren = siren.SirenConfig(**fields), None
        for module in (siren, siren_driver):
            monkeypatch.setattr(module, "get_uptime_s", lambda: self.now)
        monkeypatch.setattr(siren, "read_process_identity", self._read_identity)
        monkeypatch.setattr(siren_driver.subprocess, "Popen", self._start_process)
        monkeypatch.setattr(siren_driver.os, "killpg", self._signal_process)
        self.restart()
        self.run_for(100)

    def save_history(self):
        return msgspec.msgpack.encode(self.siren._build_history())

    def load_history(self, content):
        self.siren._restore_history(decode_history(content))

    def restart(self, has_disk=True, kills_commands=True):
        content = self.save_history() if self.siren and has_disk else None
        for process in self.processes:
            if kills_commands and process.returncode is None:
                self._signal_process(process.pid, signal.SIGKILL)
        self.now += STEP_S
        self.siren = siren.Siren(self._config, Path("unused"))
        self.siren.receipts.get_network_time = lambda: self.now + self.wall_offset_s
        self.siren.is_catching_up = lambda: self.is_catching_up
        if content is not None:
            self.load_history(content)
        self.siren.set_station(SCHOOL)

    def receive_versions(self, *versions):
        for version in versions:
            self.siren.handle_state(WarningState(version.alert.event_id, (version,)))

    def send_version(self, *arguments, **fields):
        self.receive_versions(version := self.issue_version(*arguments, **fields))
        return version

    def run_for(self, duration_s, is_paused=False):
        end_time = self.now + duration_s
        while self.now < end_time:
            is_idle = self.siren.is_idle and all(item.effect_time is None for item in self.processes)
            self.now = end_time if is_idle else self.now + STEP_S
            self._advance_processes()
            if not is_paused:
                self.siren._drive_siren()

    def _advance_processes(self):
        for process in sorted(self.processes, key=lambda item: item.effect_time or 0.0):
            if process.effect_time is not None and self.now >= process.effect_time:
                self.is_on, process.effect_time = process.name == "sound", None
            if process.returncode is None and self.now >= process.exit_time:
                process.returncode = 0

    def _start_process(self, arguments, env, **_options):
        name = arguments[-1]
        self.commands.append(f"{name} {env['QUAKEMESH_EVENT_ID']}")
        self.processes.append(Process(self, len(self.processes), name, *self.get_delays_s(name)))
        return self.processes[-1]

    def _signal_process(self, process_id, signal_number):
        if (process := self.processes[process_id]).returncode is not None:
            raise ProcessLookupError
        if signal_number:
            process.returncode = -signal_number
            if not self._is_remote:
                process.effect_time = None

    def _read_identity(self, process_id):
        return str(process_id) if self.processes[process_id].returncode is None else None
