# A foreshock hid a shallow main shock outside the network

- **Found by:** a tester (a model), with 8 nodes and synthetic waveforms.
- **Symptom:** an M5.6 at 3 km depth with a mostly horizontal P wave, 25 s after an M4.8 at the same epicenter, got no ID and no siren. The foreshock was
  reissued as M7.7 or M7.8.
- **Cause:** a horizontal wave counted as the S wave for four times the delay that the foreshock's distance allowed, even after the true S wave had
  passed. It then replaced that S wave in the estimate of the distance.
- **Fix:** no further S wave is expected once one was picked. If it triggered no node, it shows in the amplitude updates as growth at a lower frequency.
  That counts if the shaking has decayed and the distance agrees. The distance keeps the S wave that preceded the decay.
- **Tried:** no ratio of distances alone fixes both this and [a regional quake](regional-s-wave-gets-a-second-id.md). The first fix took a late wave for P
  if it had 0.85 of the first P wave's frequency. A reviewing tester (a model) varied the frequencies, which the tests had fixed: it hid 17 of 150 local
  main shocks, and doubled 33 of 200 regional quakes. That tester's two cases now pass on real nodes, in 2 of 2 runs each.
- **Open:** sensors on their side: 15 of 150 new pairs, after [a comparison of the moveouts](s-wave-taken-for-p.md) that the table below predates. Within 15 s, a horizontal P wave shares the foreshock's ID and raises its alert.
- **Test:** `tests/seismology/test_regional_s_delay.py`. The sideways case is in `test_separation.py`.

| Main shocks 15 to 36 s after a foreshock, 150 new seeds each | Late or missed before | Now |
|---|--:|--:|
| Horizontal P wave, within about 8 km of the network's center | 15 | 2 |
| The same, 10 to 30 km away | 63 | 2 |
| Up to 45 km away, with 40 to 90% of the sensors on their side | 40 | **31** |

The rules above have since been replaced by [one fitted score](../separation-score.md), which has the present rate for sensors on their side.
