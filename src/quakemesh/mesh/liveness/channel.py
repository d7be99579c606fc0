"""Acknowledged delivery. Every acknowledgement and every miss is evidence for the failure detector."""

import math
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field, replace

from quakemesh.mesh.liveness.announcement_backlog import AnnouncementBacklog
from quakemesh.mesh.liveness.connectivity import LinkMode
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import ATTEMPT_COUNT, ATTEMPT_INTERVAL_S
from quakemesh.mesh.liveness.policy import FailoverPolicy
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.links import PEER_COUNT_MAX, Links
from quakemesh.mesh.transport.uplink import IDLE_QUEUE_S_MAX, Burst
from quakemesh.protocol.epoch_chain import EpochId, compute_epoch_id
from quakemesh.protocol.messages import Ack, Announcement, Heartbeat, Message, Ping, Proposal, Role, Summary
from quakemesh.protocol.roster import Address

# Transmissions that are due within this time share one scan.
_SCAN_TOLERANCE_S = 0.008
_ATTEMPT_COUNT_MAX = 12
_TRANSMISSION_COUNT_MAX = 32
_PING = Ping()


@dataclass(slots=True)
class _Transmission:
    key: Hashable
    message: Message
    sent_time: float
    departure_time: float
    """When the datagram leaves a slow uplink, plus a relay's extra round trip. Timeouts count from here."""
    burst: Burst = (0.0, 0)
    attempt: int = 1
    is_deferred: bool = False
    """It has been missed, and was not retransmitted."""
    is_withheld: bool = False
    """A probe was sent in its place, and any acknowledgement releases it."""
    successor: Message | None = None
    """A newer message with the same key."""


@dataclass(slots=True)
class _Path:
    relay: int | None = None
    has_left_relay: bool = False
    """A direct acknowledgement has replaced an earlier `relay`."""
    peer_epoch: EpochId | None = None
    peer_lacks_majority: bool = False
    is_pipelined: bool = False
    """The last two attempts of the present timeout were sent early, as probes."""
    transmissions: dict[int, _Transmission] = field(default_factory=dict)
    """The recent unacknowledged datagrams, by counter."""


