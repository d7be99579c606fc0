# Behind a proxy, the catalog's links led to loopback

**Found by:** the tester of the clients (a model).

**Symptom:** With the documented nginx configuration, GeoJSON feeds and WADL files linked to `http://127.0.0.1:8480`.

**Cause:** That configuration did not pass on `Host`, and the catalog took the scheme of the last hop.

**Fix:** The configuration passes on `Host`, and links have the scheme that the first proxy reports.

**Cost:** An existing proxy needs that line, since nothing else in the request names the public host.

**Test:** `test_links_have_the_scheme_that_a_proxy_reports`
