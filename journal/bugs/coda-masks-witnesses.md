# Sites that a coda kept from picking counted against the next quake (partly open)

- **Found by:** the operations campaign: alerts after 1.6 and 1.7 s for an M4.1 in the coda of an M4.25.
- **Cause:** a picker cannot trigger on a wave that is weaker than the shaking at its site, but the search took that silence as evidence.
- **Fix:** among up to 500 sites, a refused wave is tested again without the silent sites whose latest amplitude, decayed to the present, exceeds its median peak.
- **Cost:** a second fit for each refusal in a coda, and slightly more noise passes. A reviewing tester (a model) showed two simultaneous buses 4.6 s after an M5.0
  that now warn again, in 2 of 2 runs on real nodes. In process, 22 of 269 such pairs of buses did, against 20. The fix stays, since it finds 17 quakes for 3 false events.
- **Tried:** the table has the variants. Without the limit of 500 sites, a pair of quakes under 6,000 nodes got a third ID. A quarter of the coda rate for
  vertical picks made 14 second quakes worse and 9 better.
- **Open:** the weights were fitted with that silence, and were not fitted again.
- **Test:** `tests/seismology/test_coda.py`. The cost is a case in `test_open_faults.py`, which passes since [the score of separation](../separation-score.md).

| 230 seeds each of `overlaps` and `coda-noise`, from 1010000 | Missed of 1,716 | Late | Buses of 2,678 | Other noise of 1,619 |
|---|--:|--:|--:|--:|
| Before | 357 | 135 | 0 | 11 |
| Always ignoring the masked sites | 353 | 138 | 1 | 12 |
| Only after a refusal, in any district | 341 | 134 | 1 | 13 |
| **The same, among up to 500 sites** | 340 | 134 | 1 | 13 |

These seeds were not used for tuning, but the second variant was chosen after the first had failed on them. The last two rows also have
[the comparison of moveouts](s-wave-taken-for-p.md). In the last, two quakes that had been on time were late, and none was missed.
