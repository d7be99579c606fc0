"""The machines of a trial, which share the loopback interface of a private network namespace."""

import asyncio
import contextlib
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from quakemesh.http.client import send_request

_BASE_PORT = 8000
_POLL_INTERVAL_S = 0.1
_TIMEOUT_S = 120.0
_DATAGRAM_LOSS_PERCENT = 1
# Datagrams are dropped on input, because a drop on output would report an error to the sender.
_RULES = """
add table ip trial
delete table ip trial
table ip trial {{
    chain output {{
        type filter hook output priority 0
        meta skgid . tcp dport {{ {links} }} reject with tcp reset
        meta skgid . udp dport {{ {links} }} meta mark set 1
    }}
    chain input {{
        type filter hook input priority 0
        meta mark 1 drop
        udp sport {ports} numgen random mod 100 < {loss_percent} drop
    }}
}}
"""


class TrialError(Exception):
    """The trial cannot continue."""


async def wait_until(predicate, description, timeout_s=_TIMEOUT_S):
    """Return the first true result of the blocking `predicate`. An OSError counts as false."""
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                with contextlib.suppress(OSError):
                    if result := await asyncio.to_thread(predicate):
                        return result
                await asyncio.sleep(_POLL_INTERVAL_S)
    except TimeoutError:
        raise TrialError(f"waited {timeout_s:g} s for {description}") from None


@dataclass(eq=False)
class Machine:
    """Runs one service. Its group ID equals its port, which lets the firewall identify the sender."""

    name: str
    index: int
    directory: Path
    executable: str
    arguments: tuple[str, ...]
    process: asyncio.subprocess.Process | None = None
    boot_time: float | None = None

    @property
    def kind(self):
        return self.arguments[0]

    @property
    def port(self):
        return _BASE_PORT + self.index

    @property
    def url(self):
        return f"http://127.0.0.1:{self.port}"

    @property
    def log_file(self):
        return self.directory / f"{self.kind}.log"

    @property
    def output_file(self):
        return self.directory / f"{self.kind}.out"

    async def start_process(self):
        self.boot_time = time.time()
        with self.output_file.open("a") as output, self.log_file.open("a") as log:
            self.process = await asyncio.create_subprocess_exec(
                self.executable,
                *self.arguments,
                cwd=self.directory,
                group=self.port,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=log,
            )

    async def stop_process(self, signal_number=signal.SIGTERM):
        process, self.process = self.process, None
        if process.returncode is not None:
            raise TrialError(f"{self.name} had exited with code {process.returncode}")
        process.send_signal(signal_number)
        await wait_until(lambda: process.returncode is not None, f"the exit of {self.name}")

    async def wait_for_socket(self):
        """Wait until a node has bound its UDP port, or a server listens on its TCP port."""
        table = Path("/proc/net/udp" if self.kind == "node" else "/proc/net/tcp")
        entry = f":{self.port:04X} 00000000:0000"
        await wait_until(lambda: entry in table.read_text(), f"the socket of {self.name}")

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


class Firewall:
    def __init__(self):
        if len(Path("/proc/net/route").read_text().splitlines()) > 1:
            raise TrialError("a trial adds firewall rules, so it needs its own network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        # nft refuses an empty set, and no process has the group ID 1.
        self._link_sets = [{(1, 1)}]
        self._load_rules()

    @contextlib.contextmanager
    def block_traffic(self, senders, receivers):
        links = {(sender.port, receiver.port) for sender in senders for receiver in receivers}
        self._link_sets.append(links | {link[::-1] for link in links})
        self._load_rules()
        yield
        self._link_sets.pop()
        self._load_rules()

    def _load_rules(self):
        links = ", ".join(f"{source} . {target}" for source, target in set().union(*self._link_sets))
        ports = f"{_BASE_PORT}-{_BASE_PORT + 999}"
        rules = _RULES.format(links=links, ports=ports, loss_percent=_DATAGRAM_LOSS_PERCENT)
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
