import os
import time

from quakemesh.simulation.cluster.compaction import unpack_columns
from quakemesh.simulation.cluster.time_sampler import SAMPLED_S, TimeSampler


def test_record_has_the_cpu_time_that_a_process_used_during_a_quake():
    sampler = TimeSampler(3, [10.0])

    def poll(elapsed_s):
        return sampler.poll(elapsed_s, lambda: {7: os.getpid()})

    assert poll(5.0) == poll(10.0) == []
    end_time = time.process_time() + 0.1
    while time.process_time() < end_time:
        pass
    assert poll(11.0) == []
    (record,) = poll(11.0 + SAMPLED_S)
    members, _, user_ms, kernel_ms, _ = unpack_columns(record.processes)
    assert (record.host_index, members.tolist()) == (3, [7, 7])
    assert (user_ms + kernel_ms)[1] - (user_ms + kernel_ms)[0] >= 70
    assert poll(30.0) == []
