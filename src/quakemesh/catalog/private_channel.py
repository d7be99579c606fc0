"""A token, and what it gives access to, must not cross the internet in clear text."""

from ipaddress import IPv6Address, ip_address

from aiohttp import web
from yarl import URL


def require_private_channel(request: web.Request) -> None:
    """Raise HTTP 403 if any hop of `request` came from a public or unknown address without TLS.

    The last hop is known from the connection, so a header can add a reason to refuse, but never remove one.
    """
    hops = [(request.remote or "::1", request.scheme), *_list_forwarded_hops(request)]
    if not all(scheme.lower() == "https" or _is_private_address(address) for address, scheme in hops):
        raise web.HTTPForbidden(
            text="plain HTTP from the internet would expose the token; set [tls] in catalog.toml, "
            "or use an SSH tunnel, or an HTTPS proxy "
            "that sets X-Forwarded-Proto and connects from a private address; behind another public "
            "proxy, it must append to that header"
        )


def build_client_url(request: web.Request) -> URL:
    """Return the URL that the client has used, if each proxy passes on `Host` and reports the scheme."""
    first_schemes = [scheme.lower() for _, scheme in _list_forwarded_hops(request)[:1]]
    return request.url.with_scheme("https") if first_schemes == ["https"] else request.url


def _list_forwarded_hops(request: web.Request) -> list[tuple[str, str]]:
    """Return the client's address and the scheme that each proxy has reported."""
    addresses = _split_header(request, "X-Forwarded-For") or _split_header(request, "X-Real-IP")
    schemes = _split_header(request, "X-Forwarded-Proto")
    if sum(not _is_private_address(address) for address in addresses) > len(schemes) > 0:
        schemes = [""]  # A scheme vouches for only one public hop.
    # Proxies append to a list, but many pass on a single scheme, which is then that of the first hop.
    hop_count = max(len(addresses), len(schemes))
    addresses = [""] * (hop_count - len(addresses)) + addresses
    schemes = (schemes[:1] or [""]) * (hop_count - len(schemes)) + schemes
    standard_hops = [
        (item.get("for", ""), item.get("proto", "".join(schemes[:1]))) for item in request.forwarded
    ]
    return [*zip(addresses, schemes, strict=True), *standard_hops]


def _split_header(request: web.Request, name: str) -> list[str]:
    return [item.strip() for value in request.headers.getall(name, ()) for item in value.split(",")]


def _is_private_address(text: str) -> bool:
    try:
        address = ip_address(text.strip("[]"))
    except ValueError:
        return False
    if isinstance(address, IPv6Address):
        address = address.ipv4_mapped or address
    return not address.is_global
