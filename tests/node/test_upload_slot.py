from types import SimpleNamespace

import numpy as np

from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node import upload_slot
from quakemesh.node.upload_slot import NETWORK_UPLOADS_PER_S, UploadSlot
from support.catalog.network import Network

NODE_COUNT = 38_000


def draw_delay_s(effects):
    slot = UploadSlot()
    slot.handle_effects(effects)
    return slot.get_delay_s(NODE_COUNT)


def test_uploads_after_an_alert_arrive_at_a_constant_rate(tmp_path):
    effects = Effects(deliveries=[Delivery(Network(tmp_path).build_certificate("e1"), "e1")])
    counts_by_second = np.bincount([int(draw_delay_s(effects)) for _ in range(NODE_COUNT)])
    assert np.allclose(counts_by_second, NETWORK_UPLOADS_PER_S, rtol=0.25)


def test_no_slot_lies_within_the_hold(tmp_path):
    slot = UploadSlot()
    slot.handle_effects(Effects(deliveries=[Delivery(Network(tmp_path).build_certificate("e1"), "e1")]))
    assert 4 <= slot.get_delay_s(1000, hold_s=4) < 5


def test_only_a_large_network_is_busy_for_long_after_an_alert(tmp_path):
    slot = UploadSlot()
    assert not slot.is_network_uploading(NODE_COUNT)
    slot.handle_effects(Effects(deliveries=[Delivery(Network(tmp_path).build_certificate("e1"), "e1")]))
    slot._alert_time -= 100
    assert slot.is_network_uploading(NODE_COUNT)
    assert not slot.is_network_uploading(1000)


def test_nobody_waits_without_a_quake_and_a_committee_member_never_does(tmp_path):
    network = Network(tmp_path)
    certificate, drill = network.build_certificate("e1"), network.build_certificate("d1", drill=True)
    assert draw_delay_s(Effects()) == 0
    assert draw_delay_s(Effects(deliveries=[Delivery(drill, "d1")])) == 0
    assert (
        draw_delay_s(Effects(deliveries=[Delivery(certificate, "e1")], certificates_to_upload=[certificate]))
        == 0
    )


def test_retries_arrive_at_a_constant_rate_even_without_an_alert():
    delays_s = np.array([UploadSlot().extend_delay(NODE_COUNT, 4.0) for _ in range(NODE_COUNT)])
    assert np.allclose(np.bincount((delays_s - 4).astype(int)), NETWORK_UPLOADS_PER_S, rtol=0.25)


def test_aftershocks_do_not_keep_the_network_busy_without_a_break(tmp_path, monkeypatch):
    slot, states = UploadSlot(), []
    effects = Effects(deliveries=[Delivery(Network(tmp_path).build_certificate("e1"), "e1")])
    for now in range(0, 900, 30):
        monkeypatch.setattr(upload_slot, "time", SimpleNamespace(monotonic=lambda now=now: now))
        slot.handle_effects(effects)
        states.append(slot.is_network_uploading(NODE_COUNT))
    assert all(states[:10]) and states.count(False) >= 8
