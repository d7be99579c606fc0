# Checks that could not fail

**Found by:** an audit of the checks (a model).

| What was hidden | Repair | Test |
|---|---|---|
| Only 16 of a city's 2.1 million subscribers had a deadline or an alarm verdict. The others needed some version at any time, and none if their gateways failed within 30 s. | Every resident has the deadlines of a single subscriber. Only an outage before the deadline excuses it. | `tests/cluster/test_resident_checks.py` |
| Tests on real processes allow 3 s more on busy cores, which is usual in CI. | CI also runs `leader-failure` alone, and takes the command's exit code, which allows nothing. | `.ci/run` |
| One expected failure was not strict, and three accepted any exception. | Both are refused at collection. | `tests/test_strict_outcomes.py` |
| A test that lacked its program or privilege skipped, and CI passed. | In CI, only absent recorded data and optional packages may skip. | The same |

The alarm verdict still asks that half of the eight nearest sites shake strongly. A resident at a lone soft site is not judged, like the node there.
