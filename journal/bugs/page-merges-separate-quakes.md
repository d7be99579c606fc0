# The page merged quakes that the network had separated

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** An M7 within 4 s and 30 km of a dismissed quake gave no alarm. By push, the small one's cancellation
replaced the M7's notification.

**Cause:** The page and its service worker merged close events, to sound once across a partition.

**Fix:** Only common IDs merge warnings. Close warnings share a sound while no gateway has sent both, and that is
decided anew at each message. Push messages carry a random ID of their sender for this.

**Cost:** Across a partition, one quake has two cards and two notifications until it is linked. Gateways behind one URL
count as one, so a page that moves between them during a partition can sound twice.

**Test:** `test_separate_quake_at_the_same_place_sounds_and_is_not_cancelled`,
`test_push_message_from_two_gateways_sounds_once`, and the generated sequences of `test_page_state.py`, whose quakes now
share one position.
