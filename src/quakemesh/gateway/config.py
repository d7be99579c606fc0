"""The gateway's TOML file."""

import math
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from yarl import URL

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.partners import assign_partners
from quakemesh.gateway.texts import load_locales, validate_language
from quakemesh.member.endpoint import MeshConfig
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY, Intensity

HttpUrl = Annotated[
    str, msgspec.Meta(pattern=r"\Ahttps?://([\w.-]+|\[[0-9a-f:]+\])(:[1-6]?\d{1,4})?(/\S*)?\Z")
]
ServiceOrigin = Annotated[str, msgspec.Meta(pattern=r"\Ahttps?://(\*\.)?[A-Za-z0-9.-]+(:\d+)?/?\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]
Latitude = Annotated[float, msgspec.Meta(ge=-90, le=90)]
Longitude = Annotated[float, msgspec.Meta(ge=-180, le=180)]
MqttTopic = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]+(/[A-Za-z0-9_-]+)*\Z")]

PUSH_FILE_NAME = "push.toml"

_BROWSER_PUSH_SERVICES = (
    "https://fcm.googleapis.com",
    "https://jmt17.google.com",
    "https://updates.push.services.mozilla.com",
    "https://web.push.apple.com",
    "https://*.push.apple.com",
    "https://*.notify.windows.com",
)


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The options common to all tables of the file."""


class UpstreamConfig(Table, frozen=True):
    """Other gateways to take alerts from. All of `urls` are held at once.

    Without `history_file`, `run_gateway` stores nothing and the command uses a file beside the TOML file.
    """

    urls: Annotated[tuple[HttpUrl, ...], msgspec.Meta(min_length=1)]
    network_key: str
    history_file: Path | None = None


class TlsConfig(Table, frozen=True):
    certificate_file: Path
    key_file: Path


class DomainConfig(Table, frozen=True):
    """Gateways that one failure can stop together, such as those of one site."""

    name: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{1,32}\Z")]
    urls: Annotated[tuple[HttpUrl, ...], msgspec.Meta(min_length=1)]


class PageConfig(Table, frozen=True):
    """The resident's page shows a silent notice from `notice_intensity` and sounds from `alarm_intensity`."""

    notice_intensity: Intensity = 2.0
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    backup_urls: tuple[HttpUrl, ...] = ()
    domain: Annotated[tuple[DomainConfig, ...], msgspec.Meta(max_length=8)] = ()
    gateway_url: HttpUrl | None = None
    """This gateway's URL in `domain`. Without it, every listed gateway is a partner."""

    def __post_init__(self) -> None:
        if self.domain and self.backup_urls:
            raise ValueError("expected either backup_urls or [[page.domain]] tables, not both")
        urls = {url.rstrip("/") for url in self.peer_urls}
        if len({item.name for item in self.domain}) < len(self.domain):
            raise ValueError("[[page.domain]]: expected a different name in each table")
        if self.domain and len(urls) < len(self.peer_urls):
            raise ValueError("[[page.domain]]: expected each URL only once")
        if self.gateway_url is not None and (self.backup_urls or self.gateway_url.rstrip("/") not in urls):
            raise ValueError(f"page.gateway_url: {self.gateway_url} is in no [[page.domain]] table")

    @property
    def peer_urls(self) -> tuple[str, ...]:
        return (*self.backup_urls, *(url for item in self.domain for url in item.urls))

    def list_partner_urls(self) -> list[str]:
        """Return the gateways whose pages have their backups here."""
        domains = [[url.rstrip("/") for url in domain.urls] for domain in self.domain]
        if self.gateway_url is None or len(domains) == 1:
            return [url for urls in domains for url in urls]
        own_url = self.gateway_url.rstrip("/")
        return [url for url, partners in assign_partners(domains).items() if own_url in partners]


class SilentTestConfig(Table, frozen=True):
    """`urls` are tested besides the gateway's own port: its public URL, and gateways chained to it."""

    interval_s: Annotated[float, msgspec.Meta(ge=1, le=86_400)] = 60.0
    urls: tuple[HttpUrl, ...] = ()


class OutputConfig(Table, frozen=True, kw_only=True):
    notifies_operator: bool = False


class WebhookConfig(OutputConfig, frozen=True):
    """`secret` is at least 24 bytes in base64, with an optional `whsec_` prefix."""

    url: HttpUrl
    secret: Annotated[
        str, msgspec.Meta(pattern=r"\A(whsec_)?([A-Za-z0-9+/]{4}){8,}([A-Za-z0-9+/]{2,3}=*)?\Z")
    ]
    format: Literal["json", "cap"] = "json"
    is_concurrent: bool = False
    """Lets each live version start at once, beside unanswered requests. It is off because they would queue at
    a receiver that handles one at a time (journal/bugs/stalled-webhook-request.md)."""

    def __post_init__(self) -> None:
        if self.notifies_operator and self.format != "json":
            raise ValueError('notifies_operator needs format = "json"')


class NtfyConfig(OutputConfig, frozen=True):
    """`url` includes the topic, whose readers are near `latitude` and `longitude`."""

    url: HttpUrl
    latitude: Latitude
    longitude: Longitude
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    language: str = "en"
    token: str | None = None

    def __post_init__(self) -> None:
        validate_language(self.language)

    @property
    def topic_url(self) -> URL:
        url = URL(self.url)
        return url.with_path(url.path.rstrip("/"), keep_query=True)


class NtfyAreasConfig(Table, frozen=True):
    """One topic for each covered area and each of `languages`, on the server at `url`."""

    url: Annotated[str, msgspec.Meta(pattern=r"\Ahttps?://[\w.-]+(:[1-6]?\d{1,4})?/?\Z")]
    token: str | None = None
    topic_prefix: Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9_-]{1,32}\Z")] = "quake"
    languages: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)] = tuple(load_locales())
    daily_test_count_max: Annotated[int, msgspec.Meta(ge=0)] = 100
    """For all workers together. Each test alarm uses the quota at ntfy.sh that iPhones' real alarms need."""
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY

    def __post_init__(self) -> None:
        for language in self.languages:
            validate_language(language)

    def build_topic(
        self, suffix: str, language: str = "en", center: tuple[float, float] = (0, 0)
    ) -> NtfyConfig:
        url = f"{self.url.rstrip('/')}/{self.topic_prefix}-{suffix}"
        return NtfyConfig(url, *center, self.alarm_intensity, language, self.token)


