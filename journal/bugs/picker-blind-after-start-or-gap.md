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

**Cost:** A node that starts between P and S picks the S wave more often. A longer gap in a coda still suspends the filter for
3 s, because a rupture may have begun in it.

**Test:** `tests/seismology/test_picker_gaps.py`
