"""One service of a pilot: its directory, process, log and metrics."""

import contextlib
import re
import signal
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from quakemesh.http.client import send_request
from support.processes import COMMAND, kill_process, start_process
from support.waiting import poll_until

_LOG_TAIL_LINE_COUNT = 20


class PilotError(Exception):
    """The pilot cannot continue."""


@dataclass(eq=False)
class Machine:
    """Runs `command` with `arguments`. `port` is both the service's UDP port and its TCP port.

    `process` is None while the service is stopped or paused. `namespace` is a `support.nat.namespaces`
    namespace, and `group_id` lets a firewall identify the service's packets.
    """

    name: str
    directory: Path
    arguments: tuple[str, ...]
    port: int
    command: tuple = COMMAND
    namespace: Any = None
    group_id: int | None = None
    process: Any = None
    boot_time: float | None = None

    @property
    def kind(self):
        return self.arguments[0]

    @property
    def url(self):
        return f"http://127.0.0.1:{self.port}"

    @property
    def config_file(self):
        return self.directory / f"{self.kind}.toml"

    @property
    def log_file(self):
        return self.directory / f"{self.kind}.log"

    @property
    def output_file(self):
        return self.directory / f"{self.kind}.out"

    def update_config(self, **settings):
        """A dictionary in `settings` is merged into the table of that name."""
        config = tomllib.loads(self.config_file.read_text())
        for name, value in settings.items():
            config[name] = config.get(name, {}) | value if isinstance(value, dict) else value
        self.config_file.write_text(tomli_w.dumps(config))

    async def run_command(self, *arguments, standard_input="", prefix=()):
        """Return the exit code, standard output and standard error of `command` with `arguments`."""
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        # In a new session, a passphrase prompt has no terminal and reads the pipe.
        process = await self._start(*prefix, *self.command, *arguments, start_new_session=True, **pipes)
        try:
            output, errors = map(bytes.decode, await process.communicate(standard_input.encode()))
        finally:
            await kill_process(process)
        return process.returncode, output, errors

    async def start_process(self):
        """Return once a node has bound its UDP port, or a server listens on its TCP port."""
        self.boot_time = time.time()
        with self.output_file.open("a") as output, self.log_file.open("a") as log:
            streams = {"stdin": subprocess.PIPE, "stdout": output, "stderr": log}
            self.process = await self._start(*self.command, *self.arguments, group=self.group_id, **streams)
        if self.kind != "subscribe":
            await self.wait_until(self._has_socket, "socket")

    async def stop_process(self, signal_number=signal.SIGTERM):
        """Signal only the main process, as a crash would. Its children must end by themselves."""
        process, self.process = self.process, None
        self._require_running(process)
        try:
            process.send_signal(signal_number)
            await poll_until(lambda: process.returncode is not None, f"the exit of {self.name}")
        finally:
            await kill_process(process)

    async def kill_processes(self):
        if (process := self.process) is not None:
            self.process = None
            await kill_process(process)

    @contextlib.contextmanager
    def pause_process(self):
        process, self.process = self.process, None
        process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)
            self.process = process

    async def wait_until(self, predicate, description):
        """Like `poll_until`, but fail at once, with the end of the log, if the process exits."""
        process = self.process

        def evaluate_predicate():
            self._require_running(process)
            return predicate()

        await poll_until(evaluate_predicate, f"the {description} of {self.name}")

    def read_log_entries(self, *texts):
        """Yield the fields of each log line that contains one of `texts`."""
        for line in read_lines(self.log_file):
            if any(text in line for text in texts):
                yield dict(item.partition("=")[::2] for item in line.split())

    def read_cpu_wait_s(self):
        """Return how long the main thread has been runnable without a core, or 0 if it is not running."""
        with contextlib.suppress(OSError):
            if self.process is not None:
                return int(Path(f"/proc/{self.process.pid}/schedstat").read_text().split()[1]) / 1e9
        return 0.0

    def fetch_text(self, path):
        return send_request(self.url + path, None, 2**24).decode()

    def fetch_metric(self, name):
        """Return the value of the metric `name`, which omits the prefix of the service."""
        [value] = re.findall(rf"^quakemesh_[a-z]+_{name} (\S+)", self.fetch_text("/metrics"), re.M)
        return int(float(value))

    async def _start(self, *command, **options):
        prefix = () if self.namespace is None else self.namespace.build_prefix()
        return await start_process(*prefix, *command, cwd=self.directory, **options)

    def _has_socket(self):
        directory = Path(f"/proc/{'self' if self.namespace is None else self.namespace.pid}/net")
        tables = (directory / f"{'udp' if self.kind == 'node' else 'tcp'}{suffix}" for suffix in ("", "6"))
        pattern = f":{self.port:04X} 0+:0000"
        return any(table.exists() and re.search(pattern, table.read_text()) for table in tables)

    def _require_running(self, process):
        if (exit_code := process.returncode) is not None:
            log_tail = "\n".join(read_lines(self.log_file)[-_LOG_TAIL_LINE_COUNT:])
            raise PilotError(f"{self.name} has exited with code {exit_code}:\n{log_tail}")


def read_lines(path):
    """Return the complete lines of a file that a process may be writing."""
    return path.read_text().split("\n")[:-1] if path.exists() else []


def format_samples(times, east, north, vertical):
    """Return the input lines of a `stdin` sensor. `times` may be an endless iterator."""
    rows = zip(times, east, north, vertical, strict=False)
    return "".join("{:.3f} {:.6f} {:.6f} {:.6f}\n".format(*row) for row in rows).encode()