class MqttConfig(OutputConfig, frozen=True):
    """`port` defaults to 1883, or 8883 with `tls`."""

    host: str
    latitude: Latitude
    longitude: Longitude
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    port: Port | None = None
    tls: bool = False
    username: str | None = None
    password: str | None = None
    topic: MqttTopic = "quakemesh"
    discovery_prefix: MqttTopic = "homeassistant"


class PushConfig(Table, frozen=True):
    """The gateway runs one sender process for each of `shard_indexes`, by default all of them.

    An endpoint must be at one of `service_origins`, in which `*` stands for one label of a host name.
    """

    key_file: Path
    contact: Annotated[str, msgspec.Meta(pattern=r"\A(mailto:|https://)\S+\Z")]
    catalog_url: HttpUrl
    catalog_token: str = ""
    """The catalog's `gateway_token`, which only a chained gateway needs."""
    alarm_intensity: Intensity = DEFAULT_ALARM_INTENSITY
    shard_count: Annotated[int, msgspec.Meta(ge=1, le=1024)] = 1
    shard_indexes: tuple[int, ...] | None = None
    is_shared: bool = False
    """The gateways of `[[page.domain]]` divide the subscriptions, so all of them must set it."""
    refresh_interval_s: Annotated[float, msgspec.Meta(gt=0)] = 5.0
    """A sender also refreshes at each live alert, so this matters only if the catalog is down by then."""
    service_origins: tuple[ServiceOrigin, ...] = _BROWSER_PUSH_SERVICES
    priority_codes: tuple[Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9-]{12,64}\Z")], ...] = ()
    """A resident who subscribes with one of them gets each message before those who did not."""
    mesh: MeshConfig | None = None
    """The gateway's own table, which `read_gateway_config` adds. Its key replaces `catalog_token`."""

    def __post_init__(self) -> None:
        if not set(self.shard_indexes or ()) <= set(range(self.shard_count)):
            raise ValueError(f"shard_indexes: expected values from 0 to {self.shard_count - 1}")


class GatewayConfig(Table, frozen=True):
    """Exactly one of `mesh` and `upstream` is the source of alerts.

    Without `worker_count`, `run_gateway` serves in the calling process and the command uses every core.
    """

    mesh: MeshConfig | None = None
    host: str = "127.0.0.1"
    port: Port = 8470
    upstream: UpstreamConfig | None = None
    catalog_url: HttpUrl | None = None
    """With `mesh`, the catalog from which new rosters are downloaded."""
    tls: TlsConfig | None = None
    worker_count: Annotated[int, msgspec.Meta(ge=1, le=1024)] | None = None
    worker_connection_count_max: Annotated[int, msgspec.Meta(ge=1)] = 100_000
    writes_per_s_max: Annotated[float, msgspec.Meta(ge=1000)] = math.inf
    """For all workers together. Unlimited by default, because acknowledgements pace the gateway. Set it
    behind a proxy, or a link that drops packets without queueing them (journal/gateway-pacing.md)."""
    page: PageConfig = PageConfig()
    silent_test: SilentTestConfig = SilentTestConfig()
    webhook: tuple[WebhookConfig, ...] = ()
    ntfy: tuple[NtfyConfig, ...] = ()
    ntfy_areas: NtfyAreasConfig | None = None
    mqtt: tuple[MqttConfig, ...] = ()
    push: PushConfig | None = None

    def __post_init__(self) -> None:
        if (self.mesh is None) == (self.upstream is None):
            raise ValueError("expected exactly one of the tables [mesh] and [upstream]")
        if self.push is not None and self.push.is_shared:
            if self.page.gateway_url is None:
                raise ValueError("push.is_shared: expected page.gateway_url and [[page.domain]] tables")
            if (self.push.shard_count, self.push.shard_indexes) != (1, None):
                raise ValueError("push.is_shared: expected neither shard_count nor shard_indexes with it")
        if self.mesh is None and self.silent_test != SilentTestConfig():
            raise ValueError(
                "[silent_test] needs [mesh]; add this gateway to its upstream's silent_test.urls"
            )


def read_gateway_config(path: Path) -> GatewayConfig:
    """Without a `[push]` table, the file that enrollment has written beside `path` applies."""
    config, push_file = read_toml(path, GatewayConfig), path.with_name(PUSH_FILE_NAME)
    if config.push is None and not push_file.exists():
        return config
    push, source = (config.push, path) if config.push else (read_toml(push_file, PushConfig), push_file)
    if config.mesh is None and not push.catalog_token:
        raise InputError(f"{source}: a chained gateway needs the catalog's gateway_token as catalog_token")
    try:
        return msgspec.structs.replace(config, push=msgspec.structs.replace(push, mesh=config.mesh))
    except ValueError as error:
        raise InputError(f"{source}: {error}") from error
