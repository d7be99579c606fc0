# The picker missed waves after its start and after a lost packet

**Found by:** the operations campaign, whose restarted networks missed quakes, and the sensors tester (a model).

**Symptom:** A node made no pick in its first 3 s. In a coda, one lost packet hid weak aftershocks for 2.5 s.

**Cause:** The warm-up was a constant, although the LTA is unbiased from the start. A gap discarded the whitening filter and its history.

**Fix:** Picks begin after five STA lengths, or 0.5 s at 100 Hz. The ratio cannot reach its threshold in fewer than four. After a gap
of up to 0.25 s, the filter skips only the errors that span it.

| 120 nodes, four quakes 9 s apart | P picks | S picks | Others |
|---|--:|--:|--:|
| No loss | 436 | 129 | 24 |
| 5% of the packets lost, before | 361 | 138 | 31 |
| The same, after | 415 | 121 | 32 |
| 5,280 starts during that swarm: first second | 146 | 78 | 5 |
| Second second | 285 | 255 | 53 |
| Third second | 261 | 138 | 40 |
| Fourth second, which was always picked | 253 | 112 | 24 |

**Tried and failed:** The shorter warm-up alone, with which the table was measured. A real station picked noise of 0.003 m/s² after 2.6 s.
The noise floor is now 0.002 m/s² in the first 3 s. Counting the node's silence that early was also undone: a node that starts
just after the P wave would be a witness against it.

**Low sample rates:** An STA has at least 8 samples, so five of them took 1.3 s at 31.25 Hz, and 4 s at 10 Hz. For the first ten STA lengths, the STA is now
compared with an LTA that ends before the onset. Picks begin after 0.15 s and five samples, which is at most 0.5 s. The ratio starts at 40 and falls
with the length of that LTA, to 6.

| Smallest 2 Hz wave that is picked, m/s², in noise of 0.003 | At 0.5 s | 1 s | 2 s | 3 s |
|---|--:|--:|--:|--:|
| 10 Hz, before and after | none, 0.07 | none, 0.05 | none, 0.05 | none, 0.03 |
| 31.25 Hz | none, 0.07 | none, 0.03 | 0.03, 0.03 | 0.03, 0.03 |
| 100 Hz | 0.07, 0.05 | 0.03, 0.03 | 0.02, 0.02 | 0.02, 0.02 |

In the first 3 s of 3,920 starts during a swarm at 33 Hz, picks that a running picker makes too rose from 458 to 788, and others went from 314 to 303.
None of 30,000 starts in white noise picked. At 10 Hz, the glitch test takes 3 of 20 waves of 3 Hz at 0.5 s for a step.

**Tried and failed:** A first ratio of 20 or 30, and an LTA that ends a whole STA length earlier. A sinusoid that had begun before the start was picked
in up to 12, 2 and 20 of 320 phases and frequencies. It is now picked in none.

**Cost:** A node that starts between P and S picks the S wave more often. A longer gap in a coda still suspends the filter for
3 s, because a rupture may have begun in it.

**Test:** `tests/seismology/test_picker_gaps.py`
