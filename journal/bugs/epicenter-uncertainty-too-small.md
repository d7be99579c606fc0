# A third of a sparse network's epicenters were over 2σ off

- **Found by:** an evaluation of `replay` on real picks, whose input is not available: 34% of 504 epicenters.
- **Symptom:** the Ridgecrest picks give 32% of 336 if each of a station's sensors has its own `site_id`, and 12% of 249 if they share one. That match
  suggests, but does not prove, that this was the evaluation's input. Both runs use the first half of the picks, and match events within 5 s.
- **Cause:** up to four sensors at one position counted as independent sites, so a few stations fitted a wrong wave with confidence. They also gave 524
  events instead of 308.
- **Fix:** for picks without amplitude updates, `replay` merges sites that have one position and no neighbor in their cell of 0.01°. The live detector
  does not, since a roster rounds the positions of adjacent buildings to one.
- **Tried:** sharing one weight among such picks in the location alone left 23%.
- **Open:** a fit that takes S picks for P. Among events within 30 km of the catalog's, 8% of 459 at Ridgecrest are over 2σ off, and 4% of 530 in Italy.
- **Test:** `test_sensors_of_one_station_count_once_although_each_has_its_own_site_id`, and an expected failure in `tests/seismology/test_open_faults.py`.
