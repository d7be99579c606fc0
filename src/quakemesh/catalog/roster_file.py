"""Follows the roster file, and the key file beside it, as they are replaced."""

import logging
from functools import lru_cache

from quakemesh.catalog.config import CatalogConfig
from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.catalog_key_file import CATALOG_KEY_FILE_NAME, read_catalog_keys
from quakemesh.protocol.roster import Roster, read_roster
from quakemesh.protocol.upload_encryption import CatalogKeys

logger = logging.getLogger(__name__)


class RosterFile:
    def __init__(self, config: CatalogConfig) -> None:
        self.roster = read_roster(config.roster_file, config.network_key)
        self._config = config
        self._keys: CatalogKeys = {}
        # The files are polled, so a failure repeats until it is repaired.
        self._log_failure = lru_cache(maxsize=2)(logger.error)
        self._file_identity: tuple[int, int] | None = None

    def reload_roster(self) -> Roster:
        """Return the highest valid version seen. The file is read only if it has changed."""
        try:
            status = self._config.roster_file.stat()
            if self._file_identity != (identity := (status.st_ino, status.st_mtime_ns)):
                roster = read_roster(self._config.roster_file, self._config.network_key)
                self._file_identity = identity
                if roster.version > self.roster.version:
                    self.roster.key_chain.verify_successor(roster.key_chain)
                    self.roster = roster
                    logger.info("loaded roster_version=%d", roster.version)
        except (OSError, InputError, VerificationError) as error:
            self._log_failure(f"keeping roster_version={self.roster.version}: {error}")
        return self.roster

    def reload_keys(self) -> CatalogKeys:
        """Return the private keys. Without the roster's one, uploads fail but rosters are still served."""
        directory, public_key = self._config.roster_file.parent, self.roster.catalog_key
        if public_key is None or public_key in self._keys:
            return self._keys
        failure = f"copy {CATALOG_KEY_FILE_NAME} from the network's directory to {directory.resolve()}"
        try:
            self._keys = read_catalog_keys(directory)
        except InputError as error:
            failure = str(error)
        if public_key not in self._keys:
            self._log_failure(f"cannot decrypt uploads for roster_version={self.roster.version}: {failure}")
        return self._keys
