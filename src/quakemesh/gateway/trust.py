"""What a subscriber has verified about the network: its key, the members' keys and the chain of epochs."""

import logging
import re

from quakemesh.errors import InputError, VerificationError
from quakemesh.gateway.feed import EpochsUpdate, KeysUpdate, PublishUpdate
from quakemesh.protocol.alerts import Certificate, Epoch, EpochChange
from quakemesh.protocol.certificates import verify_public_certificate
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.explanations import SignedExplanation, verify_explanation
from quakemesh.protocol.key_chain import NetworkKeyError
from quakemesh.protocol.key_directory import KeyDirectory
from quakemesh.protocol.silent_test import SilentTestProof, verify_test_proof

_logger = logging.getLogger(__name__)

_NETWORK_KEY_PATTERN = re.compile(r"\s*[0-9a-fA-F]{64}\s*", re.ASCII)


class TrustStore:
    """`network_key` (hexadecimal) is any key that the network has had. None trusts the first directory."""

    def __init__(self, network_key: str | None, on_update: PublishUpdate = lambda _update: None) -> None:
        if network_key is not None and not _NETWORK_KEY_PATTERN.fullmatch(network_key):
            raise InputError(f"network key {network_key!r}: expected 64 hexadecimal digits")
        self._network_key = None if network_key is None else bytes.fromhex(network_key)
        self._on_update = on_update
        self._directory: KeyDirectory | None = None
        self._chain: EpochChain | None = None

    @property
    def roster_version(self) -> int:
        """-1 before the first directory."""
        return self._directory.roster_version if self._directory else -1

    @property
    def epoch_number(self) -> int:
        return self._chain.current.number if self._chain else -1

    def find_known_number(self, epoch_number: int) -> int:
        assert self._chain is not None
        return self._chain.find_known_number(epoch_number)

    def is_epoch_missing(self, epoch: Epoch) -> bool:
        """Return whether further epoch changes can make `epoch` verifiable."""
        chain = self._chain
        return not (
            chain is None or not epoch.is_regular or epoch in chain or chain.is_root_number(epoch.number)
        )

    def verify_network_key(self, offered_key: bytes) -> None:
        """`offered_key` is a gateway's first network key, which only a directory links to the pinned one."""
        if self._directory is not None and offered_key != self._directory.key_chain.first_key:
            raise NetworkKeyError(f"the gateway has network key {offered_key.hex()}, not the pinned one")

    def load_directory(self, signed_directory: bytes, offered_key: bytes) -> None:
        """Adopt the directory if it is newer."""
        self.verify_network_key(offered_key)
        directory = KeyDirectory.from_bytes(signed_directory, self._network_key or offered_key)
        key_chain = directory.key_chain
        if self._network_key is None:
            self._network_key = offered_key
            _logger.warning("no network key was given; pinned %s on first use", key_chain.current_key.hex())
        if directory.roster_version <= self.roster_version:
            return
        if self._directory is not None:
            self._directory.key_chain.verify_successor(key_chain)
        self._directory = directory
        self._chain = self._chain or EpochChain(directory)
        self._chain.replace_keys(directory)
        self._on_update(
            KeysUpdate(
                key_chain.first_key,
                directory.roster_version,
                signed_directory,
                key_chain.current_key,
                directory.initial_epoch.number,
            )
        )

    def add_epoch_changes(self, changes: list[EpochChange], is_followed: bool = True) -> None:
        """`is_followed` means that the gateway follows the branch of `changes`, so this store does too."""
        assert self._chain is not None
        try:
            for change in changes:
                self._chain.add_change(change)
                if is_followed and self._chain.can_follow(change.successor):
                    self._chain.follow_branch(change.successor)
        finally:
            self._on_update(EpochsUpdate(tuple(self._chain.changes), tuple(self._chain.rival_changes)))

    def verify_explanation(self, explanation: SignedExplanation, now: float) -> None:
        if self._directory is None:
            raise VerificationError("an explanation arrived before the key directory")
        verify_explanation(self._directory.key_chain.current_key, explanation, now)

    def verify_test_proof(self, proof: SilentTestProof) -> None:
        if self._chain is None:
            raise VerificationError("a silent test arrived before the key directory")
        verify_test_proof(self._chain, proof)

    def verify_certificate(self, certificate: Certificate) -> None:
        if self._chain is None:
            raise VerificationError("an alert arrived before the key directory")
        verify_public_certificate(self._chain, certificate)
