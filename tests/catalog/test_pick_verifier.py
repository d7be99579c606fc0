import contextlib

from msgspec.structs import replace

from quakemesh.catalog.pick_verifier import CHILD_PICK_COUNT_MIN, PickVerifier
from support.catalog.network import Network


def test_child_finds_each_forgery_and_its_failure_changes_no_result(tmp_path):
    network = Network(tmp_path)
    picks = [network.build_pick(0) for _ in range(CHILD_PICK_COUNT_MIN)]
    picks[7] = replace(picks[7], quality_percent=1)
    items = [(network.roster.get_public_key(0), pick) for pick in picks]
    expected = [index != 7 for index in range(len(picks))]
    with contextlib.closing(PickVerifier()) as verifier:
        assert verifier.verify_picks(items) == expected
        verifier._child.kill()
        verifier._child.wait()
        assert [verifier.verify_picks(items) for _ in range(2)] == [expected] * 2
        verifier._child.stdin.close()
        assert verifier._child.wait() == 0
