"""The versions that a gateway derives from a batch of links reach its clients."""

from quakemesh.gateway.feed import EpochsUpdate
from quakemesh.protocol.links import apply_links
from quakemesh.protocol.redaction import redact_certificate
from support.gateway.network import build_past_delivery
from support.protocol.signing import sign_links


async def test_client_verifies_the_batch_of_a_later_committee(network, gateway, connect_client):
    client = await connect_client(gateway.url)
    gateway.publish(delivery := network.issue_alert("b"))
    await client.wait_for_alerts(1)
    network.change_epoch((5, 4, 3, 2, 1))
    gateway.publish(EpochsUpdate(tuple(network.epoch_changes)))
    issued_time = delivery.certificate.alert.expiry_time + 1
    links = sign_links(
        ("a", "b"), issued_time=issued_time, epoch=network.epoch, get_key=network.keys.__getitem__
    )
    linked = apply_links(delivery.certificate, links)
    gateway.publish(build_past_delivery(linked, "b"))
    assert (await client.wait_for_alerts(2))[1] == redact_certificate(linked)
    assert linked.alert.merged_into == "a"
