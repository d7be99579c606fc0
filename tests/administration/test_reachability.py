"""The registrar's port probes and address reports, and the file of peer addresses, on loopback."""

import asyncio
import contextlib
import socket
import urllib.error
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.administration.reachability import apply_address_report, select_public_host
from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import VerificationError
from quakemesh.http.client import send_request
from quakemesh.member import reachability_monitor
from quakemesh.member.address_store import read_peer_addresses
from quakemesh.member.port_probe import is_opened_by_outbound_traffic
from quakemesh.protocol.keys import read_signing_key
from quakemesh.protocol.reachability import (
    ADDRESS_REPORT_PATH,
    PORT_PROBE_PATH,
    AddressReport,
    PortProbeRequest,
    decode_address_report,
    encode_address_report,
)
from support.administration.organizer import run_server
from support.ports import find_free_port
from support.protocol.signing import build_members, derive_key, sign_roster

IPV6_ADDRESS = ("2001:2::1", 20_000)
NEW_ADDRESS = ("127.0.0.1", 9001)


@pytest.fixture
async def registrar_url(organizer):
    url = organizer.network.settings.registrar.url
    async with run_server(run_registrar(organizer.network), url):
        yield url


async def enroll_member(organizer, node_id, port):
    await organizer.enroll_machine(node_id, organizer.invite_member(node_id), "--port", port)
    return read_signing_key(organizer.root / node_id / "member.key")


def read_record(organizer, node_id):
    with organizer.network.open_registry("test") as registry:
        entry = registry.find_by_id(node_id)
    return entry.address, entry.is_reachable


async def test_enrollment_records_whether_the_probe_arrived_and_a_report_corrects_it(
    organizer, registrar_url
):
    open_port, occupied_port = find_free_port(), find_free_port()
    await enroll_member(organizer, "home-0", open_port)
    with socket.socket(type=socket.SOCK_DGRAM) as other_socket:
        other_socket.bind(("127.0.0.1", occupied_port))
        key = await enroll_member(organizer, "home-1", occupied_port)
    assert read_record(organizer, "home-0") == (("127.0.0.1", open_port), True)
    assert read_record(organizer, "home-1") == (("127.0.0.1", occupied_port), False)
    report = encode_address_report(key, NEW_ADDRESS, True)
    await asyncio.to_thread(send_request, registrar_url + ADDRESS_REPORT_PATH, report)
    assert read_record(organizer, "home-1") == (NEW_ADDRESS, True)


async def test_invalid_requests_are_refused_with_their_cause(organizer, registrar_url):
    port = find_free_port()
    key, revoked_key = [await enroll_member(organizer, node_id, port) for node_id in ("home-0", "home-1")]
    organizer.run_command("revoke", "home-1")
    organizer.run_command("add-gateway", "gateway", f"127.0.0.1:{port}")
    gateway_key = await enroll_member(organizer, "gateway", port)
    report = encode_address_report(key, NEW_ADDRESS, False)
    for path, body, expected_reason in (
        (PORT_PROBE_PATH, b"", "malformed"),
        (PORT_PROBE_PATH, msgspec.msgpack.encode(PortProbeRequest(bytes(8), (port,) * 3)), "malformed"),
        (ADDRESS_REPORT_PATH, report[:-1], "malformed"),
        (ADDRESS_REPORT_PATH, report[:-64] + bytes(64), "signature"),
        (ADDRESS_REPORT_PATH, encode_address_report(key, ("127.0.0.9", port), True), "came from 127.0.0.1"),
        *(
            (ADDRESS_REPORT_PATH, encode_address_report(other_key, NEW_ADDRESS, True), "active sensor node")
            for other_key in (revoked_key, gateway_key, SigningKey.generate())
        ),
    ):
        with pytest.raises(urllib.error.HTTPError, match=f"403.*{expected_reason}"):
            await asyncio.to_thread(send_request, registrar_url + path, body)
    assert read_record(organizer, "home-0") == (("127.0.0.1", port), True)


@pytest.mark.parametrize(
    ("address", "is_reachable", "is_secondary", "expected"),
    [
        (IPV6_ADDRESS, True, True, (NEW_ADDRESS, True, IPV6_ADDRESS)),
        (IPV6_ADDRESS, False, True, (NEW_ADDRESS, True, None)),
        (IPV6_ADDRESS, False, False, (IPV6_ADDRESS, False, None)),
        (NEW_ADDRESS, False, False, (NEW_ADDRESS, False, None)),
        (IPV6_ADDRESS, True, False, None),
        (NEW_ADDRESS, True, True, None),
    ],
)
async def test_report_of_a_member_with_two_addresses(
    organizer, registrar_url, address, is_reachable, is_secondary, expected
):
    public_key = bytes((await enroll_member(organizer, "home-0", find_free_port())).verify_key)
    with organizer.network.open_registry("test") as registry:
        entry = registry.find_by_id("home-0")
        registry.save_entry(
            replace(entry, address=NEW_ADDRESS, is_reachable=True, ipv6_address=("2001:2::2", 1))
        )
        report = AddressReport(
            public_key, address, is_reachable, is_secondary, registry.get_published_version()
        )
        if expected is None:
            with pytest.raises(VerificationError, match="needs an IPv4 address"):
                apply_address_report(registry, report, address[0])
        else:
            apply_address_report(registry, report, address[0])
            entry = registry.find_by_id("home-0")
            assert (entry.address, entry.is_reachable, entry.ipv6_address) == expected


