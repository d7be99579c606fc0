# The catalog's downloads failed at the city's size

- **Found by:** the storage tester (a model), on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Dataselect built 153 MB from 2 MB of recordings, above its limit of 48 MiB. | It checked the stored bytes. Each step in a sensor's timestamps starts a record, and each record had 4,096 bytes. | Fragmented traces get records of 256 bytes, and the output is counted while it is generated. | `test_fragmented_recording_has_short_records_and_the_limit_counts_the_response` |
| A bulk request of 1,000 lines timed out. | Each line read all recordings of its interval. | Literal codes are selected by the primary key. | `test_station_from_index_100000_on_is_served_and_selected_by_its_key` |
| Members from index 100,000 on gave 500. | miniSEED 2 has codes of five characters. | Those codes count from `A0000` in base 36, in all three services. | The same |
| HTTPS cut off a download after 30 s. | asyncio's TLS shutdown began when the body was buffered, and has that timeout. | It has the response's 300 s. | `test_large_downloads.py` |
| The inventory of 38,000 stations was reset as soon as a node connected. | Its 92 MB counted against the listener's 64 MiB. | An operator's response does not count. | The same |

- **Not done:** Joining fragments at their measured rate. That would move samples in time.
- **Cost:** Only the timeout of 300 s limits the memory of operators' unread downloads.
