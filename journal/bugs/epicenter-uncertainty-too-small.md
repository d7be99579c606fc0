# A third of a sparse network's epicenters were over 2σ off

- **Found by:** an evaluation of `replay` on real picks, whose input is not available: 34% of 504 epicenters.
- **Symptom:** the Ridgecrest picks give 32% of 336 if each of a station's sensors has its own `site_id`, and 12% of 249 if they share one. That match
  suggests, but does not prove, that this was the evaluation's input. Both runs use the first half of the picks, and match events within 5 s.
- **Cause:** up to four sensors at one position counted as independent sites, so a few stations fitted a wrong wave with confidence. They also gave 524
  events instead of 308.
- **Fix:** for picks without amplitude updates, `replay` merges sites that have one position and no neighbor in their cell of 0.01°. The live detector
  does not, since a roster rounds the positions of adjacent buildings to one.
- **Tried:** sharing one weight among such picks in the location alone left 23%.
- **Second fix:** a fit that takes S picks for P was still confidently wrong. Most such fits scatter by over 0.3 s, so the uncertainty now grows from a scatter of 0.25 s to the station spacing at 0.4 s.
  On the training half, the share of earlier picks predicted the error less well. On the last 60% of the test half, 3.2% of 126 epicenters are over 2σ off, against 9.4% of 127.
  The p90 of σ rose from 7.8 to 13.5 km, and its median from 1.5 to 1.6 km. [Events](../details/detector.md) has the present figures, for Italy too.
- **Test:** `test_sensors_of_one_station_count_once_although_each_has_its_own_site_id`, and `test_twice_the_stated_uncertainty_covers_the_epicenters_of_a_sparse_network`.
