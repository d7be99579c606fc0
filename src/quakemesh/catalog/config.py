"""The catalog's configuration file."""

from pathlib import Path
from typing import Annotated

import msgspec


class TlsConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """HTTPS on a second port. Members keep using the plain one, on which their requests are encrypted."""

    certificate_file: Path
    key_file: Path
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 8443


class CatalogConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    network_key: str
    roster_file: Path
    data_directory: Path
    host: str = "127.0.0.1"
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 8480
    operator_token: Annotated[str, msgspec.Meta(min_length=16)] | None = None
    """Accepted in addition to the tokens made by `quakemesh catalog add-operator`."""
    gateway_token: Annotated[str, msgspec.Meta(min_length=16)] | None = None
    """Lets chained gateways, which have no key in the roster, store residents' push subscriptions."""
    database_url: str | None = None
    """A postgresql:// URL. The default is a SQLite file in `data_directory`."""
    offline_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 390.0
    """The console shows a node as offline after this long without an upload. Nodes report every 300 s."""
    waveform_gib_max: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 20.0
    """The space for the samples of recordings, of which each member has an equal share."""
    upload_worker_count: Annotated[int, msgspec.Meta(ge=0, le=64)] | None = None
    """Processes that receive uploads. By default a large network has up to three, if it has the cores."""
    facilities_file: Path | None = None
    """A CSV file of the facilities that the map of shaking ranks. It is read again for each map."""
    tls: TlsConfig | None = None
