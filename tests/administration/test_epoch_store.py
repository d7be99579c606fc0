"""Members keep the epoch changes that they need across a restart."""

import pytest
from msgspec.structs import replace

from quakemesh.member.endpoint import MeshConfig, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.keys import write_signing_key
from support.protocol.signing import (
    INITIAL_EPOCH,
    NETWORK_KEY,
    build_epoch_history,
    build_members,
    derive_key,
    sign_roster,
)
from support.waiting import wait_until


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_restarted_gateway_has_its_epoch_before_any_peer_answers(tmp_path, is_damaged):
    members = [replace(member, address=None) for member in build_members(7)]
    (tmp_path / "roster").write_bytes(sign_roster([*members[:6], replace(members[6], is_gateway=True)]).data)
    write_signing_key(tmp_path / "member.key", derive_key(6))
    config = MeshConfig(NETWORK_KEY.hex(), tmp_path / "roster", tmp_path / "member.key", "127.0.0.1")
    async with open_endpoint(config, Environment(), lambda _effects: None) as endpoint:
        endpoint.node.chain.restore_changes(build_epoch_history(INITIAL_EPOCH, 5, 7))
        await wait_until(config.epochs_file.exists)
    if is_damaged:
        config.epochs_file.write_bytes(config.epochs_file.read_bytes()[:100])
    async with open_endpoint(config, Environment(), lambda _effects: None) as endpoint:
        assert endpoint.node.chain.current.number == (0 if is_damaged else 7)


async def test_pick_log_drops_the_changes_before_a_checkpoint(tmp_path):
    changes = build_epoch_history(INITIAL_EPOCH, 5, 7)
    for discarded_number, new_changes in ((0, changes[:6]), (4, changes[6:])):
        async with open_recorder(tmp_path, lambda _pick: None) as recorder:
            recorder.discard_epoch_changes(discarded_number)
            for change in new_changes:
                recorder.save_epoch_change(change)
    async with open_recorder(tmp_path, lambda _pick: None) as recorder:
        assert recorder.epoch_changes == changes[4:]
