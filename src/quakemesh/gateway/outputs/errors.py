"""Which failures of a request are retried, and how they are described."""

from http import HTTPStatus

import aiohttp

TEMPORARY_STATUSES = {HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS, *range(500, 600)}


class RefusedMessageError(Exception):
    """Another attempt would be refused too. The text is public."""


def check_response(response: aiohttp.ClientResponse) -> None:
    """Raise ClientResponseError if another attempt could succeed, and else RefusedMessageError."""
    if response.status in TEMPORARY_STATUSES:
        response.raise_for_status()
    if response.status >= HTTPStatus.MULTIPLE_CHOICES:
        raise RefusedMessageError(f"a message was refused with status {response.status}")


def get_error_status(error: BaseException) -> int | None:
    return error.status if isinstance(error, aiohttp.ClientResponseError) else None


def describe_error(error: BaseException) -> str:
    """Unlike aiohttp's own messages, the result contains no URL, whose path is often the secret."""
    if isinstance(error, aiohttp.ClientResponseError):
        return f"status {error.status}"
    if isinstance(error, aiohttp.ClientError) and not isinstance(error, aiohttp.ClientConnectorError):
        return type(error).__name__
    return str(error) or type(error).__name__
