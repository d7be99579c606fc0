# A late download mixed two releases of the page

- **Found by:** a tester of the fixes (a model), in 9 of 14 loads on a link that was tuned for it, and once unprovoked on a busy host.
- **Symptom:** After a gateway's upgrade, the page threw on a missing export, stayed at "Loading" and missed a quake, until a reload.
- **Cause:** After its timeout of 3 s, a navigation got the old page, while the download went on and overwrote the cache from which that page was loading its modules.
- **Fix:** A download goes to a second cache, which is copied only before a navigation is answered, or when a worker is installed.
- **Cost:** Each load copies the files once more, and a download that was late takes effect at the next load.
- **Still open:** All tabs read one cache, so another tab's navigation, or a new worker's installation, can still replace files under a page that is loading. The first load after the upgrade from 0.3.0 is served by that
  release's worker, which has the bug. A cache for each navigation, and new URLs for each release, were not tried.
- **Test:** `test_late_download_changes_no_file_until_the_next_load`, whose second tab is an expected failure.
