# Nodes that shared a wrong clock stayed unwarned

**Found by:** the fault campaign.

**Symptom:** With 18 of 60 nodes an hour fast, some were not warned within 4 s in 2 of 6 virtual runs.

**Cause:** One probe of eight random peers did not outvote the peers with the same error, and the next came after 6.7 s,
or never.

**Fix:** While a live certificate contradicts the clock and some peer dissents, the probe repeats every 0.5 s, within a
budget of six. All 6 runs pass.

**Cost:** Up to 48 more heartbeats from such a node.

**Test:** `test_nodes_that_share_a_wrong_clock_are_warned` in `tests/mesh/test_clocks.py`.
