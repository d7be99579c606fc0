"""The `[join]` table of `network.toml`."""

import re
from pathlib import Path
from typing import Annotated

import msgspec

from quakemesh.catalog.config import TlsConfig

Latitude = Annotated[float, msgspec.Meta(ge=-90, le=90)]
Longitude = Annotated[float, msgspec.Meta(ge=-180, le=180)]

_ORIGIN_PATTERN = re.compile(r"https?://[\w.-]+(:\d+)?(?=/|$)", re.ASCII)


class JoinConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The page accepts positions within `radius_km` of `latitude` and `longitude`, which are public."""

    url: str
    """How hosts reach the page."""
    latitude: Latitude
    longitude: Longitude
    copy_directory: Path
    """On another disk than the registry. An application is confirmed only when it is stored in both."""
    radius_km: Annotated[float, msgspec.Meta(gt=0, le=2000)] = 50.0
    is_open: bool = True
    client_applications_per_hour: Annotated[int, msgspec.Meta(ge=1)] = 30
    map_file: Path | None = None
    tile_url: str | None = None
    tile_attribution: str = ""
    tls: TlsConfig | None = None

    def __post_init__(self) -> None:
        if not (_ORIGIN_PATTERN.match(self.url) and self.url.rstrip("/").endswith("/join")):
            raise ValueError(f"url is {self.url!r}; expected one such as https://quake.example.org:8444/join")
        if self.tile_url is not None and not (
            self.tile_origin and all(name in self.tile_url for name in ("{z}", "{x}", "{y}"))
        ):
            raise ValueError(
                f"tile_url is {self.tile_url!r}; expected one such as https://HOST/{{z}}/{{x}}/{{y}}.png"
            )

    @property
    def tile_origin(self) -> str:
        match = _ORIGIN_PATTERN.match(self.tile_url or "")
        return match[0] if match else ""
