"""A client has verified one branch of a forked epoch chain, and its gateway switches to the other."""

import pytest

from quakemesh.gateway.feed import EpochsUpdate
from quakemesh.protocol.redaction import redact_certificate


@pytest.mark.parametrize(("first_length", "second_length"), [(2, 2), (3, 1), (1, 3)])
async def test_clients_verify_the_alerts_of_both_branches(
    network, gateway, connect_client, first_length, second_length
):
    client, certificates = await connect_client(gateway.url), []
    for members, length in (((5, 4, 3, 2, 1), first_length), ((0, 1, 2, 3, 5), second_length)):
        rival_changes = tuple(network.epoch_changes)
        network.epoch, network.epoch_changes = network.initial_epoch, []
        for _ in range(length):
            network.change_epoch(members)
        gateway.publish(EpochsUpdate(tuple(network.epoch_changes), rival_changes))
        gateway.publish(delivery := network.issue_alert(f"e{len(certificates)}"))
        certificates.append(redact_certificate(delivery.certificate))
        assert await client.wait_for_alerts(len(certificates)) == certificates
    new_client = await connect_client(gateway.url)
    assert await new_client.wait_for_alerts(2) == certificates
