"""The gateway's TOML file."""

from pathlib import Path
from typing import Annotated

import msgspec

from quakemesh.node.alarm import DEFAULT_ALARM_INTENSITY, Intensity
from quakemesh.node.endpoint import MeshConfig

HttpUrl = Annotated[str, msgspec.Meta(pattern=r"\Ahttps?://[^\s/]\S*\Z")]


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The options common to all tables of the file."""


class UpstreamConfig(Table, frozen=True):
    """Other gateways to take alerts from. All of `urls` are held at once."""

    urls: Annotated[tuple[HttpUrl, ...], msgspec.Meta(min_length=1)]
    network_key: str


class TlsConfig(Table, frozen=True):
    certificate_file: Path
    key_file: Path


class PageConfig(Table, frozen=True):
    """The resident's page shows a silent notice from `notice_intensity` and sounds from `alarm_intensity`."""

    notice_intensity: Intensity = 2.0
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    backup_urls: tuple[HttpUrl, ...] = ()


class GatewayConfig(Table, frozen=True):
    """Exactly one of `mesh` and `upstream` is the source of alerts.

    Without `worker_count`, `run_gateway` serves in the calling process and the command uses every core.
    """

    mesh: MeshConfig | None = None
    host: str = "127.0.0.1"
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 8470
    upstream: UpstreamConfig | None = None
    tls: TlsConfig | None = None
    worker_count: Annotated[int, msgspec.Meta(ge=1, le=1024)] | None = None
    worker_connection_count_max: Annotated[int, msgspec.Meta(ge=1)] = 100_000
    page: PageConfig = PageConfig()

    def __post_init__(self) -> None:
        if (self.mesh is None) == (self.upstream is None):
            raise ValueError("expected exactly one of the tables [mesh] and [upstream]")
