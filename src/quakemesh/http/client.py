"""HTTP requests with the standard library, which keeps a node's memory small."""

import contextlib
import http.client
import ssl
import urllib.error
import urllib.request
from functools import cache

_TIMEOUT_S = 15.0
_REASON_BYTES_MAX = 300


@cache
def _build_opener(is_https: bool) -> urllib.request.OpenerDirector:
    """Without a shared context, each HTTPS request would parse all trusted certificates again."""
    https_handler = urllib.request.HTTPSHandler(context=ssl.create_default_context() if is_https else None)
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), https_handler)


def send_request(
    url: str, body: bytes | None = None, response_bytes_max: int = 4096, *, token: str | None = None
) -> bytes:
    """POST `body`, or GET without one, and return the whole response body, of at most `response_bytes_max`.

    Raises OSError. An HTTPError's `reason` is the server's plain-text explanation, if it gave one. Like
    the mesh, requests bypass any configured proxy.
    """
    opener = _build_opener(url.startswith("https:"))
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
