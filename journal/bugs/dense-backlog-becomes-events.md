# The backlog of a few very noisy nodes became events (open)

- **Found by:** the real-process campaign, `storm/catalog-killed` with `--seed 26001` at 589d6cd. It failed in one of two runs, and passed once at a404307.
- **Symptom:** The catalog listed 13 backlog events from six hours of noise of 20 nodes, each of which picked every 3.6 s. Nobody was warned.
- **Cause:** Among those 20 nodes alone, such noise fits a wave by chance. `replay` found one event in their first 6,000 picks, and none with all 100 nodes as
  silent witnesses, at both commits. So the review probably did not count the other 80; why that differs between runs is not traced.
- **Fix:** None was tried.
- **Test:** `test_backlog_of_a_few_very_noisy_nodes_makes_no_event` is expected to fail, and fails at a404307 too.
