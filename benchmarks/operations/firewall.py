"""The links between the machines of a trial, which share the loopback interface of a network namespace."""

import contextlib
import subprocess
from pathlib import Path

from support.pilot.machine import PilotError

BASE_PORT = 8000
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


class Firewall:
    """A machine's group ID must equal its port, which identifies the sender."""

    def __init__(self):
        if len(Path("/proc/net/route").read_text().splitlines()) > 1:
            raise PilotError("a trial adds firewall rules, so it needs its own network namespace")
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
        ports = f"{BASE_PORT}-{BASE_PORT + 999}"
        rules = _RULES.format(links=links, ports=ports, loss_percent=_DATAGRAM_LOSS_PERCENT)
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