async def test_withdrawal_of_an_ipv6_address_cannot_be_replayed(organizer, registrar_url):
    key = await enroll_member(organizer, "home-0", find_free_port())
    with organizer.network.open_registry("test") as registry:
        entry = replace(registry.find_by_id("home-0"), is_reachable=True, ipv6_address=IPV6_ADDRESS)
        registry.save_entry(entry)
        version = registry.get_published_version()
        withdrawal = decode_address_report(encode_address_report(key, IPV6_ADDRESS, False, True, version))
        apply_address_report(registry, withdrawal, None)
        assert registry.find_by_id("home-0").ipv6_address is None
        registry.record_publication(version + 1, bytes(32))
        registry.save_entry(entry)
        with pytest.raises(VerificationError, match=f"roster_version {version}, "):
            apply_address_report(registry, withdrawal, "127.0.0.9")
        assert registry.find_by_id("home-0").ipv6_address == IPV6_ADDRESS


@pytest.mark.parametrize(("outage_s", "report_count"), [(60, 0), (700, 1)])
def test_node_counts_as_ipv6_only_after_a_long_outage_of_ipv4(outage_s, report_count, monkeypatch):
    clock, send_request = Mock(), Mock()
    monkeypatch.setattr(reachability_monitor, "time", clock)
    monkeypatch.setattr(reachability_monitor, "send_request", send_request)
    monkeypatch.setattr(reachability_monitor, "find_source_hosts", lambda _: (None, IPV6_ADDRESS[0]))
    node = Mock(roster=sign_roster(build_members()), node_index=0, key=derive_key(0))
    monitor = reachability_monitor.ReachabilityMonitor(node)
    for clock.monotonic.return_value in (0, outage_s):
        with contextlib.suppress(OSError):
            monitor.check_record("http://server.test", IPV6_ADDRESS[1])
    addresses = [decode_address_report(call.args[1]).address for call in send_request.call_args_list]
    assert addresses == [IPV6_ADDRESS] * report_count


async def test_control_probe_detects_a_path_that_does_not_filter_by_port(registrar_url):
    assert await asyncio.to_thread(is_opened_by_outbound_traffic, registrar_url)


# Only parsed, never contacted. This deprecated anycast prefix (RFC 7526) is classed as global.
@pytest.mark.parametrize(
    ("source_host", "server_host", "is_usable"),
    [
        ("192.88.99.2", "192.88.99.1", True),
        ("192.168.1.2", "192.168.1.1", True),
        ("192.168.1.2", "192.88.99.1", False),
        ("127.0.0.1", "192.88.99.1", False),
        ("::1", "127.0.0.1", False),
        ("2001:2::1", "192.88.99.1", True),
        ("fd00::1", "192.88.99.1", False),
    ],
)
def test_private_source_is_no_seed_address_in_a_public_network(source_host, server_host, is_usable):
    assert select_public_host(source_host, [server_host]) == (source_host if is_usable else None)


@pytest.mark.parametrize(
    "content",
    [b"", b"\xff\x00", b'{"1": ["127.0', b'{"1": ["host.invalid", 9]}', b'{"-1": ["127.0.0.1", 9]}'],
)
def test_damaged_peers_file_is_reported_and_ignored(tmp_path, caplog, content):
    path = tmp_path / "member.peers.json"
    path.write_bytes(content)
    assert read_peer_addresses(path) == {}
    assert str(path) in caplog.text


@pytest.mark.parametrize(("host", "is_recorded"), [("192.168.1.2", False), ("9.9.9.10", True)])
def test_private_address_does_not_replace_a_public_one(organizer, host, is_recorded):
    organizer.register_members("home-0")
    organizer.run_command("set-address", "home-0", "9.9.9.9:20000")
    with organizer.network.open_registry() as registry:
        report = AddressReport(registry.find_by_id("home-0").public_key, (host, 20000), True)
        apply_address_report(registry, report, host)
        assert registry.find_by_id("home-0").address == (host if is_recorded else "9.9.9.9", 20000)
