# An overloaded catalog collapsed

- **Found by:** the benchmark of the city's whole load, when other programs took a share of its cores.
- **Symptom:** Most requests timed out or were reset, and maps never came.
- **Cause:** Retries and backlogs skipped the upload slots, so failures multiplied the requests. The workers took most of the CPU, and the main process then served their overflow too.
- **Fix:** A retry, and the backlog after a boot, wait for the node's slot. The workers run at a lower priority. While they are 5 s or 4,096 connections behind, the main process refuses uploads
  before any cryptography. Uploads with a certificate, and peak reports, bypass all that. During aftershocks, every third busy interval is free for copies and recordings, which could otherwise wait for ever.

`python -m benchmarks catalog_city` with 38,000 nodes and three quakes. The catalog and its children had one core, where they need 1.5, and the load had two, on a busy machine. One run each.

| Step | Uploads stored | Timed out or reset | Picks waiting 45 s after the last | A public map, p50 and worst, s | S wave to the grid, worst, s |
|---|--:|--:|--:|--:|--:|
| Release 0.3.0 | 49,653 | 158,719 | 122,436 | 17.6, 55.4 | Most never |
| Slots for retries and backlogs | 120,040 | 43,733 | 7,821 | 8.1, 77.2 | Some never |
| Early refusals, a bypass for certificates, and a niceness of 10 | 124,623 | 34,984 | 5,229 | 6.8, 78.0 | Some never |
| The workers stay in the catalog's session, with a niceness of 5 | 92,024 | 4,564 | 85,511 | 0.08, 2.2 | 7.3 |

The third row refused nothing. Each worker had a session of its own, for which Linux schedules a separate group, so the niceness had no effect, and the queue formed in the starved main process.

- **Cost:** The last step gives the maps 0.25 cores that the uploads had, so picks wait longer on their nodes. A city's reconnect storm after a power cut or an outage of the catalog now takes up to 38 s
  even with enough cores, by calculation, instead of 9. That was not measured.
- **Open:** The catalog stores about 600 of the 1,000 uploads a second that arrive. Each run also had 2 to 22 answers of 403, which were not traced. A failure still halves a backlog's batch.
- **Tests:** `test_workers_that_are_behind_cost_a_refusal_unless_the_upload_has_a_certificate`, `test_backlog_and_retries_wait_for_a_slot_unless_they_have_a_certificate` and `test_upload_slot.py`.
