# With tags in an ntfy URL, two gateways sent alarms twice

- **Found by:** a tester of the gateway's fixes (a model).
- **Symptom:** With `?tags=warning`, 3 of 9 alarms were doubled.
- **Cause:** The subscription got the URL's whole query, and ntfy takes `tags` as a filter, so the gateways missed each
  other's announcements.
- **Fix:** Only the credentials in the query are passed to requests that publish no message.
- **Cost:** None.
- **Test:** `test_tags_in_the_url_do_not_filter_what_a_gateway_reads`.
