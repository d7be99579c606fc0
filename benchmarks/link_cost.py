"""CPU time of the link layer, for both ends together: a first datagram to a peer, and a later one."""

import random
import time
from collections import Counter

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.transport.links import Links
from quakemesh.protocol.messages import Ping
from support.protocol.signing import build_members, derive_key, sign_roster

PEER_COUNT = 500
ROUND_COUNT = 50


def main():
    roster = sign_roster(build_members(PEER_COUNT + 1))
    sender, *receivers = (
        Links(roster, index, derive_key(index), Clock(), random.Random(index), Counter())
        for index in range(len(roster))
    )
    source, ping, times_us = roster.get_address(0), Ping(), []
    for _ in range(ROUND_COUNT):
        start_time = time.process_time()
        for peer, receiver in enumerate(receivers, start=1):
            sender.send_message(peer, ping, needs_ack=True)
            assert receiver.receive_datagram(sender.table.outbox.pop().payload, source)
        times_us.append((time.process_time() - start_time) / PEER_COUNT * 1e6)
    print(f"first datagram {times_us[0]:.0f} µs; later ones {sum(times_us[1:]) / (ROUND_COUNT - 1):.1f} µs")
