# The page hid coming shaking behind past shaking

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** For all 12 s of an M7.2's warning, the screen showed an M4.0 that had already arrived. Dismissing one alarm
brought an old one back, and a double tap closed two.

**Cause:** The earliest arrival ranked first until 20 s after it.

**Fix:** The next arrival ranks first, then the strongest current shaking. Dismiss also closes alarms whose shaking has
arrived, and ignores the second tap of a double tap.

**Cost:** None known.

**Test:** `test_any_sequence_of_events_shows_only_what_is_true`,
`test_double_tap_dismisses_only_one_of_two_approaching_quakes`
