"""HTTP requests with the standard library, which keeps a node's memory small."""

import contextlib
import http.client
import ssl
import urllib.error
import urllib.request
from functools import lru_cache
from typing import Any

from quakemesh.http.connect import open_connection

_TIMEOUT_S = 15.0
_REASON_BYTES_MAX = 300


class _BoundHandler(urllib.request.HTTPSHandler, urllib.request.HTTPHandler):
    source_address: tuple[str, int] | None = None

    def do_open(
        self, http_class: Any, req: urllib.request.Request, **options: Any
    ) -> http.client.HTTPResponse:
        def create_connection(*arguments: Any, **keywords: Any) -> Any:
            connection = http_class(*arguments, **keywords)
            connection._create_connection = open_connection
            return connection

        return super().do_open(create_connection, req, source_address=self.source_address, **options)


@lru_cache(maxsize=8)
def _build_opener(is_https: bool, source_host: str | None) -> urllib.request.OpenerDirector:
    """Without a shared context, each HTTPS request would parse all trusted certificates again."""
    handler = _BoundHandler(context=ssl.create_default_context() if is_https else None)
    handler.source_address = None if source_host is None else (source_host, 0)
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)


def send_request(
    url: str,
    body: bytes | None = None,
    response_bytes_max: int = 4096,
    *,
    token: str | None = None,
    source_host: str | None = None,
) -> bytes:
    """POST `body`, or GET without one, and return the whole response body, of at most `response_bytes_max`.

    Raises OSError. An HTTPError's `reason` is the server's plain-text explanation, if it gave one. Like
    the mesh, requests bypass any configured proxy. `source_host` selects the address, and so the IP version.
    """
    opener = _build_opener(url.startswith("https:"), source_host)
    try:
        request = urllib.request.Request(url, body, {"Content-Type": "application/octet-stream"})
        if token is not None:
            request.add_unredirected_header("Authorization", f"Bearer {token}")
        with opener.open(request, timeout=_TIMEOUT_S) as response:
            content = bytes(response.read(response_bytes_max + 1))
            if len(content) > response_bytes_max:
                raise OSError(f"the response has over {response_bytes_max} bytes")
            if getattr(response, "length", None):  # A read with a size accepts an early end of the stream.
                raise http.client.IncompleteRead(content, response.length)
            return content
    except urllib.error.HTTPError as error:
        with error, contextlib.suppress(http.client.HTTPException):
            if error.headers.get_content_type() == "text/plain":
                reason = error.read(_REASON_BYTES_MAX).decode(errors="replace")
                error.msg = "".join(filter(str.isprintable, reason)) or error.msg
        raise
    except (http.client.HTTPException, ValueError) as error:
        raise OSError(f"invalid URL or HTTP response: {error!r}") from error
