"""Explanations in the registry's history, from which a new key signs them again."""

import ast
import math
import re
import time

import msgspec
from nacl.signing import SigningKey

from quakemesh.administration.registry import Registry
from quakemesh.protocol.explanations import (
    Explanation,
    RenewedExplanation,
    list_renewed_explanations,
    sign_explanation,
)
from quakemesh.protocol.roster import Roster

_ACTION_PATTERN = re.compile(r"explain ([0-9a-z]+): (\{.*\})")


def describe_explanation(explanation: Explanation) -> str:
    return f"explain {explanation.event_id}: {explanation.texts}"


def renew_explanations(registry: Registry, previous: Roster | None, key: SigningKey) -> tuple[bytes, ...]:
    """Return the unexpired explanations of retired keys, signed with `key`, for the next roster."""
    if previous is None:
        return ()
    renewed = list_renewed_explanations(previous)
    if previous.current_key != bytes(key.verify_key):
        renewed.clear()
        for action in registry.list_actions():
            if match := _ACTION_PATTERN.fullmatch(action.description):
                # Later than the original, which it must replace.
                issued_time_ms = math.ceil(action.time * 1000) + 1
                explanation = Explanation(match[1], issued_time_ms, ast.literal_eval(match[2]))
                renewed.append(RenewedExplanation(explanation, sign_explanation(key, explanation).signature))
    return tuple(
        msgspec.msgpack.encode(item) for item in renewed if time.time() < item.explanation.expiry_time
    )
