"""The file from which a node enrolls itself. `deploy/first-boot.sh` looks for it on the boot partition."""

from collections.abc import Iterator, Mapping

import msgspec

from quakemesh.administration.join.config import JoinConfig
from quakemesh.administration.registry import Registry
from quakemesh.administration.starter_files import fill_template

BOOT_FILE_NAME = "quakemesh-join.toml"
CODE_PLACEHOLDER = "ENROLLMENT-CODE"
HOST_COLUMNS = ("name", "contact", "link")


class BootFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    registrar_url: str
    code: str


def format_boot_file(registrar_url: str) -> str:
    """The page replaces `CODE_PLACEHOLDER` with its link's fragment, which a browser does not send."""
    return fill_template(BOOT_FILE_NAME, registrar_url=registrar_url, code=CODE_PLACEHOLDER)


def list_host_cells(
    registry: Registry, config: JoinConfig, codes: Mapping[str, str]
) -> Iterator[tuple[str, str, str]]:
    """Yield the `HOST_COLUMNS` of each member in `codes`."""
    for node_id, code in codes.items():
        entry, application = registry.find_by_id(node_id), registry.applications.find_by_id(node_id)
        link = "" if entry and entry.is_gateway else f"{config.url.rstrip('/')}/#{code}"
        if application is None:
            yield "", "", link
        else:
            yield application.submission.name, application.submission.contact, link
