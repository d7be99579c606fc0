# Members waited for a leader that had stepped down

- **Found by:** seed 6000000002 of the virtual campaign, a disaster on home links.
- **Symptom:** After two versions of an M6.0, none followed for 6 s, and an alarm was 2.2 s late.
- **Cause:** The emergency leader's uplink was full, so one member started a ballot, and rejected the leader's next request. The leader stepped down, but still answered probes. The other three
  promise no rival while they have a leader, unless a *new* quake is waiting, so they waited for its term of 3 s and 1.5 timeouts to expire.
- **Fix:** A prepared leader that steps down for any reason sends the members a `Resignation`, which ends its term.
- **Not chosen:** Dropping that protection whenever an update is pending. Updates are pending throughout a quake, when uplinks are fullest, so each false suspicion would depose a working leader.
- **Cost:** Four small datagrams for each change of a running leader.
- **Test:** `tests/consensus/test_resignation.py`.
