"""Other messages overtake the reports that wait at a busy member."""

from quakemesh.mesh.transport.inbox import DATAGRAM_COUNT_MAX, Inbox
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Ping, Summary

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
