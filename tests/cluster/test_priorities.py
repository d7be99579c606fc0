import pytest

from quakemesh.simulation.cluster.priorities import combine_niceness

IDLE_POLICY = 20
# From `sched_prio_to_weight` and `WEIGHT_IDLEPRIO` in the kernel.
WEIGHTS = {0: 1024, 1: 820, 5: 335, 8: 172, 9: 137, 16: 29, 19: 15, IDLE_POLICY: 3}


@pytest.mark.parametrize(
    ("niceness", "member_count"), [(IDLE_POLICY, 50), (IDLE_POLICY, 10), (19, 9), (19, 50)]
)
def test_shared_process_has_the_weight_of_its_members(niceness, member_count):
    weight = WEIGHTS[combine_niceness(niceness, member_count)]
    assert weight == pytest.approx(member_count * WEIGHTS[niceness], rel=0.15)


def test_single_member_keeps_its_niceness_and_no_process_outranks_a_role_holder():
    assert [combine_niceness(niceness, 1) for niceness in WEIGHTS] == list(WEIGHTS)
    assert combine_niceness(8, 1000) == 0
