# A reload on a slow link left the page on its loading screen

**Found by:** the tester of the resident's page (a model), in Chromium

**Symptom:** After one script stalled for 4 s, the page never started and missed the next quake.

**Cause:** The service worker's timeout also aborted the body, outside its fallback.

**Fix:** A navigation updates the whole cache atomically, and waits at most 3 s for that. Files come from the cache, so
a slow file no longer mixes two releases either.

**Cost:** On a slow link, a new release or setting takes effect one reload later.

**Test:** `test_page_reloads_from_its_cache_while_response_bodies_stall`

**After review:** The tester of this fix (a model) found that a stalled update held all six connections, so the stream
could not open. An update now uses two, has a timeout, and is shared between navigations.
