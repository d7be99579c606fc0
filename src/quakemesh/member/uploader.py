"""Sends a member's signed and encrypted requests to the catalog."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError, VerificationError
from quakemesh.http.client import send_request
from quakemesh.member.environment import PostRequest
from quakemesh.protocol.catalog_requests import Endpoint, RequestT, ResponseT
from quakemesh.protocol.picks import reassign_pick
from quakemesh.protocol.upload import Receipt, Upload, select_endpoint
from quakemesh.protocol.upload_encryption import decrypt_response, encrypt_request


@dataclass(frozen=True)
class Uploader:
    """It never sends or accepts clear text, so no forged response can downgrade it."""

    catalog_url: str
    node_index: int
    key: SigningKey
    get_catalog_key: Callable[[], bytes | None]
    """Returns `Roster.catalog_key` of the roster in use."""
    post: PostRequest = send_request

    def __post_init__(self) -> None:
        if not self.catalog_url.startswith(("http://", "https://")):
            raise InputError(
                f"catalog_url is {self.catalog_url!r}; expected it to start with http:// or https://"
            )

    def send_request(self, endpoint: Endpoint[RequestT, ResponseT], request: RequestT) -> ResponseT:
        """Block until the catalog answers, or raise OSError or VerificationError."""
        if (catalog_key := self.get_catalog_key()) is None:
            raise VerificationError("the roster has no catalog key; upgrade the server and publish a roster")
        body, box = encrypt_request(catalog_key, endpoint.encode_request(self.key, self.node_index, request))
        response = self.post(self.catalog_url.rstrip("/") + endpoint.path, body)
        return endpoint.decode_response(decrypt_response(box, response))

    async def send_upload(self, upload: Upload) -> Receipt:
        def sign_and_send() -> Receipt:
            picks = tuple(reassign_pick(self.key, self.node_index, pick) for pick in upload.picks)
            return self.send_request(select_endpoint(upload), replace(upload, picks=picks))

        return await run_in_daemon_thread(sign_and_send)
