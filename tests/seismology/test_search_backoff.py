import numpy as np
import pytest

from quakemesh.seismology.association.search_backoff import SearchBackoff
from quakemesh.seismology.classification.decision_rule import Verdict

REFUSED_TIMES = 100 + np.arange(10) / 10


@pytest.mark.parametrize(
    ("new_pick_count", "elapsed_s", "expected"),
    [
        (0, 0.1, Verdict.LOCAL_SOURCES),
        (2, 0.4, Verdict.LOCAL_SOURCES),
        (3, 0.1, None),
        (0, 0.5, None),
        (0, -5, None),
    ],
    ids=["same picks", "few new picks", "many new picks", "expired", "clock stepped back"],
)
def test_search_is_deferred_only_briefly_and_for_nearly_the_same_picks(new_pick_count, elapsed_s, expected):
    backoff = SearchBackoff()
    backoff.add_refusal(REFUSED_TIMES, Verdict.LOCAL_SOURCES, 102.0)
    times = np.append(REFUSED_TIMES, 101 + np.arange(new_pick_count) / 10)
    assert backoff.find_verdict(times, 102.0 + elapsed_s) is expected
