# A backlog of noise became events

- **Found by:** the real-process campaign. `storm/catalog-killed --seed 26001` listed 13 backlog events in one of two runs, and `reconnect-storm --nodes 1000
  --layout district --seed 22362` two in one of three. Nobody was warned.
- **Wrong guess:** a race between the review and the returning nodes. The simulator dates each node's backlog from the instant at which it writes it, so the
  picks of one seed differ between runs. Without processes, and with all uploads before the review, 3 of 14 seeds of that backlog gave 4 events.
- **Cause:** A node's first report has no earlier run, and the catalog took the node as off for all earlier time. Only the nodes that had picked within seconds
  counted as live. With no silent witness left, any four picks that fitted a wave were a quake. The same held wherever a report was overdue, or a node's
  record lacked the run of its last contact.
- **Fix:** A sensing gap is certain only after a recorded run, or for a reported sensor fault. If the review finds an uncertified quake and any gap is uncertain, it
  replays again with those nodes as silent witnesses. An event that this refutes is provisional, and is listed only on request. Each report that ends the
  uncertainty repeats the review. On the same seeds, all 4 events are provisional, and none is listed.

| Option | Why not |
|---|---|
| Count unknown nodes as witnesses, with one replay | A quake whose area was without power would leave no trace if those nodes never returned. |
| List provisional events with a flag | FDSN and GeoJSON clients would show noise as earthquakes unless they read the flag. |
| Take a node as unknown from its last contact on, not from its overdue report | Half of the nodes are always between two reports, and those that picked have just reported. Buses would become provisional events. Not built. |

- **Cost:** A second replay of each window with an uncertified quake. A true quake without a certificate stays provisional if most nodes around it never report
  again. With a third of them unknown, it was listed.
- **Test:** `tests/catalog/review/test_unknown_liveness.py`.

## Without any witness

If a network consists only of 20 nodes that each pick every 3.6 s, no silent witness exists, and the noise still fitted a wave: 3 and 11 events in two half hours.

- **Cause:** All were in the first 200 s. The detector learns a site's false-trigger rate from its earlier picks, and each false event took its picks out of that count.
- **Tried:** The live limits for muting a node cut the events of four seeds from 14 to 5.
- **Fix:** The review also has the later picks. It measures the rate of the picks on no wave in the minute before and after an uncertified quake, and bounds the probability that the
  higher rate supplies so many P picks. Its negative log was at most 8.4 for 15 noise events, and at least 13.1 for 73 quakes of swarms among 4 to 15 nodes. The limit is 11.
- **Result:** In 50 new episodes (5 to 39 nodes that each pick every 2 to 20 s, for 1 to 3 minutes, without measurements), 1 event is listed instead of 71.
  The review of 200 quakes in swarms missed as many as the live detector, 12.
- **Test:** `test_backlog_of_a_few_very_noisy_nodes_makes_no_event`.
- **Open:** That one event, among 27 nodes that picked every 19 s, scored 15.4.
