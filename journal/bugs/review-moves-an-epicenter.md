# The review moved an alerted quake by 100 km

**Found by:** the history tester (a model).

**Symptom:** When a second quake followed after 13 to 18 s and the review had more sites than the alert, the catalog replaced the first
quake's correct epicenter with one 74 to 121 km off: in 8 of 12 pairs whose S waves seldom triggered.

**Cause:** Stored picks have no phase hint, so the review took the second P wave for the first quake's S wave. And a solution with one more site
replaced the alert's, however uncertain it was.

**Fix:** Picks on the P wave of a certified event enter the review marked as P. The review's hypocenter is used only if it is no less certain
than the alert's, which also covers a second quake without an alert.

**Cost:** An alert whose uncertainty is too small keeps its hypocenter.

**Without alerts:** If neither quake alerted, nothing marks the second wave. In 8 generated pairs 8 to 24 s apart, 6 were listed as one quake, 2 of them about
40 km off. An uncertified quake beside a certified one was usually missed too. The detector's later test of a wave's moveout fixed the first case: 12 of 12 pairs
(four networks; 8, 15 and 24 s apart) are now listed as two quakes, within 6 km.

**Test:** `tests/catalog/review/test_quake_pairs.py`
