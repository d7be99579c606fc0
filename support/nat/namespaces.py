"""An isolated internet of network namespaces, with home routers that use the kernel's NAT.

No interface is added to the caller's namespace. Each namespace is anonymous and ends with its processes.
"""

import shutil
import subprocess
import sys
from functools import cache
from pathlib import Path

from support.processes import kill_process, start_process

MAPPING_TIMEOUT_S = 30

_ROUTER_RULES = """
table ip router {{
    chain prerouting {{ type nat hook prerouting priority dstnat; }}
    chain postrouting {{ type nat hook postrouting priority srcnat; oifname "wan" masquerade {flags}; }}
    chain input {{ type filter hook input priority filter; iifname "wan" {input_verdict}; }}
}}
"""
_IPV6_FIREWALL_RULES = """
table ip6 firewall {
    chain forward { type filter hook forward priority filter; iifname "wan" ct state new drop; }
}
"""


@cache
def find_missing_requirement():
    """Return why this machine cannot build the namespaces, or None."""
    for program in ("ip", "nft", "unshare", "nsenter"):
        if shutil.which(program) is None:
            return f"needs {program} (Debian: iproute2, nftables, util-linux)"
    rules = _ROUTER_RULES.format(flags="", input_verdict="drop")
    command = ["unshare", "--net", "sh", "-c", "ip link add type veth && ip link add type bridge && nft -f -"]
    result = subprocess.run(command, input=rules, capture_output=True, text=True)
    return f"needs root and kernel NAT: {result.stderr.strip()}" if result.returncode else None


class Namespace:
    def __init__(self, stack):
        self._stack = stack
        command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
        holder = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        # Until this line arrives, the process may still be in the caller's namespace.
        if not holder.stdout.readline():
            raise OSError("cannot create a network namespace")
        self.pid, self.hosts_file = holder.pid, None
        self._prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    def run_command(self, *command, standard_input=None):
        return subprocess.check_output([*self._prefix, *command], input=standard_input, text=True)

    def configure_interfaces(self, *ip_commands):
        self.run_command("ip", "-batch", "-", standard_input="\n".join(ip_commands))

    def load_rules(self, rules):
        self.run_command("nft", "-f", "-", standard_input=rules)

    def set_parameter(self, path, value):
        self.run_command("tee", f"/proc/sys/net/{path}", standard_input=str(value))

    def build_prefix(self):
        """Return the arguments that run a program in the namespace, with `hosts_file` as its /etc/hosts."""
        if self.hosts_file is None:
            return self._prefix
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        return [
            *self._prefix,
            "unshare",
            "--mount",
            "--propagation=private",
            "sh",
            "-c",
            script,
            self.hosts_file,
        ]

    async def start_process(self, *command, **options):
        process = await start_process(*self.build_prefix(), *command, **options)
        self._stack.push_async_callback(kill_process, process)
        return process


class Internet(Namespace):
    """Routes between subnets of 198.18.0.0/16 and 2001:2::/48, which RFC 2544 and 5180 reserve for tests."""

    def __init__(self, stack):
        super().__init__(stack)
        self._subnet_count = 0
        self.set_parameter("ipv4/ip_forward", 1)
        for interface in ("all", "default"):
            self.set_parameter(f"ipv4/conf/{interface}/rp_filter", 0)

    def attach_host(self, namespace):
        """Give `namespace` the interface `wan` on a new subnet, and return its address."""
        self._subnet_count += 1
        interface, subnet = f"port{self._subnet_count}", f"198.18.{self._subnet_count}"
        self.configure_interfaces(
            f"link add name {interface} up type veth peer name wan netns {namespace.pid}",
            f"address add {subnet}.1/24 dev {interface}",
        )
        namespace.configure_interfaces(
            f"address add {subnet}.2/24 dev wan", "link set wan up", f"route add default via {subnet}.1"
        )
        return f"{subnet}.2"

    def add_ipv6(self, namespace, ipv4_host):
        """Route a /56 to the attached `namespace`. Return its address, and the prefix of a /64 behind it."""
        number = int(ipv4_host.split(".")[2])
        subnet, lan_subnet = f"2001:2:0:{number:x}00", f"2001:2:0:{number:x}01"
        self.set_parameter("ipv6/conf/all/forwarding", 1)
        self.configure_interfaces(
            f"address add {subnet}::1/64 dev port{number} nodad",
            f"route add {lan_subnet}::/64 via {subnet}::2",
        )
        namespace.configure_interfaces(
            f"address add {subnet}::2/64 dev wan nodad", f"route add ::/0 via {subnet}::1"
        )
        return f"{subnet}::2", lan_subnet

    async def add_delay(self, round_trip_ms):
        script = Path(__file__).with_name("delay_device.py")
        process = await self.start_process(
            sys.executable, script, "delay", round_trip_ms / 2000, stdout=subprocess.PIPE
        )
        await process.stdout.readline()
        self.configure_interfaces(
            "link set dev delay up",
            "route add default dev delay table 100",
            "rule add not iif delay table 100",
        )


class HomeRouter(Namespace):
    """`kind` is "symmetric" (a random port for each destination), or else the router preserves ports.

    An "unfiltered" router accepts unsolicited datagrams itself. It then tracks them as connections, and gives
    the node another port toward their sender.
    """

    def __init__(self, stack, internet, kind):
        super().__init__(stack)
        self._internet = internet
        self._host_count = 0
        self.public_host = internet.attach_host(self)
        self.configure_interfaces("link add name lan up type bridge", "address add 192.168.1.1/24 dev lan")
        flags = "fully-random" if kind == "symmetric" else ""
        self.load_rules(
            _ROUTER_RULES.format(flags=flags, input_verdict="accept" if kind == "unfiltered" else "drop")
        )
        self.set_parameter("ipv4/ip_forward", 1)
        for name in ("udp_timeout", "udp_timeout_stream"):
            self.set_parameter(f"netfilter/nf_conntrack_{name}", MAPPING_TIMEOUT_S)

    def add_host(self):
        host = Namespace(self._stack)
        self._host_count += 1
        self.configure_interfaces(
            f"link add name port{self._host_count} up master lan type veth peer name eth0 netns {host.pid}"
        )
        host.configure_interfaces(
            f"address add 192.168.1.{1 + self._host_count}/24 dev eth0",
            "link set eth0 up",
            "route add default via 192.168.1.1",
        )
        return host

    def add_ipv6(self, host, kind):
        """Give the only `host` IPv6, and return its address. See `VirtualHomes` for `kind`."""
        _, subnet = self._internet.add_ipv6(self, self.public_host)
        self.set_parameter("ipv6/conf/all/forwarding", 1)
        self.configure_interfaces(f"address add {subnet}::1/64 dev lan nodad")
        host.configure_interfaces(
            f"address add {subnet}::2/64 dev eth0 nodad", f"route add ::/0 via {subnet}::1"
        )
        if kind != "open":
            self.load_rules(_IPV6_FIREWALL_RULES)
        if kind == "only":
            host.configure_interfaces("address delete 192.168.1.2/24 dev eth0")
        return f"{subnet}::2"

    def forward_port(self, port):
        """Forward `port` to the first host, or no port if it is None."""
        self.load_rules("flush chain ip router prerouting")
        if port is not None:
            self.load_rules(
                f'add rule ip router prerouting iifname "wan" udp dport {port} dnat to 192.168.1.2'
            )

    def change_address(self):
        """Removing the interface also makes the kernel drop the mappings that used it."""
        self.configure_interfaces("link delete wan")
        self.public_host = self._internet.attach_host(self)
