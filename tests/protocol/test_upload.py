"""Properties of the upload decoders: any input gives a valid message or VerificationError."""

import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.health import Health
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import (
    UPLOADS,
    Cursor,
    Receipt,
    Upload,
)

KEY = SigningKey(bytes(32))
# Both members have the same key, so only the signed node index tells them apart.
KEYS = KeyDirectory(1, Epoch(0, (0,)), ["a", "b"], [bytes(KEY.verify_key)] * 2, (), KeyChain(bytes(32)))

integers = st.integers(0, 2**32 - 1)
cursors = st.builds(Cursor, integers, st.none() | integers)
picks = st.builds(Pick, *[integers] * 4, st.integers(0, 100), st.binary(min_size=64, max_size=64))
healths = st.none() | st.builds(Health, st.floats(-10, 10), st.just("ok"))
uploads = st.builds(Upload, cursors, integers, st.lists(picks, max_size=3).map(tuple), health=healths)


@st.composite
def mutate_bytes(draw, data):
    """Replace a range of `data`, which may also insert, delete or truncate."""
    start = draw(st.integers(0, len(data)))
    end = start + draw(st.sampled_from([0, 1, 4, len(data)]))
    return data[:start] + draw(st.binary(max_size=9)) + data[end:]


@given(uploads, st.data())
def test_only_the_unmodified_body_is_accepted(upload, data):
    body = UPLOADS.encode_request(KEY, 0, upload)
    assert UPLOADS.decode_request(KEYS, body) == (0, upload)
    for modified in (data.draw(mutate_bytes(body).filter(body.__ne__)), b"\0\0\0\1" + body[4:]):
        with pytest.raises(VerificationError):
            UPLOADS.decode_request(KEYS, modified)


@settings(max_examples=300)
@given(uploads.map(msgspec.msgpack.encode).flatmap(mutate_bytes) | st.binary())
def test_any_signed_payload_is_refused_or_round_trips(payload):
    try:
        _, upload = UPLOADS.decode_request(KEYS, UPLOADS.sign_payload(KEY, 0, payload))
    except VerificationError:
        return
    assert UPLOADS.decode_request(KEYS, UPLOADS.encode_request(KEY, 0, upload)) == (0, upload)


@settings(max_examples=300)
@given(st.builds(Receipt, cursors, integers, integers).map(msgspec.msgpack.encode).flatmap(mutate_bytes))
def test_any_receipt_is_refused_or_in_range(body):
    with contextlib.suppress(VerificationError):
        receipt = UPLOADS.decode_response(body)
        assert 0 <= (receipt.cursor.entry_id or 0) < 2**53 and 0 <= receipt.time_ms < 2**47
