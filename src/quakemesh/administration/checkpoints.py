"""Selects the epochs that the next roster appoints, so that no verifier needs the changes before them."""

import logging

from quakemesh.administration.committee import fetch_epoch_chain
from quakemesh.administration.network import Network
from quakemesh.administration.roster_query import fetch_followed_epoch
from quakemesh.errors import InputError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import CHECKPOINT_INTERVAL

_logger = logging.getLogger(__name__)


def fetch_checkpoints(network: Network) -> list[Epoch]:
    """Return the checkpoints that are due, in order. A failure postpones them, and never a publication.

    Three keys of a recent epoch can give the catalog a forged branch, so the members must confirm the last.
    """
    try:
        roster = network.read_roster()
        chain = fetch_epoch_chain(network.settings.catalog_url, roster)
    except InputError as error:
        _logger.debug("cannot look for a checkpoint: %s", error.__cause__ or error)
        return []
    successors = (change.successor for change in (*chain.changes, *chain.rival_changes))
    epochs = [epoch for epoch in successors if epoch.number % CHECKPOINT_INTERVAL == 0]
    numbers = sorted({epoch.number for epoch in epochs})
    # Each checkpoint of a forked chain needs its own confirmation.
    for number in dict.fromkeys(numbers[:1] if chain.rival_changes else numbers[-1:] + numbers[:1]):
        if (confirmed := fetch_followed_epoch(number, roster, network.read_signing_key())) in epochs:
            return [epoch for epoch in epochs if epoch.number < number or epoch == confirmed]
    if numbers:
        _logger.warning("most gateways and witnesses do not confirm epoch %d; allow outgoing UDP", numbers[0])
    return []
