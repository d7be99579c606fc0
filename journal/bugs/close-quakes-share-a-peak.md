# A weak quake got the peak of a strong one within 30 s

- **Found by:** the design of the recordings, which had accepted it.
- **Symptom:** The shaking map of a foreshock or an aftershock showed the main shock's intensity.
- **Cause:** The interval of a peak ended only at a quake over 30 s later.
- **Fix:** The latest solutions predict which quake is stronger at the node. The weaker one's interval ends at the
  other's P wave, and it has no peak if its S wave has not passed by then.
- **Rejected:** Ending every interval at the next P wave: a small aftershock would cut off the main shock's peak.
- **Cost:** Such a quake can lack a shaking map. Two quakes of similar strength can be ranked wrongly.
- **Test:** `test_weak_quake_does_not_get_the_peak_of_a_close_strong_one`.
