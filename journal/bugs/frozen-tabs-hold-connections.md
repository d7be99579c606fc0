# Frozen tabs kept the tab in front from connecting

- **Found by:** the clients tester (a model).
- **Symptom:** Six background tabs that Chromium had frozen held the host's six connections. No tab showed an M5.5.
- **Cause:** A tab gave its connection up only when its own script ran.
- **Fix:** A tab closes its streams and withdraws its claim at the `freeze` event, and connects at `resume`.
- **Cost:** None known. A browser that suspends tabs without that event is not covered, and none was tried.
- **Test:** `test_frozen_tab_releases_its_connection`.
