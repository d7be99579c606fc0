# Push left out residents at the edge of the alarmed region

- **Found by:** the clients tester (a model).
- **Symptom:** The page of a resident near a corner of their area sounded, and no push was sent.
- **Cause:** Only the center of each 0.05° area was compared with the threshold.
- **Fix:** The area's point nearest to the epicenter decides.
- **Cost:** Phones up to one area beyond the threshold get the push, instead of half an area.
- **Test:** `test_area_is_alarmed_if_only_its_nearest_edge_reaches_the_threshold`.
