"""Signs an explanation for residents, and posts it to the gateways."""

import time
from collections.abc import Sequence

import msgspec

from quakemesh.administration.explanation_log import describe_explanation
from quakemesh.administration.network import Network
from quakemesh.administration.orders import parse_event_id
from quakemesh.errors import InputError
from quakemesh.gateway.api import EXPLANATION_PATH
from quakemesh.gateway.texts import load_locales
from quakemesh.http.client import send_request
from quakemesh.protocol.explanations import EXPLANATION_LENGTH_MAX, Explanation, sign_explanation


def build_explanation(event_id: str, texts: dict[str, str]) -> Explanation:
    """`texts` is keyed by language code."""
    texts = {language.strip().lower(): text.strip() for language, text in texts.items()}
    for language, text in texts.items():
        if language not in load_locales():
            prefixes = " or ".join(f"{code}=" for code in load_locales())
            raise InputError(f"a text starts with {language[:20]!r}; expected {prefixes}")
        if not 1 <= len(text) <= EXPLANATION_LENGTH_MAX:
            raise InputError(
                f"the {language} text has {len(text)} characters; expected 1 to {EXPLANATION_LENGTH_MAX}"
            )
    return Explanation(parse_event_id(event_id), round(time.time() * 1000), texts)


def send_explanation(
    network: Network, explanation: Explanation, gateway_urls: Sequence[str]
) -> dict[str, OSError]:
    """Return the error of each gateway that did not accept it."""
    body = msgspec.msgpack.encode(sign_explanation(network.read_signing_key(), explanation))
    network.log_urgent_action(describe_explanation(explanation))
    errors = {}
    for url in gateway_urls:
        try:
            send_request(url.rstrip("/") + EXPLANATION_PATH, body)
        except OSError as error:
            errors[url] = error
    return errors
