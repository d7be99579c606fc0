"""The UDP datacast of a Raspberry Shake 4D: one text datagram per channel, four times a second."""

import asyncio
import contextlib
import re
from functools import partial

from quakemesh.node.sensors.channels import ChannelAligner
from quakemesh.node.sensors.config import RaspberryShakeConfig
from quakemesh.node.sensors.feed import BlockStream, WarningLog, stream_with_reconnect
from quakemesh.seismology.types import SampleBlock

# For example {'ENZ', 1800000000.250, 3580011, 3579870}: the channel, the first sample's time, and counts.
_DATAGRAM = re.compile(rb"\{'(\w{3})', *(\d{1,10}(?:\.\d+)?)((?:, *-?\d{1,10})+) *\}\s*")
_QUEUE_LENGTH_MAX = 256


class _Receiver(asyncio.DatagramProtocol):
    def __init__(self, shake_address: str, warning_log: WarningLog) -> None:
        self.datagrams: asyncio.Queue[bytes] = asyncio.Queue(_QUEUE_LENGTH_MAX)
        self._shake_address = shake_address
        self._warning_log = warning_log

    def datagram_received(self, data: bytes, address: tuple[str, int]) -> None:
        if address[0] != self._shake_address:
            self._warning_log.log_warning(f"ignored a datagram from {address[0]}, which is not shake_address")
            return
        with contextlib.suppress(asyncio.QueueFull):
            self.datagrams.put_nowait(data)


def stream_raspberry_shake(config: RaspberryShakeConfig) -> BlockStream:
    """Binding is retried, because `listen_host` may be assigned only after the node has started."""
    source_name = f"Raspberry Shake {config.shake_address} on UDP port {config.listen_port}"
    connect = partial(_receive_blocks, config, WarningLog(source_name))
    return stream_with_reconnect(source_name, connect, (OSError,))


async def _receive_blocks(config: RaspberryShakeConfig, warning_log: WarningLog) -> BlockStream:
    aligner = ChannelAligner(config.counts_per_m_s2)
    transport, receiver = await asyncio.get_running_loop().create_datagram_endpoint(
        partial(_Receiver, config.shake_address, warning_log),
        local_addr=(config.listen_host, config.listen_port),
    )
    with contextlib.closing(transport):
        while True:
            datagram = await receiver.datagrams.get()
            try:
                blocks = _align_datagram(aligner, datagram, config.sample_rate_hz)
            except ValueError:
                warning_log.log_warning(f"ignored a malformed datagram: {datagram!r}")
                continue
            for block in blocks:
                yield block


def _align_datagram(aligner: ChannelAligner, datagram: bytes, sample_rate_hz: float) -> list[SampleBlock]:
    if (match := _DATAGRAM.fullmatch(datagram)) is None:
        raise ValueError("expected a channel, a time and counts")
    counts = [int(count) for count in match[3].split(b",")[1:]]
    return aligner.add_segment(match[1].decode(), float(match[2]), sample_rate_hz, counts)
