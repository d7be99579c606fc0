"""Follows the roster file as it is replaced."""

import logging

from quakemesh.catalog.config import CatalogConfig
from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.roster import Roster, read_roster

logger = logging.getLogger(__name__)


class RosterFile:
    def __init__(self, config: CatalogConfig) -> None:
        self.roster = read_roster(config.roster_file, config.network_key)
        self._config = config
        self._file_identity: tuple[int, int] | None = None

    def reload_roster(self) -> Roster:
        """Return the highest valid version seen. The file is read only if it has changed."""
        try:
            status = self._config.roster_file.stat()
            if self._file_identity != (identity := (status.st_ino, status.st_mtime_ns)):
                self._file_identity = identity
                roster = read_roster(self._config.roster_file, self._config.network_key)
                if roster.version > self.roster.version:
                    self.roster.key_chain.verify_successor(roster.key_chain)
                    self.roster = roster
                    logger.info("loaded roster_version=%d", roster.version)
        except (OSError, InputError, VerificationError) as error:
            logger.error("keeping roster_version=%d: %s", self.roster.version, error)
        return self.roster
