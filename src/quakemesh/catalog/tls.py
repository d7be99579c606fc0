"""The catalog's own TLS, with which no proxy can expose a token."""

import asyncio
import logging
import ssl

from quakemesh.catalog.config import TlsConfig
from quakemesh.errors import InputError

_RELOAD_INTERVAL_S = 3600.0

_logger = logging.getLogger(__name__)


def load_tls_context(config: TlsConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.certificate_file, config.key_file)
    except OSError as error:
        raise InputError(f"{config.certificate_file}, {config.key_file}: {error.strerror}") from error
    return context


async def follow_certificate(config: TlsConfig, context: ssl.SSLContext) -> None:
    """Load each renewed certificate into `context`, until cancelled."""
    while True:
        await asyncio.sleep(_RELOAD_INTERVAL_S)
        try:
            # A failed load would leave `context` with a certificate that lacks its key.
            load_tls_context(config)
            context.load_cert_chain(config.certificate_file, config.key_file)
        except (InputError, OSError) as error:
            _logger.error("keeping the previous certificate: %s", error)
