"""A path from the servers through a router to the clients, in three network namespaces. It needs root.

None of the namespaces has a route to anything else.
"""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

SERVER_HOST = "10.213.0.1"

_ROLES = ("servers", "router", "clients")
_QUEUE_OPTIONS = "burst 200k latency 30ms"


def enter_namespace(name: str) -> None:
    """Move the calling thread, and the threads and processes that it starts later."""
    with open(f"/run/netns/{name}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace {name}")


@dataclass(frozen=True)
class NetworkPath:
    prefix: str

    def get_namespace(self, role: str) -> str:
        return f"{self.prefix}-{role}"

    def set_bottleneck(self, mbit_s: float) -> None:
        """Limit the direction toward the clients. The router drops what exceeds its queue."""
        self._run_script(
            "router", f"tc qdisc replace dev to-clients root tbf rate {mbit_s}mbit {_QUEUE_OPTIONS}"
        )

    def set_loss(self, percent: float) -> None:
        """Drop packets at random, in both directions."""
        rule = f"numgen random mod 10000 < {round(100 * percent)} drop;" if percent else ""
        table = f"table ip loss {{ chain loss {{ type filter hook forward priority 0; {rule} }}; }}"
        self._run_script("router", f"nft 'flush ruleset; {table}'")

    def _connect_namespaces(self, server_cores: Iterable[int]) -> None:
        for subnet, role in enumerate(("servers", "clients")):
            peer = f"peer name path netns {self.get_namespace(role)}"
            self._run_script(
                "router",
                f"ip link add to-{role} type veth {peer}; ip address add 10.213.{subnet}.2/30 dev to-{role};"
                f"ip link set to-{role} up; sysctl -qw net.ipv4.ip_forward=1",
            )
            self._run_script(
                role,
                f"ip link set lo up; ip link set path up; ip address add 10.213.{subnet}.1/30 dev path;"
                f"ip route add 10.213.0.0/16 via 10.213.{subnet}.2;"
                "sysctl -qw net.ipv4.ip_local_port_range='10000 65000'",
            )
        # The servers' cores then do the kernel's work of a real server: they send, and read acknowledgements.
        steering = (("router", "to-servers", os.sched_getaffinity(0)), ("servers", "path", server_cores))
        for role, device, cores in steering:
            mask = sum(1 << core for core in cores).to_bytes(4 * ((os.cpu_count() + 31) // 32)).hex(",", 4)
            self._run_script(role, f"echo {mask} > /sys/class/net/{device}/queues/rx-0/rps_cpus")

    def _run_script(self, role: str, script: str) -> None:
        subprocess.run(["ip", "netns", "exec", self.get_namespace(role), "sh", "-ec", script], check=True)


@contextlib.contextmanager
def create_path(prefix: str, server_cores: Iterable[int]) -> Iterator[NetworkPath]:
    """The caller continues in the servers' namespace."""
    path = NetworkPath(prefix)
    with contextlib.ExitStack() as stack:
        for name in map(path.get_namespace, _ROLES):
            subprocess.run(["ip", "netns", "add", name], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=True)
        path._connect_namespaces(server_cores)
        enter_namespace(path.get_namespace("servers"))
        yield path
