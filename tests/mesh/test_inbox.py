"""Other messages overtake the reports that wait at a busy member."""

import pytest

from quakemesh.mesh.transport.inbox import DATAGRAM_COUNT_MAX, Inbox
from quakemesh.protocol import wire
from quakemesh.protocol.frames import RelayedDatagram
from quakemesh.protocol.messages import Announcement, Ping, Proposal, Role, Summary
from support.protocol.signing import build_alert, build_solution, sign_certificate

SOURCE = ("127.0.0.1", 7460)


def encode_message(counter, message):
    return wire.encode_datagram(bytes(32), wire.Header(1, counter, needs_ack=False), message)


def test_full_queue_of_reports_neither_delays_nor_displaces_another_message():
    inbox = Inbox()
    reports = [encode_message(index, Summary(0, b"", ())) for index in range(DATAGRAM_COUNT_MAX + 5)]
    others = [encode_message(0, Ping()), b"", b"\x02"]
    for payload in (*reports, *others):
        inbox.add_datagram(payload, SOURCE)
    payloads = [inbox.pop_datagram()[0] for _ in range(len(inbox))]
    assert payloads == [*others, *reports[:DATAGRAM_COUNT_MAX]]


def drain_inbox(inbox):
    return [inbox.pop_datagram()[0] for _ in range(len(inbox))]


@pytest.mark.parametrize("is_relayed", [False, True])
def test_full_queue_of_probes_neither_delays_nor_displaces_a_certificate(is_relayed):
    inbox = Inbox()
    results = [inbox.add_datagram(encode_message(0, Ping()), SOURCE) for _ in range(DATAGRAM_COUNT_MAX + 1)]
    payload = encode_message(0, Announcement(Role.MEMBER, sign_certificate(build_alert())))
    if is_relayed:
        payload = wire.encode_frame(bytes(32), 1, 0, RelayedDatagram(payload, is_explicit=False))
    assert inbox.add_datagram(payload, SOURCE) and results[-2:] == [True, False]
    assert drain_inbox(inbox)[0] == payload


def test_flood_of_probes_starves_neither_proposals_nor_summaries():
    inbox = Inbox()
    proposal = encode_message(0, Proposal(1, 0, build_solution(), b"", ()))
    summary = encode_message(0, Summary(0, b"", ()))
    for payload in (*[encode_message(0, Ping())] * DATAGRAM_COUNT_MAX, summary, proposal):
        inbox.add_datagram(payload, SOURCE)
    payloads = drain_inbox(inbox)
    assert payloads.index(proposal) < payloads.index(summary) < 20
