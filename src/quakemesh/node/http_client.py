"""Blocking HTTP from the standard library, because aiohttp would not fit in a node's memory budget."""

import http.client
import urllib.error
import urllib.request

_REQUEST_TIMEOUT_S = 15.0
# Like the mesh's datagrams, requests go directly to their destination, whatever proxy the environment names.
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(url: str, body: bytes | None, headers: dict[str, str], response_bytes_max: int) -> bytes:
    """POST `body`, or GET if it is None. Return the response body, or raise OSError."""
    try:
        with _OPENER.open(urllib.request.Request(url, body, headers), timeout=_REQUEST_TIMEOUT_S) as response:
            content = bytes(response.read(response_bytes_max))
            if response.length:
                raise OSError(f"the response is truncated or longer than {response_bytes_max} bytes")
            return content
    except urllib.error.HTTPError as error:
        error.close()
        raise
    except (http.client.HTTPException, ValueError) as error:
        raise OSError(f"invalid URL or HTTP response: {error!r}") from error
