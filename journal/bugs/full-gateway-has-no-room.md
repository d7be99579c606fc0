# A full gateway refused its partners, and one client could fill it

- **Found by:** the clients tester (a model) for the partners, and an earlier review for the single client.
- **Symptom:** Two full partners that had lost their link for 20 s took each other for dead indefinitely, so
  neither closed a backup, and 298 of 300 pages without a stream were refused. One client could take every
  stream, and make the gateway close the residents' backups for its own.
- **Cause:** A partner's watch competed with pages for a slot, and streams had no owner.
- **Fix:** A full worker admits up to 64 streams of other gateways. Streams that one public address or IPv6
  /56 holds beyond 5% of a worker's limit are admitted only while there is room, and are closed first. A hard
  limit for each address was rejected, because a carrier's phones share one.
- **Cost:** Parsing the client's address for each stream. Private addresses are exempt, since one can be a
  proxy's.
- **Still open:** A client with 20 or more addresses can still fill a worker.
- **Test:** `test_full_worker_admits_a_bounded_number_of_gateways` and
  `test_one_client_neither_keeps_a_worker_full_nor_evicts_backups`.