class Channel:
    """Messages to the node itself go to `loopback`.

    If a peer answers only an indirect probe, messages take that relay too, until a direct one is
    acknowledged again.
    """

    def __init__(
        self, member: LocalMember, links: Links, scheduler: Scheduler, detector: FailureDetector
    ) -> None:
        self._member = member
        self._links = links
        self.uplink = links.uplink
        self._clock = scheduler.clock
        self._scheduler = scheduler
        self._detector = detector
        self.policy = FailoverPolicy(member, detector)
        self._pending: dict[int, dict[Hashable, _Transmission]] = {}
        self._paths: OrderedDict[int, _Path] = OrderedDict()
        self._backlog = AnnouncementBacklog(member, scheduler, links.uplink, self._release_announcement)
        self._scan_timer = scheduler.create_timer(self._scan_pending)
        # Two transmissions then remain for the other paths to a peer.
        links.get_path_timeout_s = lambda peer: (
            detector.get_timeout_s(peer) / ATTEMPT_COUNT + ATTEMPT_INTERVAL_S / 2
        )
        self._stamped: tuple[Announcement, float, Announcement] | None = None
        self.loopback: deque[Message] = deque()
        self.stamp_announcement: Callable[[Announcement], Announcement] = lambda announcement: announcement
        """Returns the form in which an announcement is transmitted now."""
        self.get_event_digest: Callable[[], int | None] = lambda: None
        self.on_peer_digest: Callable[[int], None] = lambda event_digest: None
        self.on_different_digest: Callable[[int], None] = lambda peer: None
        """Called when any acknowledgement shows that a peer holds events, and not the same as this node."""
        self.on_announced: Callable[[int, Announcement], None] = lambda peer, announcement: None
        """Called when a peer has acknowledged an announcement."""
        self.on_received: Callable[[int, float], None] = lambda peer, outage_s: None
        """Called after each datagram, with the time for which its sender had been suspected."""
        self.on_roster_version: Callable[[int, int], None] = lambda peer, roster_version: None
        self.on_peer_epoch: Callable[[int, EpochId], None] = lambda peer, epoch_id: None
        self.on_relayed: Callable[[int], None] = lambda relay: None
        self.on_missed: Callable[[int, int], None] = lambda peer, miss_count: None

    def send(self, peer: int, message: Message) -> None:
        """Send `message` once, without acknowledgement."""
        if peer == self._member.node_index:
            self.loopback.append(message)
        elif not (isinstance(message, Announcement) and self._backlog.try_hold(peer, None, message)):
            self._send_once(peer, message)

    def send_reliably(self, peer: int, key: Hashable, message: Message) -> None:
        """Retransmit `message` until it is acknowledged, times out, or another has the same `key`."""
        if peer == self._member.node_index:
            self.loopback.append(message)
        elif not (isinstance(message, Announcement) and self._backlog.try_hold(peer, key, message)):
            self._start_transmission(peer, key, message)

    def broadcast(self, peers: Iterable[int], key: Hashable, message: Message) -> None:
        """Send reliably to all `peers`. Those that answer come first, in case this process fails midway."""
        for peer in sorted(peers, key=self._detector.is_overdue):
            self.send_reliably(peer, key, message)

    def send_probe(self, peer: int) -> None:
        self.send_reliably(peer, Ping, _PING)

    def send_single_probe(self, peer: int, relay: int | None = None) -> None:
        """Send a probe whose answer counts, but whose loss does not.

        Where relays also carry the traffic of homes behind NAT, an indirect one takes only idle uplinks.
        """
        now = self._clock.monotonic
        is_redundant = relay is not None and self._links.table.relay_assignment.is_needed
        probe = _Transmission(Ping, _PING, now, now)
        self._send_datagram(peer, self._get_path(peer), probe, relay, is_redundant)

    def get_departure_time(self) -> float:
        """Return when the queues on slow uplinks will have passed a request of now, or its answer."""
        return self._clock.monotonic + max(self.uplink.queue_s, self._detector.health.peer_queue_s)

    def get_sent_time(self, peer: int) -> float:
        return self._clock.monotonic if peer == self._member.node_index else self._links.get_sent_time(peer)

    def has_relay(self, peer: int) -> bool:
        return self._get_path(peer).relay is not None

    def get_peer_epoch(self, peer: int) -> EpochId | None:
        """Return the `epoch` of the latest acknowledgement from `peer`."""
        return self._get_path(peer).peer_epoch

    def lacks_majority(self, peer: int) -> bool:
        """Return `lacks_majority` of the latest acknowledgement from `peer`."""
        return self._get_path(peer).peer_lacks_majority

    def penalize_peer(self, peer: int) -> None:
        self._links.penalize_peer(peer)

    def receive_datagram(self, payload: bytes, source: Address) -> tuple[int, Message] | None:
        """Return the sender and message, or None if the datagram was dropped or needs no more handling."""
        if (received := self._links.receive_datagram(payload, source)) is None:
            return None
        header, message = received
        peer, relay = header.sender, self._links.received_via
        outage_s = self._detector.get_outage_s(peer) if peer in self._detector.suspects else 0.0
        self._detector.record_datagram(peer)
        if relay is not None:
            self.on_relayed(relay)
        if isinstance(message, Ack):
            self.on_roster_version(peer, message.roster_version)
            self._handle_ack(peer, message, source)
        else:
            if header.needs_ack:
                self._send_ack(peer, header.counter)
            if relay is not None and self._needs_senders_relay(peer):
                # Otherwise `peer` would get acknowledgements, but no replies.
                self._get_path(peer).relay = relay
        self.on_received(peer, outage_s)
        return None if isinstance(message, (Ack, Ping)) else (peer, message)

    def _send_once(self, peer: int, message: Message) -> None:
        message = self._stamp_message(message)
        self._links.send_message(peer, message, needs_ack=False)
        # A full uplink also leads to a relay, and copies of bulk traffic would keep it full.
        path = self._paths.get(peer)
        if path is not None and path.relay is not None and not self._links.is_heard_directly(peer):
            self._links.send_message(peer, message, needs_ack=False, via=path.relay)

    def _start_transmission(self, peer: int, key: Hashable, message: Message) -> None:
        if pending := self._pending.setdefault(peer, {}).get(key):
            # The newer message waits for the acknowledgement or the retransmission, which paces a slow peer.
            pending.successor = message
        else:
            self._transmit(peer, key, message)

    def _release_announcement(self, peer: int, key: Hashable | None, announcement: Announcement) -> None:
        if key is None:
            self._send_once(peer, announcement)
        else:
            self._start_transmission(peer, key, announcement)

    def _stamp_message(self, message: Message) -> Message:
        if not isinstance(message, Announcement):
            return message
        # The copies for a whole cell are sent at one time.
        if (
            self._stamped is None
            or self._stamped[0] is not message
            or self._stamped[1] != self._clock.monotonic
        ):
            self._stamped = message, self._clock.monotonic, self.stamp_announcement(message)
        return self._stamped[2]

    def _get_path(self, peer: int) -> _Path:
        if (path := self._paths.get(peer)) is None:
            path = self._paths[peer] = _Path()
            if len(self._paths) > PEER_COUNT_MAX:
                self._paths.popitem(last=False)
        self._paths.move_to_end(peer)
        return path

    def _needs_senders_relay(self, peer: int) -> bool:
        """Two peers whose link works again must not keep adopting the relay from each other's copies."""
        path = self._get_path(peer)
        is_link_restored = path.has_left_relay and self._links.is_heard_directly(peer)
        return self._detector.is_overdue(peer) or (path.relay is None and not is_link_restored)

    def _send_ack(self, peer: int, counter: int) -> None:
        health = self._detector.health
        backlog_ms, interval_ms = math.ceil(health.backlog_s * 1000), round(health.summary_interval_s * 1000)
        wall_time_ms = round(self._clock.host_wall * 1000)
        epoch, roster_version = self._member.chain.current, self._member.roster.version
        ack = Ack(
            counter,
            wall_time_ms,
            backlog_ms,
            interval_ms,
            roster_version,
            compute_epoch_id(epoch),
            self._member.node_index in epoch.members and self._detector.has_lacked_majority(epoch),
            self.get_event_digest(),
        )
        self._links.send_message(peer, ack, needs_ack=False, via=self._links.received_via)

    def _transmit(self, peer: int, key: Hashable, message: Message, attempt: int = 1) -> None:
        departure_time, path = self.get_departure_time(), self._get_path(peer)
        if self._links.is_relayed(peer):
            departure_time += self._detector.health.base_round_trip_s
        transmission = _Transmission(
            key, message, self._clock.monotonic, departure_time, self.uplink.get_burst(), attempt
        )
        self._pending[peer][key] = transmission
        self._detector.record_request(peer, departure_time)
        self._scan_timer.start(ATTEMPT_INTERVAL_S)
        if self._needs_probe_first(peer, message, attempt):
            transmission.is_withheld = True
            transmission = _Transmission(Ping, _PING, transmission.sent_time, departure_time)
        self._send_datagram(peer, path, transmission)
        if path.relay is not None:
            self._send_datagram(peer, path, transmission, path.relay, self._links.is_heard_directly(peer))

    def _needs_probe_first(self, peer: int, message: Message, attempt: int) -> bool:
        """In a partition, long messages for unreachable peers would fill a slow uplink."""
        is_long = isinstance(message, (Announcement, Proposal, Summary))
        if not is_long or self.uplink.queue_s <= IDLE_QUEUE_S_MAX:
            return False
        if attempt == 1 and isinstance(message, Announcement) and message.role is Role.MEMBER:
            # A member that can receive but not send is still warned.
            return False
        # The first copy's answer probably waits behind the peer's own copies, and precedes the probe's.
        return not self._detector.is_answering(peer) or (attempt > 1 and isinstance(message, Announcement))

    def _send_datagram(
        self,
        peer: int,
        path: _Path,
        transmission: _Transmission,
        relay: int | None = None,
        is_redundant: bool = False,
    ) -> None:
        counter = self._links.send_message(
            peer, self._stamp_message(transmission.message), True, relay, is_redundant
        )
        if counter is not None:
            path.transmissions[counter] = transmission
            if len(path.transmissions) > _TRANSMISSION_COUNT_MAX:
                del path.transmissions[next(iter(path.transmissions))]

    def _handle_ack(self, peer: int, ack: Ack, source: Address) -> None:
        path = self._get_path(peer)
        if (transmission := path.transmissions.pop(ack.counter, None)) is None:
            return
        message, sent_time = transmission.message, transmission.sent_time
        self.uplink.confirm_burst(transmission.burst)
        self._backlog.schedule_release()
        path.peer_epoch, path.peer_lacks_majority = ack.epoch, ack.lacks_majority
        if self._links.received_via is None:
            path.has_left_relay |= path.relay is not None
            path.relay = None
            self._links.confirm_address(peer, source)
            self._detector.record_round_trip(peer, sent_time, ack)
            # An answer that has waited through a pause would make the clock slow by half of it.
            if isinstance(message, Heartbeat) and not self._detector.health.has_paused_since(sent_time):
                # This node chooses who gets heartbeats, so no group of peers can volunteer to set its clock.
                self._clock.add_sample(peer, ack.wall_time_ms / 1000, self._clock.monotonic - sent_time)
        elif not self._detector.has_answered_since(peer, sent_time):
            path.relay = self._links.received_via
        if self._detector.is_ack_stale(peer, sent_time):
            return
        self._detector.record_ack(
            peer, sent_time, isinstance(message, Ping), self._links.received_via is None
        )
        if peer in self._pending:
            self._complete_transmission(peer, transmission)
        if (
            ack.event_digest is not None
            and isinstance(message, Heartbeat)
            and message.role is not Role.MEMBER
        ):
            self.on_peer_digest(ack.event_digest)
        if ack.event_digest and ack.event_digest != self.get_event_digest():
            self.on_different_digest(peer)
        if isinstance(message, Announcement):
            self.on_announced(peer, message)
        elif ack.epoch is not None and isinstance(message, (Heartbeat, Ping)):
            self.on_peer_epoch(peer, ack.epoch)

    def _complete_transmission(self, peer: int, acknowledged: _Transmission) -> None:
        pending = self._pending[peer]
        for key, transmission in list(pending.items()):
            is_acknowledged = key == acknowledged.key and transmission.message is acknowledged.message
            # If the peer acknowledges only other messages, the path probably drops this one's size.
            if is_acknowledged or transmission.attempt >= _ATTEMPT_COUNT_MAX:
                del pending[key]
                if transmission.successor is not None:
                    self._transmit(peer, key, transmission.successor)
            elif transmission.is_withheld:
                self._transmit(
                    peer, key, transmission.successor or transmission.message, transmission.attempt
                )
            else:
                self._detector.record_request(peer, max(self._clock.monotonic, transmission.departure_time))
        if not pending:
            del self._pending[peer]
        if not self._pending:
            self._scan_timer.cancel()

    def _scan_pending(self) -> None:
        now, delay_s = self._clock.monotonic, math.inf
        for peer, pending in list(self._pending.items()):
            cutoff_time = now - self._detector.get_timeout_s(peer) / ATTEMPT_COUNT
            if missed := [
                item for item in pending.values() if item.departure_time <= cutoff_time + _SCAN_TOLERANCE_S
            ]:
                self._handle_miss(peer, missed)
            if peer in self._pending:
                delay_s = min(delay_s, min(item.departure_time for item in pending.values()) - cutoff_time)
        self._scan_timer.start(max(delay_s, 2 * _SCAN_TOLERANCE_S * self._detector.health.slowdown))

    def _handle_miss(self, peer: int, missed: list[_Transmission]) -> None:
        sent_time = max(transmission.sent_time for transmission in missed)
        if self._detector.may_have_unread_ack(sent_time) or self._awaits_link_check(peer, sent_time):
            return
        miss_count = self._detector.record_miss(peer, sent_time, Ping in self._pending[peer])
        path, now = self._get_path(peer), self._clock.monotonic
        if miss_count == ATTEMPT_COUNT:
            self._discard_pending(peer)
        elif miss_count > 1 and path.is_pipelined:
            departure_time = now - self._detector.health.base_round_trip_s
            for item in missed:
                self._pending[peer][item.key] = replace(item, sent_time=now, departure_time=departure_time)
        else:
            for transmission in missed:
                self._retransmit(peer, transmission)
        if miss_count == 1:
            self._pipeline_attempts(peer, path)
        if miss_count:
            self.on_missed(peer, miss_count)

    def _awaits_link_check(self, peer: int, sent_time: float) -> bool:
        """A pipelined timeout must not end before this node knows whether its own link has failed."""
        detector = self._detector
        return (
            detector.connectivity.link_mode is LinkMode.UNCERTAIN
            and detector.is_overdue(peer)
            and self._get_path(peer).is_pipelined
            and self._clock.monotonic - sent_time < detector.get_timeout_s(peer) / ATTEMPT_COUNT
        )

    def _pipeline_attempts(self, peer: int, path: _Path) -> None:
        detector, miss_time = self._detector, self._clock.monotonic
        path.is_pipelined = self.policy.should_pipeline_attempts(peer)

        def send_probe() -> None:
            # A busy uplink omits them, except where a wrong suspicion would replace the committee.
            is_affordable = self.uplink.is_idle or peer in self._member.chain.current.members
            if is_affordable and not detector.has_answered_since(peer, miss_time):
                now = self._clock.monotonic
                self._send_datagram(peer, path, _Transmission(Ping, _PING, now, now), path.relay)

        for index in range(1, ATTEMPT_COUNT - 1) if path.is_pipelined else ():
            self._scheduler.create_timer(send_probe).start(index * ATTEMPT_INTERVAL_S)

    def _discard_pending(self, peer: int) -> None:
        """A peer that has just returned may have asked for a certificate that has not been sent even once."""
        transmissions = self._pending.pop(peer).values()
        if self._detector.get_silence_s(peer) < self._detector.get_timeout_s(peer):
            for transmission in transmissions:
                if isinstance(transmission.successor, Announcement):
                    self.send_reliably(peer, transmission.key, transmission.successor)

    def _retransmit(self, peer: int, missed: _Transmission) -> None:
        detector, now = self._detector, self._clock.monotonic
        is_first_copy = missed.attempt == 1 and missed.key is not Ping
        is_useful = self.policy.should_retransmit(peer, missed.is_deferred, is_first_copy)
        # No probe is sent to a peer that is awaited, so only this answer can clear a returning suspect.
        has_returned = detector.get_silence_s(peer) < now - missed.sent_time
        if not (is_useful or (has_returned and isinstance(missed.message, Announcement))):
            self._pending[peer][missed.key] = replace(
                missed, sent_time=now, departure_time=now, is_deferred=True
            )
        elif missed.successor is not None:
            self._transmit(peer, missed.key, missed.successor, attempt=2)
        else:
            self._transmit(peer, missed.key, missed.message, missed.attempt + 1)
